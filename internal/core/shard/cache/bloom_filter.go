package cache

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/system/cpucache"
)

const (
	// At four keys to a word, with five bits each, about one new key in 200 gets through a full filter.
	keysPerWord   = 4
	bitsPerKey    = 5
	firstWords    = 1 << 7
	mostWords     = 1 << 18
	filterGrowsBy = 4
)

// BloomFilter knows, in two to four bytes of memory each, which idempotency keys a table certainly does not have.
// It only ever spares a lookup that would have found nothing, so replicas may differ in what it lets through.
// Its methods are safe from any goroutine.
type BloomFilter struct {
	mu      sync.Mutex
	Partial bool // it lacks keys that were stored before it was made
	filters []filter
}

// filter is a Bloom filter of one generation's keys, with each key's bits in one word. How many keys
// a generation will have is only guessed, so a full filter is followed by a larger one.
type filter struct {
	generation uint32
	words      []uint64
	keys       int
}

// place returns a key's word and bits. The key is a hash already. Its last byte must count, since only that tells
// a key from its KeyHash.ForPieces, and the choice of the word does not reach it.
func (f *filter) place(h keyspace.KeyHash) (word *uint64, bits uint64) {
	pick := binary.LittleEndian.Uint32(h[4:]) ^ uint32(h[len(h)-1])*0x01010101
	for range bitsPerKey {
		bits, pick = bits|1<<(pick%64), pick/64
	}
	return f.word(h), bits
}

func (f *filter) word(h keyspace.KeyHash) *uint64 {
	return &f.words[uint64(binary.LittleEndian.Uint32(h[:]))*uint64(len(f.words))>>32]
}

func (f *filter) mayHold(h keyspace.KeyHash) bool {
	word, bits := f.place(h)
	return *word&bits == bits
}

// Want asks the processor for what it takes to add a key, and perhaps first to look for it. It does not wait.
func (s *BloomFilter) Want(h keyspace.KeyHash, lookedFor bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range slices.Backward(s.filters) {
		cpucache.Want(f.word(h), 1)
		if !lookedFor {
			return
		}
	}
}

// mayHoldInAny spares a new key a pass over the filters for each generation.
func (s *BloomFilter) mayHoldInAny(h keyspace.KeyHash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Partial || slices.ContainsFunc(s.filters, func(f filter) bool { return f.mayHold(h) })
}

func (s *BloomFilter) MayHold(generation uint32, h keyspace.KeyHash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Partial || slices.ContainsFunc(s.filters, func(f filter) bool {
		return f.generation == generation && f.mayHold(h)
	})
}

func (s *BloomFilter) Add(generation uint32, h keyspace.KeyHash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.filters)
	if n == 0 || s.filters[n-1].generation != generation || s.filters[n-1].keys >= keysPerWord*len(s.filters[n-1].words) {
		s.filters = append(s.filters, filter{generation: generation, words: make([]uint64, s.nextWords(generation))})
	}
	f := &s.filters[len(s.filters)-1]
	word, bits := f.place(h)
	*word |= bits
	f.keys++
}

// nextWords sizes a new filter. Each costs every new key a miss of the processor's cache and a chance of
// a lookup, so a generation starts with room for a quarter more than the one before had.
func (s *BloomFilter) nextWords(generation uint32) int {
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

// AddKey takes what follows the table in an idempotency record's key.
func (s *BloomFilter) AddKey(key, _ []byte) {
	if len(key) == 4+len(keyspace.KeyHash{}) {
		s.Add(binary.BigEndian.Uint32(key), keyspace.KeyHash(key[4:]))
	}
}

func (s *BloomFilter) Complete(stored *BloomFilter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filters, s.Partial = append(stored.filters, s.filters...), false
}

// Drop forgets the generations from first up to end.
func (s *BloomFilter) Drop(first, end uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filters = slices.DeleteFunc(s.filters, func(f filter) bool { return first <= f.generation && f.generation < end })
}

// Idempotency records are stored by generation, so that the oldest go in one range deletion, and compaction only
// rewrites the newest. Each is kept for at least four whole generations: an hour, and a margin for a
// leader whose clock runs fast.
//
// Stranded writes are matched with their retries only when the deposed region returns, which may be weeks after a takeover. Those
// retries came within an hour of it. So the generations of the hour before it and the hour after are held until then, and no others.
//
// A region may have been taken over unheard, and may take over in turn hours later. Its last writes are then the ones that were retried.
// So in a cut a generation begins only with its first record, and the last five that were used stay. Their keys expire on time all the same.
const (
	GenerationAge   = 15*time.Minute + 30*time.Second
	LiveGenerations = 5
)

// GenerationsWith yields the generations that are worth looking in, newest first. Nearly every key is
// new, and then there are none.
func (s *BloomFilter) GenerationsWith(h keyspace.KeyHash, state *shardpb.State) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		if !s.mayHoldInAny(h) {
			return
		}
		for generation := range KeptGenerations(state.IdempotencyGeneration, state.HeldGenerations) {
			if s.MayHold(generation, h) && !yield(generation) {
				return
			}
		}
	}
}

// KeptGenerations yields the live generations and then the held ones, newest first.
func KeptGenerations(newest uint32, held *shardpb.HeldGenerations) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		oldest := OldestLive(newest)
		for end := newest + 1; end > oldest; end-- {
			if !yield(end - 1) {
				return
			}
		}
		for end := min(oldest, held.GetEnd()); end > held.GetFirst(); end-- {
			if !yield(end - 1) {
				return
			}
		}
	}
}

func OldestLive(newest uint32) uint32 { return max(newest+1, LiveGenerations) - LiveGenerations }
