package shard

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/release"
)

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
	generationAge   = 15*time.Minute + 30*time.Second
	liveGenerations = 5
)

// idempotencyRecordKey returns what a write's idempotency record is kept under: its idempotency key, unless another write has that.
func idempotencyRecordKey(w *shardpb.Entry) string {
	if w.KeyTaken {
		return keyspace.SpareKey(w.IdempotencyKey, w.Fingerprint)
	}
	return w.IdempotencyKey
}

// MayRemember reports false if no write with this idempotency key has been applied here. It reads only memory.
func (s *Shard) MayRemember(tenant, key string) bool {
	for range s.idempotencyRecords.generationsWith(keyspace.HashKey(tenant, key), s.state) {
		return key != ""
	}
	return false
}

// Remembers reports whether a write with this idempotency key has been applied here, and a repeat is sure of its answer.
// It blocks, and is safe from any goroutine.
func (s *readable) Remembers(tenant, key string) (found bool) {
	s.look(func(r *reading) {
		first, v := r.findIdempotencyRecord(tenant, key), s.ahead.Load()
		found = first != nil && !first.Within(v.oldKeys) && !first.InDoubt(v.doubts, s.region)
	})
	return found
}

func (r *reading) findIdempotencyRecord(tenant, key string) *keyspace.IdempotencyRecord {
	found := r.idempotencyRecordUnder(keyspace.HashKey(tenant, key))
	if found != nil && r.view.hasDeletions && found.Outlives(r.storedRow(tenant)) {
		return nil
	}
	return found
}

// idempotencyRecordUnder asks the store for every generation, since a reader has no Bloom filter.
func (r *reading) idempotencyRecordUnder(h keyspace.KeyHash) *keyspace.IdempotencyRecord {
	v := r.shard.ahead.Load()
	for generation := range keptGenerations(v.idempotencyGeneration, v.heldGenerations) {
		if found := keyspace.ParseIdempotencyRecord(r.Get(r.IdempotencyRecord(generation, h))); found != nil {
			return found
		}
	}
	return nil
}

func (c *change) findIdempotencyRecord(tenant, key string) *keyspace.IdempotencyRecord {
	if key == "" {
		return nil
	}
	return c.unlessOfDeleted(tenant, c.idempotencyRecordUnder(keyspace.HashKey(tenant, key)))
}

func (c *change) idempotencyRecordUnder(h keyspace.KeyHash) *keyspace.IdempotencyRecord {
	for generation := range c.bloomFilter.generationsWith(h, c.state) {
		if r := keyspace.ParseIdempotencyRecord(c.Get(c.IdempotencyRecord(generation, h))); r != nil {
			r.Generation = generation
			return r
		}
	}
	return nil
}

// generationsWith yields the generations that are worth looking in, newest first. Nearly every key is
// new, and then there are none.
func (s *bloomFilter) generationsWith(h keyspace.KeyHash, state *shardpb.State) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		for generation := range keptGenerations(state.IdempotencyGeneration, state.HeldGenerations) {
			if s.mayHold(generation, h) && !yield(generation) {
				return
			}
		}
	}
}

// keptGenerations yields the live generations and then the held ones, newest first.
func keptGenerations(newest uint32, held *shardpb.HeldGenerations) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		oldest := oldestLive(newest)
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

func oldestLive(newest uint32) uint32 { return max(newest+1, liveGenerations) - liveGenerations }

func (c *change) keepIdempotencyRecord(tenant, key string, r keyspace.IdempotencyRecord) {
	if c.state.GenerationClosed {
		c.beginPostponedGeneration()
	}
	h := keyspace.HashKey(tenant, key)
	under := keyspace.AppendKeyHash(c.scratchKey(schema.IdempotencyRecords), c.state.IdempotencyGeneration, h)
	c.set(under, r.AppendTo(c.scratch()))
	c.bloomFilter.add(c.state.IdempotencyGeneration, h)
	if !c.state.GenerationUsed {
		c.state.GenerationUsed, c.restated = true, true
	}
}

// dropIdempotencyRecord deletes only what is there. The running checksum counts each deletion, and replicas differ in
// what their filters let through. Release 0.3.0 deleted wherever its filter did.
func (c *change) dropIdempotencyRecord(tenant, key string) {
	c.effects.Unsure = !c.Allows(release.Rolling)
	h := keyspace.HashKey(tenant, key)
	for generation := range c.bloomFilter.generationsWith(h, c.state) {
		if under := c.IdempotencyRecord(generation, h); c.isStored(under) {
			c.delete(under)
		}
	}
}

// isStored reports whether the store has a key, even if its value is damaged.
func (c *change) isStored(key []byte) bool {
	value, err := c.From.Get(key)
	if engine.DamagedValue(err) != nil {
		return true
	}
	c.Check(err)
	return value != nil
}

// holdGenerations begins, extends or ends the hold for a deposed region's writes. No hold ends while an expiry is under way.
func (c *change) holdGenerations() {
	a, state := c.shardState, c.state
	switch held := state.HeldGenerations; {
	case !a.ForkOpen() && !a.CatchingUp() && state.MatchFrom == nil:
		if held != nil && c.expiryUnderWay() {
			held.Term = 0
		} else if held != nil {
			state.HeldGenerations = nil
			c.dropGenerations()
		}
	case a.ForkOpen() && held.GetTerm() != a.Term:
		state.HeldGenerations = &shardpb.HeldGenerations{Term: a.Term, First: oldestLive(state.IdempotencyGeneration), End: state.IdempotencyGeneration + liveGenerations}
		if held.GetTerm() != 0 {
			state.HeldGenerations.First = held.First
		}
	}
}

// nextGeneration begins one, or postpones that. If keys fall due by that, it holds all that the other region may have had by now.
func (c *change) nextGeneration() {
	state, closed := c.state, c.state.IdempotencyGeneration
	postponed := c.lastKeysUndelivered() && (state.HeldGenerations.GetTerm() == 0 || closed >= state.HeldGenerations.End)
	if state.GenerationUsed {
		state.GenerationEnds = append(state.GenerationEnds, &shardpb.GenerationEnd{Generation: closed, Logs: c.logEnds()})
	}
	if state.GenerationClosed = postponed && (state.GenerationUsed || state.GenerationClosed); postponed {
		for _, end := range state.GenerationEnds {
			end.Skipped++
		}
	} else {
		state.IdempotencyGeneration++
	}
	state.GenerationBeganMs, state.GenerationUsed = state.AgeMs, false
	for len(state.GenerationEnds) > 0 && state.GenerationEnds[0].Generation < oldestLive(state.IdempotencyGeneration+state.GenerationEnds[0].Skipped) {
		state.KeysDue, state.GenerationEnds = furthest(state.KeysDue, state.GenerationEnds[0].Logs), state.GenerationEnds[1:]
	}
	if state.HeldGenerations == nil && c.expiryUnderWay() {
		state.HeldGenerations = &shardpb.HeldGenerations{First: oldestLive(closed), End: closed + 1}
	}
	c.dropGenerations()
}

func (c *change) beginPostponedGeneration() {
	if c.shardState.ForkOpen() {
		c.holdGenerations() // no tick may have come since the takeover
	}
	c.state.IdempotencyGeneration++
	for _, end := range c.state.GenerationEnds {
		end.Skipped--
	}
	c.state.GenerationClosed, c.restated = false, true
	c.dropGenerations()
}

// lastKeysUndelivered reports whether the other region has yet to acknowledge the outbox as it was when the last generation with keys was closed.
func (c *change) lastKeysUndelivered() bool {
	last := furthest(c.state.KeysDue, c.state.KeysExpiring)
	if n := len(c.state.GenerationEnds); n > 0 {
		last = c.state.GenerationEnds[n-1].Logs
	}
	return keyspace.EndOf(last, c.here) > c.shardState.UndoFloor
}

// dropGenerations drops those that are neither live nor held.
func (c *change) dropGenerations() {
	if first, end := c.state.HeldGenerations.GetEnd(), oldestLive(c.state.IdempotencyGeneration); first < end {
		c.deleteRange(c.IdempotencyRecord(first, keyspace.KeyHash{}), c.IdempotencyRecord(end, keyspace.KeyHash{}))
		c.bloomFilter.drop(first, end)
	}
}
