package main

import (
	"cmp"
	"slices"
)

// checkAcknowledged finds each acknowledged write in the tree.
func (j *judge) checkAcknowledged(t *tenant) {
	for _, k := range t.calls {
		if k.Kind != "write" || k.Status == 0 {
			continue
		}
		a, w := k.answer(), k.Write
		if !k.ok() {
			j.demand("P4 an error to a write says its outcome", a.Outcome == "not_applied" || a.Outcome == "unknown", k)
			if a.Code == "stale_epoch" {
				j.demand("P2 Homeport-Epoch is obeyed", w.Epoch != 0 && a.Epoch != w.Epoch && a.Owner == writer(a.Epoch), k)
			}
			continue
		}
		v := t.at(place{w.ID, a.Epoch, a.Seq})
		known, seen := t.tokens[a.Token]
		j.demand("P3 a token names one write", !seen || known == v, k)
		t.tokens[a.Token] = v
		if w.Both {
			j.demand("P1 a write saved in both regions stays in force", v != nil && !v.stranded, k)
		}
		if region := writer(a.Epoch); v == nil && j.faults.excuse(k, "lost-disks", region) {
			j.facts["acknowledgements lost with a region's disks"]++
			j.demand("P1 a loss is reported", j.reportsLoss(region), k)
			continue
		}
		if !j.demand("P1 an acknowledged write is in force or in the ledger", v != nil, k) {
			continue
		}
		if v.token != "" {
			j.demand("P3 a repeat gets the first answer", v.token == a.Token && v.etag == a.ETag, k, v.token)
		}
		v.token, v.etag = a.Token, a.ETag
	}
}

func (j *judge) reportsLoss(region string) bool {
	return slices.ContainsFunc(j.final("east", "takeovers"), func(t answer) bool { return t.From == region && len(t.LossWindows) > 0 })
}

// checkApplied asks of each write in the tree whether it had the right to be there.
func (j *judge) checkApplied(t *tenant) {
	for id, versions := range t.applied {
		tries := t.attempts[id]
		inForce := slices.DeleteFunc(slices.Clone(versions), func(v *version) bool { return v.stranded })
		j.demand("P3 a write is applied once", len(inForce) <= 1, id)
		for _, v := range versions {
			if !j.demand("P3 what is applied is what was sent, byte for byte", len(tries) > 0 && slices.Equal(v.ops, tries[0].Write.Ops), v.place) {
				continue
			}
			if t.replayed(v) {
				continue
			}
			w := tries[0].Write
			if w.Epoch != 0 {
				j.demand("P2 Homeport-Epoch is obeyed", v.epoch == w.Epoch, tries[0], v.place)
			}
			if w.Cond != "" {
				j.demand("P3 a write's condition was true", t.mayHold(w, v.parent), tries[0], v.place)
			}
		}
	}
	for id, tries := range t.attempts {
		if !slices.ContainsFunc(tries, func(k *call) bool { return !k.refused() }) {
			j.demand("P4 a refused write is never applied", len(t.applied[id]) == 0, tries[0])
		}
	}
}

// replayed says that the version may come from the ledger, and not from its client.
func (t *tenant) replayed(v *version) bool {
	return len(t.applied[v.id]) > 1 && slices.ContainsFunc(t.ledger, func(item answer) bool {
		return item.IdempotencyKey == v.id && item.Epoch < v.epoch && len(t.decisions(item, "replay")) > 0
	})
}

// mayHold says that a write's condition can have been true of a version. An ETag that no client saw could be any.
func (t *tenant) mayHold(w *write, v *version) bool {
	by := v.records[w.Ops[0].Key]
	if by == nil || w.Cond == "*" {
		return by == nil && w.Cond == "*"
	}
	return cmp.Or(by.etag, w.Cond) == w.Cond
}

// checkOrder holds writes to real time: nothing that is sent may land behind what a client already knew.
func (j *judge) checkOrder(t *tenant) {
	var epochMarks, seqMarks []mark
	ownMarks := map[string][]mark{} // by the region that wrote
	for _, k := range t.calls {
		if k.ok() && (k.Kind == "write" || k.Kind == "list") {
			a := k.answer()
			// An epoch that began in a region that then lost its disks may never have reached the other.
			if !j.faults.excuse(k, "lost-disks", k.Region) {
				epochMarks = append(epochMarks, mark{k, a.Epoch})
			}
			if v := t.tokens[a.Token]; k.Kind == "write" && v != nil && !v.stranded {
				seqMarks = append(seqMarks, mark{k, v.seq})
				ownMarks[writer(v.epoch)] = append(ownMarks[writer(v.epoch)], mark{k, v.seq})
			}
		}
	}
	epochs, seqs := tideOf(epochMarks), tideOf(seqMarks)
	own := map[string]tide{"east": tideOf(ownMarks["east"]), "west": tideOf(ownMarks["west"])}
	for _, k := range t.calls {
		if k.Kind != "write" {
			continue
		}
		a := k.answer()
		switch {
		case a.Code != "precondition_failed" || j.faults.excuse(k, "lost-disks", ""):
		case j.faults.excuse(k, "false-word", ""): // both regions write, and each knows only its own
			j.checkFailedCondition(t, k, own[k.Region])
		case !t.mayFail(k, seqs) && j.fromALoser(k): // it had cut off the winner's last writes
			j.facts["conditions that failed for lack of a write that a rival revived"]++
			j.checkFailedCondition(t, k, own[k.Region])
		default:
			j.checkFailedCondition(t, k, seqs)
		}
		if !k.ok() {
			continue
		}
		v := t.tokens[a.Token]
		inForce := v != nil && !v.stranded
		asked := k
		if inForce {
			// A repeat rightly gets the answer to the first attempt that can have been applied.
			tries := t.attempts[k.Write.ID]
			asked = tries[slices.IndexFunc(tries, func(try *call) bool { return !try.refused() })]
			j.demand("P3 writes are ordered as they happened", v.seq > seqs.before(asked.Start).height, seqs.before(asked.Start).by, k)
		}
		known := epochs.before(asked.Start)
		if a.Epoch < known.height && v != nil && v.stranded {
			known = t.notBuiltOn(v, epochMarks).before(asked.Start)
		}
		if a.Epoch < known.height && j.afterFalseWord(t, asked, k) {
			j.facts["stale epochs acknowledged after a false confirm_down"]++
		} else {
			j.demand("P2 no write is acknowledged under a stale epoch", a.Epoch >= known.height, known.by, k)
		}
	}
}

// notBuiltOn leaves out the answers that show a stranded write still in force. Its region may have moved the
// tenant on, or taken over in turn, before it learnt of the takeover; until then it rightly repeats its answer.
func (t *tenant) notBuiltOn(v *version, marks []mark) tide {
	return tideOf(slices.DeleteFunc(slices.Clone(marks), func(m mark) bool {
		shown := t.tokens[m.by.Token]
		return shown != nil && shown.includes(v)
	}))
}

// afterFalseWord says that an attempt which can have earned the acknowledgement was made while a word was false.
// That need not be the first, which the other region may have taken and then stranded.
func (j *judge) afterFalseWord(t *tenant, first, acknowledged *call) bool {
	return slices.ContainsFunc(t.attempts[first.Write.ID], func(try *call) bool {
		earned := try == first || try.ok() && try.Token == acknowledged.Token && try.Start.Before(acknowledged.End)
		return earned && j.faults.excuse(try, "false-word", "")
	})
}

// checkFailedCondition demands a version that fails it, no older than the writes that its judge must have known.
func (j *judge) checkFailedCondition(t *tenant, k *call, known tide) {
	j.demand("P3 a failed condition was false", t.mayFail(k, known), k)
}

func (t *tenant) mayFail(k *call, known tide) bool {
	return t.any(k, "", known.before(k.Start).height, func(v *version) bool {
		by := v.records[k.Write.Ops[0].Key]
		return !t.mayHold(k.Write, v) || by != nil && by.etag == ""
	})
}
