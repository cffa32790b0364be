package shard

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
)

// source reads a shard's keys from the store, a snapshot or a batch. It keeps the first error, so
// that a caller can do its work and check once, before anything comes of it.
type source struct {
	keys
	from         storage.Reader
	dictionaries *dictionaries
	// descent tells which tenants are foreign (split_foreign.go). If it is nil, none is.
	descent *shardpb.Descent
	// applying is the state, if the reads are a command's (lostitems.go).
	applying *shardpb.State
	// judgingListed has a listing's reads go by the notes of items, as a command's do.
	judgingListed bool
	// metHidden says that a read has taken an item that has a note for missing.
	metHidden bool
	// metLostDictionary says that a document has been read as empty, since a re-seed went without its dictionary.
	metLostDictionary bool
	memo              *memo
	err               error
	fetched           int // bytes, by get
	charged           int // the part of those that stands for working commits out (asked.go)
}

// apart returns a source of the same keys whose errors are its own.
func (s *source) apart() source {
	return source{keys: s.keys, from: s.from, dictionaries: s.dictionaries, descent: s.descent}
}

func (s *source) check(err error) {
	if s.err == nil {
		s.err = err
	}
}

// get returns a key's value, which must not be changed, or nil.
func (s *source) get(key []byte) []byte {
	if s.hides(key) {
		return nil
	}
	value, err := s.getMemoized(key)
	s.check(err)
	s.fetched += len(value)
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
	if s.descent.GetShedFrom() != nil {
		s.scanStored(start, end, s.withoutLeftovers(visit))
	} else {
		s.scanStored(start, end, visit)
	}
}

func (s *source) scanStored(start, end []byte, visit func(key, value []byte) bool) {
	if s.mayHide() {
		s.scanUnhidden(start, end, visit)
		return
	}
	s.check(s.from.Scan(start, end, visit))
}
