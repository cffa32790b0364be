package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// A snapshot is written beside the replica that it replaces, so the disk must hold both. If it cannot, the old
// replica has to go first, and that is allowed only once it is known not to be the last good one of anything.
// So the node first takes the snapshot as a rehearsal, and keeps none of it. By its end the sender has read
// every record and checked every checksum. If all the other voters are then current, the old replica is
// erased, and the next snapshot fits.

// roomForSnapshots returns how many more bytes of snapshots the disk can take. Clients' writes stop with twice
// as much left as this leaves, so that a replica which fits on the leader's disk fits on one of the same size.
func (h *Host) roomForSnapshots() (room int64, known bool) {
	p := h.pressure.Load()
	room = int64(p.DiskFree) - h.owed(p) - int64(leastFreeBytes(p.DiskTotal)/2)
	for _, g := range h.sorted {
		if in := g.snapshotter.incoming; in != nil && in.builder != nil {
			room -= max(int64(in.offer.Bytes)-in.bytes, 0)
		}
	}
	return room, p.DiskTotal > 0
}

// starvedAfter is how long a follower waits for room for its leader's entries, before it asks for a snapshot in their
// place. The entries that would free its disk may lie behind those, and a quiet leader keeps them all in its log.
const starvedAfter = 30 * second

// declinesForRoom is lacksRoomFor, and notes for how long that has been so.
func (sn *snapshotter) declinesForRoom(m *raftpb.Message) bool {
	if !sn.lacksRoomFor(m) {
		sn.declinedAt = 0
		return false
	}
	if !sn.stillDeclines() {
		sn.declinedSince = sn.host.now
	}
	sn.declinedAt = sn.host.now
	return true
}

// stillDeclines ends by itself, since a follower that has had its snapshot may be sent no more entries.
func (sn *snapshotter) stillDeclines() bool {
	return sn.declinedAt != 0 && sn.host.now-sn.declinedAt < transferTimeout
}

func (sn *snapshotter) starvedOfRoom() bool {
	return sn.stillDeclines() && sn.declinedAt-sn.declinedSince >= starvedAfter
}

// findRoom decides whether an offer can be taken, and whether only as a rehearsal.
func (sn *snapshotter) findRoom(offer *replicapb.Offer) (take, rehearse bool) {
	h := sn.host
	room, known := h.roomForSnapshots()
	switch lacking := int64(offer.Bytes) - room; {
	case !known || lacking <= 0:
		return true, false
	case h.receiving > 0:
		return false, false // that one will free the replica that it replaces
	case (sn.applied.Index != 0 || sn.holder.stateless) && lacking <= int64(h.StoredBytes(sn.id)) && sn.redundant():
		return true, true
	}
	if h.now >= h.warnOfRoomAt {
		h.warnOfRoomAt = h.now + 60*second
		sn.logger().Warn("this replica stays behind, since the disk has no room for its snapshot; see docs/runbooks/disk-filling.md",
			"bytes", offer.Bytes, "room", room)
	}
	return false, false
}

// redundant reports whether the group has two other voters or more, and all of them are current.
func (sn *snapshotter) redundant() bool {
	others := without(sn.membership().GetVoters(), sn.host.name)
	if sn.eraser.abandoned() {
		others = sn.repairer.fellows()
	}
	return len(others) >= 2 && !slices.ContainsFunc(others, func(node string) bool { return !sn.prover.knownCurrent(node) })
}

// rehearse takes a chunk and keeps nothing of it. It refuses one that lacks a value which this replica has. The sender
// will have fetched that before it tries again.
func (sn *snapshotter) rehearse(in *incoming, chunk *replicapb.Chunk) {
	var needed bool
	in.writing = true
	sn.host.offLoop(func() error {
		needed = in.eachPair(sn.Group, chunk, func(_, _ []byte) {}) != nil
		if !needed && chunk.Damaged != nil {
			value, err := in.fillIn(sn.Group, chunk)
			needed = value != nil || err != nil
		}
		return nil
	}, func(error) {
		switch in.writing = false; {
		case sn.incoming != in:
		case needed:
			sn.abortIncoming()
			sn.sendReply(in.from, in.id, replicapb.Reply_REFUSED)
		case chunk.Last:
			sn.endRehearsal(in)
		default:
			sn.sendReply(in.from, in.id, replicapb.Reply_MORE)
		}
	})
}

// endRehearsal makes room for a snapshot that has arrived whole.
func (sn *snapshotter) endRehearsal(in *incoming) {
	verdict := sn.judge(in.from, in.offer)
	sn.abortIncoming()
	sn.sendReply(in.from, in.id, replicapb.Reply_REFUSED)
	if verdict == replicapb.Reply_MORE && sn.redundant() {
		sn.host.warnOfRoomAt = sn.host.now + transferTimeout // by when the disk has been measured again
		sn.eraser.eraseKeysToo("the disk cannot hold both it and the snapshot that replaces it", in.offer.Holdings)
	}
}
