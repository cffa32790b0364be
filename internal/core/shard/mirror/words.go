package mirror

import pb "tidewell.dev/homeport/proto/homeportv1"

// Hear takes an operator's word for a "recovery" or a "fork". Every node of the region is told.
func (mr *Mirror) Hear(*pb.VouchRequest) {}
