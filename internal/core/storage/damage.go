package storage

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// Damage lists what reads of the saved keys have failed on. It does not block.
func (s *Space) Damage() []*engine.Damage { return s.saved.Damage() }

// DamageCount is the length of that list, and costs less.
func (s *Space) DamageCount() int { return s.saved.DamageCount() }

// Scrub has the saved keys checked in the background, so that Damage comes to list all that cannot be read. It does not
// block.
func (s *Space) Scrub() { s.saved.Scrub() }

// Unchecked reports whether that is under way, as it is after a start and after any new damage to the store. It does
// not block.
func (s *Space) Unchecked() bool { return s.saved.Unchecked() }

// ReadBack checks what has been saved since it last did. If that is damaged, the space is Unchecked. It blocks.
func (s *Space) ReadBack() { s.saved.ReadBack() }

// Repair is the engine's. It changes no key, so the memtables need not know of it. It blocks.
func (s *Space) Repair(damage []*engine.Damage, values [][]byte) error {
	return s.saved.Repair(damage, values)
}

// RecheckRefused brings Damage up to date on reads that the disk has refused. It blocks.
func (s *Space) RecheckRefused() { s.saved.RecheckRefused() }

// Versions yields every value of a key that the space still has, overwritten or not, and committed or not. It blocks.
func (s *Space) Versions(key []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var values [][]byte
		s.mu.Lock()
		for _, l := range s.memtables {
			if k, _ := l.find(key); k != 0 {
				for v := l.keys.link(k); v != 0; v = l.values.link(v) {
					values = append(values, l.values.bytes(v))
				}
			}
		}
		s.mu.Unlock()
		saved, _ := s.saved.Get(key, nil) // what cannot be read is not had
		for _, value := range append(values, saved) {
			if value != nil && !yield(value) {
				return
			}
		}
	}
}

// Rewind drops all that was written since the last Seal, committed or not. It is the writer's to call.
func (s *Space) Rewind() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uncount(s.open())
	s.follow(0)
	s.memtables = slices.Delete(s.memtables, len(s.memtables)-2, len(s.memtables)-1)
	s.forgetCached()
}

// ScanPastDamage is Scan, except that a damaged value does not end it: that is visited as its damage, with no value.
// It sees one moment only if the reader is a Snapshot.
func ScanPastDamage(r Reader, start, end []byte, visit func(key, value []byte, damage *engine.Damage) bool) error {
	for {
		err := r.Scan(start, end, func(key, value []byte) bool { return visit(key, value, nil) })
		damage := engine.DamagedValue(err)
		if damage == nil {
			return err
		}
		if !visit(damage.Key, nil, damage) {
			return nil
		}
		start = append(slices.Clip(damage.Key), 0)
	}
}

// ScanSaved is Scan for the keys of a checkpoint alone.
func ScanSaved(from segments.Reader, start, end []byte, visit func(key, value []byte) bool) error {
	saved, err := from.Iterate(engine.Range{Start: start, End: end})
	if err != nil {
		return err
	}
	return errors.Join(readView{}.merge(saved, forward, start, end, visit), saved.Close())
}

// Omitting reads some damaged values as if their keys were missing.
type Omitting struct {
	Reader
	Omits func(*engine.Damage) bool
}

// Get implements Reader, as does Scan.
func (o Omitting) Get(key []byte) ([]byte, error) {
	value, err := o.Reader.Get(key)
	if d := engine.DamagedValue(err); d != nil && o.Omits(d) {
		return nil, nil
	}
	return value, err
}

func (o Omitting) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	var met error
	err := ScanPastDamage(o.Reader, start, end, func(key, value []byte, d *engine.Damage) bool {
		if d == nil {
			return visit(key, value)
		}
		if !o.Omits(d) {
			met = d
		}
		return met == nil
	})
	return cmp.Or(err, met)
}

// Remains reads what is left of a damaged value in its place, unchecked. It is only for finding what to check.
type Remains struct {
	Reader
	// MetDamage says that it has done so, and Unreadable that the disk has refused some read.
	MetDamage, Unreadable bool
}

// Get implements Reader, as does Scan.
func (r *Remains) Get(key []byte) ([]byte, error) {
	value, err := r.Reader.Get(key)
	if d := r.note(err); d != nil && d.Key != nil && d.Remains != nil {
		return d.Remains, nil
	}
	return value, err
}

func (r *Remains) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	err := ScanPastDamage(r.Reader, start, end, func(key, value []byte, d *engine.Damage) bool {
		if d != nil {
			value = r.note(d).Remains
		}
		return visit(key, value)
	})
	_ = r.note(err)
	return err
}

func (r *Remains) note(err error) *engine.Damage {
	d, _ := errors.AsType[*engine.Damage](err)
	if d != nil {
		r.MetDamage, r.Unreadable = r.MetDamage || d.Remains != nil, r.Unreadable || !d.Lasting()
	}
	return d
}

// Damaged reports whether a key's present value is known to be damaged. It does not block.
func (s *Space) Damaged(key []byte) bool {
	_, overwritten := s.getUnsaved(committed, key)
	return !overwritten && s.saved.Damaged(key)
}
