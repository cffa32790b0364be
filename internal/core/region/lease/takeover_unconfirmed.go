package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A directory that waits to be confirmed may have to take over from a region that is dead:
//
//  1. East loses power. West takes over, writes, and dies.
//  2. East comes back, and nobody can confirm it.
//
// A vouch for the region would be false, since West has taken over, and East would write under its old epochs. So East goes
// from the wait straight to a takeover, on two words that can be true: that its disks are current or are all that is left, and
// that West is down. It also needs the word that its own former machines are off (predecessor.go).
//
// The witness reads no lease record of a directory that waits, so it casts no vote. But it records the order, and
// grants West nothing until it has read what came of that. A witness that is not active may not be the boot that West
// has, and so must be declared stopped.

// refusesUnconfirmed returns why a directory that waits cannot take over on that word, or nil. If the other region has been founded
// again on empty disks, the word lets that confirm this directory (see confirmedDown), so nobody need vouch for the disks.
func (k *keeper) refusesUnconfirmed(now machine.Instant, word Word) *pb.Error {
	here, there := k.region.Name(), k.region.Other().Name()
	switch {
	case !k.waiting():
		return k.refusesForPredecessor(now)
	case !k.disksVouched && !(k.answerer.GetEmpty() && k.strangerAnswers(now)):
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s restarted and nobody has confirmed its disks; start %s if you can. "+
			"If these disks are current, or are all that is left, vouch for the disks first", here, there)
	case word == NoWord:
		return needsConfirmDown(k.region, here+" restarted and cannot ask for a vote")
	case word == RegionDown && !k.twoSites() && !k.witness.GetActive():
		return needsWitnessStopped(k.region)
	default:
		return k.refusesForPredecessor(now)
	}
}

func needsWitnessStopped(region pb.Region) *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "%s restarted, and the witness cannot record its order; "+
		"stop or restart the witness, then repeat with witness_stopped", region.Name())
}

// isOrderedUnconfirmed reports whether the witness is to record such an order.
func (k *keeper) isOrderedUnconfirmed(now machine.Instant) bool {
	return k.waiting() && k.order != nil && k.order.rehearsed && k.refusesUnconfirmed(now, k.order.word) == nil
}

// witnessHasOrder reports whether the witness has recorded it.
func (k *keeper) witnessHasOrder() bool {
	return k.witness.GetOrderRecorded() && k.witnessHeard > k.order.given
}

// witnessMissedOrder reports whether the order needs that, and has waited for it long enough.
func (k *keeper) witnessMissedOrder(now machine.Instant) bool {
	return k.order.rehearsed && !k.confirmedDown() && now.Sub(k.order.given) >= limits.VoteWait
}

// takeOverUnconfirmed ends the wait and begins a failover term, in one amendment, so that nothing is written in between.
func (k *keeper) takeOverUnconfirmed(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	k.confirm(c)
	c.EpochBumpOwed, c.Alone = true, true
	k.decide(now, c)
	k.supposeDeposed(now, c)
	return &amendment{leaseRecord: c, what: "took over unconfirmed, on an operator's word", takesOver: true, word: true, decides: k.order}
}
