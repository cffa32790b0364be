package segments

import (
	"errors"
	"maps"
	"slices"
)

// indexPerStep is how many times its tuning.stepBytes a step may look through, since looking is cheaper than moving.
const indexPerStep = 5

// sweep empties some segments, by going through the index once and rewriting each page that points into them.
// So segments need not hold keys, and the values that are moved come out in the order of their keys.
//
// Nothing new ever points into a victim, so checkpoints may come between the steps. A restart forgets the sweep,
// and loses nothing by that: the victims are still the emptiest.
type sweep struct {
	victims map[uint64]bool
	// next is a key before which nothing points into them.
	next []byte
}

// Compact implements engine.Engine. It sweeps one space at a time, so that only one has moved values twice on the disk.
func (st *Store) Compact() (more bool, err error) {
	c := st.conditions()
	var neediest *space
	var greatest float64
	for _, s := range st.allSpaces() {
		if s.tidy() {
			return true, s.compact(c)
		}
		if need := s.current.Load().need(c); need >= 1 && need > greatest && len(s.current.Load().victims(c)) > 0 {
			neediest, greatest = s, need
		}
	}
	if neediest == nil {
		return st.scrub(), nil
	}
	return true, neediest.compact(c)
}

// tidy closes the deleted files whose readers have left, and reports whether a sweep is under way.
func (s *space) tidy() (sweeping bool) {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.closeDeleted()
	return s.sweep != nil
}

// compact takes one step of the space's sweep, which it may begin.
func (s *space) compact(c conditions) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	from, sw := s.current.Load(), s.sweep
	if s.sweep = nil; sw == nil {
		sw = &sweep{victims: from.victims(c)}
	}
	if len(sw.remaining(from)) == 0 {
		return nil
	}
	st := step{draft: newDraft(from, from.live < int64(s.store.tuning.largeBytes), s.store.newJob()), sweep: sw, from: from}
	ended := st.run()
	if err := s.conclude(st.draft); err != nil {
		return err
	}
	switch left := sw.remaining(st.next); {
	case len(left) == 0:
	case ended:
		return st.next.damaged(left[0], errors.New("it is counted as live, but nothing points into it"))
	default:
		s.sweep = sw
	}
	return nil
}

// remaining returns the victims that a version still has.
func (sw *sweep) remaining(v *version) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sw.victims)), func(number uint64) bool { return v.segments[number].file == nil })
}

func (sw *sweep) moves(p payload) bool { return p.located() && sw.victims[p.location().segment] }

// step is the part of a sweep that makes one version.
type step struct {
	*draft
	sweep *sweep
	from  *version

	looked, moved           int // bytes of the index, and values
	baseBuffer, deltaBuffer []byte
	victims                 windows
}

// run reports whether it reached the last page.
func (st *step) run() (ended bool) {
	pages, most := st.from.pages, st.space.store.tuning.stepBytes
	i := st.from.pageOf(st.sweep.next)
	st.next.pages = append(st.next.pages, pages[:i]...)
	for ; i < len(pages) && st.written < most && st.looked < indexPerStep*most && st.err == nil; i++ {
		st.clear(pages[i])
		st.rest()
	}
	for _, p := range pages[i:] {
		st.keep(p)
	}
	if i < len(pages) {
		st.sweep.next = pages[i].low
	}
	return i == len(pages)
}

// clear adds a page to the draft with nothing left in the victims.
func (st *step) clear(p page) {
	sw := st.sweep
	rewrites := st.underfull() || sw.victims[p.base.at.segment] || p.delta != nil && sw.victims[p.delta.at.segment]
	var base block
	delta, err := st.from.peek(p.delta, &st.deltaBuffer)
	st.check(err)
	if rewrites = rewrites || delta.holds(sw.moves); rewrites || p.locates {
		base, err = st.from.peek(p.base, &st.baseBuffer)
		st.check(err)
	}
	st.looked += len(base) + len(delta)
	if rewrites || base.holds(sw.moves) {
		st.rewrite(p, base, delta, st.move)
	} else {
		st.keep(p)
	}
}

// move copies a value out of a victim. It checks the old checksum, or it would give damage a good new one.
func (st *step) move(p payload) payload {
	if !st.sweep.moves(p) || st.err != nil {
		return p
	}
	at := p.location()
	value, err := st.victims.read(st.from, at)
	st.check(err)
	st.release(at)
	if st.moved++; st.moved%restEvery == 0 {
		st.rest()
	}
	return st.store(value)
}
