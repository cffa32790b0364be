package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A takeover can be forgotten:
//
//  1. East dies. West takes over on an operator's word, and writes East's tenants under epoch 2.
//  2. West comes back from disks that are older than that, and East comes back too.
//  3. Nothing anywhere records the takeover, and East writes under epoch 1 again.
//
// No machine can tell this from a power loss in both regions. So whenever a region restarts on disks that
// it cannot prove current, while the other has no lease, the reign gains a doubt, and each shard raises its
// tenants' epochs before it writes again. No lease is granted to a region whose reign is behind, so neither
// region can miss a doubt.
//
// A doubt that only one region has recorded is as dangerous as the takeover itself:
//
//  1. West restarts and counts a doubt, but East dies before it hears of that.
//  2. West takes over, and writes under raised epochs.
//  3. East comes back and takes over in turn, below those. Or West loses its disks, and counts the same doubt again.
//
// So the restarted region proposes the next count, and goes on waiting until the other region has agreed it. That
// takes four steps, each recorded in a charter before it is told: West has proposed; East knows that this is
// shared; West knows that East knows, and so it is agreed; East has it as agreed too. A cut or a vouch may come after
// any step, and leave one region a step ahead. Each use of a count therefore waits one step longer than the use that
// must not fall below it: the next proposal, an absent region's takeover, any other takeover, and a confirmed
// region's writes. model/agreement.pml fails without any one of these steps.
//
// A vouch ends the wait without the other region, so it only puts the doubt off. The charter records that one is owed,
// and it is agreed when the regions next meet. By then the other region's lease proves nothing, since it may rest on a
// vouch too, so the doubt is counted whether or not the word was true.

// doubting is what a keeper has learned about doubts during its leadership.
type doubting struct {
	// farUnsure says that the other region has answered that it cannot rule out a takeover by this one.
	farUnsure bool
	// farConfirmed says that the other region was not waiting when it last asked. A vouch stands until
	// then, so that the other region is told of it before it decides whether to propose a doubt.
	farConfirmed bool
	// farReservation is the furthest that the other region's charter has been seen to come.
	farReservation *leasepb.Reservation
	// proposedDoubts is the count that this keeper has proposed for its region's restart, or 0.
	proposedDoubts uint64
}

// needsDoubt reports whether the region may have forgotten a takeover, and has heard the other's reservation.
func (k *keeper) needsDoubt() bool {
	if k.charter.GetDoubtOwed() {
		return k.farHeard != 0
	}
	return k.farUnsure && k.waiting()
}

func (k *keeper) mustPropose() bool { return k.needsDoubt() && k.proposedDoubts == 0 }

// doubtAgreed reports whether the other region has been heard, and has agreed a doubt if one is needed.
func (k *keeper) doubtAgreed() bool {
	return k.farHeard != 0 && !k.mustPropose() && k.farReservation.GetAgreed() >= k.proposedDoubts
}

// countDoubt puts the agreed doubt, if there is one, in the reign.
func (k *keeper) countDoubt(c *leasepb.Charter) {
	c.Reign, c.DoubtOwed = c.GetReign().WithDoubts(k.proposedDoubts), false
}

// nextDoubts returns a count above any that a forgotten takeover may have included.
func (k *keeper) nextDoubts() uint64 {
	return max(k.charter.GetReservation().GetProposed(), k.knownDoubts()) + 1
}

// takeoverDoubts returns the count under which a takeover writes. It includes every count that is agreed, since
// the other region may be using it. It never includes one that is only proposed:
//
//  1. West proposes doubt 1, which East never hears of. West is vouched for, takes over, and writes under 1.
//  2. West loses its disks, and proposes doubt 1 again. East writes below that takeover.
//
// A count that is shared but not agreed is included only if the region is absent. Then it may be the later of two
// rivals, and the earlier may have had the count as agreed. If it is present it can only be the earlier, and the
// later may have the count only as proposed.
func (k *keeper) takeoverDoubts(now machine.Instant) uint64 {
	if !k.share.present(now) {
		return max(k.charter.GetReservation().GetShared(), k.knownDoubts())
	}
	return max(k.charter.GetReservation().GetAgreed(), k.knownDoubts())
}

// knownDoubts returns the highest count in any reign that the region has heard of.
func (k *keeper) knownDoubts() uint64 {
	return max(k.charter.GetReign().GetDoubts(), k.share.reign.GetDoubts())
}
