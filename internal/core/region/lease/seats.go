package lease

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// The other region takes a founding at the seats that it has recorded for the end of the one before (founding.go). This
// region must keep that true:
//
//  1. East moves its directory to new machines during a cut.
//  2. Those are cut off, and the former ones start on empty disks. To West, East has lost its disks, so West re-seeds it.
//  3. If the first East granted its own lease, nothing would stop it. Both would write.
//
// So the lease record keeps the seats that the other region has recorded, and a directory that could have a quorum without
// them grants itself no lease. Nor does it take one from the witness: the former machines may start on copies of their disks, and
// then look like a power loss, after which the other region waits for no witness.
//
// The link may fail after the other region has recorded a move, and before it has said so. So new seats go into the lease record
// before they are told of, and count beside the known ones until the answer comes. No further seats are told of meanwhile.
//
// A region whose disks may be old cannot trust the seats that it has recorded, and asks the witness for all that that has heard of.
// So a survivor also grants itself no lease if it could have a quorum without the seats that the witness has noted.

// movedUnseen reports whether this directory could outlive a founding at the seats that the other region knows.
func (k *keeper) movedUnseen() bool {
	return k.isUnseen(k.seats) || !k.twoSites() && HasQuorumBeyond(k.seats, k.leaseRecord.GetWitnessSeats())
}

func (k *keeper) isUnseen(seats []string) bool {
	return HasQuorumBeyond(seats, k.leaseRecord.GetKnownSeats()) || HasQuorumBeyond(seats, k.leaseRecord.GetToldSeats())
}

// mayHaveSuccessor reports whether another founding may have taken this one's place, which the answerer could have forgotten:
//
//  1. East moves during a cut, and so stops. Its former machines start, and West deals with them. They write.
//  2. They are cut off in turn, and West comes back on old or empty disks.
//  3. If West met the first East and recorded its move, that would write too.
//
// So a directory that has moved unseen takes no new incarnation of the other region's without a word for either region. One that is
// deposed could be given no true word, and goes on. The answerer's word counts only if it was given once the two were in contact, or a moment sooner.
func (k *keeper) mayHaveSuccessor() bool {
	onWord := k.answererWord != 0 && k.answererSince.Sub(k.answererWord) < contactTimeout || k.declaredAt > k.answererSince
	return !k.waiting() && k.isUnseen(k.seats) && !onWord && k.share.failoverTerm.Deposed() != k.region
}

// witnessedSeats returns all that the witness has heard the other region's directory to have, or nil if it cannot say.
func (k *keeper) witnessedSeats() []string {
	if !k.waiting() || k.config.Witness == "" || k.twoSites() {
		return nil
	}
	return k.witness.GetOtherSeats()
}

// seatsToTell returns the seats that the other region is to record.
func (k *keeper) seatsToTell() []string {
	switch c := k.leaseRecord; {
	case k.waiting() || len(c.GetKnownSeats()) == 0:
		return k.seats
	case len(c.GetToldSeats()) > 0:
		return c.GetToldSeats()
	default:
		return c.GetKnownSeats()
	}
}

// amendSeats takes the next step of telling the other region of a move, and reports whether there was one.
func (k *keeper) amendSeats(c *leasepb.LeaseRecord) bool {
	noted := k.witness.GetSeats()
	if k.witnessHeard < k.wordGiven {
		noted = nil // The word has overruled that answer.
	}
	switch {
	case k.registered() && len(noted) > 0 && !slices.Equal(noted, c.GetWitnessSeats()):
		c.WitnessSeats = noted
	case len(c.GetToldSeats()) > 0:
		if !slices.Equal(k.echoedSeats, c.GetToldSeats()) {
			return false
		}
		knowSeats(c, c.GetToldSeats())
	case len(k.seats) > 0 && !slices.Equal(k.seats, c.GetKnownSeats()):
		c.ToldSeats = k.seats
	default:
		return false
	}
	return true
}

// formerLeaseOver reports whether a directory that waits has outwaited the lease which its region had as it made such a move. That was
// before this leadership, which needed a machine that the move had left in place. A region that is deposed has been waited out.
// Disks that are vouched for, as current or as all that is left, have forgotten no move to machines that still run.
// If it cannot have granted that lease itself, the other region and the witness say when theirs are over, which is usually long ago.
func (k *keeper) formerLeaseOver(now machine.Instant) bool {
	if k.firstOfItsName() || k.disksVouched || k.followsDisksVouch || k.share.failoverTerm.Deposed() == k.region || now.Sub(k.began) >= Longest.WaitOut() {
		return true
	}
	witnessed := k.witness.GetActive() && k.remoteSettings.HasWitness() && !k.share.failoverTerm.IsSurvivor(k.region)
	return witnessed && now >= k.grantedUntil
}

// firstOfItsName reports whether no lease can have been given in this cluster's name. Empty disks in both regions do not show that,
// since the machines of an earlier cluster may still run. Only whoever made up the name can know.
func (k *keeper) firstOfItsName() bool {
	return k.config.NameIsNew && k.founding && !k.remoteEstablished
}

func (k *keeper) noteGranted(now machine.Instant, nanoseconds int64) {
	if nanoseconds > 0 {
		k.grantedUntil = max(k.grantedUntil, now.Add(time.Duration(nanoseconds)))
	}
}

// leaveFormerSeats is for a word which rules out a founding at the seats that the others know.
func (k *keeper) leaveFormerSeats(c *leasepb.LeaseRecord) {
	if k.movedUnseen() {
		knowSeats(c, k.seats)
		c.WitnessSeats = k.seats
	}
}

// knowSeats records that the other region has these seats, or is to be taken to have them.
func knowSeats(c *leasepb.LeaseRecord, seats []string) {
	c.SeatsLeft += uint64(countBeyond(c.GetKnownSeats(), seats))
	c.KnownSeats, c.ToldSeats = seats, nil
}

// hasMoved reports whether this directory could outlive one that started on seats which it once had.
func (k *keeper) hasMoved() bool { return 2*k.leaseRecord.GetSeatsLeft() > uint64(len(k.seats)) }

// maySit reports whether the directory could move to these seats and keep its lease in a cut. Call it at the directory's leader.
func (s *Service) maySit(seats []string) bool {
	l := s.leadership()
	return l != nil && !l.keeper.isUnseen(seats) && !l.keeper.outrunsWitness(seats)
}

// outrunsWitness reports whether these seats would cost the lease that the other region needs, to be confirmed. The
// witness notes no new seats while that region waits, though the region itself records them.
func (k *keeper) outrunsWitness(seats []string) bool {
	return k.lastAnswer.GetWaiting() && !k.twoSites() && HasQuorumBeyond(seats, k.leaseRecord.GetWitnessSeats())
}

// HasQuorumBeyond reports whether a directory with those seats could have a quorum without any of the known ones.
func HasQuorumBeyond(seats, known []string) bool {
	return len(known) > 0 && 2*countBeyond(seats, known) > len(seats)
}

// displaces reports whether a founding's seats show that another has ended. That one may have exchanged a seat unseen,
// so empty disks must be at all of them, though the new directory need not sit there.
func displaces(f, named *leasepb.Founding) bool {
	if f.GetEmpty() {
		return hasEmptied(f, named.GetSeats())
	}
	return 2*countBeyond(named.GetSeats(), f.GetSeats()) < len(named.GetSeats())
}

func hasEmptied(f *leasepb.Founding, seats []string) bool {
	return len(seats) > 0 && countBeyond(seats, slices.Concat(f.GetSeats(), f.GetVacated())) == 0
}

func countBeyond(seats, others []string) int {
	return len(slices.DeleteFunc(slices.Clone(seats), func(seat string) bool { return slices.Contains(others, seat) }))
}
