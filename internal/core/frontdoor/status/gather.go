package status

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/reads"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shardsAtOnce bounds the scans that one request has running in the region.
const shardsAtOnce = 16

// gather puts a request to every shard, and calls done with all the answers or reply with the first refusal.
func (r *Region) gather(actor string, request *pb.Request, reply func(*pb.Response), done func([]*pb.Response)) {
	// Neighbouring shards share machines, so they are taken in strides.
	var order []uint32
	stride := (r.Shards + shardsAtOnce - 1) / shardsAtOnce
	for first := range stride {
		for id := first; id < r.Shards; id += stride {
			order = append(order, uint32(id))
		}
	}
	responses, left, failed := make([]*pb.Response, len(order)), len(order), false
	var next func()
	next = func() {
		if len(order) == 0 || failed {
			return
		}
		id := order[0]
		order = order[1:]
		r.Router.AskShard(actor, id, request, func(response *pb.Response) {
			responses[id] = response
			left--
			switch {
			case failed:
			case response.GetError() != nil:
				failed = true
				reply(response)
			case left == 0:
				done(responses)
			default:
				next()
			}
		})
	}
	for range shardsAtOnce {
		next()
	}
}

func anyUnconfirmed(responses []*pb.Response) bool {
	return slices.ContainsFunc(responses, (*pb.Response).GetUnconfirmed)
}

// Digest answers for one shard, for the directory, or for all shards together.
func (r *Region) Digest(actor string, request *pb.Request, reply func(*pb.Response)) {
	if id := request.GetDigest().Shard; id != nil {
		r.Router.AskShard(actor, *id, request, reply)
		return
	}
	if request.GetDigest().Replicas {
		r.Router.AskGroup(directoryGroup, actor, request, reply)
		return
	}
	r.gather(actor, request, reply, func(responses []*pb.Response) {
		var digests []*pb.DigestResponse
		for _, response := range responses {
			digests = append(digests, response.GetDigest())
		}
		reply(&pb.Response{Unconfirmed: anyUnconfirmed(responses), Body: &pb.Response_Digest{Digest: reads.CombineDigests(digests)}})
	})
}

// ListTakeovers adds up what each shard knows of each takeover.
func (r *Region) ListTakeovers(actor string, request *pb.Request, reply func(*pb.Response)) {
	compare := func(a, b *pb.Takeover) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.From, b.From), cmp.Compare(a.Reason, b.Reason))
	}
	wasDeposed := r.Lease.Standing().Deposed.Valid() // The rejoin may end between two shards' answers.
	r.gather(actor, request, reply, func(responses []*pb.Response) {
		var all []*pb.Takeover
		listedBy := map[*pb.Takeover]int{}
		for _, response := range responses {
			for _, t := range response.GetListTakeovers().GetItems() {
				i, found := slices.BinarySearchFunc(all, t, compare)
				if !found {
					all, listedBy[t] = slices.Insert(all, i, t), 1
					continue
				}
				sum := all[i]
				listedBy[sum]++
				sum.Complete = sum.Complete && t.Complete
				sum.Tenants += t.Tenants
				sum.StrandedWrites += t.StrandedWrites
				sum.UndoneMoves += t.UndoneMoves
				sum.UndoneQuotas += t.UndoneQuotas
				sum.UndoneCreations += t.UndoneCreations
				sum.UndoneSettingsOf = append(sum.UndoneSettingsOf, t.UndoneSettingsOf...)
				sum.LossWindows = append(sum.LossWindows, t.LossWindows...)
				sum.UnixMs = min(sum.UnixMs, t.UnixMs)
			}
		}
		unsettled := wasDeposed || r.Lease.Standing().Deposed.Valid() || anyUnconfirmed(responses)
		for _, t := range all {
			// A shard that has yet to hear of a takeover lists nothing, and so cannot say that it is incomplete.
			// It may be several terms behind.
			if unsettled && listedBy[t] < r.Shards {
				t.Complete = false
			}
		}
		slices.SortStableFunc(all, func(a, b *pb.Takeover) int {
			return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.UnixMs, b.UnixMs))
		})
		reply(&pb.Response{Unconfirmed: anyUnconfirmed(responses), Body: &pb.Response_ListTakeovers{ListTakeovers: &pb.ListTakeoversResponse{Items: all}}})
	})
}

// ListTenants answers with a page of one shard's tenants, or of all.
func (r *Region) ListTenants(actor string, q *pb.ListTenantsRequest, reply func(*pb.Response)) {
	if q.Shard != nil {
		r.Router.AskShard(actor, *q.Shard, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: q}}, reply)
		return
	}
	(&paging[*pb.Tenant]{
		region: r, actor: actor, reply: reply,
		ask: func(cursor string, limit uint32) *pb.Request {
			page := q.CloneVT()
			page.Cursor, page.Limit = cursor, limit
			return &pb.Request{Body: &pb.Request_ListTenants{ListTenants: page}}
		},
		unwrap: func(response *pb.Response) ([]*pb.Tenant, string) {
			return response.GetListTenants().GetItems(), response.GetListTenants().GetNext()
		},
		wrap: func(items []*pb.Tenant, next string) *pb.Response {
			return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: &pb.ListTenantsResponse{Items: items, Next: next}}}
		},
	}).start(q.Cursor, q.Limit)
}
