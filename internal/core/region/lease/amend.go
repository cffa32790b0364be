package lease

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// wishes is what a keeper has been told from above and has yet to put in the lease record.
type wishes struct {
	order *order
	vouch bool
	// vouchHeld says that the vouch waits for shards that are starting. See vouch.go.
	vouchHeld bool
	// disksVouched says that an operator has spoken for the region's disks. See takeover_unconfirmed.go.
	disksVouched bool
	// followsDisksVouch says that this node heard that word just before it came to lead, as when the directory had waited for it.
	followsDisksVouch bool
	// disksVouchedIn is the term in which that word last came to a survivor. See takeover_on_old_disks.go.
	disksVouchedIn uint64
	// settled is a term under which every shard has settled, except those that had no leader, if leaderless is set.
	settled    uint64
	leaderless bool
	// caughtUp is a term under which every shard of this reinstated region has settled.
	caughtUp uint64
	// outageGivenUpIn is a term in which an operator vouched for its disks before that. See catch_up.go.
	outageGivenUpIn uint64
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
	// date is when it was given, by its giver's calendar, or zero. See recovery.go.
	date time.Time
	// rehearsed says that the directory has committed something since. See dropStaleWords.
	rehearsed bool
	// decided says that a takeover has been committed for it.
	decided bool
}

// amendment is a lease record to replace the current one.
type amendment struct {
	leaseRecord *leasepb.LeaseRecord
	// what says what changed, for the log.
	what string
	// vouch says that it carries out a vouch.
	vouch bool
	// takesOver says that it begins a term.
	takesOver bool
	// notesDisksVouch says that it records the first word of its term for the disks.
	notesDisksVouch bool
	// word says that it rests on an operator's word, which makes the region present.
	word bool
	// proposes says that it proposes an epoch bump for this region's restart.
	proposes bool
	// rehearses is the order for whose sake it commits a lease record that is unchanged.
	rehearses *order
	// decides is the order, if any, that its takeover carries out.
	decides *order
}

// amend returns the next change that the lease record needs, or nil. Each is worked out afresh from the
// current lease record, so one that is lost with its leader is simply made again by the next.
func (k *keeper) amend(now machine.Instant) *amendment {
	a := k.nextAmendment(now)
	if a != nil && a.word {
		a.leaseRecord.AwaitsEpochBump = false // A vouch says that the disks are current, and an order has a date.
	}
	return a
}

func (k *keeper) nextAmendment(now machine.Instant) *amendment {
	c := k.leaseRecord.CloneVT()
	if c.GetSettings() == nil {
		return k.firstSettings(now, c)
	}
	if a := k.amendSettings(now, c); a != nil {
		return a
	}
	if a := k.judgeRestart(now, c); a != nil {
		return a
	}
	if a := k.amendFounding(now, c); a != nil {
		return a
	}
	switch {
	case k.retired && k.current():
		return nil
	case k.order != nil && !k.order.rehearsed:
		return &amendment{leaseRecord: c, rehearses: k.order}
	case k.vouch && !k.vouchHeld && k.refusesForPredecessor(now) == nil:
		c.Vouches++
		c.EpochBumpOwed = c.GetEpochBumpOwed() || k.waiting()
		k.noteDateOfVouch(now, c)
		k.confirm(c)
		k.leaveFormerSeats(c)
		// Only a survivor may do without the witness. Any other region would look dead to the witness and to
		// the other region, which would take over while this one went on granting its own lease.
		c.Vouched, c.Alone = true, c.GetFailoverTerm().IsSurvivor(k.region)
		return &amendment{leaseRecord: c, what: "an operator vouched for the region", vouch: true, word: true}
	case c.GetReservation().Lacks(k.remoteReservation):
		c.Reservation = c.GetReservation().Hearing(k.remoteReservation)
		return &amendment{leaseRecord: c, what: "took a step towards agreeing an epoch bump"}
	case k.mustPropose() && now >= k.share.pace.nextAt && now.Sub(k.awake) >= listen:
		c.Reservation = c.GetReservation().Max(&leasepb.Reservation{Proposed: k.nextEpochBumps()})
		return &amendment{leaseRecord: c, what: "proposed an epoch bump, since a takeover or a write may have been forgotten", proposes: true}
	case k.waiting() && k.confirmedDown() && k.disksVouched && k.refusesUnconfirmed(now, k.order.word) == nil:
		return k.takeOverUnconfirmed(now, c)
	case k.waiting():
		return k.endWait(now, c)
	case !k.current():
		k.adopt(c)
		return &amendment{leaseRecord: c, what: "learned of a later failover term"}
	case k.owesEpochBump() && k.epochBumpAgreed() && k.forgottenLeasesOver(now):
		k.countEpochBump(c)
		c.RestartEpochBumps = c.GetFailoverTerm().GetEpochBumps()
		return &amendment{leaseRecord: c, what: "agreed the epoch bump that it owed"}
	case !k.owesEpochBump() && k.proposedEpochBumps > c.GetFailoverTerm().GetEpochBumps() && k.epochBumpAgreed():
		k.countEpochBump(c)
		return &amendment{leaseRecord: c, what: "agreed an epoch bump for a shard that may have forgotten writes"}
	case k.isSurvivor() && k.settled == c.GetFailoverTerm().GetTerm():
		c.FailoverTerm.Reinstated, c.Voted, c.Alone = true, false, false
		c.FailoverTerm.Unchecked = k.leaderless && c.GetFailoverTerm().GetSkipped() > 0
		c.FailoverTerm.Undelivered = k.leaderless
		c.Attempt++
		c.FailoverTerm.NextAttempt, c.FailoverTerm.Incarnation = c.GetAttempt(), c.GetIncarnation()
		c.FailoverTerm.RemoteFounding = c.GetRemoteFounding()
		c.FailoverTerm.ReplacedFoundings, c.FailoverTerm.Replacements = c.GetReplacedFoundings(), c.GetReplacements()
		return &amendment{leaseRecord: c, what: "reinstated the other region"}
	case k.mayLackOutage() && k.caughtUp == c.GetFailoverTerm().GetTerm():
		c.CaughtUpIn = k.caughtUp
		return &amendment{leaseRecord: c, what: "has all that was written while it was deposed"}
	case k.mustRetake(now):
		k.retake(c)
		return &amendment{leaseRecord: c, what: "took over again, in a term above the shards'", takesOver: true}
	case k.elected() && k.share.present(now) && k.voteRequest(now) != leasepb.VoteRequest_VOTE_REQUEST_NONE:
		k.decide(now, c)
		c.FailoverTerm.Elected, c.Voted, k.votedTerm = true, true, c.GetFailoverTerm().GetTerm()
		return &amendment{leaseRecord: c, what: "took over, with the witness's vote", takesOver: true, decides: k.order}
	case k.overridden(now):
		k.decide(now, c)
		k.supposeDeposed(now, c)
		c.Voted, c.Alone = false, true
		return &amendment{leaseRecord: c, what: "took over, on an operator's word", takesOver: true, word: true, decides: k.order}
	case k.mustNoteDisksVouch(c):
		c.DisksVouchedIn = k.disksVouchedIn
		return &amendment{leaseRecord: c, what: "an operator vouched for the survivor's disks", notesDisksVouch: true}
	default:
		return k.tidy(now, c)
	}
}

// endWait confirms a restarted directory once the other region has been heard. The witness cannot stand in for that,
// even for a survivor whose vote it holds: it knows nothing of what the region wrote after these disks were copied.
func (k *keeper) endWait(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	if !k.mayBeConfirmed() || !k.cleared(now) || !k.remoteIsSole(now) {
		return nil
	}
	// The witness or a node may know of a failover term that both directories have missed.
	if now.Sub(k.awake) < listen || !k.epochBumpAgreed() || !k.forgottenLeasesOver(now) {
		return nil
	}
	if k.secondDirectoryWrites(now) || k.witnessMayServeAnother(now) || !k.formerLeaseOver(now) {
		return nil
	}
	k.noteWordOfRecovery(now, c)
	k.confirm(c)
	k.countEpochBump(c)
	c.RestartEpochBumps = c.GetFailoverTerm().GetEpochBumps()
	return &amendment{leaseRecord: c, what: "confirmed by the other region"}
}

// forgottenLeasesOver reports whether no node of this region can still write under a takeover that the directory has forgotten.
//
//  1. West takes over, and grants its own lease. Its directory then comes back on disks from before that.
//  2. The machines of one of West's shards stayed up, out of reach, and hold that lease for some seconds more.
//  3. If West conceded at once, East would write the shard's tenants while those machines still did.
//
// Every such lease counts from before this leadership. There is none if the other region has a lease of its own.
// A region that knows itself for the survivor concedes nothing for as long in any case.
func (k *keeper) forgottenLeasesOver(now machine.Instant) bool {
	return !k.remoteUnsure || k.share.failoverTerm.IsSurvivor(k.region) || now.Sub(k.began) >= Longest.WaitOut()
}

// confirm ends the wait. Old disks may hold a vote or an operator's word that has ended since, so
// neither is taken on trust.
func (k *keeper) confirm(c *leasepb.LeaseRecord) {
	k.adopt(c)
	c.RestartEpochBumps = max(c.GetRestartEpochBumps(), k.share.restartEpochBumps)
	if len(c.GetKnownSeats()) == 0 {
		c.KnownSeats = k.seats
	}
	if k.waiting() {
		if len(k.seats) > 0 && slices.Equal(k.echoedSeats, k.seats) { // A new leader has yet to look its seats up.
			knowSeats(c, k.seats)
		} else if len(c.GetToldSeats()) == 0 {
			c.ToldSeats = k.seats // a directory that waits tells of the seats that it has
		}
		c.AfterBlackout = k.remoteWaited && c.GetIncarnation() != 0
		noteAncestor(c)
		c.Incarnation, c.WordOverrules = k.incarnation, nil
		c.Voted, c.Vouched, c.Alone, c.Lingering = false, false, false, false
	}
}

// adopt takes the best failover term heard. An attempt belongs to the failover term it was made in.
func (k *keeper) adopt(c *leasepb.LeaseRecord) {
	if k.share.failoverTerm.Outranks(c.GetFailoverTerm()) {
		mayHoldLeases := c.GetLingering() || c.GetFailoverTerm().Deposed() != k.region
		c.FailoverTerm, c.Voted, c.Alone = k.share.failoverTerm.WithEpochBumps(c.GetFailoverTerm().GetEpochBumps()), false, false
		c.Lingering = mayHoldLeases && c.GetFailoverTerm().Deposed() == k.region
		c.Attempt++
	}
}

// tidy makes the changes that decide nothing about which region is the survivor.
func (k *keeper) tidy(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	w := k.witness
	switch {
	case k.share.shardsTerm > max(c.GetFailoverTerm().GetTerm(), c.GetShardsTerm()):
		// The shards may have no leaders when the region next takes over, and so be unable to say it again.
		c.ShardsTerm = k.share.shardsTerm
		return &amendment{leaseRecord: c, what: "noted that the shards are in a later term"}
	case w != nil && w.Replaces != nil && w.GetReplaces() == c.GetWitness():
		c.Witness = w.GetStamp().GetBootId()
		if len(w.GetSeats()) > 0 {
			c.WitnessSeats = w.GetSeats()
		}
		return &amendment{leaseRecord: c, what: "registered a new boot of the witness"}
	case k.registered() && w.GetAttempt() > c.GetAttempt():
		c.Attempt = w.GetAttempt() + 1
		return &amendment{leaseRecord: c, what: "caught up with attempts that the directory had forgotten"}
	case !k.isSurvivor() && (k.hasVote() || k.voteRequested != 0 && now.Sub(k.voteRequested) >= k.config.Length.lasts()):
		// A vote fences the other region wherever it depends on the witness. Give up one that is no
		// longer wanted, or that may have been cast without its answer getting here.
		c.Attempt++
		return &amendment{leaseRecord: c}
	case k.isSurvivor() && !c.GetVoted() && k.elected():
		c.Voted, c.Alone = true, false
		return &amendment{leaseRecord: c, what: "the witness now holds this region's vote"}
	case w.GetWordOverrules() != nil && !proto.Equal(w.GetWordOverrules(), c.GetWordOverrules()):
		c.WordOverrules = w.GetWordOverrules()
		return &amendment{leaseRecord: c}
	case k.amendSeats(c):
		return &amendment{leaseRecord: c}
	case k.mustNoteLapse(now):
		return &amendment{leaseRecord: c} // noteLapse adds it
	case k.lapseIsCleared(now):
		c.Lapse = nil
		return &amendment{leaseRecord: c}
	case c.GetLingering() && now >= k.outstanding:
		c.Lingering = false
		return &amendment{leaseRecord: c}
	case c.GetVouched() && k.remoteConfirmed && k.remoteHeard.Sub(k.vouched) >= vouchShown:
		c.Vouched = false
		return &amendment{leaseRecord: c}
	default:
		return nil
	}
}

// amended runs once an amendment proposed at that time is applied.
func (k *keeper) amended(a *amendment, proposed, now machine.Instant) {
	if a.vouch {
		k.vouch, k.vouched, k.share.vouchedAt, k.share.vouchedFor = false, now, proposed, a.leaseRecord.GetIncarnation()
	}
	if a.notesDisksVouch {
		k.share.disksVouch.learn(termEvent{a.leaseRecord.GetDisksVouchedIn(), proposed})
	}
	if a.takesOver {
		k.share.decision.learn(termEvent{a.leaseRecord.GetFailoverTerm().GetTerm(), proposed})
	}
	if a.rehearses != nil {
		a.rehearses.rehearsed = true
	}
	if a.decides != nil {
		a.decides.decided = true
	}
	if a.proposes {
		k.proposedEpochBumps = a.leaseRecord.GetReservation().GetProposed()
		k.share.learnProposal(epochBumpProposal{k.proposedEpochBumps, proposed})
	}
	if a.word {
		k.wordGiven = proposed
		k.share.extendUptime(proposed, uptimeLasts)
	}
}
