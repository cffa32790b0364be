package storage

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/hot"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/selfcheck"
)

// readView is a space's memtables as they once were, newest first. They only grow, so it copies nothing.
type readView struct {
	space     *Space
	memtables []pinned
	revision  revision // zero if the view has no use for the table of hot values
}

// visitor is lent each key of a scan with its value, and says whether to go on.
type visitor = func(key, value []byte) bool

type pinned struct {
	memtable *memtable
	extent   extent
}

// pin returns a moment, and what open makes of the saved keys at that moment.
func pin[T any](s *Space, at progress, open func() (T, error), discard func(T)) (readView, T, error) {
	for {
		m := readView{space: s}
		s.mu.Lock()
		m.revision = s.revision()
		for _, l := range slices.Backward(s.memtables) {
			m.memtables = append(m.memtables, pinned{l, *at(l)})
		}
		s.mu.Unlock()

		saved, err := open()

		// The engine may have the sealed memtables or not, to the same effect. But it must not have what
		// the open one has gained since, and cannot while that is still open.
		if !m.memtables[0].memtable.closed.Load() || err != nil {
			return m, saved, err
		}
		discard(saved)
	}
}

func (m readView) get(key []byte) (value []byte, decided bool) {
	m.space.mu.Lock()
	defer m.space.mu.Unlock()
	for i := 0; i < len(m.memtables) && !decided; i++ {
		value, decided = m.memtables[i].memtable.get(key, &m.memtables[i].extent)
	}
	return value, decided
}

// getTaken is get for the key that some cursors over the view have last come to. It spares the memtables' hash tables.
func (m readView) getTaken(key []byte, cursors []cursor) (value []byte, decided bool) {
	m.space.mu.Lock()
	defer m.space.mu.Unlock()
	for i := 0; i < len(m.memtables) && !decided; i++ {
		p := &m.memtables[i]
		var k ref
		for c := range cursors {
			if cursors[c].of == p.memtable {
				k = max(k, cursors[c].taken)
			}
		}
		value, decided = p.memtable.getFound(k, key, &p.extent)
	}
	return value, decided
}

func (s *Space) scan(at progress, way direction, start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	m, saved, err := s.pinRange(at, start, end, nil)
	if err != nil {
		return err
	}
	return errors.Join(m.merge(saved, way, start, end, visit), saved.Close())
}

func (s *Space) pinRange(at progress, start, end []byte, p *segments.Prompt) (readView, *segments.Iterator, error) {
	within := engine.Range{Start: start, End: end}
	open := func() (*segments.Iterator, error) { return s.saved.IteratePromptly(within, p) }
	return pin(s, at, open, func(unread *segments.Iterator) { _ = unread.Close() })
}

// merge visits the memtables' keys and the saved ones, in order.
func (m readView) merge(saved *segments.Iterator, way direction, start, end []byte, visit visitor) error {
	visit = checked(visit)
	values := savedValues{view: m, saved: saved}
	var valueErr error
	err := m.walk(saved, way, start, end, func(key, value []byte) bool {
		if value == nil {
			value, valueErr = values.current()
		}
		return valueErr == nil && visit(key, value)
	})
	return cmp.Or(valueErr, err)
}

// savedValues reads those of one scan. It takes the first few that would each need a read of a file from the table of
// hot values, or offers them to it.
type savedValues struct {
	view    readView
	saved   *segments.Iterator
	lookups int
	buffer  []byte
}

// current lends the value at the iterator.
func (v *savedValues) current() ([]byte, error) {
	s, key := v.view.space, v.saved.Key()
	value, place := v.saved.Locate()
	if value != nil {
		return value, nil
	}
	if v.view.revision == 0 || v.saved.HasRead(place) || v.lookups == segments.ScannedValues {
		return v.saved.Read(key, place)
	}
	v.lookups++
	if cached := s.appendCachedAt(v.buffer[:0], key, v.view.revision); cached != nil {
		v.buffer = cached
		return cached, nil
	}
	value, err := v.saved.Read(key, place)
	s.offer(key, hot.Value{Stored: value}, v.view.revision)
	return value, err
}

// walk is merge without the saved values. It visits a saved key with nil, while the iterator is at that key.
func (m readView) walk(saved *segments.Iterator, way direction, start, end []byte, visit visitor) error {
	// The cursors may have keys that are newer than the view. It leaves those undecided.
	cursors := make([]cursor, 0, 2)
	for _, p := range m.memtables {
		cursors = m.space.appendCursors(cursors, p.memtable, way, engine.Range{Start: start, End: end})
	}
	for changed, more := takeNearest(way, cursors), way.first(saved); ; {
		more = more && m.skipDropped(saved, way)
		if !more && (changed == nil || saved.Error() != nil) {
			return saved.Error()
		}
		if more && (changed == nil || way.before(saved.Key(), changed)) {
			if !visit(saved.Key(), nil) {
				return nil
			}
			more = way.next(saved)
			continue
		}
		value, decided := m.getTaken(changed, cursors)
		if value != nil && !visit(changed, value) {
			return nil
		}
		if decided && more && bytes.Equal(saved.Key(), changed) {
			more = way.next(saved)
		}
		changed = takeNearest(way, cursors)
	}
}

// checked is spoiling, in a test.
func checked(visit visitor) visitor {
	if selfcheck.On() {
		return spoiling(visit)
	}
	return visit
}

// spoiling lends visit a copy of each key and value, and writes over it afterwards. The store does that only to saved
// keys, and only now and then, so a caller that keeps what it was lent would pass most tests.
func spoiling(visit func(key, value []byte) bool) func(key, value []byte) bool {
	var lent []byte
	return func(key, value []byte) bool {
		lent = append(append(lent[:0], key...), value...)
		more := visit(lent[:len(key):len(key)], lent[len(key):len(lent):len(lent)])
		for i := range lent {
			lent[i] = '?'
		}
		return more
	}
}

// takeNearest moves the cursors past the nearest of their keys and returns it, or nil if they have none.
func takeNearest(way direction, cursors []cursor) (nearest []byte) {
	for i := range cursors {
		if key := cursors[i].key(); key != nil && (nearest == nil || way.before(key, nearest)) {
			nearest = key
		}
	}
	for i := range cursors {
		cursors[i].taken = 0
		if nearest != nil && bytes.Equal(cursors[i].key(), nearest) {
			cursors[i].taken = cursors[i].take()
		}
	}
	return nearest
}

// skipDropped moves on from a saved key that a memtable has dropped, and reports whether there is another.
func (m readView) skipDropped(saved *segments.Iterator, way direction) bool {
	for i := 0; i < len(m.memtables); i++ {
		if r := m.memtables[i].extent.dropped.around(saved.Key()); r != nil {
			if !way.skip(saved, r) {
				return false
			}
			i = -1 // it may have landed in another memtable's range
		}
	}
	return true
}

// Snapshot is a space at one moment, for as long as it is open.
type Snapshot struct {
	readView readView
	saved    segments.View
}

// Snapshot takes one, which must be closed.
func (s *Space) Snapshot() *Snapshot {
	m, saved, _ := pin(s, committed, func() (segments.View, error) { return s.saved.View(), nil }, segments.View.Close)
	return &Snapshot{m, saved}
}

// Get implements Reader, as do the scans.
func (n *Snapshot) Get(key []byte) ([]byte, error) {
	if value, decided := n.readView.get(key); decided {
		return value, nil
	}
	return n.saved.Get(key, nil)
}

func (n *Snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return n.scan(forward, start, end, visit)
}

func (n *Snapshot) ScanBackward(start, end []byte, visit func(key, value []byte) bool) error {
	return n.scan(backward, start, end, visit)
}

func (n *Snapshot) scan(way direction, start, end []byte, visit visitor) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	saved, err := n.saved.Iterate(engine.Range{Start: start, End: end})
	if err != nil {
		return err
	}
	return errors.Join(n.readView.merge(saved, way, start, end, visit), saved.Close())
}

// Close releases the snapshot.
func (n *Snapshot) Close() { n.saved.Close() }
