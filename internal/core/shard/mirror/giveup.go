package mirror

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// VouchDamage is an operator's word that no sounder disks will come, in either region, for the shards that wait for those. See replica/giveup.go.
// It reaches only the shards that are waiting as it is given.
func (mr *Mirror) VouchDamage(word *pb.VouchRequest) {
	for _, id := range mr.awaitingDisks() {
		if word.Covers(mr.replicas[id].shard.History()) {
			mr.replicas[id].shard.GiveUp()
		}
	}
}

// awaitingDisks lists the shards that are damaged on every replica, and whose peer shards are within reach but lack some of their writes, or are damaged too.
func (mr *Mirror) awaitingDisks() []uint32 {
	var ids []uint32
	for _, k := range mr.rota.Stirred() {
		ids = append(ids, k.shard.ID)
	}
	return slices.DeleteFunc(ids, func(id uint32) bool {
		k := mr.replicas[id]
		if !mr.hasSeeder(k) {
			return !mr.bothStuck(k)
		}
		holdsMore := func(summary []byte) bool {
			own := mr.summarized(summary)
			return own == nil || !k.seeder.CanReseed(own)
		}
		a := k.shard.ShardState()
		return !a.LetDownBy(k.seeder) && !(a.Damaged && (k.seeder.Hollow || k.seeder.Damaged)) && !slices.ContainsFunc(k.shard.StuckWith(), holdsMore)
	})
}

func (mr *Mirror) hasSeeder(k *lagProbes) bool {
	return k.seeder != nil && mr.m.Now().Sub(k.seederHeard) < limits.PeerShardLostAfter
}

// bothStuck reports whether each region's shard waits for the other to re-seed it.
func (mr *Mirror) bothStuck(k *lagProbes) bool {
	heard := k.peerStuckHeard != 0 && mr.m.Now().Sub(k.peerStuckHeard) < limits.PeerShardLostAfter
	return heard && (k.shard.StuckWith() != nil || k.shard.ShardState().Damaged)
}

// tellStuck tells the replicas of each such shard's peer shard. To them it would otherwise look like a cut, which may end.
func (mr *Mirror) tellStuck(replicas []*lagProbes) {
	for _, k := range replicas {
		if id := k.shard.ID; k.shard.StuckWith() != nil {
			k.stir()
			mr.tellPeerShard(replica.GroupID(id), &mirrorpb.Envelope{Stuck: []uint32{id}})
		}
	}
}

func (mr *Mirror) hearStuck(ids []uint32) {
	for _, id := range ids {
		if k := mr.replicas[id]; k != nil {
			k.peerStuckHeard = mr.m.Now()
		}
	}
}
