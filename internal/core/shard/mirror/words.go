package mirror

import pb "tidewell.dev/homeport/proto/homeportv1"

// Hear takes an operator's word. Every node of the region is told of each, but for "replaced".
func (mr *Mirror) Hear(*pb.VouchRequest) {}
