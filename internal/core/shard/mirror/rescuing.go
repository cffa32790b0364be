package mirror

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
)

// rescuingShown is how long the other region's word that it has writes to file is believed. The last of them are filed
// just after the last such word. They have crossed the link once the inbox has reached a lag probe from after that time.
const rescuingShown = 2 * time.Second

// tellRescuing tells the replicas of each such shard's peer shard, which would otherwise call their ledger complete.
func (mr *Mirror) tellRescuing() {
	for _, id := range mr.Rescuing() {
		mr.tellPeerShard(id, &mirrorpb.Envelope{Rescuing: []uint32{uint32(id)}})
	}
}

// tellKeeping is the same for files whose writes will never be filed.
func (mr *Mirror) tellKeeping() {
	for _, id := range mr.Keeping() {
		mr.tellPeerShard(id, &mirrorpb.Envelope{Keeping: []uint32{uint32(id)}})
	}
}

func (mr *Mirror) tellPeerShard(id replica.GroupID, e *mirrorpb.Envelope) {
	remote := mr.geography.Remote()
	for _, member := range replicasOf(remote, id) {
		mr.peer(remote.Members[member].Peer).send(machine.TopicMirrorBeat, e.CloneVT())
	}
}

func (mr *Mirror) hearKeeping(ids []uint32) {
	for _, id := range ids {
		if mr.replicas[id] != nil {
			mr.remoteKeeping[id] = mr.m.Now().Add(rescuingShown)
		}
	}
}

// RemoteKeeping returns the shards on this node of which the other region has kept such files, by its last word.
func (mr *Mirror) RemoteKeeping() []uint32 {
	now := mr.m.Now()
	maps.DeleteFunc(mr.remoteKeeping, func(id uint32, until machine.Instant) bool {
		k := mr.replicas[id]
		return k == nil || k.lag(now) <= now.Sub(until)
	})
	return slices.Sorted(maps.Keys(mr.remoteKeeping))
}

func (mr *Mirror) hearRescuing(ids []uint32) {
	for _, id := range ids {
		if k := mr.replicas[id]; k != nil {
			k.peerRescuingUntil = mr.m.Now().Add(rescuingShown)
		}
	}
}

// RemoteRescuing returns the shards on this node whose peer shards have lately had a replica with writes to file, which may not have arrived.
func (mr *Mirror) RemoteRescuing() (ids []uint32) {
	for id, k := range mr.replicas {
		if now := mr.m.Now(); k.peerRescuingUntil != 0 && k.lag(now) <= now.Sub(k.peerRescuingUntil) {
			k.peerRescuingUntil = 0
		}
		if k.peerRescuingUntil != 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
