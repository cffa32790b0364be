package storage

import (
	"bytes"
	"errors"

	"tidewell.dev/homeport/internal/core/storage/hot"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/system/cpucache"
)

// Unpacker turns stored values into a form that is cheaper to use.
type Unpacker interface {
	// Unpack appends a form that means to its reader just what the stored one does, and depends on nothing that could
	// change while the value does not. It returns nil if that would take more than so many bytes, or cannot be made.
	Unpack(to, stored []byte, mostBytes int) []byte
}

// Unpacking reads committed values for clients, and has the table of hot values keep them unpacked. It may give any
// value in either form. It lends its memory, which the next read overwrites. The zero value is ready.
type Unpacking struct {
	stored, unpacked []byte

	// A scan finds a run of keys before it looks any of them up, so that their misses of the processor's cache overlap.
	run      []scanned
	runBytes []byte
}

// scanned is a key of a scan. It has its value, or else the place of that in the files.
type scanned struct {
	key, value, place []byte
	hint              Hint
}

// longestRun is about as many entries as fit in the processor's first cache.
const longestRun = 32

// Hint is a lookup that is on its way. See [hot.Hint].
type Hint = hot.Hint

// WantBucket is the first step toward an unpacked read of a key. It does not block.
func (s *Space) WantBucket(key []byte) Hint { return s.store.hot.WantBucket(key) }

// Lookup is a client's read of one key, on its way. Its steps ask the processor for what the next will need, so that the
// misses of many lookups overlap. Only Begin is needed, and none blocks.
type Lookup struct {
	space *Space
	key   []byte
	hot   Hint
	saved segments.Hint
}

// LookupSteps is how many follow a WantEntry that has found nothing.
const LookupSteps = segments.HintSteps

// Begin is for the zero value, and keeps the key.
func (l *Lookup) Begin(s *Space, key []byte) { l.space, l.key, l.hot = s, key, s.WantBucket(key) }

// WantEntry returns the form that the table of hot values seems to have.
func (l *Lookup) WantEntry() hot.Form { return l.hot.WantForm() }

// WantBeneath begins the search of the memtables and the index. Step goes on with it.
func (l *Lookup) WantBeneath() {
	s := l.space
	s.mu.Lock()
	hash := s.open().hash(l.key)
	for _, m := range s.memtables {
		cpucache.Want(m.index.firstSlot(hash), 1)
	}
	s.mu.Unlock()
	l.saved = s.saved.Hint(l.key)
}

// Step is called with each number below LookupSteps in turn.
func (l *Lookup) Step(step int) { l.saved.Step(step) }

// Get returns a key's value, or nil.
func (u *Unpacking) Get(from *Live, key []byte, by Unpacker) ([]byte, error) {
	var l Lookup
	l.Begin(from.Space, key)
	return u.Finish(from, &l, by)
}

// Finish is Get for a lookup of that space that has begun.
func (u *Unpacking) Finish(from *Live, l *Lookup, by Unpacker) ([]byte, error) {
	s := l.space
	key, _ := s.hotKey(l.key) // No entry is of a section that has no era.
	prompt := from.prompt
	switch held, form := l.hot.AppendBest(u.stored[:0], key); {
	case form == hot.None:
	case !s.mayUseHit(l.key):
		prompt = nil
	case form == hot.Unpacked:
		u.stored = held
		return held, nil
	default:
		u.stored = held
		return u.unpackHit(s, key, l.hot, held, by), nil
	}
	since := s.revision()
	stored, decided := s.getUnsaved(committed, l.key)
	if !decided {
		var err error
		stored, err = s.saved.Fetch(l.key, u.stored[:0], &l.saved, prompt)
		if stored == nil {
			return nil, err
		}
		u.stored = stored
	}
	return u.unpack(s, l.key, stored, since, by), nil
}

// unpackHit is unpack for a value that the table has.
func (u *Unpacking) unpackHit(s *Space, key hot.Key, at Hint, stored []byte, by Unpacker) []byte {
	unpacked := by.Unpack(u.unpacked[:0], stored, s.store.hot.MostValueBytes(len(key.Bytes)))
	s.addUnpacked(key, at, hot.Value{Stored: stored, Unpacked: unpacked})
	return u.best(stored, unpacked)
}

func (u *Unpacking) best(stored, unpacked []byte) []byte {
	if unpacked == nil {
		return stored
	}
	u.unpacked = unpacked
	return unpacked
}

// unpack offers the table a value that was read at a revision or later, and returns the best form that there is.
func (u *Unpacking) unpack(s *Space, key, stored []byte, since revision, by Unpacker) []byte {
	if len(stored) == 0 {
		return stored
	}
	unpacked := by.Unpack(u.unpacked[:0], stored, s.store.hot.MostValueBytes(len(key)))
	s.offer(key, hot.Value{Stored: stored, Unpacked: unpacked}, since)
	return u.best(stored, unpacked)
}

// Span is the keys that a scan goes through.
type Span struct {
	Start, End []byte
	Backward   bool
	// Expected is about how many of them the caller will take.
	Expected int
}

// Scan visits keys as they are at one moment, until visit returns false. It must copy what it keeps.
func (u *Unpacking) Scan(from *Live, span Span, by Unpacker, visit func(key, value []byte) bool) error {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return nil
	}
	view, saved, err := from.pinRange(committed, span.Start, span.End, from.prompt)
	if err != nil {
		return err
	}
	way := forward
	if span.Backward {
		way = backward
	}
	scan := unpackingScan{Unpacking: u, view: view, saved: saved, by: by, visit: checked(visit), left: span.Expected}
	u.run, u.runBytes = u.run[:0], u.runBytes[:0]
	indexErr := view.walk(saved, way, span.Start, span.End, scan.take)
	if !scan.ended && scan.visitRun() {
		scan.err = indexErr // Damage beyond the key at which the caller stopped is not the caller's.
	}
	return errors.Join(scan.err, saved.Close())
}

// unpackingScan is one call of Scan.
type unpackingScan struct {
	*Unpacking
	view  readView
	saved *segments.Iterator
	by    Unpacker
	visit visitor

	left    int // of the keys that are expected
	offered int
	ended   bool
	err     error
}

// take adds a key to the run, and visits that if it is long enough.
func (c *unpackingScan) take(key, value []byte) bool {
	c.run = append(c.run, scanned{})
	found := &c.run[len(c.run)-1]
	found.key, found.value, found.hint = key, value, c.view.space.WantBucket(key)
	if value == nil {
		found.key = c.keep(key)
		if inline, place := c.saved.Lend(); inline != nil {
			found.value = c.keep(inline)
		} else {
			found.place = c.keep(place)
		}
	}
	c.left--
	return len(c.run) < longestRun && c.left != 0 || c.visitRun()
}

// keep copies what the iterator has lent.
func (c *unpackingScan) keep(lent []byte) []byte {
	c.runBytes = append(c.runBytes, lent...)
	return c.runBytes[len(c.runBytes)-len(lent):]
}

// visitRun empties the run, and reports whether the scan goes on.
func (c *unpackingScan) visitRun() bool {
	for i := range c.run {
		c.run[i].hint.WantEntry()
	}
	for i := 0; i < len(c.run) && !c.ended; i++ {
		var value []byte
		value, c.err = c.valueOf(&c.run[i])
		c.ended = c.err != nil || !c.visit(c.run[i].key, value)
	}
	clear(c.run) // It points into memtables.
	c.run, c.runBytes = c.run[:0], c.runBytes[:0]
	return !c.ended
}

func (c *unpackingScan) valueOf(found *scanned) (value []byte, err error) {
	s, at := c.view.space, c.view.revision
	key, _ := s.hotKey(found.key)
	switch held, form := found.hint.AppendBest(c.stored[:0], key); {
	case form == hot.None || !s.unchanged(found.key, at):
	case !s.mayUseHit(found.key):
		c.saved.AllowWaits()
	case form == hot.Unpacked || c.offered == segments.ScannedValues:
		c.stored = held
		return held, nil
	default:
		c.stored = held
		c.offered++
		return c.unpackHit(s, key, found.hint, held, c.by), nil
	}
	value = found.value
	if value == nil {
		value, err = c.saved.Read(found.key, segments.PlaceOf(found.place))
	}
	if err != nil || c.offered == segments.ScannedValues {
		return value, err
	}
	c.offered++
	return c.unpack(s, found.key, value, at, c.by), nil
}
