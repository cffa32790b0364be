package mirror

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Probes (reach.go) find most bad links, but not all. If every node here misses a different remote node,
// all have the same count, though only one of them misses the leader of the peer shard. And a path that
// loses only large packets answers every probe. So a stream also watches the outcome. If it stays
// stalled while the link between the regions is up, its node raises an alarm and takes a handicap
// for that shard, and leadership moves to a replica that has yet to fail. Once all have failed their
// handicaps are equal again, so leadership comes to rest and the alarm stays.
//
// Perhaps only one of the nine pairs of leaders can exchange entries. So in East a failure counts only against the
// remote leader that it was with: each time that West moves, East's replicas are all tried again.

const (
	// stallAlarmAfter is longer than probes need to move a leader.
	stallAlarmAfter = 5 * time.Second
	// Both ends of a stream see its stall. If both moved at once they could meet on another bad path,
	// so West waits until East has had time to try its other replicas.
	eastGivesWayAfter = 6 * time.Second
	westGivesWayAfter = 20 * time.Second
	// failureLasts is how long a node avoids leading a shard that stalled under it.
	failureLasts = 10 * time.Minute
	// starvedAfter is how long entries must be owed, with none arriving, before the sender is told.
	starvedAfter = time.Second
)

// pairing is a shard, and in East the node that leads its peer shard.
type pairing struct {
	shard      replica.GroupID
	peerLeader string
}

// pairingOf goes by the last greeting. A new leader greets every replica of its peer shard.
func (mr *Mirror) pairingOf(id replica.GroupID) pairing {
	if k := mr.replicas[uint32(id)]; k != nil && mr.region == pb.East {
		return pairing{id, k.greeter}
	}
	return pairing{shard: id}
}

// stall is what a stream knows of being stuck on a link that is up.
type stall struct {
	// movedAt is when the stream was last not stalled.
	movedAt machine.Instant
	// fedAt is when the inbox last had all that it was owed, or got some of it; fedTo was then its end.
	fedAt machine.Instant
	fedTo uint64
	// lacksRoom is set if the latest batch was turned away because the disks here are full.
	lacksRoom bool
	// peerStarved is the peer shard's latest word that what this stream sends does not arrive.
	peerStarved bool
	// peerQueued is its word that it waits its turn (largebatches.go). The path is then not at fault.
	peerQueued bool
	// peerLeader is the node that leads the peer shard, as one of its followers said at referredAt.
	peerLeader string
	referredAt machine.Instant
}

// starved reports whether entries are owed and none arrives. While bytes pour in from the same node, of a large
// entry or of other shards' entries, the path is sound. A new leader would send them all again.
func (s *stream) starved() bool { return s.m.Now().Sub(max(s.fedAt, s.peer.poured)) >= starvedAfter }

// stalled reports whether the path to the peer shard is at fault. A peer shard that is merely slow, or
// that has no leader, is not stalled: another leader here would do no better.
func (s *stream) stalled() bool {
	if !s.heardWithin(limits.PeerShardLostAfter) {
		return s.referredAt != 0 && s.m.Now().Sub(s.referredAt) < limits.PeerShardLostAfter
	}
	return s.flowing() && (s.starved() || s.peerStarved)
}

// queued is what the peer shard takes for peerQueued.
func (s *stream) queued() bool { return s.wanted+s.allotted > 0 }

// watchStall runs at every heartbeat.
func (s *stream) watchStall(linkUp bool) {
	now, a := s.m.Now(), s.shard.ShardState()
	busy := s.proposals > 0 || s.holding() || s.lacksRoom || a.Inbox.End != s.fedTo
	if !s.flowing() || a.Halted || s.missing() == 0 || s.peerQueued || busy {
		s.fedAt, s.fedTo = now, a.Inbox.End
	}
	if !linkUp || !s.stalled() {
		s.movedAt = now
	}
	timeout := eastGivesWayAfter
	if s.mirror.region == pb.West {
		timeout = westGivesWayAfter
	}
	if id := s.mirror.pairingOf(replica.GroupID(s.shard.ID)); now.Sub(s.movedAt) >= timeout {
		if now >= s.mirror.failedUntil[id] {
			s.m.Log().Warn("the shard is stalled on a link that is up; offering its lead to another node", "shard", id.shard, "peer", s.peerName())
		}
		s.mirror.failedUntil[id] = now.Add(failureLasts)
	}
}

func (s *stream) peerName() string {
	if s.heardWithin(limits.PeerShardLostAfter) {
		return s.peer.name
	}
	return s.peerLeader
}

// refer answers a hello that has come to a follower. A sender that hears only such answers knows
// that the peer shard has a leader, and that the fault is on the path to it.
func (mr *Mirror) refer(id uint32) *mirrorpb.Referral {
	if k := mr.replicas[id]; k != nil && mr.grant(k.shard).Held(mr.m.Now()) {
		if leader := k.shard.Status().Leader; leader != "" && leader != mr.m.Self().Name {
			return &mirrorpb.Referral{Shard: id, Leader: leader}
		}
	}
	return nil
}

// Handicap counts this node's troubles in reaching the other region for a group. What follows from
// them is decided in package succession.
func (mr *Mirror) Handicap(id replica.GroupID) uint32 {
	if mr.m.Now() < mr.failedUntil[mr.pairingOf(id)] {
		return mr.unreached(id) + 1
	}
	return mr.unreached(id)
}

// Alarms names the stalled shards that this node leads, and the remote node that each cannot exchange entries with.
// It also names the records for which those that it leads have only stand-ins.
func (mr *Mirror) Alarms() (alarms []string) {
	alarms = slices.Concat(mr.seedRoomAlarms(), mr.backlogAlarms(), mr.rejoinAlarms())
	stalled := map[string][]uint32{}
	for _, s := range mr.restless() {
		alarms = append(alarms, s.standInAlarms()...)
		alarms = append(alarms, s.grantAlarms()...)
		alarms = append(alarms, s.emptyAlarms()...)
		alarms = append(alarms, s.logAlarms()...)
		if s.setAsideFailedAt != 0 && s.needsSeed() {
			alarms = append(alarms, alarm.ReseedBlocked.Sayf("shard %d waits for its re-seed, since %s cannot set aside the writes that only this region has; "+
				"make room on its disk, and see its log", s.shard.ID, mr.m.Self().Name))
		}
		if s.shard.RefusesKeys() {
			alarms = append(alarms, alarm.KeysInDoubt.Sayf("some repeats of writes from before the takeover are refused, since %s may have used their idempotency keys again; "+
				"start it again, or have the applications read the records and use new keys. Within about an hour those keys expire, and a repeat is then a new write", mr.region.Other().Name()))
		}
		if s.leftOut() && !s.flowing() {
			alarms = append(alarms, alarm.PeerShardSilent.Sayf("shard %d takes no writes until it hears whether its peer shard has taken it over; "+
				"start the missing nodes of %s, or run `homeport recover`", s.shard.ID, mr.region.Other().Name()))
		}
		if mr.m.Now().Sub(s.movedAt) >= stallAlarmAfter {
			stalled[s.peerName()] = append(stalled[s.peerName()], s.shard.ID)
		}
	}
	for _, remote := range slices.Sorted(maps.Keys(stalled)) {
		alarms = append(alarms, alarm.LinkStalled.Sayf("shards %v are stalled though the link is up; check the network between %s and %s, with large packets too",
			stalled[remote], mr.m.Self().Name, remote))
	}
	return alarms
}
