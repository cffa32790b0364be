package status

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ListLosses lists every shard's possible losses, by when their windows ended. A cursor is an index in that list.
func (r *Region) ListLosses(actor string, request *pb.Request, reply func(*pb.Response)) {
	q := request.GetListLosses()
	first, err := strconv.ParseUint(cmp.Or(q.Cursor, "0"), 10, 64)
	if err != nil {
		reply(reads.BadCursor().Response())
		return
	}
	r.gather(actor, request, reply, func(responses []*pb.Response) {
		var all []*pb.Loss
		for _, response := range responses {
			losses := response.GetListLosses().GetItems()
			for _, loss := range losses {
				loss.Tenants = losses[0].Tenants // a shard sends them only once
			}
			all = append(all, losses...)
		}
		slices.SortStableFunc(all, func(a, b *pb.Loss) int { return cmp.Compare(a.GetWindow().GetToUnixMs(), b.GetWindow().GetToUnixMs()) })
		page, room := &pb.ListLossesResponse{}, limits.PageBytes
		for i := first; i < uint64(len(all)) && page.Next == ""; i++ {
			if room -= all[i].SizeVT(); i > first && (room < 0 || i-first == uint64(q.Limit)) {
				page.Next = strconv.FormatUint(i, 10)
			} else {
				page.Items = append(page.Items, all[i])
			}
		}
		reply(&pb.Response{Unconfirmed: r.Fence.Unconfirmed(), Body: &pb.Response_ListLosses{ListLosses: page}})
	})
}

// ClearLosses has the directory audit the order first, so that no alarm ends without a trace.
func (r *Region) ClearLosses(actor string, request *pb.Request, reply func(*pb.Response)) {
	byShard := map[uint32][]string{}
	for _, id := range request.GetClearLosses().GetIds() {
		number, ok := shard.OfLoss(id)
		if !ok || int(number) >= r.Shards {
			reply(apply.NoSuchLoss(id).Response())
			return
		}
		byShard[number] = append(byShard[number], id)
	}
	r.Router.AskGroup(directoryGroup, actor, request, func(audited *pb.Response) {
		if audited.GetError() != nil || len(byShard) == 0 {
			reply(audited)
		} else {
			r.clearInShards(actor, request.Expiry, byShard, reply)
		}
	})
}

func (r *Region) clearInShards(actor string, expiry int64, byShard map[uint32][]string, reply func(*pb.Response)) {
	left, outcome := len(byShard), pb.DoneResponse()
	for _, number := range slices.Sorted(maps.Keys(byShard)) {
		request := &pb.Request{Expiry: expiry, Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: byShard[number]}}}
		r.Router.AskGroup(number, actor, request, func(response *pb.Response) {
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
