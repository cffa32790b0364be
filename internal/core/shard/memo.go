package shard

import (
	"bytes"
	"encoding/binary"
	"math"
)

// memo spares the store the questions that a replay asks more than once. Each of its checks reads for itself, so it gets
// its item five times, and scans three times for the write that last touched a record. A step of a bulk replay has one.
// Without one, every question goes to the store, and the answers are the same.
type memo struct {
	// These are forgotten at every write.
	keys    []byte
	values  []memoizedValue
	remakes map[uint64][][]byte
	deletes map[string]uint64

	// tenant is the one that the rest is about. No write of it before firstRemake has made an item again.
	tenant      string
	firstRemake uint64
}

type memoizedValue struct{ key, value []byte }

// mostMemoized keeps the search short. A write of a thousand records gains little anyway.
const mostMemoized = 32

func newMemo() *memo { return &memo{remakes: map[uint64][][]byte{}, deletes: map[string]uint64{}} }

func (m *memo) forget() {
	if m != nil {
		m.keys, m.values = m.keys[:0], m.values[:0]
		clear(m.remakes)
		clear(m.deletes)
	}
}

func (s *source) getMemoized(key []byte) ([]byte, error) {
	m := s.memo
	if m == nil {
		return s.from.Get(key)
	}
	for _, known := range m.values {
		if bytes.Equal(known.key, key) {
			return known.value, nil
		}
	}
	value, err := s.from.Get(key)
	if err == nil && len(m.values) < mostMemoized {
		m.keys = append(m.keys, key...)
		m.values = append(m.values, memoizedValue{m.keys[len(m.keys)-len(key):], value})
	}
	return value, err
}

// memoOf turns the source's memo to a tenant.
func (s *source) memoOf(tenant string) *memo {
	m := s.memo
	if m.tenant != tenant {
		m.forget()
		m.tenant, m.firstRemake = tenant, math.MaxUint64
		start := s.remake(tenant, 0, nil)
		s.scan(start, s.remake(tenant, math.MaxUint64, nil), func(key, _ []byte) bool {
			m.firstRemake = binary.BigEndian.Uint64(key[len(start)-8:])
			return false
		})
	}
	return m
}

func (m *memo) noteRemake(seq uint64) {
	if m != nil {
		m.firstRemake = min(m.firstRemake, seq)
	}
}

// namesRemadeBy names the items that a tenant's write was the replay or the retry of.
func (s *source) namesRemadeBy(tenant string, seq uint64) [][]byte {
	if s.memo == nil {
		return s.scanRemakes(tenant, seq)
	}
	m := s.memoOf(tenant)
	if _, known := m.remakes[seq]; !known && seq >= m.firstRemake {
		m.remakes[seq] = s.scanRemakes(tenant, seq)
	}
	return m.remakes[seq]
}

// lastDelete returns the seq of the newest tombstone of a record, or zero.
func (s *source) lastDelete(tenant, key string) uint64 {
	if s.memo == nil {
		return s.scanTombstones(tenant, key)
	}
	m := s.memoOf(tenant)
	if _, known := m.deletes[key]; !known {
		m.deletes[key] = s.scanTombstones(tenant, key)
	}
	return m.deletes[key]
}
