package main

import (
	"slices"
	"time"
)

// recovery is how long a region may take to act on a vouch.
const recovery = 3 * time.Second

// checkWords judges the times before and after an operator's word.
func (j *judge) checkWords() {
	for _, f := range j.faults {
		for _, k := range j.calls {
			if k.Region != f.target || !k.asksForData() || k.Start.Before(f.start) || k.End.After(f.end) {
				continue
			}
			switch {
			case f.kind == "waiting-out" && k.shownBy() != f.target: // It has its directory, and passes reads on to their owner.
			case f.kind == "waiting" || f.kind == "waiting-out":
				j.demand("P6 a region that waits for a word answers nothing", !k.served(), k)
			case f.kind == "vouched" && k.Start.Sub(f.start) > recovery:
				j.checkVouchedFor(k)
			case f.kind == "winning" && k.Kind == "write" && k.ok():
				v := j.tenants[k.Tenant].tokens[k.Token]
				j.demand("P2 of two rivals the higher term wins, and East a tie", v != nil && !v.stranded, k)
			}
		}
		if f.kind == "vouched" && !j.faults.disksLostSince(f.start, f.target) {
			j.demand("P6 a vouch is recorded", j.recordsVouch(f), f.target, f.start)
		}
	}
}

// checkVouchedFor demands service, except of what needs a machine that is down or the other region.
func (j *judge) checkVouchedFor(k *call) {
	needsMore := k.After != "" || k.Kind == "write" && (k.Write.Both || k.answer().Code == "owner_unreachable")
	if !needsMore && !j.faults.excuse(k, "restart", k.Node) {
		j.demand("P6 a region that was vouched for goes on", k.served(), k)
	}
}

func (j *judge) recordsVouch(f fault) bool {
	count := 0
	for _, g := range j.faults {
		if g.kind == "vouched" && g.target == f.target && !g.start.Before(f.start) {
			count++
		}
	}
	for _, entry := range j.final(f.target, "audit") {
		if entry.Action == "vouch" {
			count--
		}
	}
	return count <= 0
}

// fromALoser says that the call was answered by a ruler that lost to a rival takeover, in that very reign: between
// the call and the rival's takeover, whichever came first, its region's statuses never ceased to call the rival deposed.
func (j *judge) fromALoser(k *call) bool {
	return slices.ContainsFunc(j.faults, func(f fault) bool {
		from, to := k.End, f.start
		if from.After(to) {
			from, to = f.start, k.Start
		}
		return f.kind == "winning" && f.target != k.Region && !slices.ContainsFunc(j.calls, func(s *call) bool {
			between := s.Start.After(from.Add(slack)) && s.End.Before(to.Add(-slack))
			return s.Kind == "status" && s.Region == k.Region && s.ok() && between && s.answer().Deposed != f.target
		})
	})
}
