package lease

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A directory's predecessor is waited out or declared dead, and never presumed dead:
//
//  1. Two of East's machines are cut off. East is the survivor, or there are two sites, so they grant their own lease.
//  2. A scheduler starts those nodes elsewhere, under the same names and addresses. To West, East has lost power.
//  3. If West confirmed them, or re-seeded them, it would write beside the first two for as long as the cut lasted.
//
// Each region judges the other's. It can wait a predecessor out only while it has a lease itself, and in two ways:
//
//   - It has taken the other region over, and the old lease has expired.
//   - The witness has durably retired the predecessor, and has granted this region a lease since. So the predecessor
//     holds no vote, and will get neither a vote nor a lease. Its last lease then runs out.
//
// Otherwise an operator must tell the successor that its former machines are powered off. Until one or the other, this
// region does not confirm the successor, re-seed it, grant it a lease or take one from it.

// succession is what a keeper knows of both regions' predecessors.
type succession struct {
	// namedHeard is when the latest message was sent that the founding in the lease record has answered.
	namedHeard machine.Instant
	// namedClaim and answererClaim are what that founding and the answerer have shown of their predecessors.
	namedClaim, answererClaim claim
	// retiredUntil is when the named founding's predecessors have no lease left, once the witness has retired them.
	retiredUntil machine.Instant
	// clearedAt is when this directory's own predecessors are over, by the other region's latest answer, or zero.
	clearedAt machine.Instant
	// presumedWhole says that the standing word covers every restart since the directory was last confirmed.
	presumedWhole bool
}

// claim is a founding's own evidence that none before it can hold a lease. A later one is stronger.
type claim int

const (
	noClaim claim = iota
	// claimOfDisks rests on the standing word: these are the predecessor's only disks, and it did not grant its own lease.
	claimOfDisks
	// claimOfService is that of a founding which has met this rule already, or which is the first of a new cluster.
	claimOfService
	// claimOfOperator rests on a word that was given after the predecessor was last heard.
	claimOfOperator
)

// claimOf judges what a founding says in reply to a message. Any other founding was last heard at rivalHeard.
func (k *keeper) claimOf(f *leasepb.Founding, declared, rivalHeard machine.Instant) claim {
	// A directory that waits may have forgotten a founding that came after the one which it names.
	followsNamed := !k.waiting() && slices.Contains(f.GetAncestors(), k.leaseRecord.GetRemoteFounding().GetIncarnation())
	switch {
	case declared > rivalHeard:
		return claimOfOperator
	case f.GetLeased() || followsNamed || f.GetEmpty() && k.isNew():
		return claimOfService
	case f.GetHasOnlyDisks():
		return claimOfDisks
	default:
		return noClaim
	}
}

// suffices reports whether a claim spares this directory the wait. The standing word does so only if it cannot wait.
func (k *keeper) suffices(now machine.Instant, c claim) bool {
	if c == claimOfDisks {
		return !k.canWaitOut(now) && k.share.failoverTerm.Deposed() != k.region
	}
	return c != noClaim
}

// canWaitOut reports whether this directory is placed to wait out a founding of the other region.
func (k *keeper) canWaitOut(now machine.Instant) bool {
	return k.remembers(now) && (k.isSurvivor() || k.witnessUp(now) && k.witness.GetGranted())
}

func (k *keeper) remembers(now machine.Instant) bool { return k.current() && now < k.share.expires }

// noteRetirement runs after each answer of the witness.
func (k *keeper) noteRetirement() {
	w := k.witness
	retired := w.GetOtherHistory() == k.leaseRecord.GetRemoteFounding().GetIncarnation()
	if k.retiredUntil == 0 && retired && k.registered() && w.GetGranted() && k.witnessHeard > k.named {
		k.retiredUntil = max(k.witnessHeard, k.witnessOutstanding)
	}
}

func (k *keeper) hasWaitedOut(now machine.Instant) bool {
	tookOver := k.isSurvivor() && now >= k.outstanding
	retired := k.retiredUntil != 0 && now >= k.retiredUntil
	return k.remembers(now) && now >= k.predecessorUntil && (tookOver || retired)
}

// amendPredecessor records that the named founding's predecessors are over, if that is news.
func (k *keeper) amendPredecessor(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	if !c.GetPredecessorMayRun() || !k.suffices(now, k.namedClaim) && !k.hasWaitedOut(now) {
		return nil
	}
	c.PredecessorMayRun = false
	return &amendment{leaseRecord: c}
}

// remoteIsSole reports whether no founding of the other region but the named one can hold a lease. A directory that
// waits does not take its lease record's word for that, since a later founding may have come and been forgotten.
func (k *keeper) remoteIsSole(now machine.Instant) bool {
	c := k.leaseRecord
	return c.GetRemoteFounding() != nil && !c.GetPredecessorMayRun() && (!k.waiting() || k.suffices(now, k.namedClaim))
}

// predecessorsOverIn is what the named founding is told. Once its predecessors are retired it can count the rest of
// their lease itself, and so need not depend on this region for those seconds.
func (k *keeper) predecessorsOverIn(now machine.Instant) *int64 {
	switch {
	case k.remoteIsSole(now):
		return new(int64(0))
	case k.remembers(now) && k.retiredUntil != 0:
		return new(int64(max(now, k.predecessorUntil, k.retiredUntil).Sub(now)))
	default:
		return nil
	}
}

func (k *keeper) noteClearance(now machine.Instant, overIn *int64) {
	k.clearedAt = 0
	if overIn != nil {
		k.clearedAt = now.Add(stretch(time.Duration(*overIn)))
	}
}

func (k *keeper) cleared(now machine.Instant) bool { return k.clearedAt != 0 && now >= k.clearedAt }

// needsDeclaration reports whether only an operator can get that history of the other region any further.
func (k *keeper) needsDeclaration(now machine.Instant, history uint64) bool {
	switch {
	case k.dealsWith(history):
		return !k.remoteIsSole(now) && !k.suffices(now, k.namedClaim) && !k.canWaitOut(now)
	case k.answerer.GetIncarnation() != history || k.answererClaim == claimOfOperator:
		return false
	case now.Sub(max(k.awake, k.namedHeard)) < contactTimeout:
		return false // The word would be false.
	case k.isStranger():
		return !k.canWaitOut(now) || !k.isSurvivor() && !k.makesWayUnasked()
	default:
		return !k.suffices(now, k.answererClaim) && !k.canWaitOut(now)
	}
}

// hasOnlyDisks reports whether this directory can make a claimOfDisks.
func (k *keeper) hasOnlyDisks() bool {
	return k.presumedWhole && !k.retired && k.witnessAddress() != "" && !k.share.failoverTerm.IsSurvivor(k.region)
}

// declarationAge returns the age of the last word that rules out another founding of this region, or nil.
func (k *keeper) declarationAge(now machine.Instant) *int64 {
	given := max(k.declaredAt, k.wordGiven, k.share.dateOfVouch(k.incarnation))
	if given == 0 {
		return nil
	}
	return new(int64(now.Sub(given)))
}

// refusesForPredecessor returns why no word can end this directory's wait without the other region, or nil.
func (k *keeper) refusesForPredecessor(now machine.Instant) *pb.Error {
	if k.declaredAt != 0 || !k.mayHavePredecessor(now) {
		return nil
	}
	return needsFormerMachinesOff(k.region)
}

func needsFormerMachinesOff(region pb.Region) *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "%s cannot tell whether it is still writing on other machines; make sure "+
		"that any which it has left are powered off, then run `homeport recover`, or vouch with former_machines_off",
		region.Name())
}

func (k *keeper) mayHavePredecessor(now machine.Instant) bool {
	return k.retired || k.waiting() && !k.cleared(now) && !k.hasOnlyDisks()
}

// noteAncestor runs as a new history is confirmed, before the lease record names it.
func noteAncestor(c *leasepb.LeaseRecord) {
	if c.GetIncarnation() != 0 {
		c.Ancestors = append(c.Ancestors[max(0, len(c.Ancestors)+1-rememberedFoundings):], c.GetIncarnation())
	}
}
