package status

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Vouch takes an operator's word to those whom it concerns.
func (r *Region) Vouch(actor string, request *pb.Request, reply func(*pb.Response)) {
	switch request.GetVouch().GetFor() {
	case "disks", "damage":
		r.vouchDisks(actor, request, reply)
	case "recovery", "fork":
		r.vouchShards(actor, request, reply)
	case "region":
		r.vouchRegion(actor, request, reply)
	case "replaced":
		r.vouchReplaced(actor, request, reply)
	default:
		r.Router.AskGroup(directoryGroup, actor, request, reply)
	}
}

// tellEveryNode gives a refusal if a node that is up has missed the word, or if the word holds for nothing.
func (r *Region) tellEveryNode(actor string, word *pb.VouchRequest, then func(refusal *pb.Error)) {
	q := &routerpb.Question{Actor: actor, Body: &routerpb.Question_Word{Word: word}}
	names, peers := r.nodes(true)
	r.askEach(peers, q, func(answers []*routerpb.Answer) {
		refusal := pb.Errorf(pb.Code_CODE_CONFLICT, "the word names no present history; look at the status again")
		for i, a := range answers {
			if a.GetLate() || a == nil && r.host.Up(names[i]) {
				then(pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%s did not hear the word in time; give it again", names[i]))
				return
			}
			if a != nil && !a.Declined {
				refusal = nil
			}
		}
		then(refusal)
	})
}

// vouchRegion tells the directory and, once that has taken the word, every node. One that misses it is still
// covered: see lease/vouch.go.
func (r *Region) vouchRegion(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.hurry(actor)
	r.Router.AskGroup(directoryGroup, actor, request, func(response *pb.Response) {
		if response.GetError() == nil {
			r.tellEveryNode(actor, request.GetVouch().CloneVT(), func(*pb.Error) {})
		}
		reply(response)
	})
}

// vouchReplaced tells the directory, and meanwhile every node that may come to lead it.
func (r *Region) vouchReplaced(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.tellEveryNode(actor, request.GetVouch().CloneVT(), func(*pb.Error) {})
	r.Router.AskGroup(directoryGroup, actor, request, func(response *pb.Response) {
		refusal := response.GetError().CloneVT()
		if refusal != nil && refusal.Code != pb.Code_CODE_CONFLICT {
			refusal.OutcomeUnknown = true // the next leader has heard it
		}
		reply(doneUnless(refusal))
	})
}

// vouchDisks tells every node, since the directory may be among the groups that wait. It is recorded
// once the directory can record again, and in each node's log regardless.
func (r *Region) vouchDisks(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.tellEveryNode(actor, request.GetVouch(), func(refusal *pb.Error) {
		if refusal != nil && !refusal.OutcomeUnknown {
			reply(refusal.Response())
			return
		}
		r.Router.AskGroup(directoryGroup, actor, withoutExpiry(request), func(*pb.Response) { reply(doneUnless(refusal)) })
	})
}

// vouchShards tells every node, and then the directory, which may be waiting for the same word.
func (r *Region) vouchShards(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.tellEveryNode(actor, request.GetVouch(), func(refusal *pb.Error) {
		r.Router.AskGroup(directoryGroup, actor, request, func(response *pb.Response) {
			if response.GetError() != nil {
				refusal = response.GetError().CloneVT()
				refusal.OutcomeUnknown = true // the shards have heard it
			}
			reply(doneUnless(refusal))
		})
	})
}

func doneUnless(refusal *pb.Error) *pb.Response {
	if refusal != nil {
		return refusal.Response()
	}
	return pb.DoneResponse()
}

// hurry tells every node that the region is to go on alone. The directory, which must record that, may be among the groups that linger.
func (r *Region) hurry(actor string) {
	r.askAll(&routerpb.Question{Actor: actor, Body: &routerpb.Question_Hurry{Hurry: true}}, true, func([]*routerpb.Answer) {})
}
