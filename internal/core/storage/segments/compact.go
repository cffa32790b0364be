package segments

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"tidewell.dev/homeport/internal/lab"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/system/cpucache"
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
	// overdue are those whose lost values are moved too.
	overdue map[uint64]bool
	// next is a key before which nothing points into them.
	next []byte
	// metDamage says that something was left in them because it could not be read.
	metDamage bool
}

// Compact does a fraction of a second's work to reclaim room on the disk, and reports whether to go on at once.
// Calls never overlap. After a failure the spaces hold what they did before.
//
// It sweeps one space at a time, so that only one has moved values twice on the disk.
func (st *Store) Compact() (more bool, err error) {
	c := st.conditions()
	c.freeBytes = min(c.freeBytes, st.spare())
	var neediest *Space
	var greatest float64
	for _, s := range st.allSpaces() {
		sweeping := s.tidy()
		if s.sweepPaused() {
			continue
		}
		if sweeping || len(s.damage.suspects(s.current.Load(), false)) > 0 {
			return true, s.compact(c)
		}
		if need := s.current.Load().need(c); need >= 1 && need > greatest && len(s.current.Load().victims(c)) > 0 {
			neediest, greatest = s, need
		}
	}
	st.steps++
	if neediest == nil || st.steps%scrubEvery == 0 {
		// A disk may take writes and refuse reads. Then what each sweep writes fails the next scrub, and is swept in
		// its turn. So only the first of several failures in a row is swept at once. The rest wait until the caller
		// next looks at Stats.
		failedBefore := st.scrubFailed
		st.scrubFailed = st.scrub()
		return st.scrubFailed && !failedBefore || neediest != nil, nil
	}
	return true, neediest.compact(c)
}

// CompactedBytes returns how much compactions have written since the store was opened.
func (st *Store) CompactedBytes() int64 { return st.compacted.Load() }

// takeSpare counts what a compaction is about to write, or fails it. A compaction that finds no room is tried again,
// but a checkpoint that finds none holds its replica up. The choice of victims is no safeguard: writes are accepted
// during a sweep, it rewrites an unknown part of the index, and damaged segments are swept whatever their size.
func (st *Store) takeSpare(bytes int, mirrored bool) error {
	if mirrored {
		bytes *= 2
	}
	if int64(bytes) > st.spare() {
		return fmt.Errorf("the room that is left is needed for checkpoints: %w", syscall.ENOSPC)
	}
	st.compacted.Add(int64(bytes))
	return nil
}

// tidy closes the deleted files whose readers have left, and reports whether a sweep is under way.
func (s *Space) tidy() (sweeping bool) {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.closeDeleted(s.store.NewJob())
	return s.sweep != nil
}

// compact takes one step of the space's sweep, which it may begin.
func (s *Space) compact(c conditions) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	defer lab.Time("compact")()
	lab.Compacts.Add(1)
	defer lab.Compacts.Add(-1)
	from, sw := s.current.Load(), s.sweep
	s.sweep = nil
	if sw == nil {
		sw = (&sweep{victims: s.damage.suspects(from, false)})
		if len(sw.victims) == 0 {
			sw.victims = from.victims(c)
			sw.overdue = from.overdue(c)
		} else {
			s.store.log.Error("files of the store are damaged; moving what is live out of them", "group", s.id, "files",
				len(sw.victims))
		}
	}
	if len(sw.remaining(from)) == 0 {
		return nil
	}
	small := from.live < int64(s.store.tuning.largeBytes)
	st := step{draft: newDraft(from, small, s.store.NewJob()), sweep: sw, from: from}
	st.compacts = true
	ended := st.run()
	if err := s.conclude(st.draft); err != nil {
		return err
	}
	switch left := sw.remaining(st.next); {
	case len(left) == 0:
	case ended:
		s.damage.sweptInVain(left, sw.overdue)
		if !sw.metDamage {
			s.store.log.Error("a bug in the store: a file is counted as live, but nothing points into it", "file",
				s.segmentPath(left[0]))
		}
	default:
		s.sweep = sw
	}
	return nil
}

// remaining returns the victims that a version still has.
func (sw *sweep) remaining(v *version) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sw.victims)), func(number uint64) bool { return !v.has(number) })
}

// moves implements mover, as does move.
func (st *step) moves(p payload) bool {
	return st.sieve.mayLocate(p) && p.located() && st.sweep.victims[p.location().segment]
}

// step is the part of a sweep that makes one version.
type step struct {
	*draft
	sweep *sweep
	from  *version

	looked                  int // bytes of the index
	baseBuffer, deltaBuffer []byte
	victims                 windows
	sieve                   sieve // of the victims
}

// run reports whether it reached the last page.
func (st *step) run() (ended bool) {
	pages, most := st.from.pages, st.space.store.tuning.stepBytes
	for segment := range st.sweep.victims {
		st.sieve.add(segment)
	}
	i := st.from.pageOf(st.sweep.next)
	st.next.pages = append(st.next.pages, pages[:i]...)
	for ; i < len(pages) && st.written < most && st.looked < indexPerStep*most && st.err == nil; i++ {
		if st.sweep.metDamage && st.space.sweepPaused() {
			break
		}
		st.clear(pages[i])
		st.job.Rest()
	}
	for _, p := range pages[i:] {
		st.keep(p)
	}
	if i < len(pages) {
		st.sweep.next = pages[i].low
	}
	return i == len(pages)
}

// clear adds a page to the draft with nothing left in the victims but what cannot be read.
func (st *step) clear(p page) {
	sw := st.sweep
	rewrites := st.underfull() || sw.victims[p.base.at.segment] || p.delta != nil && sw.victims[p.delta.at.segment]
	var base block
	delta, err := st.from.peek(p.delta, &st.deltaBuffer)
	rewrites = rewrites || delta.holds(st.moves)
	if err == nil && (rewrites || p.locates) {
		base, err = st.from.peek(p.base, &st.baseBuffer)
	}
	st.looked += len(base) + len(delta)
	cpucache.WantSlice(base)
	if st.readable(err) && (rewrites || base.holds(st.moves)) {
		st.rewrite(p, base, delta, st)
	} else {
		st.keep(p)
	}
}

// move copies a value out of a victim. A damaged one stays, unless the victim is overdue.
func (st *step) move(key []byte, p payload) payload {
	if st.err != nil {
		return p
	}
	st.job.Step()
	value, err := st.victims.read(st.from, key, p.location(), false)
	if d := engine.DamagedValue(err); d != nil && d.Lasting() && st.sweep.overdue[p.location().segment] {
		st.releaseValue(p)
		return st.storeDamaged(d)
	}
	if !st.readable(err) {
		return p
	}
	st.releaseValue(p)
	return st.store(key, value)
}

// readable reports whether a read succeeded. Damage does not end the step.
func (st *step) readable(err error) bool {
	if errors.Is(err, engine.ErrDamaged) {
		st.sweep.metDamage = true
	} else {
		st.check(err)
	}
	return err == nil
}
