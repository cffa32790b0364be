package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/machine"
)

// A founding on other machines than the one that this region deals with is a stranger. Addresses never show that a
// predecessor is dead (predecessor.go), but they can show that it may be alive. They are used only to refuse, which
// leaves one writer even after a false word, once the two foundings have both reached this region.

// isStranger reports whether the answerer may be running beside the founding that the lease record names.
//
// One that does not wait was vouched for, or was confirmed by this region at a time that it has forgotten. If the named one
// has confirmed this region since then, it had no word and yet writes, so each is a rival of the other.
// A word from before this region came to deal with the named one is no word against it. Nor does one that has only such a word,
// and no lease, pass for one that was confirmed.
func (k *keeper) isStranger() bool {
	if k.answerer == nil || k.dealsWith(k.answerer.GetIncarnation()) {
		return false
	}
	if k.answererClaim == claimOfOperator {
		return false
	}
	if slices.Contains(k.leaseRecord.GetReplacedFoundings(), k.answerer.GetIncarnation()) {
		return true
	}
	if k.answerer.GetEmpty() && k.waiting() && k.leaseRecord.GetIncarnation() != 0 {
		witnessed := displaces(k.answerer, k.leaseRecord.GetRemoteFounding()) && hasEmptied(k.answerer, k.witnessedSeats())
		return !witnessed && !k.confirmedDown()
	}
	mayBeForgotten := (k.waiting() || k.leaseRecord.GetEpochBumpOwed()) && (!k.answererOnWord || k.answerer.GetLeased())
	mayBeSuccessor := !k.answererWaits && (k.answererWord > k.named || Overrules(k.answerer, k.choice()) || mayBeForgotten)
	return !displaces(k.answerer, k.leaseRecord.GetRemoteFounding()) && !mayBeSuccessor
}

// strangerAnswers reports whether a stranger has lately answered in the other region's name.
func (k *keeper) strangerAnswers(now machine.Instant) bool {
	return k.isStranger() && now.Sub(k.answererAsked) < contactTimeout
}

// mustMakeWay reports whether the named founding is to be taken over, since only a stranger has answered for a long time.
// Where takeovers are manual that is so only for a stranger that is empty or was replaced, whose re-seed would take the tenants over in any case.
// Any other may be the named one itself, which has moved during a cut and then lost power.
func (k *keeper) mustMakeWay(now machine.Instant) bool {
	silent := now.Sub(max(k.awake, k.remoteHeard, k.answererSince)) >= Longest.Silence()
	return k.makesWayUnasked() && k.strangerAnswers(now) && silent
}

func (k *keeper) makesWayUnasked() bool {
	needsReseed := k.answerer.GetEmpty() || slices.Contains(k.leaseRecord.GetReplacedFoundings(), k.answerer.GetIncarnation()) ||
		displaces(k.answerer, k.leaseRecord.GetOusted()) // which has lost power since, and so has another incarnation
	return needsReseed || !k.leaseRecord.GetSettings().GetManualFailover()
}

// supplants reports whether the named founding keeps its place against an incarnation that asks for it: that one is a
// stranger, or the named one goes on answering beside it.
func (k *keeper) supplants(now machine.Instant, incarnation uint64) bool {
	bothAnswer := !k.waiting() && k.remoteHeard.Sub(k.answererSince) >= listen
	return k.answerer.GetIncarnation() == incarnation && (bothAnswer || k.strangerAnswers(now))
}

// supplanted reports whether the other region has said that of this founding. It then takes no lease, its own or the witness's,
// until the other region deals with it or an operator gives a word. The lease record keeps that, since the link may fail again.
func (k *keeper) supplanted() bool {
	if k.retired {
		return true
	}
	if latest := max(k.remoteHeard, k.wordGiven); max(latest, k.supplantedAt) != 0 {
		return k.supplantedAt > latest
	}
	return k.leaseRecord.GetSupplanted()
}
