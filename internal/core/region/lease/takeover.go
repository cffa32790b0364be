package lease

import (
	"cmp"
	"fmt"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file has the region's decision to take over:
//
//  1. voteRequest has the directory's leader ask for the witness's vote, once the other region has been silent for long enough
//     or an operator has ordered a takeover.
//  2. With that vote, or with an operator's word in its place (overridden), amend calls decide. That begins a failover term
//     in the lease record, after which this region grants the other no lease.
//  3. Once the other region's last lease has run out, the standing says OldLeaseExpired. Only then does each shard take
//     over (failover/decide.go).

// voteRequest returns the grounds, if any, on which the region asks for the witness's vote.
func (k *keeper) voteRequest(now machine.Instant) leasepb.VoteRequest {
	switch {
	case !k.current() || k.isSurvivor() || k.witnessAddress() == "":
		return leasepb.VoteRequest_VOTE_REQUEST_NONE
	case k.order != nil && k.order.word != NoWord:
		return leasepb.VoteRequest_VOTE_REQUEST_CONFIRMED
	case !k.share.present(now):
		return leasepb.VoteRequest_VOTE_REQUEST_NONE // the other region may be silent and yet be the survivor, on an operator's word
	case k.order != nil:
		return leasepb.VoteRequest_VOTE_REQUEST_ORDERED
	case k.mayLackOutage(), k.leaseRecord.GetFailoverTerm().Deposed() == k.region:
		return leasepb.VoteRequest_VOTE_REQUEST_NONE
	case k.mustMakeWay(now):
		return leasepb.VoteRequest_VOTE_REQUEST_ORDERED
	case k.leaseRecord.GetSettings().GetManualFailover():
		return leasepb.VoteRequest_VOTE_REQUEST_NONE
	case now.Sub(k.awake) < k.config.Length.Woken():
		return leasepb.VoteRequest_VOTE_REQUEST_NONE
	case k.remoteLength.Lost(now.Sub(max(k.listensSince, k.remoteHeard)), now.Sub(k.link.probed)):
		return leasepb.VoteRequest_VOTE_REQUEST_SILENT
	default:
		return leasepb.VoteRequest_VOTE_REQUEST_NONE
	}
}

// overridden reports whether an order may go ahead on the operator's word. The other region will take any grant from
// the witness as proof that it was not taken over, so the witness must have recorded the order, or be stopped.
func (k *keeper) overridden(now machine.Instant) bool {
	switch {
	case k.order == nil || k.order.word == NoWord || k.orderFulfilled(now) || k.mayYetRenew(now):
		return false
	case k.twoSites() || k.hasVote():
		return true
	default:
		// If the witness answers after all, its vote is safer than the word.
		return k.order.word == WitnessStoppedToo && (!k.witnessUp(now) || now.Sub(k.order.given) >= limits.VoteWait)
	}
}

// orderFulfilled reports whether an order has nothing left to do. That the region is the survivor is not enough. One that has
// lost its lease may have been taken over in turn, and writes again only after another takeover.
func (k *keeper) orderFulfilled(now machine.Instant) bool {
	writes := k.share.present(now) && now < k.share.expires && k.miscounted != k.leaseRecord.GetFailoverTerm().GetTerm()
	return k.current() && k.isSurvivor() && (k.order.decided || writes)
}

// mayYetRenew reports whether an order should wait a moment, in case a survivor that has just woken gets its lease back without it.
func (k *keeper) mayYetRenew(now machine.Instant) bool {
	return k.isSurvivor() && now.Sub(k.order.given) < 2*listen
}

// decide begins this region's failover term.
func (k *keeper) decide(now machine.Instant, c *leasepb.LeaseRecord) {
	reason := fmt.Sprintf("neither %s nor the witness heard from %s for %v",
		k.region.Name(), k.region.Other().Name(), k.remoteLength.Silence())
	if k.order != nil {
		reason = k.order.reason
	} else if k.mustMakeWay(now) {
		reason = fmt.Sprintf("%s was founded again on other machines, and its earlier directory is silent", k.region.Other().Name())
	}
	c.FailoverTerm = &leasepb.FailoverTerm{
		Term:                c.GetFailoverTerm().GetTerm(),
		Survivor:            k.region,
		Reason:              reason,
		SurvivorLastDeposed: k.share.lastDeposedTerm,
		EpochBumps:          k.takeoverEpochBumps(now),
	}
	k.passShards(c.FailoverTerm)
	if k.declaredAt != 0 {
		k.leaveFormerSeats(c)
	}
}

// refusesOrder returns why an order to take over cannot be taken, or nil.
func (k *keeper) refusesOrder(now machine.Instant, o *order) *pb.Error {
	refusal := cmp.Or(k.refusesIncomplete(now, o), k.refusesAlone(), k.refusesUnconfirmed(now, o.word))
	if refusal != nil || o.word == NoWord {
		return refusal
	}
	if k.movedUnseen() && k.declaredAt == 0 {
		return needsFormerMachinesOff(k.region) // The survivor would get no lease.
	}
	return nil
}

// refusesIncomplete returns what the operator has yet to say for an order, or nil. It is asked again before each
// amendment, since the region may stall, restart or be reinstated while the order waits.
func (k *keeper) refusesIncomplete(now machine.Instant, o *order) *pb.Error {
	return cmp.Or(k.refusesUndated(now, o), k.refusesWithoutOutage())
}

// passShards gives a failover term the next term. Shards take over only for a term above their own, and theirs may be above
// the directory's: it may have come back from old disks, or never have heard of a takeover that they rejoined under.
func (k *keeper) passShards(r *leasepb.FailoverTerm) {
	skipped := r.Skipped
	switch {
	case r.Dated && k.share.shardsTerm <= r.Term:
		skipped = 1 // The date has passed every earlier takeover. To run ahead of it would outrank the next rival too.
	case r.Dated:
		skipped = skippedIfAbsent
	}
	r.Term = max(r.Term, k.share.shardsTerm) + 1
	r.TakeoverId = k.incarnation + r.Term // a directory repeats a term only in another incarnation
	leaveOut(r, skipped)
}

// mustRetake reports whether a survivor needs a higher term, because a shard that it could not see as it decided is at or
// past its own. That shard cannot just take over in a later round of the term it has. The other region's nodes are fenced
// by the failover term's term, so one of them could then acknowledge a write that the shard had stranded.
//
// The shard may also have its term from a rival that is alive, and has won. So the survivor needs its lease, and the
// other region must stay silent from the report on, for as long as for any takeover. Any of its nodes that holds a lease breaks
// that silence, or rivals whose shards meet while their directories cannot would take over in turn without end. A shard that only refuses
// the count is below this failover term, so it tells of no winner, and would otherwise wait for as long as the other region answers.
func (k *keeper) mustRetake(now machine.Instant) bool {
	silent := now.Sub(max(k.awake, k.remoteHeard, k.outrankedSince, k.link.leased, k.link.leasedElsewhere))
	term := k.leaseRecord.GetFailoverTerm().GetTerm()
	return k.isSurvivor() && k.share.present(now) && now < k.share.expires &&
		(k.miscounted == term || k.outranked == term && k.remoteLength.Lost(silent, now.Sub(k.link.probed)))
}

// supposeDeposed leaves out the terms in which the other region may have taken over before it went
// down, since with no vote nobody can say. So nothing is acknowledged until the shards have taken over,
// they raise the epochs of their own tenants too, and this failover term outranks that one.
//
// A region whose lease has lapsed may have been taken over in the next term. So may any region that has a witness,
// which votes for an ordered takeover at once, while the lease still runs. That holds
// even if it knows that it is deposed: it may have been reinstated unawares, and deposed again. One that is
// absent may also have been taken over on a word, by a region whose lease had lapsed and which therefore left
// a term out itself, perhaps more than once, or by one that was absent too. So it leaves out every term up to
// the order's date (see generation.TermsUntil), or failing that many. Of two true rivals the later then wins.
//
// One that was vouched for after a restart, and has not met the other since, leaves out half as many. If the word was mistaken it passes
// the takeover that it missed, and if it was true a later rival still passes it.
func (k *keeper) supposeDeposed(now machine.Instant, c *leasepb.LeaseRecord) {
	r := c.FailoverTerm
	switch untilDate := generation.TermsUntil(unixMsOf(k.order.date), r.Term); {
	case !k.share.present(now) || k.waiting(): // A node that stayed up passes its uptime on, but not what was forgotten.
		r.Dated = untilDate > 0
		leaveOut(r, cmp.Or(untilDate, skippedIfAbsent))
		k.recoverByOrder(c)
	case k.owesEpochBump():
		leaveOut(r, skippedIfAbsent/2)
		k.recoverByOrder(c)
	case now >= k.share.expires || !k.twoSites():
		leaveOut(r, 1)
	}
}

// retake begins a survivor's next term. If that is on an operator's word, some shard may have forgotten its epochs.
func (k *keeper) retake(c *leasepb.LeaseRecord) {
	k.passShards(c.FailoverTerm)
	if k.order != nil && k.order.word != NoWord && !k.order.date.IsZero() {
		k.recoverByOrder(c)
	}
}

// leaveOut raises a failover term's term past that many in which its survivor may have been deposed.
func leaveOut(r *leasepb.FailoverTerm, terms uint64) {
	if terms > 0 {
		r.Term += terms
		r.Skipped, r.SurvivorLastDeposed = terms, r.Term-1
	}
}
