package main

import (
	"cmp"
	"reflect"
	"slices"
)

func (j *judge) checkConvergence() {
	for _, kind := range []string{"digest", "tenants", "ledger", "takeovers", "log"} {
		east, west := j.final("east", kind), j.final("west", kind)
		if kind == "log" {
			for _, entries := range [][]answer{east, west} {
				slices.SortStableFunc(entries, func(a, b answer) int { return cmp.Compare(a.Name, b.Name) })
			}
		}
		const rule = "P5 both regions hold the same"
		if j.demand(rule, len(east) == len(west) && (kind != "digest" || len(east) > 0), kind, len(east), len(west)) {
			for i := range east {
				j.demand(rule, reflect.DeepEqual(east[i], west[i]), kind, east[i], west[i])
			}
		}
	}
	writes, creations := 0, 0
	for _, takeover := range j.final("east", "takeovers") {
		writes, creations = writes+takeover.StrandedWrites, creations+takeover.UndoneCreations
	}
	ledger := slices.DeleteFunc(slices.Clone(j.final("east", "ledger")), func(item answer) bool { return item.OutcomeUnknown })
	filed := len(slices.DeleteFunc(slices.Clone(ledger), func(item answer) bool { return item.Kind == "creation" }))
	j.demand("P1 takeovers count what they stranded", writes == filed && creations == len(ledger)-filed, writes, creations)
	j.checkFollowers()
	j.checkRejoins()
	j.checkCounts()
	j.checkMoves()
}

// checkMoves demands that the region which accepted a move has seen it to an end, whatever befell its nodes.
func (j *judge) checkMoves() {
	const remembered = 1000
	for _, k := range j.calls {
		operations := j.final(k.Region, "operations")
		if k.Kind != "move" || !k.ok() || len(operations) == 0 || len(operations) >= remembered || j.faults.disksLostSince(k.Start, k.Region) {
			continue
		}
		id := k.answer().ID
		ended := slices.ContainsFunc(operations, func(o answer) bool { return o.ID == id && (o.State == "done" || o.State == "failed") })
		j.demand("P6 an accepted move comes to an end", ended, k)
	}
}

// checkCounts demands that a status at rest agrees with the lists, and those with the logs.
func (j *judge) checkCounts() {
	const rule = "P5 tenants and statuses count what is there"
	owned, open := map[string]int{}, map[bool]int{} // the latter by whether the items are creations
	for _, listed := range j.final("east", "tenants") {
		if owned[listed.Owner]++; j.tenants[listed.Tenant] != nil {
			j.demand(rule, listed.Owner == writer(listed.Epoch) && listed.Seq == len(j.tenants[listed.Tenant].trunk)-1, listed)
		}
	}
	for _, item := range j.final("east", "ledger") {
		if item.State == "open" {
			open[item.Kind == "creation"]++
		}
	}
	for _, region := range regions {
		for _, status := range j.final(region, "status") {
			counted := status.StrandedOpen == open[false] && status.CreationsOpen == open[true]
			j.demand(rule, status.TenantsOwned == owned[region] && counted, region, status, owned[region], open)
		}
	}
}

// checkRejoins demands that a log's rejoin entries name exactly the writes that are stranded, since its readers learn it no other way.
func (j *judge) checkRejoins() {
	cuts := map[string]int{} // by log, the lowest that a later entry names
	for _, e := range slices.Backward(j.final("east", "log")) {
		cut, named := cuts[e.Name]
		switch {
		case e.Kind == "rejoin" && (!named || e.Cut < cut):
			cuts[e.Name] = e.Cut
		case e.Kind == "write":
			j.demand("P3 a log's rejoins name what was stranded", e.Stranded == (named && e.Offset > cut), e, cut)
		}
	}
}

type position struct {
	log    string
	offset int
}

// checkFollowers demands that what a reader of a log was given is still there, at most flagged as stranded.
func (j *judge) checkFollowers() {
	kept, next, last := map[position]answer{}, map[position]int{}, map[string]int{}
	for _, e := range j.final("east", "log") {
		kept[position{e.Name, e.Offset}] = e
		next[position{e.Name, last[e.Name]}], last[e.Name] = e.Offset, e.Offset
	}
	for _, k := range j.calls {
		if k.Kind != "log" || k.Final || j.faults.excuse(k, "lost-disks", k.Region) {
			continue
		}
		had := k.Offset
		for _, e := range k.answer().Items {
			if had > 0 {
				j.demand("P3 a log's reader misses no entry", next[position{k.Subject, had}] == e.Offset, k, had, e.Offset)
			}
			had = e.Offset
			now := kept[position{k.Subject, e.Offset}]
			e.Name, e.Stranded = k.Subject, e.Stranded || now.Stranded
			j.demand("P3 a log's entries never change", reflect.DeepEqual(e, now), k, e, now)
		}
	}
	j.checkLostEntries(kept)
}

// checkLostEntries demands that a log's reader is told `lost` if, and only if, its last entry is gone, or it went by an
// offset that a listed loss has made ambiguous. Only writes are judged, since other entries may look alike.
func (j *judge) checkLostEntries(kept map[position]answer) {
	stands := func(log string, e answer) bool {
		now := kept[position{log, e.Offset}]
		e.Name, e.Stranded = log, now.Stranded
		return e.Kind == "write" && reflect.DeepEqual(e, now)
	}
	marked, given := map[string]answer{}, map[position][]answer{}
	for _, k := range j.calls {
		if k.Kind != "log" || k.Final {
			continue
		}
		if a := k.answer(); len(a.Items) > 0 {
			last := a.Items[len(a.Items)-1]
			at := position{k.Subject, last.Offset}
			marked[a.Mark], given[at] = last, append(given[at], last)
		}
	}
	const truly, told = "P3 a log's reader is told `lost` for a true reason", "P3 a log's reader whose entry is gone is told so"
	for _, k := range j.calls {
		if k.Kind != "mark" && (k.Kind != "log" || k.Final) {
			continue
		}
		a, had := k.answer(), given[position{k.Subject, k.Offset}] // by its offset alone, it may have had any of these
		if k.Mark != "" {
			had = []answer{marked[k.Mark]}
		}
		standing := func(e answer) bool { return stands(k.Subject, e) }
		ambiguous := func(loss answer) bool { return loss.Window.Log == k.Subject && loss.Window.AfterOffset < k.Offset }
		gone := len(had) > 0 && !slices.ContainsFunc(had, func(e answer) bool { return e.Kind != "write" || standing(e) })
		switch {
		case a.Code == "lost" && k.Mark == "":
			j.demand(truly, slices.ContainsFunc(j.final("east", "losses"), ambiguous), k)
		case a.Code == "lost":
			j.demand(truly, !standing(had[0]) && slices.ContainsFunc(j.final("east", "losses"), ambiguous), k, had[0])
		case gone && k.Final:
			j.demand(told, a.Code == "stranded", k, had[0])
		case gone: // It may have been answered before the loss, but then with entries that are gone too.
			j.demand(told, !slices.ContainsFunc(a.Items, standing), k, had[0])
		}
	}
}

// checkCreations demands that a created tenant exists and had one founder, or is counted as undone.
func (j *judge) checkCreations() {
	undone, exists := 0, map[string]bool{}
	for _, takeover := range j.final("east", "takeovers") {
		undone += takeover.UndoneCreations
	}
	for _, t := range j.final("east", "tenants") {
		exists[t.Tenant] = true
	}
	founded := map[string]bool{}
	for _, k := range j.calls {
		if k.Kind == "create" && k.ok() && !j.faults.excuse(k, "lost-disks", "") {
			stands := exists[k.Tenant] && !founded[k.Tenant]
			if founded[k.Tenant] = true; !stands {
				undone--
			}
			j.demand("P1 a created tenant exists once, or is counted as undone", stands || undone >= 0, k)
		}
	}
}
