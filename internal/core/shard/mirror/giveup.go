package mirror

import (
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/limits"
)

// VouchDamage is an operator's word that no sounder disks will come, in either region, for the shards that wait for those. See replica/giveup.go.
// It reaches only the shards that are waiting as it is given.
func (mr *Mirror) VouchDamage() {
	for _, id := range mr.awaitingDisks() {
		mr.replicas[id].shard.GiveUp()
	}
}

// awaitingDisks lists the shards that are damaged on every replica, and whose peer shards are within reach but lack some of their writes.
func (mr *Mirror) awaitingDisks() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(mr.replicas)), func(id uint32) bool {
		k := mr.replicas[id]
		if k.seeder == nil || mr.m.Now().Sub(k.seederHeard) >= limits.PeerShardLostAfter {
			return true
		}
		holdsMore := func(summary []byte) bool {
			own := mr.summarized(summary)
			return own == nil || !k.seeder.CanReseed(own)
		}
		a := k.shard.ShardState()
		return !a.LetDownBy(k.seeder) && !(a.Damaged && k.seeder.Hollow) && !slices.ContainsFunc(k.shard.StuckWith(), holdsMore)
	})
}

func (mr *Mirror) damageAlarms() (alarms []string) {
	for _, id := range mr.awaitingDisks() {
		alarms = append(alarms, fmt.Sprintf("shard %d is damaged on all its replicas in %s, and %s lacks some of its writes. Start either region on sounder disks; "+
			"if there are none, see `homeport vouch damage --region %[2]s`", id, mr.region.Name(), mr.region.Other().Name()))
	}
	return alarms
}
