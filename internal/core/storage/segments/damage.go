package segments

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Damage costs only what is damaged, and nothing is deleted because of it.
//
// The index says what a space holds, so it is kept twice: the manifest has a mirror, and so has every segment with
// blocks in it. A read that fails in one file is made again in the other, and if both fail, the mirror fills in the
// sectors that are zeroed in the first. Values are kept once, unless they share such a segment, since other replicas
// have them. The index holds each one's checksum, so a damaged value is still known by its key and its contents, and
// Repair can take it from anywhere without trusting the source.
//
// A segment in which any read has failed is swept (compact.go). That moves all that can be read to new files, and
// finds every value that cannot. Those stay where they are, and keep the segment alive, until they are repaired or
// overwritten: the disk may only be failing for a while. Only a purge or old age moves them (overdue, in policy.go).

// damageList is what a space knows of its damage. It is in memory only; after a start, scrub.go finds it again.
type damageList struct {
	mu     sync.Mutex
	values map[string]*engine.Damage // by key
	index  *engine.Damage
	// segments are those in which a read has failed. Each is true once it has been swept.
	segments map[uint64]bool
	// immovable are those that stayed though they were overdue: the disk refuses them, or their index is damaged.
	immovable map[uint64]bool
	// lost is how many of the values no repair is expected for.
	lost int
}

// A disk can lose millions of values at once, and the list takes memory for each. So a sweep pauses while the store has
// mostAwaitingRepair listed, unless its own space has few of those.
const (
	mostAwaitingRepair = 16 << 10
	fewAwaitingRepair  = 512
)

// SetLost says how many of the values in Damage were sought in vain, so that sweeps do not wait for their repair.
func (s *Space) SetLost(values int) {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	s.damage.lost = values
}

func (s *Space) awaitingRepair() int {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	return max(0, len(s.damage.values)-s.damage.lost)
}

// sweepPaused reports whether more is damaged than the list can take.
func (s *Space) sweepPaused() bool {
	if s.awaitingRepair() < fewAwaitingRepair {
		return false
	}
	all := 0
	for _, other := range s.store.allSpaces() {
		all += other.awaitingRepair()
	}
	return all >= mostAwaitingRepair
}

// suspect has a segment swept, unless it has been already. It reports whether the segment was thought sound.
func (l *damageList) suspect(segment uint64) (isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, known := l.segments[segment]
	if !known {
		l.segments[segment] = false
	}
	return !known
}

// suspects returns the segments of a version that wait to be swept, or those that have been.
func (l *damageList) suspects(v *version, swept bool) map[uint64]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := map[uint64]bool{}
	for number, was := range l.segments {
		if was == swept && v.has(number) {
			found[number] = true
		}
	}
	return found
}

// sweptInVain keeps segments out of further sweeps, which could move no more out of them than the last did.
func (l *damageList) sweptInVain(segments []uint64, overdue map[uint64]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, number := range segments {
		l.segments[number] = true
		l.immovable[number] = overdue[number]
	}
}

func (l *damageList) isImmovable(segment uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.immovable[segment]
}

func (l *damageList) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values = map[string]*engine.Damage{}
	l.index = nil
	l.lost = 0
	l.segments = map[uint64]bool{}
	l.immovable = map[uint64]bool{}
}

// damaged notes that a key's value cannot be read, or a block if the key is nil, and returns an error that says so.
// A reader of an older version may meet damage in a segment that has since gone, and that is not noted.
func (v *version) damaged(key []byte, at location, remains []byte, cause error) error {
	s := v.space
	d := &engine.Damage{Key: bytes.Clone(key), Checksum: at.checksum(), File: s.segmentPath(at.segment), Cause: cause}
	d.ContentBytes = at.contentBytes
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	switch {
	case !s.current.Load().has(at.segment):
	case key == nil:
		s.damage.index = d
	default:
		if s.damage.values[string(key)] == nil {
			s.ForgetCached()
		}
		s.damage.values[string(key)] = d
	}
	s.store.damageMet.Add(1)
	met := *d
	met.Remains = remains
	return &met
}

// DamageMet counts the reads that have failed on damage, in any space. Safe from any goroutine.
func (st *Store) DamageMet() uint64 { return st.damageMet.Load() }

// Damage lists what reads have failed on, in order of key, until Repair or Replace. It does not block.
func (s *Space) Damage() (known []*engine.Damage) {
	s.damage.mu.Lock()
	known = slices.Collect(maps.Values(s.damage.values))
	if s.damage.index != nil {
		known = append(known, s.damage.index)
	}
	s.damage.mu.Unlock()
	slices.SortFunc(known, func(a, b *engine.Damage) int { return bytes.Compare(a.Key, b.Key) })
	return known
}

// DamageCount is the length of that list.
func (s *Space) DamageCount() int {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	if s.damage.index != nil {
		return len(s.damage.values) + 1
	}
	return len(s.damage.values)
}

// Repair is given a value or nil for each of some damage. It saves those that have the checksum of what the
// key holds now, and forgets damage that is no longer there. So it never changes what the space holds,
// whatever it is given, and it may overlap any other call.
func (s *Space) Repair(damage []*engine.Damage, values [][]byte) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	v, mended := s.current.Load(), map[string][]byte{}
	var gone []*engine.Damage
	for i, d := range damage {
		if d.Key == nil {
			s.recheckIndex(v)
			continue
		}
		// The key may have been overwritten since, or the disk may have recovered. Then what it holds is saved again
		// all the same, to get it out of a segment that has failed once.
		value, err := v.Get(d.Key, nil)
		if still := engine.DamagedValue(err); still != nil && still.Checksum == engine.ChecksumOf(values[i]) {
			value = values[i]
		} else if err != nil {
			continue
		}
		gone = append(gone, d)
		if value != nil {
			mended[string(d.Key)] = value
		}
	}
	if len(mended) > 0 {
		if err := s.save(changesOf(mended)); err != nil {
			return fmt.Errorf("saving %d repaired values: %w", len(mended), err)
		}
	}
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	for _, d := range gone {
		delete(s.damage.values, string(d.Key))
	}
	return nil
}

// Damaged reports whether Damage lists a key, or the index if the key is empty.
func (s *Space) Damaged(key []byte) bool {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	return s.damage.values[string(key)] != nil || len(key) == 0 && s.damage.index != nil
}

// ForgetDamage takes the values that a Save has overwritten or deleted off that list.
func (s *Space) ForgetDamage(overwritten func(key []byte) bool) {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	maps.DeleteFunc(s.damage.values, func(_ string, d *engine.Damage) bool { return overwritten(d.Key) })
}

// RecheckRefused reads again what the disk has refused, and writes nothing. It forgets a value that is no longer
// refused: either that can be read, or the index is damaged, and recheckIndex has the value found again if that ends.
func (s *Space) RecheckRefused() {
	s.changing.Lock()
	defer s.changing.Unlock()
	v := s.current.Load()
	for _, d := range s.Damage() {
		switch {
		case d.Lasting():
		case d.Key == nil:
			s.recheckIndex(v)
		default:
			_, err := v.Get(d.Key, nil) // which lists any damage that it meets
			if now, _ := errors.AsType[*engine.Damage](err); err == nil || now != nil && now.Key == nil && now.Lasting() {
				s.ForgetDamage(func(key []byte) bool { return bytes.Equal(key, d.Key) })
			}
		}
	}
}

// recheckIndex forgets damage to the index if every block can be read after all, and has its segments swept again.
func (s *Space) recheckIndex(v *version) {
	if v.unreadable != nil {
		return
	}
	var buffer []byte
	for _, p := range v.pages {
		for _, h := range [...]*handle{p.base, p.delta} {
			if _, err := v.peek(h, &buffer); err != nil {
				return
			}
		}
	}
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	s.damage.index = nil
	for number := range s.damage.segments {
		s.damage.segments[number] = false
	}
}

func changesOf(pairs map[string][]byte) (c engine.Changes) {
	for key, value := range pairs {
		c.Bytes += len(key) + len(value)
	}
	c.Pairs = func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			if !yield([]byte(key), pairs[key]) {
				return
			}
		}
	}
	return c
}
