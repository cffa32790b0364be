package router

import (
	"cmp"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// listLosses lists every shard's possible losses, by when their windows ended.
func (r *Router) listLosses(request *pb.Request, reply func(*pb.Response)) {
	r.gather(request, reply, func(responses []*pb.Response) {
		list := &pb.ListLossesResponse{}
		for _, response := range responses {
			list.Items = append(list.Items, response.GetListLosses().GetItems()...)
		}
		slices.SortStableFunc(list.Items, func(a, b *pb.Loss) int { return cmp.Compare(a.GetWindow().GetToUnixMs(), b.GetWindow().GetToUnixMs()) })
		reply(&pb.Response{Unconfirmed: r.unconfirmed(), Body: &pb.Response_ListLosses{ListLosses: list}})
	})
}

// clearLosses has the directory audit the order first, so that no alarm ends without a trace.
func (r *Router) clearLosses(actor string, request *pb.Request, reply func(*pb.Response)) {
	byShard := map[uint32][]string{}
	for _, id := range request.GetClearLosses().GetIds() {
		number, ok := shard.OfLoss(id)
		if !ok || int(number) >= len(r.shards) {
			reply(shard.NoSuchLoss(id).Response())
			return
		}
		byShard[number] = append(byShard[number], id)
	}
	r.askGroup(directoryGroup, actor, request, func(audited *pb.Response) {
		if audited.GetError() != nil || len(byShard) == 0 {
			reply(audited)
		} else {
			r.clearInShards(actor, byShard, reply)
		}
	})
}

func (r *Router) clearInShards(actor string, byShard map[uint32][]string, reply func(*pb.Response)) {
	left, outcome := len(byShard), done()
	for _, number := range slices.Sorted(maps.Keys(byShard)) {
		request := &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: byShard[number]}}}
		r.askGroup(number, actor, request, func(response *pb.Response) {
			if e := response.GetError(); e != nil {
				e.OutcomeUnknown = e.OutcomeUnknown || len(byShard) > 1 // other shards may have cleared theirs
				outcome = response
			}
			if left--; left == 0 {
				reply(outcome)
			}
		})
	}
}
