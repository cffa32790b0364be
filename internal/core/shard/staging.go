package shard

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// staging holds back what a change sets and deletes, and gives it to the batch in the order of the
// keys, each key once. The store then finds a key's place from that of the key before it, where it
// would otherwise search from the top, and a run of log entries costs one search.
//
// Reads go through it, and see all that was staged.
type staging struct {
	batch  *pebble.Batch
	bytes  []byte
	writes []staged
	held   map[uint64]struct{} // the hashes of their keys
}

// staged is a key and its value, end to end in the staging's bytes.
type staged struct {
	key, value, end int32
	deletes         bool
}

var stagings = sync.Pool{New: func() any { return &staging{held: map[uint64]struct{}{}} }}

func stage(b *pebble.Batch) *staging {
	s := stagings.Get().(*staging)
	s.batch = b
	return s
}

func (s *staging) add(key, value []byte, deletes bool) {
	at := int32(len(s.bytes))
	s.bytes = append(append(s.bytes, key...), value...)
	s.writes = append(s.writes, staged{at, at + int32(len(key)), int32(len(s.bytes)), deletes})
	s.held[xxh3.Hash(key)] = struct{}{}
}

func (s *staging) key(w staged) []byte { return s.bytes[w.key:w.value] }

func (s *staging) flush() (err error) {
	slices.SortFunc(s.writes, func(a, b staged) int {
		return cmp.Or(bytes.Compare(s.key(a), s.key(b)), cmp.Compare(a.key, b.key))
	})
	for i, w := range s.writes {
		key := s.key(w)
		delete(s.held, xxh3.Hash(key))
		overwritten := i+1 < len(s.writes) && bytes.Equal(key, s.key(s.writes[i+1]))
		switch {
		case overwritten || err != nil:
		case w.deletes:
			err = s.batch.Delete(key, nil)
		default:
			err = s.batch.Set(key, s.bytes[w.value:w.end], nil)
		}
	}
	s.bytes, s.writes = s.bytes[:0], s.writes[:0]
	return err
}

// close flushes. The staging must not be used again.
func (s *staging) close() error {
	defer stagings.Put(s)
	return s.flush()
}

func (s *staging) deleteRange(start, end []byte) error {
	if err := s.flush(); err != nil {
		return err
	}
	return s.batch.DeleteRange(start, end, nil)
}

// Get implements reader, as does NewIter.
func (s *staging) Get(key []byte) ([]byte, io.Closer, error) {
	if _, held := s.held[xxh3.Hash(key)]; held {
		if err := s.flush(); err != nil {
			return nil, nil, err
		}
	}
	return s.batch.Get(key)
}

func (s *staging) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := s.flush(); err != nil {
		return nil, err
	}
	return s.batch.NewIter(o)
}
