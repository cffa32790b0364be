package oracle

import (
	"iter"
	"slices"
)

// claims are answers that are right or wrong depending on what a takeover stranded, which only the
// end of the run shows.
type claims struct {
	refusals         []refusal
	fates            map[fate]bool
	furthestUnjudged Position
}

// refusal is a condition that was said to be out of date.
type refusal struct {
	seen            Sight
	serial, horizon uint32
}

// fate is what an answer said of a token: that it was stranded, or else that a later epoch kept it.
type fate struct {
	token    Position
	stranded bool
}

// ConditionFailed notes that a conditional write was refused.
func (o *Order) ConditionFailed(w *Write) {
	o.refusals = append(o.refusals, refusal{*w.If, w.Serial, o.begun})
}

// Honoured judges a read that was asked to follow a token. sameWrite says that it answered with that very token.
//
// The run's first token came from a read, which gives the tenant's epoch, and that may be later than the epoch of the
// token's write. Say write 5 was made under epoch 1, and East has since raised the tenant to 1,000,001. Until West
// hears of the raise, it rightly shows epoch 1 seq 5. So would a replica that wrongly served a stranded write 5, but
// not with the same token. Every other token came from an acknowledgement, whose epoch is the write's own.
func (o *Order) Honoured(token, shown Position, sameWrite bool) {
	switch {
	case token == o.start.At && sameWrite && shown.Seq == token.Seq:
	case shown.Seq < token.Seq || shown.Epoch < token.Epoch:
		o.complain("a read after the token of %v showed %v", token, shown)
	case shown.Epoch > token.Epoch:
		o.noteFate(fate{token, false})
	}
}

// ToldStranded notes that a token was refused as stranded.
func (o *Order) ToldStranded(token Position) { o.noteFate(fate{token, true}) }

func (o *Order) noteFate(f fate) {
	if o.fates == nil {
		o.fates = map[fate]bool{}
	}
	o.fates[f] = true
}

// Filed is an item of the ledger that this run wrote.
type Filed struct {
	At     Position
	Serial uint32
}

// Close judges the whole order, given where the tenant ended and what the ledger holds of it. It
// returns the acknowledged writes that are in neither. The order must be settled.
func (o *Order) Close(end Position, ledger []Filed) (lost []Filed) {
	o.checkSequence(end)
	o.checkClaims(end)
	filed := map[Filed]bool{}
	for _, item := range ledger {
		if filed[item] {
			o.complain("write %d at %v is in the ledger twice", item.Serial, item.At)
		} else if o.holds(end, item.At) {
			o.complain("write %d at %v is both in the ledger and in the data", item.Serial, item.At)
		}
		filed[item] = true
	}
	for _, s := range o.stretches {
		for place, serial := range s.serials {
			w := Filed{Position{s.epoch, s.first + uint64(place)}, serial}
			if serial != 0 && !o.holds(end, w.At) && !filed[w] {
				lost = append(lost, w)
			}
		}
	}
	return lost
}

// Written yields every key that was written, with what it holds at the end.
func (o *Order) Written(end Position) iter.Seq2[uint32, Version] {
	return func(yield func(uint32, Version) bool) {
		for i, s := range o.stretches {
			for key := range s.changes {
				if slices.ContainsFunc(o.stretches[:i], func(before *stretch) bool { return before.changes[key] != nil }) {
					continue
				}
				if v, known := o.version(end, key); known && !yield(key, v) {
					return
				}
			}
		}
	}
}

// holds reports whether a write's position is part of a prefix. Both regions had all writes up to the start.
func (o *Order) holds(prefix, at Position) bool {
	if at.Seq <= o.start.At.Seq {
		return true
	}
	for s, last := range o.prefix(prefix) {
		if s.epoch == at.Epoch {
			return s.first <= at.Seq && at.Seq <= last
		}
	}
	return false
}

// checkSequence makes sure that each sequence number up to the end went to one write, and no write got two.
func (o *Order) checkSequence(end Position) {
	applied := make([]bool, o.begun+1)
	reached := end.Seq
	for s, last := range o.prefix(end) {
		if !s.complete(last) {
			o.complain("the order has a gap: not every write of epoch %d from seq %d to %d was acknowledged", s.epoch,
				s.first, last)
			return
		}
		for _, serial := range s.serials[:last-s.first+1] {
			if applied[serial] {
				o.complain("write %d was applied twice", serial)
			}
			applied[serial] = true
		}
		reached = s.first - 1
	}
	if reached != o.start.At.Seq {
		o.complain("the order up to %v does not follow on from %v", end, o.start.At)
	}
}

func (o *Order) checkClaims(end Position) {
	for told := range o.fates {
		if kept := o.holds(end, told.token); kept && told.stranded {
			o.complain("the token of %v was refused as stranded, but that write was kept", told.token)
		} else if !kept && !told.stranded {
			o.complain("the token of %v was honoured under a later epoch, but that write was stranded", told.token)
		}
	}
	if at := o.furthestUnjudged; at.Epoch >= end.Epoch && at.Seq > o.start.At.Seq {
		o.complain("a read showed %v, which has writes that were never acknowledged", at)
	}
	for _, r := range o.refusals {
		if r.seen.At.Epoch == end.Epoch && !o.changed(r) {
			o.complain("a condition on %s as of %v failed, though no write had changed it", KeyName(r.seen.Key), r.seen.At)
		}
	}
}

// changed reports whether another write up to the horizon changed a key after it was seen, in the same epoch.
func (o *Order) changed(r refusal) bool {
	s := o.stretch(r.seen.At.Epoch)
	if s == nil {
		return false
	}
	_, after := s.split(r.seen.Key, r.seen.At.Seq)
	return slices.ContainsFunc(after, func(c change) bool {
		return s.serials[c.place] <= r.horizon && s.serials[c.place] != r.serial
	})
}
