package main

import (
	"slices"
	"time"
)

func (j *judge) checkCuts() {
	for _, f := range j.faults {
		if f.kind != "cut" && f.kind != "isolate" {
			continue
		}
		calls := slices.DeleteFunc(slices.Clone(j.calls), func(k *call) bool { return !f.surrounds(k) })
		for _, k := range calls {
			if k.Kind == "write" {
				j.checkNotQueued(k)
			}
		}
		switch {
		case !j.faults.alone(f):
		case f.kind == "cut":
			j.checkService(f, calls)
		default:
			j.checkFenced(f, calls)
		}
	}
}

// checkFenced judges an isolated region from when its lease must have run out.
func (j *judge) checkFenced(isolation fault, calls []*call) {
	for _, k := range calls {
		if k.Region != isolation.target || k.Start.Sub(isolation.start) < 5*time.Second {
			continue
		}
		if k.Kind == "write" {
			j.demand("P2 an isolated region stops writing within 5 s", !k.ok(), k)
		} else if k.Kind == "list" && k.After == "" {
			unheardOf := k.Status == 404 && !j.listedSince(isolation.start.Add(-5*time.Second), k)
			j.demand("P4 an isolated region serves reads, marked unconfirmed", (k.ok() || unheardOf) && k.Unconfirmed, k)
		}
	}
}

// listedSince says whether a call's region had shown its tenant, between a time and the call.
func (j *judge) listedSince(since time.Time, k *call) bool {
	return slices.ContainsFunc(j.tenants[k.Tenant].calls, func(earlier *call) bool {
		return earlier.Kind == "list" && earlier.ok() && earlier.shownBy() == k.Region && earlier.Start.After(since) && earlier.End.Before(k.Start)
	})
}

// checkNotQueued demands that a write sent into a cut is not applied on its far side, unless another attempt explains that.
func (j *judge) checkNotQueued(k *call) {
	t := j.tenants[k.Tenant]
	if !slices.ContainsFunc(t.attempts[k.Write.ID], func(again *call) bool { return again != k && !again.refused() }) {
		crossed := slices.ContainsFunc(t.applied[k.Write.ID], func(v *version) bool { return writer(v.epoch) != k.Region && !t.replayed(v) })
		// A frozen node may first read the request after the heal.
		j.demand("P4 no write crosses a cut, then or later", !crossed || j.faults.excuse(k, "pause", ""), k)
	}
}

// checkService judges a cut with no other fault near it.
func (j *judge) checkService(cut fault, calls []*call) {
	owners := map[[2]string]string{} // whom each region takes for each tenant's owner
	for _, k := range calls {
		if k.Kind == "list" && k.ok() {
			owners[[2]string{k.Region, k.Tenant}] = writer(k.answer().Epoch)
		}
	}
	for _, k := range calls {
		a, age, owner := k.answer(), k.Start.Sub(cut.start), owners[[2]string{k.Region, k.Tenant}]
		served := k.served()
		switch {
		case k.Kind == "status" && age > 2*time.Second:
			j.demand("P4 a cut and its lag are reported", a.State == "serving" && !a.Link.Up && a.Link.Lag > (age-slack/4).Seconds(), k)
			j.demand("P4 lag in a cut is known, and no more than the cut", a.Link.Lag < (k.End.Sub(cut.start)+3*slack).Seconds(), k)
		case (k.Kind == "get" || k.Kind == "list") && k.After == "":
			j.demand("P4 reads are served in a cut", served, k)
		case k.Kind != "write" || k.Write.Both:
		case owner == k.Region:
			j.demand("P4 owned writes are served in a cut", served, k)
		case owner != "" && !served:
			j.demand("P4 a far write is answered within a second", k.Status != 0 && k.End.Sub(k.Start) < time.Second, k)
			if age > 2*time.Second {
				j.demand("P4 a far write is refused once the link is down", a.Code == "owner_unreachable" && k.refused(), k)
			}
		}
	}
}
