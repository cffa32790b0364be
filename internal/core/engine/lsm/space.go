package lsm

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/core/engine"
)

type space struct {
	reader
	store *store
	span  pebble.KeyRange
}

func (s *space) View() engine.View { return view{reader{s.store.db.NewSnapshot()}} }

// Save ingests tables. An ingested range deletion spares the keys that are ingested with it.
func (s *space) Save(c engine.Changes) error {
	w := sectioner{tables: &tables{store: s.store, category: pacedWrites}, cuts: c.Bytes >= largeLayerBytes}
	dropped := c.Dropped
	for key, value := range c.Pairs {
		for ; len(dropped) > 0 && bytes.Compare(dropped[0].Start, key) <= 0; dropped = dropped[1:] {
			w.deleteRange(dropped[0])
		}
		w.put(key, value)
	}
	for _, r := range dropped {
		w.deleteRange(r)
	}
	if err := w.Finish(); err != nil {
		return errors.Join(err, w.Discard())
	}
	return marked(s.store.db.Ingest(context.Background(), w.paths))
}

func (s *space) NewBuilder() engine.Builder {
	return &tables{store: s.store, category: vfs.WriteCategoryUnspecified}
}

func (s *space) Replace(with engine.Builder) (err error) {
	if with == nil || len(with.(*tables).paths) == 0 {
		err = s.store.db.Excise(context.Background(), s.span)
	} else {
		_, err = s.store.db.IngestAndExcise(context.Background(), with.(*tables).paths, nil, nil, s.span)
	}
	return marked(err)
}

type reader struct{ from pebble.Reader }

func (r reader) Get(key, buffer []byte) ([]byte, error) {
	value, closer, err := r.from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, marked(err)
	}
	return engine.Copy(buffer, value), closer.Close()
}

func (r reader) Iterate(keys engine.Range) (engine.Iterator, error) {
	it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err != nil {
		return nil, marked(err)
	}
	return iterator{it}, nil
}

type view struct{ reader }

func (v view) Close() { _ = v.from.Close() } // it fails only if it is closed twice

type iterator struct{ *pebble.Iterator }

func (it iterator) Value() ([]byte, error) {
	value, err := it.ValueAndErr()
	return value, marked(err)
}

func (it iterator) Error() error { return marked(it.Iterator.Error()) }
func (it iterator) Close() error { return marked(it.Iterator.Close()) }
