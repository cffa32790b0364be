package shard

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// From the leader's proposal on, a document is compressed wherever a shard keeps or sends it, and both
// regions keep the same bytes. So each must have the other's dictionaries. A dictionary rides in the
// first entry of the outbox that needs it, is stored whether or not that entry is stranded, and is
// never dropped. Salvage alone can arrive without the entries before it, and so is sent decompressed.
//
// No new write needs a dictionary (package compression says why). All that follows is for the records, the
// entries and the Raft logs that earlier versions left.

// sentDictionaries is how many a shard remembers having sent. To send one again is harmless.
const sentDictionaries = 8

// dictionaries are those that a shard has found in one bank of its store, as they were needed. An ID has only 32 bits, and
// names one dictionary only within a bank. So whenever a bank is opened, after a re-seed or a snapshot, the shard starts a new list.
type dictionaries struct {
	// found is replaced, never changed, and has the latest first. One that is lost to a race is found again.
	found   atomic.Pointer[[]*compression.Handle]
	library *compression.Library // the node's
}

func (ds *dictionaries) all() []*compression.Handle {
	if found := ds.found.Load(); found != nil {
		return *found
	}
	return nil
}

// dictionary returns nil for an ID of zero.
func (s *source) dictionary(id compression.ID) (*compression.Dictionary, error) {
	if id == 0 {
		return nil, nil
	}
	for _, h := range s.dictionaries.all() {
		if d := h.Dictionary(); d != nil && d.ID() == id {
			return d, nil
		}
	}
	d, handle, err := s.dictionaries.library.Parse(s.get(s.dictionaryKey(id)))
	if err != nil {
		return nil, fmt.Errorf("dictionary %08x: %w", id, err)
	}
	found := append([]*compression.Handle{handle}, s.dictionaries.all()...)
	s.dictionaries.found.Store(new(slices.DeleteFunc(found, func(h *compression.Handle) bool { return h.Dictionary() == nil })))
	return d, nil
}

// compress returns a tenant's document as an operation that is about to be written holds it. Every replica gets the
// same bytes. They may be the document's own.
func (*change) compress(_ string, document []byte) []byte {
	return compression.Compress(nil, document)
}

// decompress returns a tenant's document in memory of its own.
func (s *source) decompress(tenant string, compressed []byte) []byte {
	return s.appendDecompressed(nil, tenant, compressed)
}

func (s *source) appendDecompressed(to []byte, _ string, compressed []byte) []byte {
	d, err := s.dictionary(compression.Needs(compressed))
	s.check(err)
	to, err = compression.Decompress(to, d, compressed)
	s.check(err)
	return to
}

// loosen makes an entry readable without any dictionary, or any other entry.
func (s *source) loosen(e *shardpb.Entry) {
	e.Dictionaries = nil
	for _, op := range e.Ops {
		op.Value = compression.Compress(nil, s.decompress(e.Tenant, op.Value))
	}
	for i, stored := range e.Undo.GetBefore() {
		if r := parseRecord(stored); len(stored) > 0 && hashBefore(e, i) == 0 {
			before, found := s.documentBefore(e, i)
			if !found {
				e.Undo = nil
				return
			}
			r.compressed = compression.Compress(nil, before)
			e.Undo.Before[i] = r.appendTo(nil)
		}
	}
}

// unsent returns the dictionaries that the operations need and the outbox has not carried. One is
// missing if a re-seed came between compression a commit and applying it.
func (c *change) unsent(ops []*pb.Op) (needed [][]byte, missing bool) {
	seen := slices.Clip(c.state.SentDictionaries)
	for _, op := range ops {
		if id := compression.Needs(op.Value); id != 0 && !slices.Contains(seen, uint32(id)) {
			stored := c.get(c.dictionaryKey(id))
			needed, seen, missing = append(needed, stored), append(seen, uint32(id)), missing || stored == nil
		}
	}
	return needed, missing
}

// attachDictionaries gives an entry of the outbox those that it is the first to need.
func (c *change) attachDictionaries(e *shardpb.Entry) {
	e.Dictionaries, _ = c.unsent(e.Ops)
	for _, stored := range e.Dictionaries {
		sent := append(c.state.SentDictionaries, uint32(compression.IDOf(stored)))
		c.state.SentDictionaries, c.restated = sent[max(0, len(sent)-sentDictionaries):], true
	}
}

// keepDictionary stores one, and reports false if another already has its name.
func (c *change) keepDictionary(stored []byte) bool {
	key := c.dictionaryKey(compression.IDOf(stored))
	if held := c.get(key); held != nil {
		return bytes.Equal(held, stored)
	}
	c.set(key, stored)
	return true
}

// useDictionary applies a command that an earlier version proposed, whose later commits need the dictionary.
func (c *change) useDictionary(stored []byte) {
	if c.shardState.Writable() && c.keepDictionary(stored) {
		c.state.Dictionary, c.restated = uint32(compression.IDOf(stored)), true
	}
}
