package main

import (
	"slices"
	"time"
)

// checkLag demands that no region claims to be fresher than it can be, or than its reads then show it to be.
func (j *judge) checkLag() {
	for _, region := range regions {
		misses := j.misses(region)
		for _, k := range j.calls {
			if k.Kind != "status" || k.Region != region || !k.ok() {
				continue
			}
			claim := k.Start.Add(-time.Duration(k.answer().Link.Lag * float64(time.Second))) // it has all from before this
			if since := j.faults.apartSince(k); !since.IsZero() {
				j.demand("P4 lag covers all the time apart", claim.Before(since.Add(slack)), k, k.Start.Sub(since))
			}
			if i, _ := slices.BinarySearchFunc(misses, k.End, func(m miss, at time.Time) int { return m.by.Start.Compare(at) }); i < len(misses) {
				j.demand("P4 lag covers what reads still lack", claim.Before(misses[i].saved.Add(2*slack)), k, misses[i].by, k.Start.Sub(misses[i].saved))
			}
		}
	}
}

// A miss is a page that lacked a write which the other region had acknowledged.
type miss struct {
	by    *call
	saved time.Time
}

// misses returns a region's in order, without those for which a later page lacked an older write.
// One machine in trouble can be behind its region, so pages near such a fault are left out.
func (j *judge) misses(region string) (all []miss) {
	for _, k := range slices.Backward(j.calls) {
		if k.Kind != "list" || k.Region != region || k.AnsweredBy != "" || !k.ok() || slices.ContainsFunc(j.faults, func(f fault) bool {
			return f.ofOneMachine() && f.overlaps(k.Start.Add(-5*time.Second), k.End)
		}) {
			continue
		}
		t, seq := j.tenants[k.Tenant], k.answer().Seq
		if seq < 0 || seq+1 >= len(t.trunk) || writer(t.trunk[seq+1].epoch) == region {
			continue
		}
		next := t.trunk[seq+1]
		for _, try := range t.attempts[next.id] {
			if try.ok() && try.Token == next.token && (len(all) == 0 || try.End.Before(all[len(all)-1].saved)) {
				all = append(all, miss{k, try.End})
			}
		}
	}
	slices.Reverse(all)
	return all
}

// apartSince returns since when the regions have not spoken, through one fault or several, or zero if they may have.
func (all faults) apartSince(k *call) (since time.Time) {
	for moment := k.End; ; moment = since {
		i := slices.IndexFunc(all, func(f fault) bool { return f.parts() && f.start.Before(moment) && f.end.After(moment) })
		if i < 0 {
			return since
		}
		since = all[i].start
	}
}
