package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
)

// rescuingShown is how long the other region's word that it has writes to file is believed. The last of them are filed
// just after the last such word, and have then yet to cross the link.
const rescuingShown = 2 * time.Second

// tellRescuing tells the replicas of each such shard's peer shard, which would otherwise call their ledger complete.
func (mr *Mirror) tellRescuing() {
	for _, id := range mr.Rescuing() {
		remote := mr.geography.Remote()
		for _, member := range replicasOf(remote, id) {
			mr.peer(remote.Members[member].Peer).send(machine.TopicMirrorBeat, &mirrorpb.Envelope{Rescuing: []uint32{uint32(id)}})
		}
	}
}

func (mr *Mirror) hearRescuing(ids []uint32) {
	for _, id := range ids {
		if k := mr.replicas[id]; k != nil {
			k.peerRescuingUntil = mr.m.Now().Add(rescuingShown)
		}
	}
}

// RemoteRescuing returns the shards on this node whose peer shards have lately had a replica with writes to file,
// or have yet to send all that they filed.
func (mr *Mirror) RemoteRescuing() (ids []uint32) {
	for id, k := range mr.replicas {
		if mr.m.Now() < k.peerRescuingUntil || k.awaitsEntriesFrom(k.peerRescuingUntil) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// awaitsEntriesFrom reports whether the inbox is known to lack entries, and some may be from before an instant.
func (k *lagProbes) awaitsEntriesFrom(before machine.Instant) bool {
	k.received.advance(k.shard.ShardState().Inbox)
	return len(k.received.ahead) > 0 && k.received.reached.at < before
}
