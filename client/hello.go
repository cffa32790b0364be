package client

import (
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node or a gateway says what it is before any call is sent to it. It is sent none that it would not wholly obey.

// noteHello takes the node's word, and refuses the waiting calls that it may not be sent.
func (n *node) noteHello(hello *pb.ResponseBatch) {
	n.hello.Store(hello)
	objections := map[*call]*pb.Error{}
	n.takeBack(func(k *call, _ bool) bool {
		objections[k] = n.objection(k)
		return objections[k] != nil
	}, func(k *call) *pb.Error { return objections[k] })
}

// objection returns why the call may not be sent to the node, or nil.
func (n *node) objection(k *call) *pb.Error {
	switch hello := n.hello.Load(); {
	case n.wrongFor(k):
		return n.errMislabelled()
	case n.isDeadEndFor(k):
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s is cut off from the cluster", n.address)
	case hello != nil && hello.Level == 0:
		return n.objectionToOldRelease(k)
	}
	return nil
}

// objectionToOldRelease is for releases before 0.3.0. They ignore a read's unknown fields, and do not say which release
// they are, or whether they are gateways. Later ones refuse what they do not know.
func (n *node) objectionToOldRelease(k *call) *pb.Error {
	request := &pb.Request{}
	_ = request.UnmarshalVTUnsafe(k.encoded) // The client has encoded it.
	list, free := request.GetList(), traitsOf(request)
	mayBeGateway := !n.region.direct.Load() && !k.cluster.config.Gateway
	switch {
	case list.GetStart() != "" || list.GetEnd() != "" || list.GetReverse() || request.GetListTenants().GetDeleted():
		return pb.Errorf(pb.Code_CODE_INVALID,
			"%s is of a release before 0.3.0, and might ignore start, end, reverse or deleted; upgrade it", n.address)
	case request.Traits().Has(pb.AtOwner | pb.AtMoment):
		return pb.Errorf(pb.Code_CODE_INVALID,
			"%s is of a release before 0.3.0, and would ignore latest or snapshot; upgrade it", n.address)
	case list.GetIndex() != "" || len(request.GetCreateTenant().GetIndexes()) > 0:
		return pb.Errorf(pb.Code_CODE_INVALID, "%s is of a release before 0.3.0, and would ignore an index; upgrade it", n.address)
	case mayBeGateway && k.onlyIn != 0 && !k.checked && free.roams && !free.diagnostic:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"%s may be a gateway of a release before 0.3.0, which keeps no call in one region; upgrade it", n.address)
	}
	return nil
}
