package segments

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// shape is what one node holds.
type shape struct {
	name string
	// spaces share the tenants equally, and each tenant has so many records.
	spaces, tenants, records int
	keyBytes                 int
	memoryBytes              int64
}

// nodeMemory is about what a node with a budget of 4 GiB has for its store and its caches together.
const nodeMemory = 2 << 30

var shapes = []shape{
	{"orders", 12, 10_000, 1500, 14, nodeMemory},
	{"long-keys", 12, 4_000, 1500, 256, nodeMemory},
	{"one-tenant", 1, 1, 10_000_000, 14, nodeMemory},
	{"small-tenants", 12, 1_000_000, 5, 14, nodeMemory},
	{"little-memory", 12, 10_000, 1500, 14, 64 << 20},
}

// What a shard stores for a write, in bytes or in checkpoints, as at the peak.
const (
	writesPerSave          = 10_000
	recordBytes            = 210
	rowBytes               = 40
	idempotencyRecordBytes = 16
	runBytes               = 1500
	writesPerRun           = 6
	savesInLog             = 15
	savesPerGeneration     = 48 // of idempotency records
	keptGenerations        = 4
)

// shard makes up one space's keys. Its records are numbered in the order of their keys.
type shard struct {
	shape
	*Space
	id     engine.SpaceID
	size   int // in records
	saves  int // of writes
	random *rand.Rand
	noise  []byte
}

func (s *shard) table(b []byte, t byte) []byte { return append(b, byte(s.id>>8), byte(s.id), 's', t) }

func (s *shard) tenantKey(b []byte, t byte, record int) []byte {
	return strconv.AppendInt(append(s.table(b, t), "shop-"...), int64(10_000_000+record/s.records), 10)
}

// recordKey pads a key with bytes that its neighbours do not share, so that no engine can leave them out.
func (s *shard) recordKey(b []byte, record int) []byte {
	const shortest = len("order-10000000")
	b = strconv.AppendInt(append(s.tenantKey(b, 'r', record), "\x00order-"...), int64(10_000_000+record%s.records), 10)
	return append(b, s.value(record, s.keyBytes-shortest)...)
}

func (s *shard) value(n, size int) []byte { return s.noise[n*251%(len(s.noise)-size):][:size] }

func (s *shard) numbered(t byte, n int) []byte {
	return binary.BigEndian.AppendUint32(s.table(make([]byte, 0, 20), t), uint32(n))
}

type pair struct{ key, value []byte }

// puts returns these records, which are in order, and then their tenants' rows.
func (s *shard) puts(records []int) []pair {
	var pairs, rows []pair
	for i, n := range records {
		pairs = append(pairs, pair{s.recordKey(make([]byte, 0, 20+s.keyBytes), n), s.value(n+s.saves, recordBytes-20+s.random.IntN(40))})
		if i == 0 || records[i-1]/s.records != n/s.records {
			rows = append(rows, pair{s.tenantKey(nil, 't', n), s.value(n+s.saves, rowBytes)})
		}
	}
	return append(pairs, rows...)
}

// writes returns a checkpoint of updates to any records, with their idempotency records and their log.
func (s *shard) writes() (pairs []pair, dropped []engine.Range) {
	const runs = writesPerSave / writesPerRun
	generation, records := s.saves/savesPerGeneration, make([]int, writesPerSave)
	for i := range records {
		records[i] = s.random.IntN(s.size)
		hash := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(s.numbered('k', generation), s.random.Uint64()), s.random.Uint32())
		pairs = append(pairs, pair{hash, s.value(i, idempotencyRecordBytes)})
	}
	slices.SortFunc(pairs, func(a, b pair) int { return bytes.Compare(a.key, b.key) })
	for i := range runs {
		pairs = append(pairs, pair{s.numbered('l', s.saves*runs+i), s.value(i, runBytes)})
	}
	if generation > keptGenerations {
		dropped = append(dropped, engine.Range{Start: s.numbered('k', 0), End: s.numbered('k', generation-keptGenerations)})
	}
	if s.saves > savesInLog {
		dropped = append(dropped, engine.Range{Start: s.numbered('l', 0), End: s.numbered('l', (s.saves-savesInLog)*runs)})
	}
	s.saves++
	slices.Sort(records)
	return append(pairs, s.puts(slices.Compact(records))...), dropped
}

func (s *shard) save(pairs []pair, dropped []engine.Range) error {
	c := engine.Changes{Dropped: dropped, Pairs: func(yield func(key, value []byte) bool) {
		for _, p := range pairs {
			if !yield(p.key, p.value) {
				return
			}
		}
	}}
	for _, p := range pairs {
		c.Bytes += len(p.key) + len(p.value)
	}
	return s.Save(c)
}
