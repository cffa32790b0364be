package apply

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/release"
)

// idempotencyRecordKey returns what a write's idempotency record is kept under: its idempotency key, unless another write has that.
func idempotencyRecordKey(w *shardpb.Entry) string {
	if w.KeyTaken {
		return keyspace.SpareKey(w.IdempotencyKey, w.Fingerprint)
	}
	return w.IdempotencyKey
}

func (c *Change) FindIdempotencyRecord(tenant, key string) *keyspace.IdempotencyRecord {
	if key == "" {
		return nil
	}
	return c.unlessOfDeleted(tenant, c.IdempotencyRecordUnder(c.hashKey(tenant, key)))
}

func (c *Change) IdempotencyRecordUnder(h keyspace.KeyHash) *keyspace.IdempotencyRecord {
	for generation := range c.BloomFilter.GenerationsWith(h, c.State) {
		if r := keyspace.ParseIdempotencyRecord(c.Get(c.IdempotencyRecord(generation, h))); r != nil {
			r.Generation = generation
			return r
		}
	}
	return nil
}

func (c *Change) keepIdempotencyRecord(tenant, key string, r keyspace.IdempotencyRecord) {
	if c.State.GenerationClosed {
		c.beginPostponedGeneration()
	}
	h := c.hashKey(tenant, key)
	under := keyspace.AppendKeyHash(c.scratchKey(schema.IdempotencyRecords), c.State.IdempotencyGeneration, h)
	c.Set(under, r.AppendTo(c.scratch()))
	c.BloomFilter.Add(c.State.IdempotencyGeneration, h)
	if !c.State.GenerationUsed {
		c.State.GenerationUsed, c.Restated = true, true
	}
}

// DropIdempotencyRecord deletes only what is there. The running checksum counts each deletion, and replicas differ in
// what their filters let through.
func (c *Change) DropIdempotencyRecord(tenant, key string) {
	h := keyspace.HashKey(tenant, key)
	for generation := range c.BloomFilter.GenerationsWith(h, c.State) {
		if under := c.IdempotencyRecord(generation, h); c.isStored(under) {
			c.delete(under)
		}
	}
}

// isStored reports whether the store has a key, even if its value is damaged.
func (c *Change) isStored(key []byte) bool {
	value, err := c.From.Get(key)
	if engine.DamagedValue(err) != nil {
		return true
	}
	c.Check(err)
	return value != nil
}

// holdGenerations begins, extends or ends the hold for a deposed region's writes. No hold ends while an expiry is under way.
func (c *Change) holdGenerations() {
	a, state := c.ShardState, c.State
	switch held := state.HeldGenerations; {
	case !a.ForkOpen() && !a.CatchingUp() && state.MatchFrom == nil:
		if held != nil && c.expiryUnderWay() {
			held.Term = 0
		} else if held != nil {
			state.HeldGenerations = nil
			c.dropGenerations()
		}
	case a.ForkOpen() && held.GetTerm() != a.Term:
		state.HeldGenerations = &shardpb.HeldGenerations{Term: a.Term, First: cache.OldestLive(state.IdempotencyGeneration), End: state.IdempotencyGeneration + cache.LiveGenerations}
		if held.GetTerm() != 0 {
			state.HeldGenerations.First = held.First
		}
		if state.GenerationClosed && c.Allows(release.RetriesOutlastTheirHour) {
			state.HeldGenerations.End++ // The closed one takes no retry, and the next may end at once.
		}
	}
}

// mayHaveForgottenRetry reports whether a write that a disk has only now handed over is so old that the record of its
// client's retry may have gone. A date that lies ahead shows a wrong calendar, and so says nothing of its age.
func (c *Change) mayHaveForgottenRetry(w *shardpb.Entry) bool {
	hasDroppedAny := cache.OldestLive(c.State.IdempotencyGeneration) > 0
	return c.Allows(release.RetriesOutlastTheirHour) && w.IdempotencyKey != "" && hasDroppedAny &&
		max(c.unixMs-w.UnixMs, w.UnixMs-c.unixMs) >= time.Hour.Milliseconds()
}

// nextGeneration begins one, or postpones that. If keys fall due by that, it holds all that the other region may have had by now.
func (c *Change) nextGeneration() {
	state, closed := c.State, c.State.IdempotencyGeneration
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
	for len(state.GenerationEnds) > 0 && state.GenerationEnds[0].Generation < cache.OldestLive(state.IdempotencyGeneration+state.GenerationEnds[0].Skipped) {
		state.KeysDue, state.GenerationEnds = Furthest(state.KeysDue, state.GenerationEnds[0].Logs), state.GenerationEnds[1:]
	}
	if state.HeldGenerations == nil && c.expiryUnderWay() {
		state.HeldGenerations = &shardpb.HeldGenerations{First: cache.OldestLive(closed), End: closed + 1}
	}
	c.dropGenerations()
}

func (c *Change) beginPostponedGeneration() {
	if c.ShardState.ForkOpen() {
		c.holdGenerations() // no tick may have come since the takeover
	}
	c.State.IdempotencyGeneration++
	for _, end := range c.State.GenerationEnds {
		end.Skipped--
	}
	c.State.GenerationClosed, c.Restated = false, true
	c.dropGenerations()
}

// lastKeysUndelivered reports whether the other region has yet to acknowledge the outbox as it was when the last generation with keys was closed.
func (c *Change) lastKeysUndelivered() bool {
	last := Furthest(c.State.KeysDue, c.State.KeysExpiring)
	if n := len(c.State.GenerationEnds); n > 0 {
		last = c.State.GenerationEnds[n-1].Logs
	}
	return keyspace.EndOf(last, c.Here) > c.ShardState.UndoFloor
}

// dropGenerations drops those that are neither live nor held.
func (c *Change) dropGenerations() {
	if first, end := c.State.HeldGenerations.GetEnd(), cache.OldestLive(c.State.IdempotencyGeneration); first < end {
		c.DeleteRange(c.IdempotencyRecord(first, keyspace.KeyHash{}), c.IdempotencyRecord(end, keyspace.KeyHash{}))
		c.BloomFilter.Drop(first, end)
	}
}
