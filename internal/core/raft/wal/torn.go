package wal

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
)

// A disk may keep any of the sectors of a write that the power failed in. That leaves intact records after bad bytes,
// as damage does, though nothing in that write was acknowledged. Taking it for damage would void the standing word
// (replica/absent.go) in the very event that it is for.
//
// So each write ends with a record that says where it began, and the next is made only once it is synced. A gap is torn
// if it lies in the last write of the log. Damage to that write after its sync looks the same, so a torn gap is filled
// like any other if it can be, and never lets the disk pass for proved. It differs only in that the standing word
// covers it.
//
// That must not cover a write which was acknowledged. So a node that has the standing word counts a write as durable
// only once another has followed it, and ended a sector further on. Under load that is the next write in any case.
//
// The next segment's first record repeats the verdict. Later damage to a write that a start has once seen whole is no
// tear, and nor is damage to the records that it recovered beyond the gap, so the verdict counts those.

// endWrite appends the record that ends a write.
func (s *Log) endWrite(w *write) {
	s.appendRecord(w, recordPadding, 0, func(b []byte) []byte { return codec.AppendNumbers(b, uint64(w.offset)+1) })
}

// WriteFollowUp appends a write whose only use is to follow the one that has just been synced.
func (s *Log) WriteFollowUp() {
	s.WritePadding()
	s.writeEmptyRecord(recordPadding, 0) // Small segments take no padding.
}

// tearWatch judges the gaps of one segment, as it is replayed.
type tearWatch struct {
	first *Location // where its first gap begins
	// ended says that a write has ended since the first gap, and spoiled that some gap is known to lie before the last
	// write.
	ended, spoiled bool
	recovered      uint32 // intact records since the first gap
}

// tear is where a torn gap begins, and how many intact records follow it.
type tear struct {
	Location
	recovered uint32
}

// verdict is not zero.
func (t tear) verdict() uint64 { return uint64(t.recovered)<<32 | (uint64(t.Offset) + 1) }

// see is given each intact record. Padding that ends no write is all zeros.
func (r *replay) see(body []byte) {
	d, w := codec.Decoder{Rest: body}, &r.watch
	kind, _ := d.Number(), d.Number()
	w.spoiled = w.spoiled || w.ended
	if w.first != nil {
		w.recovered++
	}
	if began := d.Number(); kind == recordPadding && began != 0 {
		r.sawWriteEnd = true
		if w.first != nil {
			w.ended, w.spoiled = true, w.spoiled || began-1 > uint64(w.first.Offset)
		}
	}
}

// judgeGaps follows the replay of a segment. mayBeTorn says that the disk returned it all, and that it is the last or
// was found torn before.
func (r *replay) judgeGaps(mayBeTorn bool) {
	switch w := r.watch; {
	case w.first == nil:
	case mayBeTorn && r.sawWriteEnd && !w.spoiled:
		r.store.AtOpen.Tears = append(r.store.AtOpen.Tears, tear{*w.first, w.recovered})
	default:
		r.store.AtOpen.Damaged = true
	}
	r.watch = tearWatch{}
}

// TornAt returns where a segment's torn gap begins, plus one, or zero if it has none.
func (s *Findings) TornAt(segment uint32) uint64 {
	for _, t := range s.Tears {
		if t.Segment == segment {
			return uint64(t.Offset) + 1
		}
	}
	return 0
}

// verdictOn returns that of a segment's tear, or zero if it has none.
func (s *Findings) verdictOn(segment uint32) uint64 {
	if i := slices.IndexFunc(s.Tears, func(t tear) bool { return t.Segment == segment }); i >= 0 {
		return s.Tears[i].verdict()
	}
	return 0
}

// TornSince reports whether a gap passes for torn in the segment of some position, or in a later one. Each start begins
// a segment, so a process that reached that position had seen any earlier tear, and went on without what it lacked.
func (s *Findings) TornSince(position uint64) bool {
	return slices.ContainsFunc(s.Tears, func(t tear) bool { return Location{Segment: t.Segment + 1}.Position() > position })
}
