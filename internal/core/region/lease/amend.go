package lease

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// wishes is what a keeper has been told from above and has yet to put in the charter.
type wishes struct {
	order *order
	vouch bool
	// settled is a term under which every shard has settled.
	settled uint64
	// outranked is a term in which some shard cannot take over, and outrankedSince is when that was first reported.
	outranked      uint64
	outrankedSince machine.Instant
	// miscounted is a term that some shard has refused, though its own is lower. See Skip.
	miscounted uint64
}

// order is an operator's order to take over.
type order struct {
	reason string
	word   Word
	given  machine.Instant
}

// amendment is a charter to replace the current one.
type amendment struct {
	charter *leasepb.Charter
	// what says what changed, for the log.
	what string
	// vouch says that it carries out a vouch.
	vouch bool
	// word says that it rests on an operator's word, which makes the region present.
	word bool
	// proposes says that it proposes a doubt for this region's restart.
	proposes bool
}

// amend returns the next change that the charter needs, or nil. Each is worked out afresh from the
// current charter, so one that is lost with its leader is simply made again by the next.
func (k *keeper) amend(now machine.Instant) *amendment {
	c := k.charter.CloneVT()
	switch {
	case k.vouch:
		c.DoubtOwed = c.GetDoubtOwed() || k.waiting()
		k.confirm(c)
		// Only a ruler may do without the witness. Any other region would look dead to the witness and to
		// the other region, which would take over while this one went on granting its own lease.
		c.Vouched, c.Alone = true, c.GetReign().Rules(k.region)
		return &amendment{charter: c, what: "an operator vouched for the region", vouch: true, word: true}
	case c.GetReservation().Lacks(k.farReservation):
		c.Reservation = c.GetReservation().Hearing(k.farReservation)
		return &amendment{charter: c, what: "took a step towards agreeing a doubt"}
	case k.mustPropose() && now.Sub(k.awake) >= listen:
		c.Reservation = c.GetReservation().Max(&leasepb.Reservation{Proposed: k.nextDoubts()})
		return &amendment{charter: c, what: "proposed a doubt, since a takeover may have been forgotten", proposes: true}
	case k.waiting():
		return k.endWait(now, c)
	case !k.current():
		k.adopt(c)
		return &amendment{charter: c, what: "learned of a later reign"}
	case c.GetDoubtOwed() && k.doubtAgreed():
		k.countDoubt(c)
		return &amendment{charter: c, what: "agreed a doubt that a vouch had put off"}
	case k.rules() && k.settled == c.GetReign().GetTerm():
		c.Reign.Reinstated, c.Voted, c.Alone = true, false, false
		c.Attempt++
		return &amendment{charter: c, what: "reinstated the other region"}
	case k.mustRetake(now):
		k.passShards(c.Reign)
		return &amendment{charter: c, what: "took over again, in a term above the shards'"}
	case k.elected() && k.share.present(now) && k.accusation(now) != leasepb.Accusation_ACCUSATION_NONE:
		k.decide(now, c)
		c.Reign.Elected, c.Voted, k.votedTerm = true, true, c.GetReign().GetTerm()
		return &amendment{charter: c, what: "took over, with the witness's vote"}
	case k.overridden(now):
		k.decide(now, c)
		k.supposeDeposed(now, c)
		c.Alone = true
		return &amendment{charter: c, what: "took over, on an operator's word", word: true}
	default:
		return k.tidy(now, c)
	}
}

// endWait confirms a restarted directory once the other region has been heard. The witness cannot stand in for that,
// even for a ruler whose vote it holds: it knows nothing of what the region wrote after these disks were copied.
func (k *keeper) endWait(now machine.Instant, c *leasepb.Charter) *amendment {
	// The witness or a node may know of a reign that both directories have missed.
	if now.Sub(k.awake) < listen || !k.doubtAgreed() {
		return nil
	}
	k.confirm(c)
	k.countDoubt(c)
	return &amendment{charter: c, what: "confirmed by the other region"}
}

// confirm ends the wait. Old disks may hold a vote or an operator's word that has ended since, so
// neither is taken on trust.
func (k *keeper) confirm(c *leasepb.Charter) {
	k.adopt(c)
	if k.waiting() {
		c.Incarnation = k.incarnation
		c.Voted, c.Vouched, c.Alone, c.Lingering = false, false, false, false
	}
}

// adopt takes the best reign heard. An attempt belongs to the reign it was made in.
func (k *keeper) adopt(c *leasepb.Charter) {
	if k.share.reign.Outranks(c.GetReign()) {
		mayHoldLeases := c.GetLingering() || c.GetReign().Deposed() != k.region
		c.Reign, c.Voted, c.Alone = k.share.reign.WithDoubts(c.GetReign().GetDoubts()), false, false
		c.Lingering = mayHoldLeases && c.GetReign().Deposed() == k.region
		c.Attempt++
	}
}

// overridden reports whether an order may go ahead on the operator's word. The other region will take any grant from
// the witness as proof that it was not taken over, so the witness must have recorded the order, or be stopped.
func (k *keeper) overridden(now machine.Instant) bool {
	switch {
	case k.order == nil || k.order.word == NoWord || k.rules():
		return false
	case k.config.Witness == "" || k.hasVote():
		return true
	default:
		// If the witness answers after all, its vote is safer than the word.
		return k.order.word == WitnessStoppedToo && (!k.witnessUp(now) || now.Sub(k.order.given) >= voteWait)
	}
}

// decide begins this region's reign.
func (k *keeper) decide(now machine.Instant, c *leasepb.Charter) {
	reason := fmt.Sprintf("neither %s nor the witness heard from %s for %v",
		k.region.Name(), k.region.Other().Name(), k.farLength.Silence())
	if k.order != nil {
		reason = k.order.reason
	}
	c.Reign = &leasepb.Reign{
		Term:       c.GetReign().GetTerm(),
		Ruler:      k.region,
		Reason:     reason,
		RulerFloor: k.share.floor,
		Doubts:     k.takeoverDoubts(now),
	}
	k.passShards(c.Reign)
}

// passShards gives a reign the next term. Shards take over only for a term above their own, and theirs may be above
// the directory's: it may have come back from old disks, or never have heard of a takeover that they rejoined under.
func (k *keeper) passShards(r *leasepb.Reign) {
	r.Term = max(r.Term, k.share.shardsTerm) + 1
	r.TakeoverId = k.incarnation + r.Term // a directory repeats a term only in another incarnation
	leaveOut(r, r.Skipped)
}

// mustRetake reports whether a ruler needs a higher term, because a shard that it could not see as it decided is at or
// past its own. That shard cannot just take over in a later round of the term it has. The other region's nodes are fenced
// by the reign's term, so one of them could then acknowledge a write that the shard had stranded.
//
// The shard may also have its term from a rival that is alive, and has won. So the ruler needs its lease, and the
// other region must stay silent from the report on, for as long as for any takeover. A shard that only refuses
// the count is below this reign, so it tells of no winner, and would otherwise wait for as long as the other region answers.
func (k *keeper) mustRetake(now machine.Instant) bool {
	silent := now.Sub(max(k.awake, k.farHeard, k.outrankedSince))
	term := k.charter.GetReign().GetTerm()
	return k.rules() && k.share.present(now) && now < k.share.expires &&
		(k.miscounted == term || k.outranked == term && k.farLength.Lost(silent, now.Sub(k.link.probed)))
}

// supposeDeposed leaves out the terms in which the other region may have taken over before it went
// down, since with no vote nobody can say. So nothing is acknowledged until the shards have taken over,
// they raise the epochs of their own tenants too, and this reign outranks that one.
//
// A region whose lease has lapsed may have been taken over with the vote, in the next term. That holds
// even if it knows that it is deposed: it may have been reinstated unawares, and deposed again. One that is
// absent may also have been taken over on a word, by a region whose lease had lapsed and which therefore left
// a term out itself, perhaps more than once. Each term is worth an epoch, and a move may have taken one more, so it
// leaves out many. Of two true rivals the later then wins, unless the earlier had been down too.
func (k *keeper) supposeDeposed(now machine.Instant, c *leasepb.Charter) {
	var missed uint64
	switch {
	case !k.share.present(now):
		missed = skippedIfAbsent
	case now >= k.share.expires:
		missed = 1
	}
	leaveOut(c.Reign, missed)
}

// leaveOut raises a reign's term past that many in which its ruler may have been deposed.
func leaveOut(r *leasepb.Reign, terms uint64) {
	if terms > 0 {
		r.Term += terms
		r.Skipped, r.RulerFloor = terms, r.Term-1
	}
}

// tidy makes the changes that decide nothing about who rules.
func (k *keeper) tidy(now machine.Instant, c *leasepb.Charter) *amendment {
	w := k.witness
	switch {
	case k.share.shardsTerm > max(c.GetReign().GetTerm(), c.GetShardsTerm()):
		// The shards may have no leaders when the region next takes over, and so be unable to say it again.
		c.ShardsTerm = k.share.shardsTerm
		return &amendment{charter: c, what: "noted that the shards are in a later term"}
	case w != nil && w.Replaces != nil && w.GetReplaces() == c.GetWitness():
		c.Witness = w.GetStamp().GetLife()
		return &amendment{charter: c, what: "registered a new life of the witness"}
	case k.registered() && w.GetAttempt() > c.GetAttempt():
		c.Attempt = w.GetAttempt() + 1
		return &amendment{charter: c, what: "caught up with attempts that the directory had forgotten"}
	case !k.rules() && (k.hasVote() || k.accused != 0 && now.Sub(k.accused) >= k.config.Length.lasts()):
		// A vote fences the other region wherever it depends on the witness. Give up one that is no
		// longer wanted, or that may have been cast without its answer getting here.
		c.Attempt++
		return &amendment{charter: c}
	case k.rules() && !c.GetVoted() && k.elected():
		c.Voted, c.Alone = true, false
		return &amendment{charter: c, what: "the witness now holds this region's vote"}
	case c.GetLingering() && now >= k.outstanding:
		c.Lingering = false
		return &amendment{charter: c}
	case c.GetVouched() && k.farConfirmed && k.farHeard.Sub(k.vouched) >= vouchShown:
		c.Vouched = false
		return &amendment{charter: c}
	default:
		return nil
	}
}

// amended runs once an amendment proposed at that time is applied.
func (k *keeper) amended(a *amendment, proposed, now machine.Instant) {
	if a.vouch {
		k.vouch, k.vouched, k.share.vouchedAt = false, now, proposed
	}
	if a.proposes {
		k.proposedDoubts = a.charter.GetReservation().GetProposed()
	}
	if a.word {
		k.share.extendPresence(proposed, presenceLasts)
	}
}
