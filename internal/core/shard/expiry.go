package shard

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each region ages its idempotency records by its own clock. If a tenant's owner let a key be used again while the
// other region still had it, that region could take over and answer a retry of the new write from the old one. So keys
// expire by an entry of the log:
//
//  1. They are due, once either region has had them for their time (idempotency.go).
//  2. They are expiring, once that region has appended an expiry. It still answers from them for the tenants that it
//     owns.
//  3. They have expired in the other region when it has the entry, and in the first when it knows that, or takes over.
//
// An expiry names a place in each log that is over an hour old, so it never reaches a key that is younger.

// furthest returns nil if both are nil.
func furthest(a, b *shardpb.LogEnds) *shardpb.LogEnds {
	if a == nil && b == nil {
		return nil
	}
	return &shardpb.LogEnds{East: max(a.GetEast(), b.GetEast()), West: max(a.GetWest(), b.GetWest())}
}

func (c *change) logEnds() *shardpb.LogEnds {
	return &shardpb.LogEnds{East: c.shardState.Log(pb.East).End, West: c.shardState.Log(pb.West).End}
}

// hasExpired reports whether a commit is to take no notice of an idempotency record. The key of a write that was never
// known to be delivered does not wait for the other region, so that a cut holds only the keys from about its beginning
// (key_ages.go).
func (c *change) hasExpired(tenant string, r *keyspace.IdempotencyRecord) bool {
	if r.Within(c.state.KeysExpired) || r.InDoubt(c.state.KeyDoubts, c.here) && r.Within(surelyOldKeys(c.state)) {
		return true
	}
	if c.shardState.ForkOpen() && r.Within(c.state.KeysDue) && r.Generation >= c.state.HeldGenerations.GetEnd() {
		return true // A survivor announces no expiry. It has kept this record for the ledger alone.
	}
	if c.authority(tenant).Owner != c.here {
		return r.Within(c.state.KeysExpiring) || r.Within(oldInboxKeys(c.state)) ||
			r.InDoubt(doubtsOfNonOwner(c.state), c.here)
	}
	undelivered := r.Origin == c.here && r.Offset > c.shardState.UndoFloor
	return undelivered && r.Within(c.state.KeysExpiring) && r.Offset <= c.state.OutboxKeys.GetOldThrough()
}

func (c *change) expiryUnderWay() bool { return c.state.KeysDue != nil || c.state.KeysExpiring != nil }

// announceExpiry appends an expiry if keys are due. A survivor first has the stranded writes matched with their
// retries.
func (o *outboxWriter) announceExpiry(c *change) {
	if a, due := c.shardState, c.state.KeysDue; due != nil && Unwritable(a) == nil && !a.Waiting && !a.ForkOpen() &&
		c.state.MatchFrom == nil {
		c.state.KeysDue = nil
		o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_EXPIRY, KeysThrough: due})
	}
}

func (c *change) enactExpiry(origin pb.Region, offset uint64, e *shardpb.Entry) {
	// It must not reach writes to come, even if this region's log is shorter than it once was.
	state, through := c.state, c.logEnds()
	through.East, through.West = min(through.East, e.KeysThrough.GetEast()), min(through.West, e.KeysThrough.GetWest())
	c.restated = true
	if origin == c.here {
		state.KeysExpiring, state.KeysExpiringAt = furthest(state.KeysExpiring, through), offset
	} else {
		state.KeysExpired = furthest(state.KeysExpired, through)
	}
}

// retractExpiry has a stranded expiry announced again.
func (c *change) retractExpiry(e *shardpb.Entry) {
	c.state.KeysDue, c.restated = furthest(c.state.KeysDue, e.KeysThrough), true
}

func (c *change) completeExpiry() {
	state := c.state
	state.KeysExpired = furthest(state.KeysExpired, state.KeysExpiring)
	state.KeysExpiring = nil
	state.KeysExpiringAt = 0
}

// adoptExpiry is for the end of a re-seed. The shard's own offsets may be used again, so it keeps none of them.
func (c *change) adoptExpiry(survivor *shardpb.State) {
	state := c.state
	state.GenerationUsed = survivor.GenerationUsed
	state.GenerationClosed = survivor.GenerationClosed
	state.GenerationEnds = survivor.GenerationEnds
	state.KeysDue = nil
	state.KeysExpiring = nil
	state.KeysExpiringAt = 0
	state.KeysShared = 0
	c.adoptKeyAges(survivor)
	state.KeysExpired = furthest(survivor.KeysExpired, survivor.KeysExpiring)
}
