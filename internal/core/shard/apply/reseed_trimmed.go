package apply

import (
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// A shard that gives way may have trimmed entries that the survivor lacks. Its records are then the only copy of those writes, and a salvage
// cannot hand them over. So it sets aside all that the survivor lacks, as a returning replica does (package salvage), and files that once it is re-seeded.
//
// It does not salvage the entries that it still has. They would pass for a whole branch: their tenant's creation may be among the trimmed
// ones, and a replay would overlook what the survivor wrote before the first of them.
//
// The leader proposes the snapshot's last piece only once its own file is durable. The other replicas write theirs as they apply that piece.
// One that cannot goes on without, since it must apply the piece as the others do.
//
// Every replica does the same after a salvage that has left gaps. If a delete's entry and its command are both
// destroyed, only a list of the records tells of it.

// owesSurvivor reports whether the keys that a re-seed is about to replace may tell of writes that the survivor lacks.
func (c *Change) owesSurvivor(survivor *ownership.ShardState) bool {
	a := c.ShardState
	leftGaps := c.Allows(release.GapsAudited) && a.SalvagedBy(survivor) && salvage.HasLeftGaps(a, survivor)
	return leftGaps || a.TrimmedPast(survivor)
}

var errChanged = errors.New("the shard changed meanwhile")

// setAsideTrimmed runs just before the switch of banks. A replay on reassembled keys cannot tell a hole from a delete, and leaves it to the first time.
func (rc *recovery) setAsideTrimmed(c *Change, last *shardpb.Seed) {
	rc.logs.storeRuns(c)
	if c.storeRows(); c.holes != nil || c.Err != nil {
		return
	}
	from := c.Apart()
	if err := SetAsideTrimmed(c.Shard, from, c.ShardState.CloneVT(), last, func() bool { return true }); err != nil {
		c.Shard.M.Log().Error("could not set aside the writes that a re-seed replaces; the replica that led it has done so", "shard", c.Shard.ID, "error", err)
	}
}

func SetAsideTrimmed(s *cache.Shared, from keyspace.Source, own *ownership.ShardState, last *shardpb.Seed, unchanged func() bool) error {
	survivor := last.State.ShardState
	return s.Group.SetAsideIfRoom(fmt.Sprintf("reseed-%x", last.Snapshot), func(yield func([]byte)) error {
		old := replica.OldKeys{Unindexed: func() bool { return false }, KeepFiles: func() {}}
		group := &ownership.ShardState{Region: s.Region, Outbox: survivor.Inbox, Inbox: survivor.Outbox}
		err := salvage.NewAudit(from, EveryKind{}, old, group, func(_ uint64, write []byte) { yield(write) }).OfLive(own)
		if !unchanged() {
			return errChanged
		}
		return err
	})
}
