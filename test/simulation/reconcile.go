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
	items := slices.DeleteFunc(r.openItems(pb.East), func(item *pb.StrandedWrite) bool {
		return slices.ContainsFunc(item.Ops, func(op *pb.StrandedOp) bool {
			return !bytes.Equal(op.Before, op.Current) && !strings.HasPrefix(op.Key, history.StockPrefix)
		})
	})
	changed := map[string]bool{} // The tenants whose items may no longer be as they were listed.
	for _, item := range items[:min(len(items), mostReplays)] {
		replay := &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: item.Id}}}
		call := r.clients.record(r.clients.ask(pick(r.world.Rand, regions[:]...), replay))
		refused := call.Code() == pb.Code_CODE_PRECONDITION_FAILED
		made := call.Response.GetResolved().GetState() == pb.StrandedState_STRANDED_STATE_REPLAYED
		if !changed[item.Tenant] && (refused && item.Conflict == 0 || made && item.Conflict != 0) {
			r.failf("the replay of %v was answered %v", item, call.Response)
		}
		changed[item.Tenant] = changed[item.Tenant] || !refused
	}
	if len(items) > 0 {
		r.awaitRest("the replays")
	}
}

// openItems returns the first page of them.
func (r *run) openItems(region pb.Region) []*pb.StrandedWrite {
	list := &pb.ListStrandedRequest{State: pb.StrandedState_STRANDED_STATE_OPEN, Kind: pb.KindAny, Limit: 1000}
	call := r.clients.ask(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
	return call.Response.GetListStranded().GetItems()
}
