package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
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
// that West is down. The witness believes nothing that a waiting directory says, so it cannot record the order, and must be stopped.

// refusesUnconfirmed returns why a directory that waits cannot take over on that word, or nil. If the other region has been founded
// again on empty disks, the word lets that confirm this directory (see confirmedDown), so nobody need vouch for the disks.
func (k *keeper) refusesUnconfirmed(now machine.Instant, word Word) *pb.Error {
	here, there := k.region.Name(), k.region.Other().Name()
	switch {
	case !k.waiting():
		return nil
	case !k.disksVouched && !(k.answerer.GetEmpty() && k.strangerAnswers(now)):
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s restarted and nobody has confirmed its disks; start %s if you can. "+
			"If these disks are current, or are all that is left, vouch for the disks first", here, there)
	case word == NoWord:
		return needsConfirmDown(k.region, here+" restarted and cannot ask for a vote")
	case word == RegionDown && !k.twoSites():
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s restarted, so the witness cannot record its order; "+
			"stop or restart the witness, then repeat with witness_stopped", here)
	default:
		return nil
	}
}

// takeOverUnconfirmed ends the wait and begins a failover term, in one amendment, so that nothing is written in between.
func (k *keeper) takeOverUnconfirmed(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	k.confirm(c)
	c.EpochBumpOwed, c.Alone, c.DisksVouchedFor = true, true, k.incarnation
	k.decide(now, c)
	k.supposeDeposed(now, c)
	return &amendment{leaseRecord: c, what: "took over unconfirmed, on an operator's word", takesOver: true, word: true, decides: k.order}
}
