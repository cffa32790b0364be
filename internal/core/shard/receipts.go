package shard

import (
	"encoding/binary"
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Receipts are stored by generation, so that the oldest go in one range deletion, and compaction only
// rewrites the newest. Each is kept for at least four whole generations: an hour, and a margin for a
// leader whose clock runs fast.
const (
	generationAge   = 15*time.Minute + 30*time.Second
	liveGenerations = 5
)

// receipt remembers the answer to an idempotency key.
type receipt struct {
	fingerprint        uint64
	origin             pb.Region
	offset, epoch, seq uint64
}

func (r receipt) appendTo(b []byte) []byte {
	b = append(binary.LittleEndian.AppendUint64(b, r.fingerprint), byte(r.origin))
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, r.offset), r.epoch), r.seq)
}

func parseReceipt(b []byte) *receipt {
	if len(b) < 9 {
		return nil
	}
	r := &receipt{fingerprint: binary.LittleEndian.Uint64(b), origin: pb.Region(b[8])}
	uvarints(b[9:], &r.offset, &r.epoch, &r.seq)
	return r
}

// receiptKey returns what a write's receipt is kept under: its idempotency key, unless another write has that.
func receiptKey(w *shardpb.Entry) string {
	if w.KeyTaken {
		return spareKey(w.IdempotencyKey, w.Fingerprint)
	}
	return w.IdempotencyKey
}

// spareKey is the same for every forced replay of one write, whichever item of the ledger it was made from.
func spareKey(key string, fingerprint uint64) string {
	return fmt.Sprintf("%s\x00%x", key, fingerprint)
}

// MayRemember reports false if no write with this idempotency key has been applied here. It reads only memory.
func (s *Shard) MayRemember(tenant, key string) bool {
	for range s.receipts.generationsWith(hashKey(tenant, key), s.state.ReceiptGeneration) {
		return key != ""
	}
	return false
}

// Remembers reports whether a write with this idempotency key has been applied here. It blocks, and is safe from any goroutine.
func (s *Shard) Remembers(tenant, key string) (found bool) {
	s.look(func(r *reading) { found = r.findReceipt(tenant, key) != nil })
	return found
}

// findReceipt asks the store for every generation, since a reader has no Bloom filter.
func (r *reading) findReceipt(tenant, key string) *receipt {
	h, newest := hashKey(tenant, key), r.shard.ahead.Load().receiptGeneration
	for back := range min(newest+1, liveGenerations) {
		if found := parseReceipt(r.get(r.receipt(newest-back, h))); found != nil {
			return found
		}
	}
	return nil
}

func (c *change) findReceipt(tenant, key string) *receipt {
	if key == "" {
		return nil
	}
	h := hashKey(tenant, key)
	for generation := range c.sieve.generationsWith(h, c.state.ReceiptGeneration) {
		if r := parseReceipt(c.get(c.receipt(generation, h))); r != nil {
			return r
		}
	}
	return nil
}

// generationsWith yields the generations that are worth looking in, newest first. Nearly every key is
// new, and then there are none.
func (s *sieve) generationsWith(h keyHash, newest uint32) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		for back := range min(newest+1, liveGenerations) {
			if s.mayHold(newest-back, h) && !yield(newest-back) {
				return
			}
		}
	}
}

func (c *change) keepReceipt(tenant, key string, r receipt) {
	h := hashKey(tenant, key)
	c.set(c.receipt(c.state.ReceiptGeneration, h), r.appendTo(c.scratch()))
	c.sieve.add(c.state.ReceiptGeneration, h)
}

func (c *change) dropReceipt(tenant, key string) {
	h := hashKey(tenant, key)
	for generation := range c.sieve.generationsWith(h, c.state.ReceiptGeneration) {
		c.delete(c.receipt(generation, h))
	}
}

// nextGeneration begins one, and drops the oldest.
func (c *change) nextGeneration() {
	c.state.ReceiptGeneration++
	c.state.GenerationBeganMs = c.state.AgeMs
	if newest := c.state.ReceiptGeneration; newest >= liveGenerations {
		oldest := newest - liveGenerations + 1
		c.deleteRange(c.start(tableReceipts, 0), c.receipt(oldest, keyHash{}))
		c.sieve.dropBefore(oldest)
	}
}
