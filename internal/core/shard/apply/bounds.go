package apply

import (
	"os"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// Each switch leaves out the work that a design would save, and none is sound. They only bound those designs' gains.
var (
	bounds = os.Getenv("HP_BOUNDS")
	// appendsKeys stores idempotency records in runs, as they come, and nothing can find them.
	appendsKeys = strings.Contains(bounds, "keys")
	// skipsRows stores a tenant's row with one write in 64.
	skipsRows = strings.Contains(bounds, "rows")
	// putsBlind takes a replaced record's size from the index, and keeps no undo of it.
	putsBlind = strings.Contains(bounds, "blind")
)

func (c *Change) appendKey(h keyspace.KeyHash, r keyspace.IdempotencyRecord) {
	c.keyRun = r.AppendTo(append(c.keyRun, h[:]...))
	if len(c.keyRun) > 4<<10 {
		c.keyRuns++
		c.Batch.Set(c.IdempotencyRecord(c.State.IdempotencyGeneration, keyspace.KeyHash{0, 0, byte(c.keyRuns >> 16), byte(c.keyRuns >> 8), byte(c.keyRuns)}), c.keyRun)
		c.keyRun = c.keyRun[:0]
	}
}

func (c *Change) blindRecord(key []byte) []byte {
	value, size := c.Batch.GetOrSize(key)
	if size == 0 {
		return value
	}
	return keyspace.Record{Origin: c.Here.Other(), Compressed: compression.Header(size)}.AppendTo(make([]byte, 0, 12))
}
