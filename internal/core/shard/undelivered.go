package shard

import (
	"maps"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A quota bounds a tenant's records. But each write also stays in the outbox until the other region has it, so during a
// cut a tenant could fill the disks by overwriting one record. So a leader counts what each tenant has written since
// the oldest write that it knows to be undelivered, and refuses a tenant that is over a bound.
//
// The bound cannot be a multiple of the quota: the busiest shop of the benchmark holds under 1 MB, and writes a
// gigabyte in a cut of 20 minutes. It grows with time instead, for as long as the disk has room for the others too. A
// tenant with no quota may be loaded at any speed, so only the room bounds it. Its records could take that room just as
// well, so the end of it is kept from them.
//
// Many tenants together could still take all the room, and leave none for the other region's backlog when the cut
// heals. Nobody knows how much that will add to the records, so each region keeps as much room as its own backlog has
// added. The one that has added more then has room for all of the other's, whose outbox is freed in turn. Once that
// room and Space.Kept are all that is left, backlogs may take only a part of Space.Kept more. A tenant may write while
// its own is less than the rest of that, so the largest stop first.
//
// The count is not replicated, and a new leader starts its own. That leader has less room, and so allows less.

// backlogsShare is that part: one in so many.
const backlogsShare = 4

// A full disk takes deletes because they free room. Conditions, and deletes of missing records, free none. So a commit
// may log twice what it deletes and loggedPerDelete for each record, and a tenant mostWasted more until that is delivered.
const (
	loggedPerDelete = 1 << 10
	mostWasted      = 64 << 10
	// Many tenants would add up. Once a shard's have wasted one part in wasteShare of its room for deletes, it takes no
	// commit over smallDelete, and none from a tenant that has wasted as much.
	wasteShare  = 16
	smallDelete = 2 << 10
)

// undelivered is what a tenant has written from an offset of the outbox on.
type undelivered struct {
	first uint64
	since machine.Instant
	bytes int64
	// size is the tenant's after the first of those writes, and growth what its records take of the disk beyond that.
	size, growth int64
	// wasted is how much its commits have logged on a full disk, beyond what the records that they deleted explain.
	wasted int64
}

// undeliveredWrites belongs to the loop.
type undeliveredWrites struct {
	byTenant map[string]undelivered
	// sweepAt is how many tenants there must be before those whose writes were delivered are dropped.
	sweepAt int
	// growth is what all tenants have added to the records, and have wasted.
	growth undelivered
	// toArrive is the room that the node keeps for the other region's backlog.
	toArrive int64
	// expendable says that the shard may abandon its log.
	expendable bool
	// sinceShort is what has been written since only the room that is kept was left, and is not known to be delivered.
	sinceShort int64
}

// stillUndelivered is false too if a rejoin has taken the entry out of the outbox.
func (s *Shard) stillUndelivered(u undelivered) bool {
	a := s.ShardState()
	return a.UndoFloor < u.first && u.first <= a.Outbox.End
}

// NoteWritten counts a client's commit that this replica proposed.
func (s *Shard) NoteWritten(tenant string, result Result, onFullDisk bool) {
	if result.WrittenBytes == 0 {
		return
	}
	w := &s.undelivered
	u := w.byTenant[tenant]
	size := u.size
	if _, t := s.Tenants.Load().Cached(tenant); t != nil {
		size = t.Size.Bytes
	}
	if !s.stillUndelivered(u) {
		u = undelivered{first: result.Offset, since: s.M.Now(), size: size}
	}
	if !s.stillUndelivered(w.growth) {
		w.growth = undelivered{first: result.Offset}
		w.sinceShort = 0
	}
	w.sinceShort += int64(result.WrittenBytes)
	w.growth.bytes -= u.growth
	u.bytes += int64(result.WrittenBytes)
	if onFullDisk {
		explained := -min(0, 2*result.Added.Bytes+loggedPerDelete*result.Added.Records)
		wasted := max(0, u.wasted+int64(result.LoggedBytes)-explained)
		w.growth.wasted = max(0, w.growth.wasted+wasted-u.wasted)
		u.wasted = wasted
	}
	// A size is counted before compression, and half of what is written is records.
	u.growth = min(max(size-u.size, 0), u.bytes/2)
	w.growth.bytes = max(w.growth.bytes+u.growth, 0)
	if len(w.byTenant) >= w.sweepAt {
		maps.DeleteFunc(w.byTenant, func(_ string, u undelivered) bool { return !s.stillUndelivered(u) })
		w.sweepAt = 2*len(w.byTenant) + 64
	}
	w.byTenant[tenant] = u
}

// UndeliveredGrowth returns about how many bytes this leader's undelivered writes have added to the records.
func (s *Shard) UndeliveredGrowth() int64 {
	if !s.stillUndelivered(s.undelivered.growth) {
		return 0
	}
	return s.undelivered.growth.bytes
}

// KeepRoom has tenants with a backlog leave so many bytes for the other region's. If the log is expendable, it is that
// which gives way when room is short, and not they.
func (s *Shard) KeepRoom(bytes int64, expendable bool) {
	w := &s.undelivered
	w.toArrive, w.expendable = bytes, expendable
	if !w.short(s.Space()) {
		w.sinceShort = 0
	}
}

// ShortOfRoom reports whether only the room that is kept is left, counting what KeepRoom keeps.
func (s *Shard) ShortOfRoom() bool { return s.undelivered.short(s.Space()) }

func (w *undeliveredWrites) short(space replica.Space) bool {
	return space.Room.Writes-w.toArrive < space.Kept
}

// crowdsOthersOut reports whether a tenant's backlog is too large for the room that is kept.
func (s *Shard) crowdsOthersOut(u undelivered, space replica.Space) bool {
	w := &s.undelivered
	if !w.short(space) || s.M.Now().Sub(u.since) < limits.PeerShardLostAfter {
		return false
	}
	return u.bytes > space.Kept/backlogsShare/s.TenantMemory.Shards.Load()-w.sinceShort
}

func (s *Shard) hasWastedItsShare(space replica.Space) bool {
	all, share := s.undelivered.growth, space.Measured.Deletes/wasteShare/s.TenantMemory.Shards.Load()
	return space.Full && s.stillUndelivered(all) && all.wasted > max(share, mostWasted)
}

// OverItsShare returns the refusal of a commit whose tenant has had its share of the disks, or nil if it may write.
func (s *Shard) OverItsShare(commit *pb.CommitRequest, space replica.Space) *pb.Error {
	_, t := s.Tenants.Load().Cached(commit.Tenant)
	if t == nil { // One that is being written is cached.
		return nil
	}
	q := t.Quota.OrDefault(s.DefaultMaxBytes)
	room, kept := space.Room.Writes, space.Kept
	if q == 0 && !commit.OnlyDeletes() && room < min(t.Size.Bytes/2, kept) {
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the tenant has no quota and holds %d MiB, so the last %d MiB of the disks are kept for smaller ones; "+
			"delete records, or have an operator make room or give it a quota", t.Size.Bytes>>20, max(room, 0)>>20)
	}
	u := s.undelivered.byTenant[commit.Tenant]
	mayWaste := int64(mostWasted)
	if s.hasWastedItsShare(space) {
		mayWaste = smallDelete
		if commit.SizeVT() > smallDelete {
			return pb.Errorf(pb.Code_CODE_OVERLOADED, "the disk of node %s is nearly full; until %s has the earlier "+
				"deletes, send them in commits of under %d bytes", space.Node, s.Region.Other().Name(), smallDelete)
		}
	}
	if space.Full && s.stillUndelivered(u) && u.wasted > mayWaste {
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %s is nearly full, and the tenant's deletes have "+
			"taken more room than they free; try again once %s has them", space.Node, s.Region.Other().Name())
	}
	// However full the disk is, a tenant may delete what it has: it may write as much as its quota, and without one its
	// deletes have only their own floor.
	if !s.stillUndelivered(u) || keyspace.Quota(u.bytes) < q || q == 0 && space.Full {
		return nil
	}
	earned := limits.UndeliveredBytes + limits.UndeliveredBytesPerSecond*int64(s.M.Now().Sub(u.since)/time.Second)
	hasRoom := s.undelivered.expendable || u.bytes/2 < room && !s.crowdsOthersOut(u, space)
	if (q == 0 || u.bytes < earned) && hasRoom {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_OVERLOADED, "the tenant has written %d MiB that %s may not have yet; wait a second and send less",
		u.bytes>>20, s.Region.Other().Name())
}
