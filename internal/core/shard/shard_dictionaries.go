package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/storage/compression"
)

// Earlier versions had one dictionary for all of a shard's tenants. No new write needs such a one (package compression
// says why), so this is for the records, the entries and the Raft logs that those versions left. It rides only in the
// first entry of the outbox that needs it.

// sentDictionaries is how many a shard remembers having sent. To send one again is harmless.
const sentDictionaries = 8

// sendsShardDictionary notes that an entry needs one, and reports whether it is the first that does.
func (c *change) sendsShardDictionary(id compression.ID) bool {
	if slices.Contains(c.state.SentDictionaries, uint32(id)) {
		return false
	}
	sent := append(c.state.SentDictionaries, uint32(id))
	c.state.SentDictionaries, c.restated = sent[max(0, len(sent)-sentDictionaries):], true
	return true
}

// useDictionary applies a command that an earlier version proposed, whose later commits need the dictionary.
func (c *change) useDictionary(stored []byte) {
	if c.shardState.Writable() && c.keepDictionary("", stored) {
		c.state.Dictionary, c.restated = uint32(compression.IDOf(stored)), true
	}
}

// Dictionary returns the last that the shard compressed with, as it is stored, or nil if it has none or cannot read it.
// It blocks, and is safe from any goroutine.
func (s *Shard) Dictionary() (stored []byte) {
	s.look(func(r *reading) {
		if d := r.dictionary("", r.view.dictionary); d != nil {
			stored = d.Bytes()
		}
	})
	return stored
}
