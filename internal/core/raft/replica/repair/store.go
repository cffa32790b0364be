package repair

import (
	"iter"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Store looks for a value, by its key and its checksum, in all the places where one replica's keys may have it.
// Its methods block.
type Store struct {
	Keys *storage.Space
	// Candidates, if set, yields what another replica may hold under a key, for values that are kept differently here.
	Candidates func(keys storage.Reader, key []byte, size int) iter.Seq[[]byte]
	// LastCopyKey names the place beside the state where a value is kept that no other replica has.
	LastCopyKey func(engine.Checksum) []byte
	// Remembered returns what the state machine has in memory for a key, or nil.
	Remembered func(key []byte) []byte
}

// Recall returns a value with this checksum that some replica keeps under a key, or nil.
func (s *Store) Recall(key []byte, sum engine.Checksum) []byte {
	for value := range s.Keys.Versions(key) {
		if engine.ChecksumOf(value) == sum {
			return value
		}
	}
	if value := s.RecallFrom(s.Keys, key, sum); value != nil {
		return value
	}
	if value, _ := s.Keys.Get(s.LastCopyKey(sum)); engine.ChecksumOf(value) == sum {
		return value
	}
	if value := s.Remembered(key); engine.ChecksumOf(value) == sum {
		return value
	}
	return nil
}

// RecallFrom is Recall for one view of the keys alone.
func (s *Store) RecallFrom(keys storage.Reader, key []byte, sum engine.Checksum) []byte {
	for value := range s.candidatesFor(keys, key, sum) {
		if engine.ChecksumOf(value) == sum {
			return value
		}
	}
	return nil
}

// candidatesFor yields what another replica may have under a key, with nil for what cannot be read.
func (s *Store) candidatesFor(keys storage.Reader, key []byte, sum engine.Checksum) iter.Seq[[]byte] {
	if s.Candidates != nil {
		return s.Candidates(keys, key, int(sum.Size))
	}
	value, _ := keys.Get(key)
	return slices.Values([][]byte{value})
}

// Remains returns what is left of a value that is damaged here too, or nil.
func (s *Store) Remains(key []byte, sum engine.Checksum) []byte {
	keys := &storage.Remains{Reader: s.Keys}
	for value := range s.candidatesFor(keys, key, sum) {
		if len(value) == int(sum.Size) && keys.MetDamage {
			return value
		}
	}
	return nil
}

// Unreadable reports whether the disk refuses to read the place where a value would be.
func (s *Store) Unreadable(key []byte, sum engine.Checksum) bool {
	keys := &storage.Remains{Reader: s.Keys}
	s.RecallFrom(keys, key, sum)
	_, _ = keys.Get(s.LastCopyKey(sum)) // Only whether the disk refuses matters.
	return keys.Unreadable
}

// Answer fills in the reply to another replica's round, with its values or what is left of them.
func (s *Store) Answer(wanted []*replicapb.Wanted, reply *replicapb.RepairReply) {
	for _, w := range wanted {
		value := s.Recall(w.Key, ChecksumOf(w))
		if value == nil {
			value = s.Remains(w.Key, ChecksumOf(w))
			reply.Unreadable = reply.Unreadable || s.Unreadable(w.Key, ChecksumOf(w))
		}
		reply.Values = append(reply.Values, value)
	}
}
