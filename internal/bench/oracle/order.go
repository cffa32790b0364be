// Package oracle knows what every answer to the benchmark should have been.
//
// Documents prove by a checksum which write saved them, and under which key. An Order rebuilds one
// tenant's order of writes from their acknowledgements, and so knows which write each key shows in
// any prefix. Every read names its prefix, so each is held to exactly one right answer.
//
// Answers arrive out of order, and a read may show a write whose acknowledgement is still on its way.
// But an answer can only reflect writes that had begun when it arrived: its horizon. Whatever
// cannot be judged at once waits until every write up to its horizon has ended.
//
// A takeover forks the order: the old epoch's last writes and the new epoch's first have the same
// sequence numbers. So each epoch's writes are a stretch of their own, and a prefix is read by
// walking back from its epoch, taking from each stretch only what lies before the next one's start.
//
// The Order must be told of every write to its tenant. It keeps about 12 bytes for each, and about
// 70 for each key that was written.
package oracle

import (
	"cmp"
	"fmt"
	"slices"
)

// Position is a place in a tenant's order, or the prefix that ends there.
type Position struct{ Epoch, Seq uint64 }

func (p Position) String() string { return fmt.Sprintf("epoch %d seq %d", p.Epoch, p.Seq) }

// Compare orders positions by epoch, then by sequence number.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Seq, q.Seq))
}

// Write is one write of the benchmark, however often it is sent.
type Write struct {
	Keys    []uint32 // distinct
	Deletes bool
	// If is set on a conditional write of one key: the read that it depends on.
	If *Sight

	// Serial counts the tenant's writes from 1. Begin sets it.
	Serial uint32
	// floor is the last position acknowledged before the write began.
	floor Position
	// places are its acknowledged positions: one, unless a takeover stranded it and it was repeated.
	places []Position
}

// Sight is what a read showed of one key.
type Sight struct {
	At      Position
	Key     uint32
	Version Version
}

// Order judges the answers about one tenant. It is not safe for concurrent use.
type Order struct {
	// Unjudged counts the sights of a prefix that holds writes nobody was told of, as a stranded one may.
	Unjudged uint64

	start     Start
	twoSites  bool
	complain  func(format string, args ...any)
	stretches []*stretch // by epoch
	newest    Position   // acknowledged

	begun uint32 // the last serial given out
	ended uint32 // every write up to this serial has ended
	open  []bool // of the serials after that

	acks   []waiting[ack] // by position
	sights []waiting[Sight]

	claims
}

type ack struct {
	at    Position
	write *Write
}

type waiting[T any] struct {
	what    T
	horizon uint32
}

// mostWaitingSights bounds what piles up behind a write whose outcome stays unknown. It is
// about 600 MB, and lasts the busiest tenant more than two minutes at three times the peak: under
// shedding, one of its writes can stay unknown for as long as the overload lasts.
const mostWaitingSights = 1 << 24

// NewOrder returns the order of a tenant that both regions hold up to the start. With two sites and
// no witness, a deposed region may go on acknowledging until it hears of the takeover.
func NewOrder(start Start, twoSites bool, complain func(format string, args ...any)) *Order {
	return &Order{
		start: start, twoSites: twoSites, complain: complain, newest: start.At,
		stretches: []*stretch{{epoch: start.At.Epoch, first: start.At.Seq + 1}},
	}
}

// Untouched reports whether no write has been sent.
func (o *Order) Untouched() bool { return o.begun == 0 }

// Begin notes that w is about to be sent.
func (o *Order) Begin(w *Write) {
	o.begun++
	o.open = append(o.open, true)
	w.Serial, w.floor = o.begun, o.newest
}

// Acknowledged notes an answer to w.
func (o *Order) Acknowledged(w *Write, at Position) {
	for _, place := range w.places {
		if place.Epoch == at.Epoch {
			if place != at {
				o.complain("write %d was acknowledged at %v, and its repeat at %v", w.Serial, place, at)
			}
			return
		}
	}
	switch {
	case at.Seq <= o.start.At.Seq:
		o.complain("write %d was acknowledged at %v, which was taken before the run", w.Serial, at)
		return
	case at.Seq > o.start.At.Seq+uint64(o.begun):
		o.complain("the order has a gap: write %d was acknowledged at %v, but only %d had begun since %v", w.Serial, at,
			o.begun, o.start.At)
		return
	case at.Epoch < w.floor.Epoch && !o.twoSites:
		o.complain("write %d was acknowledged at %v, though it began after an acknowledgement at %v", w.Serial, at, w.floor)
	}
	w.places = append(w.places, at)
	if at.Compare(o.newest) > 0 {
		o.newest = at
	}
	i := len(o.acks)
	for i > 0 && o.acks[i-1].what.at.Compare(at) > 0 {
		i--
	}
	o.acks = slices.Insert(o.acks, i, waiting[ack]{ack{at, w}, o.begun})
}

// End notes that w will get no more answers, and that it is applied only where it was acknowledged.
func (o *Order) End(w *Write) {
	o.open[w.Serial-o.ended-1] = false
	for len(o.open) > 0 && !o.open[0] {
		o.open, o.ended = o.open[1:], o.ended+1
	}
	for len(o.acks) > 0 && (o.acks[0].horizon <= o.ended || o.isNext(o.acks[0].what.at)) {
		o.place(o.acks[0].what)
		o.acks[0], o.acks = waiting[ack]{}, o.acks[1:]
	}
	for len(o.sights) > 0 && o.settled(o.sights[0]) {
		o.judge(o.sights[0].what)
		o.sights = o.sights[1:]
	}
}

// Saw judges what a read showed, now or once the writes before it are known.
func (o *Order) Saw(s Sight) {
	switch w := (waiting[Sight]{s, o.begun}); {
	case s.At.Epoch == 0:
		o.complain("a read of %s did not say which prefix it showed", KeyName(s.Key))
	case o.settled(w):
		o.judge(s)
	case len(o.sights) < mostWaitingSights:
		o.sights = append(o.sights, w)
	default:
		o.Unjudged++
	}
}

func (o *Order) isNext(at Position) bool {
	s := o.stretch(at.Epoch)
	return s != nil && at.Seq == s.last()+1
}

// settled reports whether all that will ever be known of a sight's prefix is.
func (o *Order) settled(w waiting[Sight]) bool {
	if s := o.stretch(w.what.At.Epoch); s != nil && w.what.At.Seq <= s.last() {
		return true
	}
	return w.horizon <= o.ended && (len(o.acks) == 0 || o.acks[0].what.at.Compare(w.what.At) > 0)
}

// place adds an acknowledged write to its stretch. No write that belongs before it is still to come.
func (o *Order) place(a ack) {
	s := o.stretch(a.at.Epoch)
	if s == nil {
		s = &stretch{epoch: a.at.Epoch, first: a.at.Seq}
		o.stretches = append(o.stretches, s)
		slices.SortFunc(o.stretches, func(a, b *stretch) int { return cmp.Compare(a.epoch, b.epoch) })
	}
	if a.at.Seq <= s.last() {
		o.complain("write %d was acknowledged at %v, which was already taken or passed", a.write.Serial, a.at)
		return
	}
	s.add(a.at.Seq, a.write)
	if read := a.write.If; read != nil {
		if held, known := o.version(Position{a.at.Epoch, a.at.Seq - 1}, read.Key); known && held != read.Version {
			o.complain("write %d of %s was applied at %v over %v, but its condition was %v",
				a.write.Serial, KeyName(read.Key), a.at, held, read.Version)
		}
	}
}

func (o *Order) judge(s Sight) {
	want, known := o.version(s.At, s.Key)
	switch {
	case known && want != s.Version:
		o.complain("%s at %v showed %v, not %v", KeyName(s.Key), s.At, s.Version, want)
	case known:
	case want == unseen:
		if !o.start.pin(s.Key, s.Version) {
			o.complain("%s at %v showed %v, before any write of that key", KeyName(s.Key), s.At, s.Version)
		}
	default:
		o.Unjudged++
		if s.At.Compare(o.furthestUnjudged) > 0 {
			o.furthestUnjudged = s.At
		}
	}
}
