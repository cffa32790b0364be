package history

import (
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// cutNoticedWithin is docs/reference/admin-api.md's bound on how long link.up stays true after a cut.
	cutNoticedWithin = 2 * time.Second
	// recoveryTime is how long after another fault a cut is not held to P4's promise of service.
	recoveryTime = 30 * time.Second
	// enoughTries is how many calls of a kind a region must have failed, with none served, to be judged.
	enoughTries = 20
)

// checkCuts judges what the regions said and served during each cut that had no other fault near it.
func (c *checker) checkCuts() {
	for _, cut := range c.faults {
		if cut.Kind != Cut || cut.End == 0 || c.disturbed(cut.Start-recoveryTime, cut.End) {
			continue
		}
		for _, region := range regions {
			var calls []*Call
			for _, call := range c.calls {
				if call.Region == region && call.Start >= cut.Start+cutNoticedWithin && call.End <= cut.End {
					calls = append(calls, call)
				}
			}
			c.checkCutReported(cut, calls)
			if !c.orderedToStop(region, cut.Start-recoveryTime, cut.End) {
				c.checkCutServes(cut, calls)
			}
		}
	}
}

// disturbed reports whether anything but a cut was done to the cluster in that time.
func (c *checker) disturbed(start, end time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(f *Fault) bool { return f.Kind != Cut && f.overlaps(start, end) })
}

// orderedToStop reports whether an operator may have had the region taken over in that time. That is
// meant to stop it, and excuses nothing else: the survivor serves, and both report the cut.
func (c *checker) orderedToStop(region pb.Region, start, end time.Duration) bool {
	return slices.ContainsFunc(c.calls, func(call *Call) bool {
		order := call.Request.GetFailover()
		return order.GetFrom() == region && !order.DryRun && !call.NotApplied() && call.End >= start && call.Start <= end
	})
}

func (c *checker) checkCutReported(cut *Fault, calls []*Call) {
	for _, call := range calls {
		status := call.Response.GetStatus()
		if status == nil {
			continue
		}
		if status.Link.GetUp() {
			c.violate(ruleCutReported, "the link is reported up", cut, call)
		} else if status.Link.GetLagSeconds() < (call.Start - cut.Start - cutNoticedWithin).Seconds() {
			c.violate(ruleCutReported, "the lag is less than the cut is old", cut, call)
		}
	}
}

func (c *checker) checkCutServes(cut *Fault, calls []*Call) {
	var reads, writes []*Call
	for _, call := range calls {
		commit := call.Request.GetCommit()
		switch {
		case call.Request.GetGet() != nil && tokenPresented(call) == "":
			reads = append(reads, call)
		case call.Code() == pb.Code_CODE_OWNER_UNREACHABLE && !call.NotApplied() && !c.mayRepeatUnsent(call, cut):
			c.violate(ruleCutReported, "a far write's outcome is unknown after the link is known to be down", cut, call)
		case commit != nil && !commit.MayAwaitOtherRegion() && call.Code() != pb.Code_CODE_OWNER_UNREACHABLE:
			writes = append(writes, call)
		}
	}
	served := func(call *Call) bool { return call.OK() || call.Code() == pb.Code_CODE_NOT_FOUND }
	for _, tried := range [][]*Call{reads, writes} {
		// The later half shows a lease that lapsed because of the cut.
		if late := tried[len(tried)/2:]; len(late) >= enoughTries && !slices.ContainsFunc(late, served) {
			c.violate(ruleCutServes, "a region served none of its own requests of this kind", cut, late[0], late[len(late)-1])
		}
	}
}

// mayRepeatUnsent reports whether a call waits for the other region, and may repeat one that has yet to cross the link.
func (c *checker) mayRepeatUnsent(call *Call, cut *Fault) bool {
	if commit := call.Request.GetCommit(); commit != nil {
		return commit.MayAwaitOtherRegion()
	}
	return slices.ContainsFunc(c.calls, func(first *Call) bool {
		bothCreate := call.Request.GetCreateTenant() != nil && first.Request.GetCreateTenant() != nil
		quota, firstQuota := call.Request.GetSetQuota(), first.Request.GetSetQuota()
		sameKey := quota != nil && firstQuota != nil && quota.GetIdempotencyKey() == firstQuota.GetIdempotencyKey()
		return (bothCreate || sameKey) && first.Request.Tenant() == call.Request.Tenant() &&
			first.Start < cut.Start+cutNoticedWithin
	})
}
