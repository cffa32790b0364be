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
	counted := 0
	for _, takeover := range j.final("east", "takeovers") {
		counted += takeover.StrandedWrites
	}
	j.demand("P1 takeovers count what they stranded", counted == len(j.final("east", "ledger")), counted)
	j.checkFollowers()
}

// checkFollowers demands that what a reader of a log was given is still there, at most flagged as stranded.
func (j *judge) checkFollowers() {
	type position struct {
		log    string
		offset int
	}
	kept := map[position]answer{}
	for _, e := range j.final("east", "log") {
		kept[position{e.Name, e.Offset}] = e
	}
	for _, k := range j.calls {
		if k.Kind != "log" || k.Final || j.faults.excuse(k, "lost-disks", k.Region) {
			continue
		}
		for _, e := range k.answer().Items {
			now := kept[position{k.Subject, e.Offset}]
			e.Name, e.Stranded = k.Subject, e.Stranded || now.Stranded
			j.demand("P3 a log's entries never change", reflect.DeepEqual(e, now), k, e, now)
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
