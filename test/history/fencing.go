package history

import (
	"maps"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkFencing judges P2. An acknowledgement under an epoch proves that the epoch had begun, so
// nothing sent after it may be acknowledged under a lower one. What was sent before it may: a
// client cannot tell a late answer from a slow network.
func (t *tenant) checkFencing() {
	began := t.firstAcknowledgedByEpoch()
	epochs := slices.Sorted(maps.Keys(began))
	fenced := func(w *write, ack *Call, sent time.Duration) {
		ended := func(e uint64) bool {
			return e > w.epoch && began[e].firstAck().End < sent && !t.leaptOnAFalseWord(began[e], w.epoch, sent)
		}
		i := slices.IndexFunc(epochs, ended)
		switch {
		case i < 0:
		case t.during(FalseWord, sent, ack.End) != nil:
			t.Excused++
		default:
			t.violate(ruleFence, "a write was acknowledged under an epoch that had ended", began[epochs[i]].firstAck(), ack, w)
		}
	}
	// A write that ends in the ledger was still in force if the latest epoch to have begun was built on it.
	// If that epoch was lost with its disks, no log shows what it was built on, and only the seqs can tell.
	builtOn := func(w *write, ack *Call) bool {
		at := ack.Start
		for _, e := range slices.Backward(epochs) {
			if latest := began[e]; latest.firstAck().End < at {
				if w.continuedAbove(e, at) || t.recoveredAbove(w, e, ack) {
					return true
				}
				return latest.seq > w.seq && (latest.line.write(w.seq) == w || t.doubtful(latest.line) && !t.overtaken(w, latest, at))
			}
		}
		return false
	}
	for _, w := range t.writes {
		for _, ack := range w.acks {
			// A survivor's answer may be repeated under any later epoch. So may that of a write which
			// survived for a while, because the takeover that stranded it was lost with its disks,
			// or was overturned by a rival that was.
			if w.fate == survived || t.takerLostDisks(w, ack.Start) || t.revivedThenLost(w, ack.Start) || builtOn(w, ack) {
				fenced(w, ack, w.sent)
			} else {
				fenced(w, ack, ack.Start)
			}
		}
		t.checkEpochHeader(w)
	}
	t.checkSlotsUsedOnce()
	for _, call := range t.calls {
		t.checkOwnerNamed(call)
	}
	if t.info != nil && t.info.Owner != writerOf(t.info.Epoch) {
		t.violate(ruleOneWriter, "a tenant's owner does not match its epoch", t.info)
	}
}

// leaptOnAFalseWord reports whether a write was above an epoch by the date of a false order to take over, and had been
// lost with its region's disks by a time. The other region never stopped, so it asks for no date, and adds one
// generation. That passes any other takeover that was lost.
func (t *tenant) leaptOnAFalseWord(w *write, epoch uint64, by time.Duration) bool {
	if w.fate != lost {
		return false
	}
	writer, acked := writerOf(w.epoch), w.firstAck().End
	loses := func(f *Fault) bool { return f.Kind == LostDisks && f.Target == writer.Name() && f.overlaps(acked, by) }
	leaps := func(call *Call) bool {
		order := call.Request.GetFailover()
		floor := epochOfDate(order.GetUnixMs())
		return order.GetConfirmDown() && call.Region == writer && !call.NotApplied() && call.Start < acked &&
			epoch < floor && floor <= w.epoch && t.during(FalseWord, call.Start, call.End) != nil
	}
	return slices.ContainsFunc(t.faults, loses) && slices.ContainsFunc(t.checker.calls, leaps)
}

// epochOfDate returns the least that a recovery of that date gives, as docs/development/ownership.md has it, or zero for no date.
func epochOfDate(unixMs int64) uint64 {
	const first, step, period = 1e13, 5e7, 5 * time.Second
	age := time.UnixMilli(unixMs).Sub(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC))
	if age < 0 {
		return 0
	}
	return first + step*uint64(age/period)
}

// continuedAbove reports whether a later write of the same line had by then been acknowledged above that epoch.
// The epochs of a line that was undone from its very start fence nothing, but one of them was still in force.
func (w *write) continuedAbove(epoch uint64, by time.Duration) bool {
	return slices.ContainsFunc(w.line.writes, func(later *write) bool {
		return later != nil && later.seq > w.seq && later.epoch > epoch &&
			later.firstAck() != nil && later.firstAck().End < by
	})
}

// recoveredAbove is the same for a repeat that is answered after a recovery's takeover, and before its first write.
// The order's date shows which epochs are that takeover's. It is not in effect until it has waited out a lease.
func (t *tenant) recoveredAbove(w *write, epoch uint64, ack *Call) bool {
	return slices.ContainsFunc(t.checker.calls, func(call *Call) bool {
		order := call.Request.GetFailover()
		floor := epochOfDate(order.GetUnixMs())
		ceiling := epochOfDate(order.GetUnixMs() + (10 * time.Second).Milliseconds())
		inEffect := order.GetConfirmDown() && !order.GetDryRun() && call.OK() && call.End+longestLease < ack.End
		buildsOn := func(later *write) bool {
			return later != nil && later.seq > w.seq && floor <= later.epoch && later.epoch < ceiling &&
				writerOf(later.epoch) == call.Region
		}
		return inEffect && call.Region == ack.Region && floor > epoch && slices.ContainsFunc(w.line.writes, buildsOn)
	})
}

// longestLease is the most that --lease may be.
const longestLease = 5 * time.Second

// checkSlotsUsedOnce finds two writers under one epoch, such as a region and a copy of it. Lost disks do not excuse
// that: whoever may have forgotten a write must go on under another epoch.
//
// Two writes within a lease of each other may share a slot, if their region then loses disks:
//
//  1. A leader is cut off, and appends a write. Its successor gives that seq to another, and acknowledges it.
//  2. The successor's disks are lost. The first leader cannot tell whether its write was acknowledged, so it keeps it.
func (t *tenant) checkSlotsUsedOnce() {
	users := map[slot]*write{}
	for _, w := range t.writes {
		ack, rival := w.firstAck(), users[w.slot]
		switch {
		case ack == nil || t.mayBeOfUndoneCreation(w):
		case rival == nil:
			users[w.slot] = w
		case max(w.sent-rival.firstAck().End, rival.sent-ack.End) <= longestLease &&
			t.disksLostIn(writerOf(w.epoch), min(rival.sent, w.sent)):
		case t.vouchedForOldDisks(writerOf(w.epoch), min(rival.sent, w.sent), max(rival.firstAck().End, ack.End)):
		case t.during(FalseWord, min(rival.sent, w.sent), max(rival.firstAck().End, ack.End)) == nil:
			t.violate(ruleOneWriter, "two writes were acknowledged with one epoch and seq", rival.firstAck(), ack)
		}
	}
}

// mayBeOfUndoneCreation reports whether a write is on a branch from the very start. If its creation was undone, the
// tenant that was created again need not know of its epoch.
func (t *tenant) mayBeOfUndoneCreation(w *write) bool { return w.line != t.trunk && w.line.fork == 0 }

// overtaken reports whether an epoch that the latest write builds on had by then been seen to use w's seq, or
// an earlier one. After rival takeovers it need not build on the other region's epochs. Nor does an epoch count that
// had itself been overturned, as w's line shows by going on above it.
func (t *tenant) overtaken(w, latest *write, by time.Duration) bool {
	return slices.ContainsFunc(t.writes, func(later *write) bool {
		rival := writerOf(later.epoch) != writerOf(latest.epoch) && t.rivalMayFollow(later.sent)
		seen := later.firstAck() != nil && later.firstAck().End < by
		return !rival && later.epoch > w.epoch && later.seq <= w.seq && seen && !w.continuedAbove(later.epoch, by)
	})
}

func (t *tenant) firstAcknowledgedByEpoch() map[uint64]*write {
	began := map[uint64]*write{}
	for _, w := range t.writes {
		ack := w.firstAck()
		if ack == nil || t.mayBeOfUndoneCreation(w) {
			continue
		}
		if began[w.epoch] == nil || ack.End < began[w.epoch].firstAck().End {
			began[w.epoch] = w
		}
	}
	return began
}

func (t *tenant) checkEpochHeader(w *write) {
	if w.intent == nil {
		return
	}
	causes := w.intent.causes()
	allows := func(c *Call) bool {
		epoch := c.Request.GetCommit().GetEpoch()
		return epoch == 0 || epoch == w.epoch
	}
	if len(causes) > 0 && !slices.ContainsFunc(causes, allows) {
		t.violate(ruleEpochHeader, "a write was applied under another epoch than it named", causes[0], w)
	}
}

// checkOwnerNamed judges the answers that name an epoch and its owner.
func (t *tenant) checkOwnerNamed(call *Call) {
	if info := call.Response.GetTenant(); info != nil && info.Owner != writerOf(info.Epoch) {
		t.violate(ruleOneWriter, "a tenant's owner does not match its epoch", call)
	}
	if call.Code() == pb.Code_CODE_STALE_EPOCH {
		refusal, named := call.Response.GetError(), call.Request.GetCommit().GetEpoch()
		if named == 0 || named == refusal.Epoch || refusal.Owner != writerOf(refusal.Epoch) {
			t.violate(ruleEpochHeader, "a refusal for a stale epoch contradicts itself", call)
		}
	}
}
