package shard

import (
	"encoding/binary"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
)

const (
	// At four keys to a word, with five bits each, about one new key in 200 gets through a full filter.
	keysPerWord   = 4
	bitsPerKey    = 5
	firstWords    = 1 << 7
	mostWords     = 1 << 18
	filterGrowsBy = 4
)

// bloomFilter knows, in two to four bytes of memory each, which idempotency keys a table certainly does not have.
// It only ever spares a lookup that would have found nothing, so replicas may differ in what it lets through.
// Its methods are safe from any goroutine.
type bloomFilter struct {
	mu      sync.Mutex
	partial bool // it lacks keys that were stored before it was made
	filters []*filter
}

// filter is a Bloom filter of one generation's keys, with each key's bits in one word. How many keys
// a generation will have is only guessed, so a full filter is followed by a larger one.
type filter struct {
	generation uint32
	words      []uint64
	keys       int
}

// place returns a key's word and bits. The key is a hash already.
func (f *filter) place(h keyspace.KeyHash) (word *uint64, bits uint64) {
	pick := binary.LittleEndian.Uint32(h[4:])
	for range bitsPerKey {
		bits, pick = bits|1<<(pick%64), pick/64
	}
	return &f.words[int(binary.LittleEndian.Uint32(h[8:]))%len(f.words)], bits
}

func (s *bloomFilter) mayHold(generation uint32, h keyspace.KeyHash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.partial || slices.ContainsFunc(s.filters, func(f *filter) bool {
		if f.generation != generation {
			return false
		}
		word, bits := f.place(h)
		return *word&bits == bits
	})
}

func (s *bloomFilter) add(generation uint32, h keyspace.KeyHash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.filters)
	if n == 0 || s.filters[n-1].generation != generation || s.filters[n-1].keys >= keysPerWord*len(s.filters[n-1].words) {
		s.filters = append(s.filters, &filter{generation: generation, words: make([]uint64, s.nextWords(generation))})
	}
	f := s.filters[len(s.filters)-1]
	word, bits := f.place(h)
	*word |= bits
	f.keys++
}

// nextWords sizes a new filter. Each costs every new key a miss of the processor's cache and a chance of
// a lookup, so a generation starts with room for a quarter more than the one before had.
func (s *bloomFilter) nextWords(generation uint32) int {
	words, keysBefore := firstWords, 0
	for _, f := range s.filters {
		if f.generation == generation {
			words = max(words, filterGrowsBy*len(f.words))
		} else if f.generation+1 == generation {
			keysBefore += f.keys
		}
	}
	return min(max(words, keysBefore*5/4/keysPerWord), mostWords)
}

// addKey takes what follows the table in an idempotency record's key.
func (s *bloomFilter) addKey(key, _ []byte) {
	if len(key) == 4+len(keyspace.KeyHash{}) {
		s.add(binary.BigEndian.Uint32(key), keyspace.KeyHash(key[4:]))
	}
}

func (s *bloomFilter) complete(stored *bloomFilter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filters, s.partial = append(stored.filters, s.filters...), false
}

// drop forgets the generations from first up to end.
func (s *bloomFilter) drop(first, end uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filters = slices.DeleteFunc(s.filters, func(f *filter) bool { return first <= f.generation && f.generation < end })
}

func (s *Shard) rebuildBloomFilters() {
	s.idempotencyRecords = s.sift(schema.IdempotencyRecords, (*bloomFilter).addKey)
	s.useBloomFilters(s.idempotencyRecords, s.sift(schema.Namesakes, siftNamesakes))
}

// useBloomFilters is for the loop, between two batches.
func (s *worker) useBloomFilters(idempotencyRecords, filed *bloomFilter) {
	s.work.bloomFilter, s.applier.ledger.filed = idempotencyRecords, filed
}

// sift makes a Bloom filter of a table, off the loop. Until that is done, it lets every key through.
func (s *Shard) sift(t schema.Table, add func(to *bloomFilter, key, value []byte)) *bloomFilter {
	live, stored := &bloomFilter{partial: true}, &bloomFilter{}
	src := s.source(s.group.Store())
	s.m.Go(func() {
		start, end := src.Table(t)
		src.Scan(start, end, func(key, value []byte) bool {
			add(stored, src.Rest(key), value)
			return true
		})
	}, func() {
		switch {
		case src.Err != nil:
		case s.FilterDelay > 0:
			s.m.After(s.FilterDelay, func() { live.complete(stored) })
		default:
			live.complete(stored)
		}
	})
	return live
}
