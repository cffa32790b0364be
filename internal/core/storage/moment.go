package storage

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// moment is a space's layers as they once were, newest first. They only grow, so it copies nothing.
type moment struct {
	space  *Space
	layers []pinned
}

type pinned struct {
	layer *layer
	order order
	mark  mark
}

// pin returns a moment, and what open makes of the saved keys at that moment.
func pin[T any](s *Space, at progress, open func() (T, error), discard func(T)) (moment, T, error) {
	for {
		m := moment{space: s}
		s.mu.Lock()
		for _, l := range slices.Backward(s.layers) {
			m.layers = append(m.layers, pinned{l, l.order, *at(l)})
		}
		s.mu.Unlock()

		saved, err := open()

		// The engine may have the sealed layers or not, to the same effect. But it must not have what
		// the open one has gained since, and cannot while that is still open.
		if !m.layers[0].layer.closed.Load() || err != nil {
			return m, saved, err
		}
		discard(saved)
	}
}

func (m moment) get(key []byte) (value []byte, decided bool) {
	m.space.mu.Lock()
	defer m.space.mu.Unlock()
	for i := 0; i < len(m.layers) && !decided; i++ {
		value, decided = m.layers[i].layer.get(key, &m.layers[i].mark)
	}
	return value, decided
}

func (s *Space) scan(at progress, start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	open := func() (*segments.Iterator, error) { return s.saved.Iterate(engine.Range{Start: start, End: end}) }
	m, saved, err := pin(s, at, open, func(unread *segments.Iterator) { _ = unread.Close() })
	if err != nil {
		return err
	}
	return errors.Join(m.merge(saved, start, end, visit), saved.Close())
}

// merge visits the layers' keys and the saved ones, in order.
func (m moment) merge(saved *segments.Iterator, start, end []byte, visit func(key, value []byte) bool) error {
	cursors := make([]*cursor, len(m.layers))
	for i := range m.layers {
		cursors[i] = m.layers[i].order.within(start, end)
	}
	for changed, more := takeLeast(cursors), saved.First(); ; {
		more = more && m.skipDropped(saved)
		if !more && (changed == nil || saved.Error() != nil) {
			return saved.Error()
		}
		if more && (changed == nil || bytes.Compare(saved.Key(), changed) < 0) {
			if value, err := saved.Value(); err != nil || !visit(saved.Key(), value) {
				return err
			}
			more = saved.Next()
			continue
		}
		value, decided := m.get(changed)
		if value != nil && !visit(changed, value) {
			return nil
		}
		if decided && more && bytes.Equal(saved.Key(), changed) {
			more = saved.Next()
		}
		changed = takeLeast(cursors)
	}
}

// takeLeast moves the cursors past the least of their keys and returns it, or nil if they have none.
func takeLeast(cursors []*cursor) (least []byte) {
	for _, c := range cursors {
		if key := c.key(); key != nil && (least == nil || bytes.Compare(key, least) < 0) {
			least = key
		}
	}
	for _, c := range cursors {
		if least != nil && bytes.Equal(c.key(), least) {
			c.take()
		}
	}
	return least
}

// skipDropped moves on from a saved key that a layer has dropped, and reports whether there is another.
func (m moment) skipDropped(saved *segments.Iterator) bool {
	for i := 0; i < len(m.layers); i++ {
		if r := m.layers[i].mark.dropped.around(saved.Key()); r != nil {
			if !saved.SeekGE(r.End) {
				return false
			}
			i = -1 // it may have landed in another layer's range
		}
	}
	return true
}

// Snapshot is a space at one moment, for as long as it is open.
type Snapshot struct {
	moment moment
	saved  segments.View
}

// Snapshot takes one, which must be closed.
func (s *Space) Snapshot() *Snapshot {
	m, saved, _ := pin(s, committed, func() (segments.View, error) { return s.saved.View(), nil }, segments.View.Close)
	return &Snapshot{m, saved}
}

// Get implements Reader, as does Scan.
func (n *Snapshot) Get(key []byte) ([]byte, error) {
	if value, decided := n.moment.get(key); decided {
		return value, nil
	}
	return n.saved.Get(key, nil)
}

func (n *Snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	saved, err := n.saved.Iterate(engine.Range{Start: start, End: end})
	if err != nil {
		return err
	}
	return errors.Join(n.moment.merge(saved, start, end, visit), saved.Close())
}

// Close releases the snapshot.
func (n *Snapshot) Close() { n.saved.Close() }
