package apply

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

// Furthest returns nil if both are nil.
func Furthest(a, b *shardpb.LogEnds) *shardpb.LogEnds {
	if a == nil && b == nil {
		return nil
	}
	return &shardpb.LogEnds{East: max(a.GetEast(), b.GetEast()), West: max(a.GetWest(), b.GetWest())}
}

func (c *Change) logEnds() *shardpb.LogEnds {
	return &shardpb.LogEnds{East: c.ShardState.Log(pb.East).End, West: c.ShardState.Log(pb.West).End}
}

// hasExpired reports whether a commit is to take no notice of an idempotency record. The key of a write that was never
// known to be delivered does not wait for the other region, so that a cut holds only the keys from about its beginning
// (idempotency_ages.go).
func (c *Change) hasExpired(tenant string, r *keyspace.IdempotencyRecord) bool {
	if r.Within(c.State.KeysExpired) || r.InDoubt(c.State.KeyDoubts, c.Here) && r.Within(SurelyOldKeys(c.State)) {
		return true
	}
	if c.ShardState.ForkOpen() && r.Within(c.State.KeysDue) && r.Generation >= c.State.HeldGenerations.GetEnd() {
		return true // A survivor announces no expiry. It has kept this record for the ledger alone.
	}
	if c.authority(tenant).Owner != c.Here {
		return r.Within(c.State.KeysExpiring) || r.Within(OldInboxKeys(c.State)) ||
			r.InDoubt(DoubtsOfNonOwner(c.State), c.Here)
	}
	undelivered := r.Origin == c.Here && r.Offset > c.ShardState.UndoFloor
	return undelivered && r.Within(c.State.KeysExpiring) && r.Offset <= c.State.OutboxKeys.GetOldThrough()
}

func (c *Change) expiryUnderWay() bool { return c.State.KeysDue != nil || c.State.KeysExpiring != nil }

// announceExpiry appends an expiry if keys are due. A survivor first has the stranded writes matched with their
// retries.
func (o *outboxWriter) announceExpiry(c *Change) {
	if a, due := c.ShardState, c.State.KeysDue; due != nil && Unwritable(a) == nil && !a.Waiting && !a.ForkOpen() &&
		c.State.MatchFrom == nil {
		c.State.KeysDue = nil
		o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_EXPIRY, KeysThrough: due})
	}
}

func (c *Change) enactExpiry(origin pb.Region, offset uint64, e *shardpb.Entry) {
	// It must not reach writes to come, even if this region's log is shorter than it once was.
	state, through := c.State, c.logEnds()
	through.East, through.West = min(through.East, e.KeysThrough.GetEast()), min(through.West, e.KeysThrough.GetWest())
	c.Restated = true
	if origin == c.Here {
		state.KeysExpiring, state.KeysExpiringAt = Furthest(state.KeysExpiring, through), offset
	} else {
		state.KeysExpired = Furthest(state.KeysExpired, through)
	}
}

// retractExpiry has a stranded expiry announced again.
func (c *Change) retractExpiry(e *shardpb.Entry) {
	c.State.KeysDue, c.Restated = Furthest(c.State.KeysDue, e.KeysThrough), true
}

func (c *Change) completeExpiry() {
	state := c.State
	state.KeysExpired = Furthest(state.KeysExpired, state.KeysExpiring)
	state.KeysExpiring = nil
	state.KeysExpiringAt = 0
}

// adoptExpiry is for the end of a re-seed. The shard's own offsets may be used again, so it keeps none of them.
func (c *Change) adoptExpiry(survivor *shardpb.State) {
	state := c.State
	state.GenerationUsed = survivor.GenerationUsed
	state.GenerationClosed = survivor.GenerationClosed
	state.GenerationEnds = survivor.GenerationEnds
	state.KeysDue = nil
	state.KeysExpiring = nil
	state.KeysExpiringAt = 0
	state.KeysShared = 0
	c.adoptKeyAges(survivor)
	state.KeysExpired = Furthest(survivor.KeysExpired, survivor.KeysExpiring)
}
