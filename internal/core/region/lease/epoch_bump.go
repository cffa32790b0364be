package lease

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A takeover can be forgotten:
//
//  1. East dies. West takes over on an operator's word, and writes East's tenants under epoch 2.
//  2. West comes back from disks that are older than that, and East comes back too.
//  3. Nothing anywhere records the takeover, and East writes under epoch 1 again.
//
// No machine can tell this from a power loss in both regions. Nor does it help if East has held its lease throughout. The takeover may have
// rested on a false word, and West may have forgotten writes of its own, whose epochs and seqs it must not give out again.
//
// So whenever a region restarts on disks that it cannot prove current, the failover term gains an epoch bump, and each shard raises its
// tenants' epochs before it writes again. No lease is granted to a region whose failover term is behind, so neither
// region can miss an epoch bump.
//
// An epoch bump that only one region has recorded is as dangerous as the takeover itself:
//
//  1. West restarts and counts an epoch bump, but East dies before it hears of that.
//  2. West takes over, and writes under raised epochs.
//  3. East comes back and takes over in turn, below those. Or West loses its disks, and counts the same epoch bump again.
//
// So the restarted region proposes the next count, and goes on waiting until the other region has agreed it. That
// takes four steps, each recorded in a lease record before it is told: West has proposed; East knows that this is
// shared; West knows that East knows, and so it is agreed; East has it as agreed too. A cut or a vouch may come after
// any step, and leave one region a step ahead. Each use of a count therefore waits one step longer than the use that
// must not fall below it: the next proposal, an absent region's takeover, any other takeover, and a confirmed
// region's writes. model/agreement.pml fails without any one of these steps.
//
// A vouch ends the wait without the other region, so it only puts the epoch bump off. The lease record records that one is owed,
// and it is agreed when the regions next meet. By then the other region's lease proves nothing, since it may rest on a
// vouch too, so the epoch bump is counted whether or not the word was true.

// epochBumping is what a keeper has learned about epoch bumps during its leadership.
type epochBumping struct {
	// remoteUnsure says that the other region has answered that it cannot rule out a takeover by this one.
	remoteUnsure bool
	// remoteEstablished says that it has answered that it is not new.
	remoteEstablished bool
	// remoteConfirmed says that the other region was not waiting when it last asked. A vouch stands until
	// then, so that the other region is told of it before it decides whether to propose an epoch bump.
	remoteConfirmed bool
	// remoteReservation is the furthest that the other region's lease record has been seen to come.
	remoteReservation *leasepb.Reservation
	// proposedEpochBumps is the count that this keeper has last proposed, for its region's restart or a shard's, or 0.
	proposedEpochBumps uint64
	// vouchUnixMs is the date of the last vouch for the region, or zero.
	vouchUnixMs int64
}

// owesEpochBump reports whether a directory that is confirmed may yet have forgotten a takeover or a write.
func (k *keeper) owesEpochBump() bool {
	return k.leaseRecord.GetEpochBumpOwed() || k.leaseRecord.GetAwaitsEpochBump()
}

// needsEpochBump reports whether the region may have forgotten a takeover or a write, and has heard the other's reservation.
func (k *keeper) needsEpochBump() bool {
	if k.owesEpochBump() {
		return k.remoteHeard != 0
	}
	return k.waiting() && k.mayBeConfirmed() && (k.remoteUnsure || k.remoteEstablished)
}

func (k *keeper) mustPropose() bool {
	wanted := !k.waiting() && k.remoteHeard != 0 && k.share.wantedEpochBumps > max(k.proposedEpochBumps, k.knownEpochBumps())
	return wanted || k.needsEpochBump() && k.proposedEpochBumps == 0
}

// epochBumpProposal is a count that this region has proposed, and an instant no later than that.
type epochBumpProposal struct {
	count uint64
	at    machine.Instant
}

func (s *share) learnProposal(p epochBumpProposal) {
	if p.count > s.proposal.count || p.count == s.proposal.count && p.at > s.proposal.at {
		s.proposal = p
	}
}

// EpochBumpSince returns a count of epoch bumps that nothing was written under before an instant, and asks the directory to have it agreed.
// It is for a shard that may have forgotten writes though its directory stayed up. If the directory restarted too, its own proposal will do.
// There is no such count until the region has proposed one. Call it on the loop, and again until the standing has the count.
//
// The count is above one that the shard knows to have been used. Directories that forgot it may have proposed it again before the shard had a leader to say so.
func (s *Service) EpochBumpSince(at machine.Instant, used uint64) (count uint64, proposed bool) {
	share := &s.view.share
	count, proposed = share.proposal.count, share.proposal.count >= generation.Next(used) && share.proposal.at > at
	if !proposed {
		count = max(generation.Next(count), generation.Next(used), generation.Next(share.failoverTerm.GetEpochBumps()))
	}
	s.WantEpochBumps(count)
	return count, proposed
}

// AgreedEpochBumps returns the highest count that the other region may have written under. Call it on the loop.
func (s *Service) AgreedEpochBumps() uint64 { return s.view.share.bulletin.GetAgreedEpochBumps() }

// WantEpochBumps asks the directory to bring the standing up to that count at least. Call it on the loop.
func (s *Service) WantEpochBumps(count uint64) {
	s.view.share.wantedEpochBumps = max(s.view.share.wantedEpochBumps, count)
}

// ShardRaisedFor reports the count of epoch bumps that a shard allows for. Both directories may have forgotten it, and a bump that they counted
// again would raise nothing. The count was agreed once, so the node passes it on as it does any failover term. Call it on the loop.
func (s *Service) ShardRaisedFor(epochBumps uint64) {
	if share := &s.view.share; share.failoverTerm != nil && epochBumps > share.failoverTerm.GetEpochBumps() {
		share.learn(share.failoverTerm.WithEpochBumps(epochBumps))
		s.publish()
	}
}

// epochBumpAgreed reports whether the other region has been heard, and has agreed an epoch bump if one is needed.
func (k *keeper) epochBumpAgreed() bool {
	return k.remoteHeard != 0 && !k.mustPropose() && k.remoteReservation.GetAgreed() >= k.proposedEpochBumps
}

// countEpochBump puts the agreed epoch bump, if there is one, in the failover term.
func (k *keeper) countEpochBump(c *leasepb.LeaseRecord) {
	c.FailoverTerm, c.EpochBumpOwed = c.GetFailoverTerm().WithEpochBumps(k.proposedEpochBumps), false
	c.AwaitsEpochBump = false
}

// nextEpochBumps returns a count above any that a forgotten takeover may have included.
func (k *keeper) nextEpochBumps() uint64 {
	vouched := k.leaseRecord.GetReservation().Max(k.remoteReservation).GetVouched()
	next := generation.OfRecovery(k.highestEpochBumps(), unixMsOf(k.recovery.Date))
	return max(next, generation.Next(vouched), k.share.wantedEpochBumps)
}

// takeoverEpochBumps returns the count under which a takeover writes. It includes every count that is agreed, since
// the other region may be using it. It never includes one that is only proposed:
//
//  1. West proposes epoch bump 1, which East never hears of. West is vouched for, takes over, and writes under 1.
//  2. West loses its disks, and proposes epoch bump 1 again. East writes below that takeover.
//
// A count that is shared but not agreed is included only if the region is absent. Then it may be the later of two
// rivals, and the earlier may have had the count as agreed. If it is present it can only be the earlier, and the
// later may have the count only as proposed.
func (k *keeper) takeoverEpochBumps(now machine.Instant) uint64 {
	if !k.share.present(now) {
		return max(k.leaseRecord.GetReservation().GetShared(), k.knownEpochBumps())
	}
	return max(k.leaseRecord.GetReservation().GetAgreed(), k.knownEpochBumps())
}

// knownEpochBumps returns the highest count in any failover term that the region has heard of.
func (k *keeper) knownEpochBumps() uint64 {
	return max(k.leaseRecord.GetFailoverTerm().GetEpochBumps(), k.share.failoverTerm.GetEpochBumps())
}
