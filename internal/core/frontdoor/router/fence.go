package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The fence keeps a stale region from writing. It is two checks of the region's lease: mayPropose before a write is
// committed, and acknowledge after.
//
// A tenant's epoch is not enough, because each region checks the epoch against its own records. Say that East owns acme at
// epoch 1, and is cut off from West and from the witness:
//
//  1. West takes over, and writes acme at epoch 2.
//  2. East has heard nothing, so its records still say epoch 1, and a write at epoch 1 passes every check in its shard.
//  3. If East acknowledged that write, acme would have two writers.
//
// East cannot be told to stop, so it must stop by itself. Only West or the witness can renew its lease, and neither does once
// the takeover is decided. West waits for longer than the last lease that either could have granted, and only then takes over.
// So East's lease has run out before step 1, and mayPropose refuses the write. Each side measures a duration on its own monotonic
// clock, so the clocks need not agree on the time, only roughly on its rate. Package lease has the margins.
//
// The check before the commit is not enough either:
//
//  1. East's leader finds that it has the lease, and proposes a write. Then its machine freezes.
//  2. The lease runs out. West takes over without that write, and writes acme itself.
//  3. The machine wakes, and finds the write committed in East. If it answered now, it would confirm a write of the old owner's
//     after one of the new owner's.
//
// So acknowledge checks again, and answers that the outcome is unknown. East undoes the write when it rejoins, and both regions file
// it in the ledger. A freeze after the second check does no harm: the write was then committed while East was still the owner.

// mayPropose is the check before the commit. It checks the lease, and all else that a proposal needs. If it says no,
// it has dealt with the job.
func (w *writer) mayPropose(j *job, s *shard.Shard) bool {
	standing := w.lease.Standing()
	request := j.GetRequest()
	key := storedKeyOf(request)
	needsLink := w.needsLink(j, s)
	switch noRoom, passing := w.lackOfRoom(j, s); {
	case !w.fence.Admits(s, standing):
		w.hesitate(j, w.fence.ErrFenced(), standing.Deposed != w.region)
	case (noRoom != nil || needsLink && !w.mirror.Linked(s.ID)) && !j.lookedForRepeat && key != "" &&
		s.MayRemember(request.Tenant(), key):
		// A repeat writes nothing, and its refusal must not say that the write was never applied.
		w.reads.lookUp(j, func() bool { return s.Remembers(request.Tenant(), key) }, func(repeats bool) {
			j.lookedForRepeat, j.repeats = true, repeats
			w.jobs.advance(j)
		})
	case noRoom != nil:
		if noRoom.OutcomeUnknown = j.repeats; passing {
			w.jobs.later(j, noRoom)
		} else {
			w.jobs.refuse(j, noRoom)
		}
	case needsLink && !w.mirror.Linked(s.ID):
		e := w.errMustReach()
		e.OutcomeUnknown = j.repeats
		w.hesitate(j, e, standing.LinkUp)
	case w.m.Now() >= j.deadline:
		w.jobs.expire(j) // a remote write, above all, is never proposed late
	default:
		return true
	}
	return false
}

// acknowledge is the check after the commit. The process may have been paused since the first check, for
// long enough that the region was taken over; the write is then stranded, and must not be confirmed.
// Even a refusal is withheld, since it was judged on records that another region may since have changed.
//
// The lease must also be the one that the write was proposed under. A takeover in between would raise the term that Holds
// demands, but only if some directory still remembers it, and the survivor may have lost its disks.
func (w *writer) acknowledge(j *job, s *shard.Shard, result shard.Result) {
	if result.Term != 0 && (!w.lease.Holds(max(result.Term.Tolerates(w.region), j.forgottenTerm)) || w.lease.Lapses() != j.lapses || !w.fence.granted(s)) {
		e := w.fence.ErrFenced()
		e.OutcomeUnknown = result.Response.GetError() == nil
		w.jobs.refuse(j, e)
		return
	}
	if j.GetMove() == nil {
		w.jobs.respond(j, result.Response)
		return
	}
	w.jobs.finish(j, &routerpb.Answer{
		Response: result.Response, Tenants: result.Tenants,
		ShardTerm: uint64(result.Term), LastOrder: result.LastOrder, Unfinished: result.Unfinished,
	})
}

// fence says what the region's lease allows just now. The other parts ask it too, since an answer must say when it
// was given without a lease.
type fence struct {
	m      machine.Machine
	region pb.Region
	lease  lease.Holder
}

// Admits reports whether the shard may propose a write.
func (f *fence) Admits(s *shard.Shard, standing lease.Standing) bool {
	a := s.ShardState()
	if a.OutOfEpochs() {
		return false
	}
	return f.LeaseCovers(s, standing) && a.Outbox.EpochBumps >= standing.EpochBumps && !a.NeedsEpochBump
}

// LeaseCovers reports whether the region has a lease, and the shard is not waiting for a takeover that may have outdated its epochs.
func (f *fence) LeaseCovers(s *shard.Shard, standing lease.Standing) bool {
	a := s.ShardState()
	return f.granted(s) && f.covers(cache.Terms{Term: ownership.Term(a.Term), Forgotten: a.ForgottenTerm, TakeoverID: a.TakeoverId, EpochBumps: a.Outbox.EpochBumps}, standing)
}

// granted reports whether the lease is given to the shard's history. Other machines may have gone on without these.
func (f *fence) granted(s *shard.Shard) bool {
	return f.lease.Grant(s.ID, s.History()).Leased(f.m.Now())
}

// covers also says whether a shard's reads are confirmed. The region's lease is not enough for that. A region can have one
// again, by a reinstatement or by a takeover of its own, while a shard still shows writes that the other region's takeover has stranded.
// And a shard from before its directory's restart may have been re-seeded on other machines.
func (f *fence) covers(t cache.Terms, standing lease.Standing) bool {
	return f.lease.Holds(max(t.Term.Tolerates(f.region), t.Forgotten)) && !standing.Skip.Fences(t.TakeoverID) &&
		!standing.PassedOver(t.TakeoverID, t.Forgotten) && t.EpochBumps >= standing.RestartEpochBumps
}

// ErrFenced is the refusal of a region that may not write.
func (f *fence) ErrFenced() *pb.Error {
	return pb.Errorf(pb.Code_CODE_FENCED, "%s does not hold the right to write just now; use %s, or try again", f.region.Name(), f.region.Other().Name())
}

// Unconfirmed reports whether the region lacks its lease, and so may have been taken over.
func (f *fence) Unconfirmed() bool { return !f.lease.Holds(f.lease.Standing().Term) }

// soonConfirmed reports whether a shard is only waiting for a confirmation that is on its way.
func (f *fence) soonConfirmed(s *shard.Shard) bool {
	standing := f.lease.Standing()
	return s.ShardState().Waiting && standing.Deposed != f.region && (standing.LinkUp || standing.Term == 0)
}

// LedgerSettled reports whether the region knows of no takeover that its shards may have yet to hear of.
// A region without its lease may itself have been taken over.
func (f *fence) LedgerSettled() bool { return !f.lease.Standing().Deposed.Valid() && !f.Unconfirmed() }
