package rules

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// memo spares the store the questions that are asked more than once about an item. Each check of a replay reads for
// itself, so it gets its item five times, and looks four times for the write that last touched a record. Whatever goes
// through many items has one. Without one, every question goes to the store, and the answers are the same.
type memo struct {
	// Each of these is forgotten when its own key is written.
	values keyspace.Memo
	watch  ledger.WatchMemo
	// These are forgotten at every write.
	remakes map[uint64][]*shardpb.Item
	deletes map[string]uint64
	name    []byte
	item    *shardpb.Item // the write that is being replayed, unless it was rescued

	// tenant is the one that the rest is about. No write of it before firstRemake has made an item again.
	tenant      string
	firstRemake uint64
	hasDeletes  bool
}

func (s *Source) BeginMemo() {
	s.LedgerMemo = &memo{remakes: map[uint64][]*shardpb.Item{}, deletes: map[string]uint64{}}
	s.Memo, s.LastWatch = &s.LedgerMemo.values, &s.LedgerMemo.watch
}

func (s *Source) EndMemo() {
	s.LedgerMemo = nil
	s.Memo, s.LastWatch = nil, nil
}

// NoteWrite is told of each key that is set or deleted.
func (s *Source) NoteWrite(key []byte) {
	m := s.LedgerMemo
	if m == nil {
		return
	}
	m.values.ForgetKey(key)
	if s.TableOf(key) == schema.Watches {
		m.watch = ledger.WatchMemo{}
	}
	m.forgetFindings()
}

// Forget leaves the memo as it began.
func (m *memo) Forget() {
	if m != nil {
		m.watch, m.tenant = ledger.WatchMemo{}, ""
		m.NextItem()
	}
}

// NextItem makes room for what will be asked about another.
func (m *memo) NextItem() {
	if m != nil {
		m.values.Forget()
		m.forgetFindings()
	}
}

func (m *memo) forgetFindings() {
	m.item = nil
	clear(m.remakes)
	clear(m.deletes)
}

// NoteReplaying is told of the item whose turn it is.
func (m *memo) NoteReplaying(name []byte, item *shardpb.Item) {
	if m != nil && !ledger.IsRescued(item) && !ledger.IsCreation(item) {
		m.name, m.item = name, item
	}
}

// PeekItem returns an item, or nil if the ledger lacks it. Unless it was rescued, it must not be changed, and its
// operations may not be the stored ones.
func (s *Source) PeekItem(name []byte) *shardpb.Item {
	if m := s.LedgerMemo; m != nil && m.item != nil && bytes.Equal(m.name, name) {
		return m.item
	}
	item := &shardpb.Item{}
	found := s.Load(s.Item(name), item)
	if !found {
		return nil
	}
	return item
}

// memoOf turns the source's memo to a tenant.
func (s *Source) memoOf(tenant string) *memo {
	m := s.LedgerMemo
	if m.tenant != tenant {
		clear(m.remakes)
		clear(m.deletes)
		m.tenant, m.firstRemake = tenant, math.MaxUint64
		start := s.Remake(tenant, 0, nil)
		s.Scan(start, s.Remake(tenant, math.MaxUint64, nil), func(key, _ []byte) bool {
			m.firstRemake = binary.BigEndian.Uint64(key[len(start)-8:])
			return false
		})
		m.hasDeletes = s.HasKeys(s.Tombstones(tenant))
	}
	return m
}

func (m *memo) NoteTombstone() {
	if m != nil {
		m.hasDeletes = true
	}
}

func (m *memo) NoteRemake(seq uint64) {
	if m != nil {
		m.firstRemake = min(m.firstRemake, seq)
	}
}

// remadeBy returns the items that a tenant's write was the replay or the retry of. They must not be changed.
func (s *Source) remadeBy(tenant string, seq uint64) []*shardpb.Item {
	if s.LedgerMemo == nil {
		return s.ItemsNamed(s.scanRemakes(tenant, seq))
	}
	m := s.memoOf(tenant)
	items, known := m.remakes[seq]
	if known || seq < m.firstRemake {
		return slices.Clone(items)
	}
	items = s.ItemsNamed(s.scanRemakes(tenant, seq))
	// Each reader must meet a hidden item for itself, and one that loads a large item's parts changes it.
	if !s.MayHide() && !slices.ContainsFunc(items, func(item *shardpb.Item) bool { return !ledger.HasOps(item.Write) }) {
		m.remakes[seq] = slices.Clone(items)
	}
	return items
}

// lastDelete returns the seq of the newest tombstone of a record, or zero.
func (s *Source) lastDelete(tenant, key string) uint64 {
	if s.LedgerMemo == nil {
		return s.scanTombstones(tenant, key)
	}
	m := s.memoOf(tenant)
	if _, known := m.deletes[key]; !known && m.hasDeletes {
		m.deletes[key] = s.scanTombstones(tenant, key)
	}
	return m.deletes[key]
}
