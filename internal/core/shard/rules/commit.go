package rules

import pb "tidewell.dev/homeport/proto/homeportv1"

// IsDelete takes an operation of an entry.
func IsDelete(op *pb.Op) bool { return len(op.Value) == 0 }
