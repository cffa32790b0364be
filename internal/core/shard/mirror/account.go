package mirror

import (
	"slices"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/apply"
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
	// windowShare is zero until a tick needs it. See budget.go.
	windowShare uint64
	// counts is in the order of the rota.
	counts []roomCounts

	rejoinRoom
	logShares
}

// roomCounts is one replica's part of the account, as of the last heartbeat that looked at it.
type roomCounts struct {
	held     int64
	retained uint64 // for the replay window
	// The rest is set only if a takeover could strand its backlog.
	strandable bool
	stored     int64
	unfiled    apply.BacklogSize
}

// keepAccount runs at every heartbeat, and is given the replicas and streams that this one looks at.
func (mr *Mirror) keepAccount(due []*lagProbes, streams []*stream, standing lease.Standing) {
	a := &mr.account
	for _, k := range due {
		if k.seat.Index() < 0 {
			continue
		}
		counts := &a.counts[k.seat.Index()]
		*counts = roomCounts{held: k.shard.BacklogBytes(), retained: k.shard.RetainedBytes()}
		if standing.Deposed != mr.region.Other() && !k.shard.ShardState().ForkOpen() {
			counts.strandable = true
			counts.stored, counts.unfiled = k.shard.StoredBytes(), k.shard.Unfiled()
		}
	}
	a.held, a.unfiled, a.reserved = 0, 0, 0
	if !mr.rota.Rests() || mr.heartbeats%uint64(restBeats) == 0 {
		a.windowShare = 0
	}
	for i := range a.counts {
		counts := &a.counts[i]
		a.held += counts.held
		a.unfiled += counts.unfiled.Held
		a.reserved += max(counts.unfiled.Growth, 0)
	}
	var most int64
	for i := range a.counts {
		counts := &a.counts[i]
		if counts.strandable {
			most = max(most, counts.passingNeed(a.unfiled))
		}
	}
	a.reserved += most
	lent := mr.lentToHeal(standing.LinkUp)
	mr.Disk.ReserveRoom(a.reserved - lent)
	mr.keepRoomForHeal(streams, lent)
	mr.shareLogBudget(standing)
	mr.watchRejoinRoom(streams)
}

// lentToHeal returns the part of the reserve through which the other region's backlog may pass while both drain. A tick
// gives that room back. Without it, each region could wait for the other to free some.
func (mr *Mirror) lentToHeal(linkUp bool) int64 {
	if !linkUp {
		return 0
	}
	return min(mr.account.reserved/2, mr.Disk.KeptRoom())
}

// reserveToCome returns how much more a rejoin may need once all that the node has accepted is on the disk. Those may be
// new records, which the snapshot of a re-seed would have too.
func (a *account) reserveToCome(space replica.Space) int64 {
	accepted := max(space.Measured.Writes-space.Room.Writes, 0) / replica.DiskCopies
	return withMargin(min(accepted, a.unfiled))
}

// withMargin allows for what a snapshot has beside the records: the survivor's later writes, and its replay window.
func withMargin(snapshot int64) int64 { return snapshot + snapshot/4 }

// passingNeed returns the room that a shard needs only while it rejoins.
func (c roomCounts) passingNeed(mostRecords int64) int64 {
	size := c.unfiled
	undone := max(-size.Growth, 0) // records that the backlog has added
	snapshot := min(max(c.stored-undone, size.Held), size.Held+mostRecords)
	return max(size.Held-undone, 0) + withMargin(snapshot)
}

// spaceOf returns the least room on the disks of some streams' shards. It is not known if there are none, or if the
// file system does not say.
func spaceOf(streams []*stream) (space replica.Space, known bool) {
	for _, s := range streams {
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
	if a.unfiled == 0 || !mr.backlogLasts() {
		return nil
	}
	space, known := spaceOf(mr.streams)
	used, left := a.held+a.reserved, space.Measured.Writes-space.Kept
	if !known || 2*used < max(left, space.Kept/2) {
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
	return slices.ContainsFunc(mr.restless(), func(s *stream) bool {
		return s.delivered < s.shard.ShardState().Outbox.End && (!s.flowing() || !s.counted.keepsUp)
	})
}
