package mirror

import (
	"slices"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
)

// A node has one account of its room: replica.Space. It starts from the disk's measurement, and takes off what has been
// accepted since. This file also takes off what the node's backlogs will need if a takeover strands them. So clients
// are refused while a rejoin still fits, and a write only reads the result.
//
// A rejoin copies a shard's backlog into its ledger, and frees the backlog once the survivor has it. Short of room, it
// goes through a node's shards one at a time (rejoin_room.go). So a node reserves:
//
//   - for every shard, what the ledger and the restored records take beyond the backlog that they replace;
//   - for the shard that needs most, a copy of its backlog, and the snapshot of a re-seed. The survivor may abandon its
//     log at any time, and the snapshot then arrives beside all the rest.
//
// The backlogs' own size caps the room for a snapshot's records, so that a node with no backlog reserves nothing.
// A survivor reserves nothing either: no takeover strands its log, and budget.go bounds that.

// Disk is the node's account of its room. replica.Host implements it.
type Disk interface {
	ReserveRoom(bytes int64)
	KeptRoom() int64
}

// account is what the node's backlogs take and need, as of the last heartbeat. All are bytes.
type account struct {
	// held is on the disk now. unfiled is the part of that which a rejoin would have to copy into the ledger.
	held, unfiled int64
	// reserved is the room that a rejoin would need.
	reserved int64

	rejoinRoom
	logShares
}

// keepAccount runs at every heartbeat.
func (mr *Mirror) keepAccount(standing lease.Standing) {
	a := &mr.account
	a.held, a.unfiled, a.reserved = 0, 0, 0
	strandable := func(k *lagProbes) bool {
		return standing.Deposed != mr.region.Other() && !k.shard.ShardState().ForkOpen()
	}
	for _, k := range mr.replicas {
		a.held += k.shard.BacklogBytes()
		if strandable(k) {
			size := k.shard.Unfiled()
			a.unfiled += size.Held
			a.reserved += max(size.Growth, 0)
		}
	}
	var most int64
	for _, k := range mr.replicas {
		if strandable(k) {
			most = max(most, passingNeed(k.shard, a.unfiled))
		}
	}
	a.reserved += most
	lent := mr.lentToHeal(standing.LinkUp)
	mr.Disk.ReserveRoom(a.reserved - lent)
	mr.keepRoomForHeal(lent)
	mr.shareLogBudget(standing)
	mr.watchRejoinRoom()
}

// lentToHeal returns the part of the reserve through which the other region's backlog may pass while both drain. A tick
// gives that room back. Without it, each region could wait for the other to free some.
func (mr *Mirror) lentToHeal(linkUp bool) int64 {
	if !linkUp {
		return 0
	}
	return min(mr.account.reserved/2, mr.Disk.KeptRoom())
}

// passingNeed returns the room that a shard needs only while it rejoins.
func passingNeed(sh *shard.Shard, mostRecords int64) int64 {
	size := sh.Unfiled()
	undone := max(-size.Growth, 0) // records that the backlog has added
	snapshot := min(max(sh.StoredBytes()-undone, size.Held), size.Held+mostRecords)
	// A snapshot also has what the survivor has written since, and its replay window.
	return max(size.Held-undone, 0) + snapshot + snapshot/4
}

// space returns the room on the disks of the shards that the node leads. It is not known if there are none, or if the
// file system does not say.
func (mr *Mirror) space() (space replica.Space, known bool) {
	for _, s := range mr.streams {
		if its := s.shard.Space(); its.Kept > 0 && (!known || its.Room.Writes < space.Room.Writes) {
			space, known = its, true
		}
	}
	return space, known
}

// backlogAlarms tells of backlogs that have used a third of the room that they may. The first tenant is refused later:
// at a half, even if it wrote them all (shard/undelivered.go).
func (mr *Mirror) backlogAlarms() []string {
	a := &mr.account
	space, known := mr.space()
	used, left := a.held+a.reserved, space.Measured.Writes-space.Kept
	if !known || a.unfiled == 0 || 2*used < max(left, space.Kept/2) || !mr.backlogLasts() {
		return nil
	}
	return []string{alarm.BacklogFilling.Sayf("writes that %s lacks take %d MiB on %s, with the room to file them "+
		"should a takeover strand them. Writes are refused within %d MiB more, the busiest tenants' first. "+
		"Mend the link, or grow the disks", mr.region.Other().Name(), used>>20, space.Node, max(left, 0)>>20)}
}

// backlogLasts is false while the backlogs are only the writes that are on their way, or are stranded already.
func (mr *Mirror) backlogLasts() bool {
	if mr.lease.Standing().Deposed == mr.region {
		return false
	}
	return slices.ContainsFunc(mr.streams, func(s *stream) bool {
		return s.delivered < s.shard.ShardState().Outbox.End && (!s.flowing() || !s.counted.keepsUp)
	})
}
