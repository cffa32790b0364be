package simulation

import (
	"bytes"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// mostReplays leaves some items open in a run that stranded many, so that their conflicts are judged too.
const mostReplays = 20

// reconcile replays, without force, the open items whose records, but for stock, hold the documents that they found.
// Only those can undo a later write unnoticed, and the buyers' few replays seldom hit on one.
func (r *run) reconcile() {
	if r.seed%firstCellsSeed >= firstBulkSeed {
		r.reconcileInBulk()
		return
	}
	list := &pb.ListStrandedRequest{State: pb.StrandedState_STRANDED_STATE_OPEN, Kind: pb.KindAny, Limit: 1000}
	items := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).Response.GetListStranded().GetItems()
	items = slices.DeleteFunc(items, func(item *pb.StrandedWrite) bool {
		return slices.ContainsFunc(item.Ops, func(op *pb.StrandedOp) bool {
			return !bytes.Equal(op.Before, op.Current) && !strings.HasPrefix(op.Key, history.StockPrefix)
		})
	})
	for _, item := range items[:min(len(items), mostReplays)] {
		replay := &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: item.Id}}}
		r.clients.record(r.clients.ask(pick(r.world.Rand, regions[:]...), replay))
	}
	if len(items) > 0 {
		r.awaitRest("the replays")
	}
}
