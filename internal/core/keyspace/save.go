package keyspace

import (
	"bytes"
	"context"
	"errors"
	"slices"
)

// Unsealed returns about how many bytes of memory the changes since the last Seal take.
func (s *Space) Unsealed() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open().committed.size
}

// Seal makes a checkpoint of what is committed, for Save. It is the writer's to call, between batches.
func (s *Space) Seal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follow(s.realmAfter(s.open()), s.open().index.used)
}

// follow closes the open layer, and opens another with room for so many keys.
func (s *Space) follow(in realm, keys int) {
	s.open().closed.Store(true)
	s.layers = append(s.layers, s.store.newLayer(in, keys))
}

// Save returns once all that was sealed before the call is durable. It blocks.
func (s *Space) Save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	sealed := slices.Clone(s.layers[:len(s.layers)-1])
	s.mu.Unlock()

	for _, l := range sealed {
		s.mu.Lock()
		order := l.order
		s.mu.Unlock()
		t := s.store.newTables(pacedWrites)
		if err := s.write(l, order.all(), t); err != nil {
			return errors.Join(err, t.Remove())
		}
		if err := s.store.db.Ingest(context.Background(), t.paths); err != nil {
			return err
		}
		s.mu.Lock()
		s.dropOldest()
		s.mu.Unlock()
	}
	return nil
}

func (s *Space) dropOldest() {
	s.store.unsaved.Add(-int64(s.layers[0].committed.size))
	s.layers = slices.Delete(s.layers, 0, 1)
}

// write writes a sealed layer. An ingested range deletion spares the keys that are ingested with it.
func (s *Space) write(l *layer, keys []ref, t *Tables) error {
	w := sectioner{Tables: t, cuts: l.committed.size >= largeLayerBytes}
	dropped := l.committed.dropped
	for len(keys)+len(dropped) > 0 && t.err == nil {
		if len(keys) == 0 || len(dropped) > 0 && bytes.Compare(dropped[0].Start, l.keys.bytes(keys[0])) <= 0 {
			w.deleteRange(dropped[0].Start, dropped[0].End)
			dropped = dropped[1:]
		} else {
			key, value := l.keys.bytes(keys[0]), l.values.bytes(l.keys.link(keys[0]))
			w.put(key, value)
			s.recache(l, key, value)
			keys = keys[1:]
		}
	}
	return t.Finish()
}

// Replace swaps the space's keys for those of some finished tables, or for none, atomically and durably.
// It blocks. Nothing may write meanwhile, and what is read meanwhile may be a mixture.
func (s *Space) Replace(with *Tables) (err error) {
	s.saving.Lock()
	defer s.saving.Unlock()
	if with == nil {
		err = s.store.db.Excise(context.Background(), s.span)
	} else {
		_, err = s.store.db.IngestAndExcise(context.Background(), with.paths, nil, nil, s.span)
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follow(s.store.newRealm(), 0)
	for len(s.layers) > 1 {
		s.dropOldest()
	}
	return nil
}
