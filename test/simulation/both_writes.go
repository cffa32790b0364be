package simulation

import (
	"bytes"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Once both regions have lost disks, the checker excuses the loss of any `both` write. The simulator knows which
// writes those disks had, and excuses only the others.

// noteRollback records that a region goes back to disks of that time. Empty ones are of time zero.
func (t truth) noteRollback(region pb.Region, to time.Duration) {
	t.rolledBackTo[region] = append(t.rolledBackTo[region], to)
}

// keptIn reports whether a write that a region had is on all the disks that it has gone on from.
func (r *run) keptIn(region pb.Region, write *history.Call) bool {
	lacks := func(copied time.Duration) bool { return copied <= write.End }
	return r.firstSent(write) > r.truth.disksLost[region] || !slices.ContainsFunc(r.truth.rolledBackTo[region], lacks)
}

// checkBothWrites demands that such a write is in force if both regions kept it, and at least in the ledger if one did.
func (r *run) checkBothWrites() {
	// A trimmed write is filed from its records, and has none if it was overwritten.
	keepsLogs := r.logRetention == time.Hour && r.logBudgetBytes != tinyBudgetBytes
	fates := map[string]pb.Code{}
	for _, call := range r.history.Calls {
		if call.Final {
			fates[call.Request.GetGet().GetAfter()] = call.Code()
		}
	}
	for _, call := range r.history.Calls {
		if !call.OK() || !call.Request.GetCommit().GetBoth() {
			continue
		}
		east, west := r.keptIn(pb.East, call), r.keptIn(pb.West, call)
		fate := fates[call.Response.GetCommit().GetToken()]
		lost, stranded := fate == pb.Code_CODE_LOST, fate == pb.Code_CODE_STRANDED
		if (lost || stranded) && east && west || lost && (east || west) && keepsLogs && !r.isRescued(call) {
			r.failf("a both write ends as %v, though East kept it: %t, and West: %t: %v", fate, east, west, call)
			return
		}
	}
}

// isRescued reports whether the ledger has all of a write, from a Raft log. Such an item has no token, so the write's
// token says `lost`.
func (r *run) isRescued(write *history.Call) bool {
	commit := write.Request.GetCommit()
	changes := slices.DeleteFunc(slices.Clone(commit.Ops), (*pb.Op).GetCheck)
	same := func(op *pb.Op, filed *pb.StrandedOp) bool {
		return op.Key == filed.Key && (commit.WorkedOut() || bytes.Equal(op.Value, filed.Value))
	}
	isIt := func(item *pb.StrandedWrite) bool {
		named := item.Tenant == commit.Tenant && item.IdempotencyKey == commit.GetIdempotencyKey()
		whole := item.OutcomeUnknown && !item.Incomplete
		return named && whole && (commit.GetIdempotencyKey() != "" || slices.EqualFunc(changes, item.Ops, same))
	}
	return slices.ContainsFunc(r.history.Calls, func(call *history.Call) bool {
		return call.Final && slices.ContainsFunc(call.Response.GetListStranded().GetItems(), isIt)
	})
}
