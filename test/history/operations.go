package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An operation is a move, failback or failover that was not refused. A history that has any move or failback must have them all.
type operation struct {
	order *Call
	to    pb.Region
	// outcome is the first answer that showed it ended, or nil.
	outcome *Call
	// moved counts the tenants whose moves nothing else accounts for.
	moved uint64
}

// destination returns where a request is to put tenants, or zero if it is no such order.
func destination(request *pb.Request) pb.Region {
	if failover := request.GetFailover(); failover.GetFrom().Valid() && !failover.DryRun {
		return failover.From.Other()
	}
	return cmp.Or(request.GetMove().GetTo(), request.GetFailback().GetTo())
}

func handsOver(call *Call) bool {
	return call.Request.GetMove() != nil || call.Request.GetFailback() != nil
}

func (o *operation) result() *pb.Operation {
	if o.outcome == nil {
		return nil
	}
	return o.outcome.Response.GetOperation()
}

func (o *operation) done() bool { return o.result().GetState() == "done" }

// gatherOperations pairs each order with its outcome, which must never change.
func (c *checker) gatherOperations() {
	var shown []*Call
	for _, call := range c.calls {
		if call.Response.GetOperation() != nil {
			shown = append(shown, call)
		}
		if to := destination(call.Request); to.Valid() && !call.NotApplied() {
			c.operations = append(c.operations, &operation{order: call, to: to})
		}
	}
	slices.SortStableFunc(shown, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	for _, o := range c.operations {
		accepted := o.order.Response.GetOperation()
		for _, call := range shown {
			// A directory that loses its disks uses its ids again.
			switch now := call.Response.GetOperation(); {
			case now.Id != accepted.GetId() || now.StartedUnixMs != accepted.GetStartedUnixMs() || call.End < o.order.End:
			case o.outcome == nil && now.State != "running":
				o.outcome = call
			case o.outcome != nil && call.Start > o.outcome.End && now.State != o.result().State && !c.mayBecome(o, now):
				c.violate(ruleOutcome, "an operation's outcome changed", o.outcome, call)
			}
		}
	}
}

// mayBecome reports whether an operation that has ended may be shown in another state. A directory on old disks takes it up again.
func (c *checker) mayBecome(o *operation, now *pb.Operation) bool {
	return c.disksLostSince(o.order.Start) && !(c.failedForGood(o) && now.State == "done")
}

// failedForGood reports whether a move or failback has failed, and some disk still says so. Both regions have a failure before it is shown.
func (c *checker) failedForGood(o *operation) bool {
	return handsOver(o.order) && o.result().GetState() == "failed" && !(c.disksLostIn(pb.East, o.order.Start) && c.disksLostIn(pb.West, o.order.Start))
}

// end returns the time after which an operation may move nothing. One that was done may be done again, if its moves were lost with their disks.
func (c *checker) end(o *operation) time.Duration {
	if o.outcome == nil || c.disksLostSince(o.order.Start) && !c.failedForGood(o) {
		return forever
	}
	return o.outcome.End
}

func (t *tenant) checkOperations() {
	t.checkMovesOrdered()
	for _, o := range t.operations {
		if o.done() && t.concerns(o) && !t.disksLostSince(o.order.Start) && !t.rivalMayFollow(o.order.Start) {
			t.checkLeft(o)
			t.checkArrived(o)
		}
	}
}

func (t *tenant) mayConcern(o *operation) bool {
	return o.order.Request.GetMove() == nil || slices.Contains(o.order.Request.GetMove().Tenants, t.name)
}

// concerns reports whether an operation was certainly about the tenant, and not about an earlier one of its name.
func (t *tenant) concerns(o *operation) bool {
	earlier := func(w *write) bool {
		return w.fate == survived && w.firstAck() != nil && w.firstAck().End < o.order.Start
	}
	if t.info == nil || !t.mayConcern(o) || !slices.ContainsFunc(t.writes, earlier) {
		return false
	}
	rehomes := func(other *operation) bool { return other.order.Request.GetMove() != nil && t.mayConcern(other) }
	return o.order.Request.GetFailback() == nil || t.info.Home == o.to && !slices.ContainsFunc(t.operations, rehomes)
}

// checkLeft demands that no epoch of the other region outlasts an operation that is done.
func (t *tenant) checkLeft(o *operation) {
	began := t.firstAcknowledgedByEpoch()
	for _, w := range t.writes {
		first := began[w.epoch]
		if writerOf(w.epoch) != o.to && w.sent > o.outcome.End && w.firstAck() != nil && first != nil && first.firstAck().End < o.order.Start {
			t.violate(ruleOutcome, "an operation is done, and the tenant's former owner goes on writing it", o.order, o.outcome, w.firstAck())
			return
		}
	}
}

// checkArrived demands that the target has a tenant that was handed over. So the move is never stranded, and the
// target needs no link to write the tenant.
func (t *tenant) checkArrived(o *operation) {
	undoneBy := func(at time.Duration) bool {
		return slices.ContainsFunc(t.operations, func(other *operation) bool {
			return other.to != o.to && t.mayConcern(other) && other.order.Start <= at && t.end(other) >= o.order.Start
		})
	}
	if o.order.Request.GetMove() != nil && t.info.Home != o.to && !slices.ContainsFunc(t.operations, func(other *operation) bool {
		return other.order.Request.GetMove().GetTo() == o.to.Other() && t.mayConcern(other) && t.end(other) >= o.order.Start
	}) {
		t.violate(ruleOutcome, "a move is done, and the tenant's home is elsewhere", o.order, o.outcome, t.info)
	}
	for _, call := range t.calls {
		commit := call.Request.GetCommit()
		if commit != nil && !commit.MayAwaitOtherRegion() && call.Code() == pb.Code_CODE_OWNER_UNREACHABLE && call.Region == o.to && call.Start > o.outcome.End &&
			!undoneBy(call.End) && !t.disturbed(o.order.Start-recoveryTime, call.End) {
			t.violate(ruleOutcome, "an operation is done, and its target does not know that it owns the tenant", o.order, o.outcome, call)
			return
		}
	}
}

// A handover is a surviving entry of a log that moved a tenant.
type handover struct {
	from pb.Region
	left *pb.Tenant
}

// checkMovesOrdered finds each move of the tenant an order of its own, which was under way at the time. So an order that was
// refused moves nothing, and one that has ended moves nothing more.
func (t *tenant) checkMovesOrdered() {
	if !slices.ContainsFunc(t.checker.calls, handsOver) {
		return // The operator's requests were not recorded.
	}
	slices.SortStableFunc(t.handovers, func(a, b handover) int { return cmp.Compare(a.left.Epoch, b.left.Epoch) })
	used := map[*operation]bool{}
	for _, h := range t.handovers {
		after, before := t.timeOf(h)
		fitting := slices.DeleteFunc(slices.Clone(t.operations), func(o *operation) bool {
			return used[o] || !t.mayHaveMade(o, h) || o.to != h.left.Home || !t.mayConcern(o) || o.order.Start > before || t.end(o) < after
		})
		if len(fitting) == 0 {
			t.violate(ruleOutcome, fmt.Sprintf("a tenant was moved between %v and %v, when no operation was under way to do it", after, before), h.left)
			continue
		}
		if len(fitting) == 1 {
			fitting[0].moved++
		}
		used[slices.MinFunc(fitting, func(a, b *operation) int { return cmp.Compare(t.end(a), t.end(b)) })] = true
	}
}

// mayHaveMade reports whether an operation can have made an entry in that region's log. A move that was lost with its
// disks, and that a returning disk tells of, is made again by whichever region owns the tenant, as a change of home alone.
func (t *tenant) mayHaveMade(o *operation, h handover) bool {
	madeAgain := o.order.Request.GetMove() != nil && h.left.Owner == h.from && t.disksLostSince(o.order.Start)
	return handsOver(o.order) && o.order.Region == h.from || madeAgain
}

// timeOf bounds the time of a handover by the writes on either side of it.
func (t *tenant) timeOf(h handover) (after, before time.Duration) {
	before = forever
	for _, w := range t.writes {
		switch {
		case w.fate != survived:
		case w.epoch < h.left.Epoch:
			after = max(after, w.sent)
		case w.firstAck() != nil && h.left.Owner != h.from: // A change of home alone begins no epoch.
			before = min(before, w.firstAck().End)
		}
	}
	return after, before
}

// checkFailures demands that an operation which failed moved no more tenants than it admits, and that only lost disks leave an outcome unknown.
func (c *checker) checkFailures() {
	for _, o := range c.operations {
		if c.failedForGood(o) && o.moved > o.result().Done {
			c.violate(ruleOutcome, fmt.Sprintf("an operation failed, and moved %d tenants", o.moved), o.order, o.outcome)
		}
		if o.result().GetState() == "unknown" && !c.disksLostSince(0) {
			c.violate(ruleOutcome, "an operation's outcome is unknown, though no disk was lost", o.order, o.outcome)
		}
	}
}
