package shard

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// source reads a shard's keys from the store, a snapshot or a batch. It keeps the first error, so
// that a caller can do its work and check once, before anything comes of it.
type source struct {
	keys
	from         reader
	dictionaries *sync.Map // the shard's, by ID, as they are needed
	err          error
}

type reader interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
}

func (s *source) check(err error) {
	if s.err == nil {
		s.err = err
	}
}

// get returns a copy of a key's value, or nil.
func (s *source) get(key []byte) []byte {
	value, closer, err := s.from.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			s.check(err)
		}
		return nil
	}
	value = bytes.Clone(value)
	s.check(closer.Close())
	return value
}

// load decodes a key's value into m, and reports whether there was one.
func (s *source) load(key []byte, m interface{ UnmarshalVTUnsafe([]byte) error }) bool {
	value := s.get(key)
	s.check(m.UnmarshalVTUnsafe(value))
	return value != nil
}

// scan visits the keys from start up to end until visit returns false. It must copy what it keeps.
func (s *source) scan(start, end []byte, visit func(key, value []byte) bool) {
	s.iterate(start, end, func(it *pebble.Iterator) { s.walkFrom(it, start, visit) })
}

func (s *source) iterate(start, end []byte, use func(*pebble.Iterator)) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	it, err := s.from.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if s.check(err); err == nil {
		use(it)
		s.check(it.Close())
	}
}

func (s *source) walkFrom(it *pebble.Iterator, start []byte, visit func(key, value []byte) bool) {
	for ok := it.SeekGE(start); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if s.check(err); err != nil || !visit(it.Key(), value) {
			return
		}
	}
	s.check(it.Error())
}
