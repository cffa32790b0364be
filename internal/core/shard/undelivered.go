package shard

import (
	"maps"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A quota bounds a tenant's records. But each write also stays in the outbox until the other region has it, so during a cut a tenant
// could fill the disks by overwriting one record. So a leader counts what each tenant has written since the
// oldest write that it knows to be undelivered, and refuses a tenant that is over a bound.
//
// The bound cannot be a multiple of the quota: the busiest shop of the benchmark holds under 1 MB, and writes a gigabyte in a
// cut of 20 minutes. It grows with time instead, for as long as the disk has room for the others too. A tenant with no quota may be
// loaded at any speed, so only the room bounds it. Its records could take that room just as well, so the end of it is kept from them.
//
// The count is not replicated, and a new leader starts its own. That leader has less room, and so allows less.

// undelivered is what a tenant has written from an offset of the outbox on.
type undelivered struct {
	first uint64
	since machine.Instant
	bytes int64
}

// undeliveredWrites belongs to the loop.
type undeliveredWrites struct {
	byTenant map[string]undelivered
	// sweepAt is how many tenants there must be before those whose writes were delivered are dropped.
	sweepAt int
}

// stillUndelivered is false too if a rejoin has taken the entry out of the outbox.
func (s *Shard) stillUndelivered(u undelivered) bool {
	a := s.ShardState()
	return a.UndoFloor < u.first && u.first <= a.Outbox.End
}

// NoteWritten counts a client's commit that this replica proposed.
func (s *Shard) NoteWritten(tenant string, result Result) {
	if result.WrittenBytes == 0 {
		return
	}
	w := &s.undelivered
	u := w.byTenant[tenant]
	if !s.stillUndelivered(u) {
		u = undelivered{first: result.Offset, since: s.m.Now()}
	}
	u.bytes += int64(result.WrittenBytes)
	if len(w.byTenant) >= w.sweepAt {
		maps.DeleteFunc(w.byTenant, func(_ string, u undelivered) bool { return !s.stillUndelivered(u) })
		w.sweepAt = 2*len(w.byTenant) + 64
	}
	w.byTenant[tenant] = u
}

// OverItsShare returns the refusal of a commit whose tenant has had its share of the disks, or nil if it may write.
func (s *Shard) OverItsShare(commit *pb.CommitRequest) *pb.Error {
	_, t := s.tenants.Load().cached(commit.Tenant)
	if t == nil { // One that is being written is cached.
		return nil
	}
	q, space := t.quota.orDefault(s.DefaultMaxBytes), s.Space()
	room, kept := s.group.SharedRoom()
	if q == 0 && !commit.OnlyDeletes() && room < min(t.size.bytes/2, kept) {
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the tenant has no quota and holds %d MiB, so the last %d MiB of the disks are kept for smaller ones; "+
			"delete records, or have an operator make room or give it a quota", t.size.bytes>>20, max(room, 0)>>20)
	}
	u := s.undelivered.byTenant[commit.Tenant]
	// However full the disk is, a tenant may delete what it has: it may write as much as its quota, and without one its deletes have only their own floor.
	if !s.stillUndelivered(u) || quota(u.bytes) < q || q == 0 && space.Full {
		return nil
	}
	earned := limits.UndeliveredBytes + limits.UndeliveredBytesPerSecond*int64(s.m.Now().Sub(u.since)/time.Second)
	if (q == 0 || u.bytes < earned) && u.bytes/2 < min(room, space.Room.Writes) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_OVERLOADED, "the tenant has written %d MiB that %s may not have yet; wait a second and send less",
		u.bytes>>20, s.region.Other().Name())
}
