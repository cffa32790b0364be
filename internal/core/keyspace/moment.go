package keyspace

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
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

// pin returns a moment, and what open makes of Pebble at that moment.
func pin[T io.Closer](s *Space, at progress, open func() (T, error)) (moment, T, error) {
	for {
		m := moment{space: s}
		s.mu.Lock()
		for _, l := range slices.Backward(s.layers) {
			m.layers = append(m.layers, pinned{l, l.order, *at(l)})
		}
		s.mu.Unlock()

		saved, err := open()

		// Pebble may have the sealed layers or not, to the same effect. But it must not have what
		// the open one has gained since, and cannot while that is still open.
		if !m.layers[0].layer.closed.Load() || err != nil {
			return m, saved, err
		}
		_ = saved.Close() // nothing was read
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
	m, saved, err := pin(s, at, func() (*pebble.Iterator, error) { return iterate(s.store.db, start, end) })
	if err != nil {
		return err
	}
	return errors.Join(m.merge(saved, start, end, visit), saved.Close())
}

func iterate(in pebble.Reader, start, end []byte) (*pebble.Iterator, error) {
	return in.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
}

// merge visits the layers' keys and Pebble's, in order.
func (m moment) merge(saved *pebble.Iterator, start, end []byte, visit func(key, value []byte) bool) error {
	cursors := make([]*cursor, len(m.layers))
	for i := range m.layers {
		cursors[i] = m.layers[i].order.within(start, end)
	}
	saved.First()
	for changed := takeLeast(cursors); ; {
		m.skipDropped(saved)
		if saved.Error() != nil || !saved.Valid() && changed == nil {
			return saved.Error()
		}
		if saved.Valid() && (changed == nil || bytes.Compare(saved.Key(), changed) < 0) {
			if value, err := saved.ValueAndErr(); err != nil || !visit(saved.Key(), value) {
				return err
			}
			saved.Next()
			continue
		}
		value, decided := m.get(changed)
		if value != nil && !visit(changed, value) {
			return nil
		}
		if decided && saved.Valid() && bytes.Equal(saved.Key(), changed) {
			saved.Next()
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

func (m moment) skipDropped(saved *pebble.Iterator) {
	for i := 0; i < len(m.layers) && saved.Valid(); i++ {
		if r := m.layers[i].mark.dropped.around(saved.Key()); r != nil {
			saved.SeekGE(r.End)
			i = -1 // it may have landed in another layer's range
		}
	}
}

// Snapshot is a space at one moment, for as long as it is open.
type Snapshot struct {
	moment moment
	saved  *pebble.Snapshot
}

// Snapshot takes one, which must be closed.
func (s *Space) Snapshot() *Snapshot {
	m, saved, _ := pin(s, committed, func() (*pebble.Snapshot, error) { return s.store.db.NewSnapshot(), nil })
	return &Snapshot{m, saved}
}

// Get implements Reader, as does Scan.
func (n *Snapshot) Get(key []byte) ([]byte, error) {
	if value, decided := n.moment.get(key); decided {
		return value, nil
	}
	return getSaved(n.saved, key)
}

func (n *Snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	saved, err := iterate(n.saved, start, end)
	if err != nil {
		return err
	}
	return errors.Join(n.moment.merge(saved, start, end, visit), saved.Close())
}

// Close releases the snapshot.
func (n *Snapshot) Close() { _ = n.saved.Close() } // it fails only if it is closed twice
