package main

import (
	"slices"
	"strconv"
	"strings"
)

// checkLedger demands one true item for each stranded write, resolved only as clients asked.
func (j *judge) checkLedger(t *tenant) {
	filed := map[*version]int{}
	last := t.trunk[len(t.trunk)-1]
	for _, item := range t.ledger {
		v := t.at(placeOf(item))
		filed[v]++
		right := v.stranded && item.IdempotencyKey == v.id && (v.token == "" || v.token == item.Token) && len(item.Ops) == len(v.ops)
		for _, o := range item.Ops {
			right = right && string(o.Value) == v.doc(o.Key) && string(o.Before) == v.parent.doc(o.Key) && string(o.Current) == last.doc(o.Key)
		}
		if slices.ContainsFunc(v.ops, func(o op) bool { return v.parent.records[o.Key] != nil && v.parent.records[o.Key].stranded }) {
			j.facts["stranded writes that overwrote a stranded one"]++
		}
		j.demand("P1 a ledger item has the right before, value and current", right, item.ID, v.place)
		j.checkResolution(t, item, v)
	}
	for _, v := range t.branches {
		j.demand("P1 a stranded write is in the ledger once", filed[v] == 1, v.place)
	}
	for _, item := range t.requests {
		j.checkRequest(t, item)
	}
}

// checkRequest judges an item whose outcome is unknown. It was in the log of a machine that its region went on without, so it
// is a write as it was sent, which may have been applied, and a possible loss names its tenant. The load decides on no such item.
func (j *judge) checkRequest(t *tenant, item answer) {
	var ops []op
	for _, o := range item.Ops {
		ops = append(ops, op{o.Key, string(o.Value)})
	}
	id := item.IdempotencyKey
	replayed := slices.ContainsFunc(t.ledger, func(other answer) bool { return other.IdempotencyKey == id && len(t.decisions(other, "replay")) > 0 })
	sent := slices.ContainsFunc(t.attempts[id], func(k *call) bool { return (replayed || !k.refused()) && slices.Equal(k.Write.Ops, ops) })
	listed := slices.ContainsFunc(j.final("east", "losses"), func(loss answer) bool {
		return strings.Contains(string(loss.Tenants), strconv.Quote(item.Tenant))
	})
	fair := map[string]bool{
		"open":       true,
		"superseded": len(t.applied[id]) > 0,
		"discarded":  t.discardAsked(id),
	}[item.State]
	j.demand("P1 an item of unknown outcome is a write that a listed loss may have taken", sent && listed && fair, item)
}

// discardAsked says that a discard of some stranded item of a write may have been carried out.
func (t *tenant) discardAsked(id string) bool {
	return slices.ContainsFunc(t.ledger, func(item answer) bool { return item.IdempotencyKey == id && len(t.decisions(item, "discard")) > 0 })
}

// isOfUndoneTenant says that a write was stranded with its tenant's creation, which was never made again. The name is
// then another tenant's, whose writes are no retries of it.
func (j *judge) isOfUndoneTenant(write answer) bool {
	return slices.ContainsFunc(j.final("east", "ledger"), func(item answer) bool {
		unmade := item.State == "open" || item.State == "discarded"
		return item.Kind == "creation" && unmade && item.Tenant == write.Tenant && item.Epoch <= write.Epoch &&
			(write.Conflict == "tenant" || write.Conflict == "earlier")
	})
}

func (j *judge) checkResolution(t *tenant, item answer, v *version) {
	var again *version
	for _, later := range t.applied[v.id] {
		if later != v && !later.stranded {
			again = later
		}
	}
	replays, discards := t.decisions(item, "replay"), t.decisions(item, "discard")
	fair := map[string]bool{
		"open":       again == nil || j.isOfUndoneTenant(item),
		"replayed":   again != nil && len(replays) > 0,
		"discarded":  t.discardAsked(v.id),
		"superseded": again != nil && len(t.attempts[v.id]) > 1 || len(t.applied[v.id]) > 2,
	}[item.State]
	j.demand("P1 a ledger item's state is true", fair, item.ID, item.State, v.place)
	j.facts["ledger items "+item.State]++
	for _, k := range slices.Concat(replays, discards) {
		j.checkDecision(t, k, item, v)
	}

	forced := slices.ContainsFunc(replays, func(k *call) bool { return k.Force })
	if item.State == "replayed" && again != nil && !forced {
		unchanged := !slices.ContainsFunc(item.Ops, func(o itemOp) bool {
			return again.parent.doc(o.Key) != string(o.Before) && !t.replayedEarlier(again.parent.lastToWrite(o.Key), item)
		})
		j.demand("P1 an unforced replay overwrites nothing", unchanged, replays, again.place)
	}
}

// lastToWrite returns the latest version up to v that put or deleted a key, or nil.
func (v *version) lastToWrite(key string) *version {
	for v != nil && !slices.ContainsFunc(v.ops, func(o op) bool { return o.Key == key }) {
		v = v.parent
	}
	return v
}

// replayedEarlier says that a version is the replay of a write that was stranded under an earlier epoch than the item.
func (t *tenant) replayedEarlier(v *version, item answer) bool {
	hasItem := func(matches func(answer) bool) bool {
		return slices.ContainsFunc(t.ledger, func(other answer) bool { return other.IdempotencyKey == v.id && matches(other) })
	}
	return v != nil && hasItem(func(a answer) bool { return a.State == "replayed" }) && hasItem(func(a answer) bool { return a.Epoch < item.Epoch })
}

// checkDecision holds an acknowledged replay or discard to P1. Like any write it may be stranded, but only if the regions parted.
func (j *judge) checkDecision(t *tenant, k *call, item answer, v *version) {
	if !k.ok() || j.faults.excuse(k, "lost-disks", "") {
		return
	}
	if k.answer().State == "replayed" {
		made := slices.ContainsFunc(t.applied[v.id], func(again *version) bool { return again != v })
		j.demand("P1 an acknowledged replay is in force or in the ledger", made, k)
	}
	if !slices.ContainsFunc(j.faults, func(f fault) bool {
		return (f.parts() || f.kind == "failover") && f.overlaps(k.Start, k.End.Add(slack))
	}) {
		j.demand("P1 an acknowledged decision stands", item.State != "open", k)
	}
}

// decisions returns the replays or discards of an item that may have been carried out.
func (t *tenant) decisions(item answer, kind string) (calls []*call) {
	for _, k := range t.calls {
		if k.Kind == kind && k.Subject == item.ID && !k.refused() {
			calls = append(calls, k)
		}
	}
	return calls
}
