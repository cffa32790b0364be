package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/region/failover"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

const (
	tickPeriod = 10 * time.Second
	// longestTick bounds what one tick adds to a shard's age. A shard may wait for hours without ticks, as for a re-seed, and
	// the idempotency keys that it gets just afterwards would pass for that old.
	longestTick = 2 * tickPeriod
	// aloneAfter is how long a restarted shard listens for its peer shard before it may go on without it.
	aloneAfter = time.Second
	// bumpGivenUpAfter is how long a re-seed waits for an agreed epoch bump to be counted, before it asks for another.
	bumpGivenUpAfter = 10 * time.Second
)

// upkeep is what a shard's leader proposes without being asked. One such proposal is out at a time.
type upkeep struct {
	tending bool
	ticked  machine.Instant
	// nextStep makes the step that waits for its turn (steps.go).
	nextStep     func(entries uint32) *shardpb.Command
	nextStepCost admission.Cost
	// nextStepNumber is its place among all that the node has asked for.
	nextStepNumber uint64
	// steppedThrough is where the outbox ended after the last step that chargeStep counted.
	steppedThrough uint64
	// leftOutSince is since when the region's lease has not covered the shard's term, though nobody is deposed, or zero.
	leftOutSince machine.Instant
	// takingOver says that the proposal which is out is a takeover.
	takingOver bool
	// itemsSetAside has the keys of the lost items that this leader has had set aside.
	itemsSetAside map[string]bool
	// peerLedAt is the latest instant at which the peer shard is known to have been in this term, with no takeover in its log.
	peerLedAt machine.Instant
	// metFounding is the founding of the other region whose peer shard was last found to be no rival, or zero.
	metFounding uint64
	// peerFounding is the founding that the peer shard last said it speaks for.
	peerFounding uint64
	// metAt is no later than the peer shard said so.
	metAt machine.Instant
	// restartEpochBumps is the standing's, which this leader first saw at restartSeen.
	restartEpochBumps uint64
	restartSeen       machine.Instant
	// reseedHeldSince is since when a takeover for a re-seed has waited for an epoch bump, or zero.
	reseedHeldSince machine.Instant
	// afreshSeen is since when this leader has seen the shard await an epoch bump after both it and its peer shard may have forgotten writes, or zero.
	afreshSeen machine.Instant
	purging    purging
}

// noticeRestart keeps a replica that stayed up from using a vouch that was given before its shard lost entries.
func (k *lagProbes) noticeRestart(now machine.Instant) {
	if !k.shard.Status().Ready {
		return
	}
	a, restarted := k.shard.ShardState(), now
	if !k.wentOn || k.shard.Hurried() {
		// A shard that waits begins an incarnation at each election too, and a vouch can itself bring a Restart about.
		// Either way the vouch covers the machines that were running when it was given. But this replica may have been
		// out of touch, while the others used the vouch and then lost their disks.
		restarted = k.shard.VotersMetAt()
	}
	if (a.Waiting || a.NeedsEpochBump) && k.incarnation != a.Incarnation {
		k.opened = max(k.opened, restarted)
	}
	if k.history != k.shard.History() {
		k.intactSince = max(k.intactSince, restarted)
	}
	k.incarnation, k.history = a.Incarnation, k.shard.History()
	k.wentOn = !a.Waiting
}

// lostItsDisks reports whether the shard has formed from nothing, though it had served.
func (s *stream) lostItsDisks() bool {
	return s.hasServed() && s.shard.ShardState().Hollow
}

func (s *stream) tend(standing lease.Standing) {
	if standing.RestartEpochBumps != s.restartEpochBumps {
		s.restartEpochBumps, s.restartSeen = standing.RestartEpochBumps, s.m.Now()
	}
	s.noteAfresh()
	s.withdrawStep(standing)
	if s.noteLeftOut(standing); s.tending || s.ended || !s.granted() {
		return
	}
	if s.heardWithin(aloneAfter) {
		s.lagProbes.words.peerGivenUp = heardWord{}
	}
	if (s.awaitsFounding(standing) || !s.peerSpeaksAlone()) && s.m.Now().Sub(s.greeted) >= helloPeriod {
		s.greet() // only a hello names the founding
	}
	if s.setItemsAside() {
		return
	}
	switch failover.Decide(s.facts(standing)) {
	case failover.Wait:
	case failover.Rejoin:
		s.undo()
	case failover.Resume:
		vouch := &shardpb.Vouch{Incarnation: s.shard.ShardState().Incarnation, HasServed: s.lostItsDisks()}
		vouch.Word = s.lastWord()
		s.propose(&shardpb.Command{Body: &shardpb.Command_Vouch{Vouch: vouch}})
	case failover.TakeOver:
		s.takeOver(standing, &shardpb.Takeover{})
	case failover.TakeOverWithWhatIsLeft:
		s.takeOver(standing, &shardpb.Takeover{OldRecords: true, Word: s.lastWord()})
	case failover.TakeOverUnseeded:
		incarnation := s.m.Random() | 1
		s.takeOver(standing, &shardpb.Takeover{OldRecords: true, Word: s.lastWord(), VouchedIncarnation: incarnation})
	case failover.CarryOn:
		s.routine(standing)
	}
}

func (s *stream) facts(standing lease.Standing) failover.Facts {
	a := s.shard.ShardState()
	return failover.Facts{
		Shard:          a,
		Standing:       s.withinAllowance(standing),
		HoldsLease:     s.mirror.lease.Holds(standing.Term) && s.grant().Leased(s.m.Now()),
		PeerSilent:     !s.heardWithin(aloneAfter) && s.m.Now().Sub(s.began) >= aloneAfter,
		Opened:         s.lagProbes.opened,
		Vouched:        s.vouched(standing),
		DisksVouchedIn: s.lagProbes.peerGivenUpIn(),
		UndoLost:       a.Phase == ownership.Phase_PHASE_UNDOING && s.shard.UndoLost(),
	}
}

// emptyAlarms tells of the one wait for the peer shard that no word ends.
func (s *stream) emptyAlarms() []string {
	if !s.emptyAndAlone(s.mirror.lease.Standing()) {
		return nil
	}
	return []string{alarm.ShardsEmpty.Sayf("some shards have empty disks, and wait for their peer shards in %[1]s. "+
		"No word ends that. Mend the link, or start %[1]s's nodes, on empty disks if their own are gone for good; "+
		"in that case run `homeport restore` afterwards", s.mirror.region.Other().Name())}
}

// emptyAndAlone reports whether a shard with no records waits for a silent peer shard, in a region that is not new. It does not take
// over, on any word for its disks: the peer shard may return with every record, and a takeover would put them all out of force.
func (s *stream) emptyAndAlone(standing lease.Standing) bool {
	a := s.shard.ShardState()
	notNew := s.lostItsDisks() || standing.Deposed == a.Region.Other()
	return a.Hollow && a.Phase == ownership.Phase_PHASE_SOUND && notNew && s.facts(standing).PeerSilent
}

// routine proposes the most urgent of the tasks that change no owner.
func (s *stream) routine(standing lease.Standing) {
	switch a := s.shard.ShardState(); {
	case s.mayRaiseEpochs(standing):
		s.propose(&shardpb.Command{Body: &shardpb.Command_EpochBumps{EpochBumps: standing.EpochBumps}})
	case a.Writable() && a.NeedsEpochBump && s.bumpedOrExcused(standing):
		s.propose(&shardpb.Command{Body: &shardpb.Command_BumpedIncarnation{BumpedIncarnation: a.Incarnation}})
	case s.mustNoteDisksCurrent():
		s.propose(&shardpb.Command{Body: &shardpb.Command_DisksCurrentAt{DisksCurrentAt: a.Recovery.Serial}})
	case s.leftOut() && s.settled() && s.peerLedAt.Sub(s.leftOutSince) >= lease.Longest.WaitOut():
		s.propose(&shardpb.Command{Body: &shardpb.Command_ForgottenTerm{ForgottenTerm: standing.Term}})
	case s.mustNoteOutageDelivered():
		s.shard.Delivered(s.delivered)
		s.propose(&shardpb.Command{Body: &shardpb.Command_NoteDelivery{NoteDelivery: &shardpb.Step{}}})
	case a.Readable() && (s.tickDue() || s.outboxLost()):
		s.tick()
	case s.shard.HandoversPending():
		s.stepHandovers()
	case s.shard.SettlingDue():
		s.stepCosting(shard.IndexStepCost, s.shard.SettleStep)
	case a.Writable() && s.shard.State().MatchFrom != nil && !s.shard.AwaitsItem():
		s.step(shard.MatchStep)
	case s.shard.EmptyingDue() && !s.shard.AwaitsItem():
		s.step(s.shard.EmptyStep)
	default:
		s.purge()
		if !s.tending {
			s.expire()
		}
		s.blankLogs()
		if !s.tending {
			s.stepIndexes()
		}
	}
}

func (s *stream) mayRaiseEpochs(standing lease.Standing) bool {
	a := s.shard.ShardState()
	due := a.Outbox.EpochBumps < standing.EpochBumps && standing.EpochBumps <= s.grant().Allowance.GetEpochBumps()
	return due && a.Writable() && standing.Deposed != a.Region && !s.awaitsFounding(standing)
}

// awaitsFounding reports whether the shard must put off an epoch bump, and so take no writes, until it has met its peer shard in the founding
// that its directory names. The takeover for a re-seed is in no failover term, so only the directory's list of foundings fences the loser:
//
//  1. East is founded again. This shard re-seeds the second East, and so takes over the tenants of the first.
//  2. West's directory goes back to before that, meets the first East's, and grants it a lease.
//  3. The first East's shard has heard of none of this, and writes.
//
// The directory cannot be confirmed in step 2 without an epoch bump, which also puts the first East's epochs above this shard's.
// A later failover changes nothing, since one that the second East ordered fences no founding of East.
//
// Nor does a lease say which founding it is for. If the first East's machines reach the second's in step 2, they get a share of its lease.
// So a shard from before its own directory's restart must meet its peer shard afresh, and so learn of any takeover.
func (s *stream) awaitsFounding(standing lease.Standing) bool {
	a := s.shard.ShardState()
	excused := standing.Deposed.Valid() || standing.Vouched // a takeover fences every founding of the other region, and a vouch says that nothing was forgotten
	if !a.Writable() || a.Outbox.EpochBumps >= standing.EpochBumps {
		return false
	}
	if excused {
		return false
	}
	metAfresh := s.metFounding != 0 && s.restartSeen.Sub(s.metAt) < limits.PeerShardLostAfter
	return a.Outbox.EpochBumps < standing.RestartEpochBumps && !metAfresh ||
		s.shard.WasReseeded() && (s.metFounding == 0 || s.metFounding != standing.RemoteFounding)
}

// holdReseedForEpochBump keeps the shard from taking over for a re-seed below an epoch bump that the peer shard may have used:
//
//  1. West agrees a bump. East counts it and writes under it, but the link fails before West hears so.
//  2. East loses its disks, and its shard asks for a re-seed before the directories have agreed the next bump.
//  3. This shard takes East's tenants over, and writes them below the epochs of step 1.
//
// The shard cannot simply count the bump, since East may not have it as agreed. And whoever proposed it may have given it up, so in time it asks for one.
func (s *stream) holdReseedForEpochBump(m *shardpb.Reconcile) {
	a, standing, agreed := s.shard.ShardState(), s.mirror.lease.Standing(), s.mirror.lease.AgreedEpochBumps()
	counted := standing.EpochBumps
	if a.Writable() && standing.Deposed != a.Region {
		counted = a.Outbox.EpochBumps // it raises first, since its next leader may have an older standing
	}
	switch now := s.m.Now(); {
	case counted >= agreed || apply.Judge(s.shard.State(), m).Verdict != ownership.TakeOver:
		s.reseedHeldSince = 0
	case s.reseedHeldSince == 0:
		s.reseedHeldSince = now
	case now.Sub(s.reseedHeldSince) >= bumpGivenUpAfter:
		s.mirror.lease.WantEpochBumps(agreed)
	}
	m.LacksEpochBump = counted < agreed
}

// bumpedOrExcused reports whether a shard that may have forgotten writes has raised its epochs past theirs, and asks for that if not.
// If the other region has fallen silent since it confirmed the shard, a vouch ends this wait as it would have ended that one.
func (s *stream) bumpedOrExcused(standing lease.Standing) bool {
	if s.vouched(standing) && !standing.RemoteDirectoryUp {
		return true
	}
	used := s.shard.ShardState().EpochBumpsAtLoss
	count, proposed := s.mirror.lease.EpochBumpSince(max(s.lagProbes.opened, s.afreshSeen), used)
	return proposed && s.shard.ShardState().Outbox.EpochBumps >= count
}

// noteAfresh keeps afreshSeen. For a shard that is empty or old in both regions, a bump since its replicas opened is not enough:
//
//  1. East's shard loses its disks, and a bump is agreed.
//  2. West's writes under that bump, and loses its disks before it has re-seeded East's.
//  3. The two go on with what is left, and would give out the epochs of step 2 again.
func (s *stream) noteAfresh() {
	if a := s.shard.ShardState(); !a.StartedAfresh || !a.NeedsEpochBump || !a.Writable() {
		s.afreshSeen = 0
	} else if s.afreshSeen == 0 {
		s.afreshSeen = s.m.Now()
	}
}

// noteLeftOut keeps leftOutSince.
func (s *stream) noteLeftOut(standing lease.Standing) {
	a, holder := s.shard.ShardState(), s.mirror.lease
	covered := holder.Holds(max(ownership.Term(a.Term).Tolerates(a.Region), a.ForgottenTerm)) && !standing.PassedOver(a.TakeoverId, a.ForgottenTerm)
	if standing.Deposed.Valid() || !holder.Holds(standing.Term) || covered {
		s.leftOutSince = 0
	} else if s.leftOutSince == 0 {
		s.leftOutSince = s.m.Now()
	}
}

// leftOut reports whether the shard is fenced by a takeover that is over, and that it has not been through. The peer shard had no leader
// at the time, or both have lost it since, as when a cluster is rebuilt and the witness remembers.
//
// A node of the survivor may carry a takeover out for as long as it has a lease from before the reinstatement, so that is waited out.
// If the two shards still agree on an earlier term after that, and no takeover waits in the peer shard's log, no rejoin will ever come.
func (s *stream) leftOut() bool {
	return s.leftOutSince != 0 && s.m.Now().Sub(s.leftOutSince) >= lease.Longest.WaitOut()+limits.PeerShardLostAfter
}

func (s *stream) takeOver(standing lease.Standing, takeover *shardpb.Takeover) {
	takeover.Term, takeover.Reason = uint64(ownership.TermOf(standing.Term, standing.Survivor)), standing.Reason
	takeover.Id, takeover.CountedFrom, takeover.OnOneScale = standing.Skip.ID, standing.Skip.From, true
	takeover.MayBeRepeated = standing.DecidedAt <= s.lagProbes.opened
	takeover.EpochBumps, takeover.Recovers = standing.EpochBumps, standing.Skip.Recovers
	s.takingOver = true
	s.propose(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: takeover}})
}

// mayHaveTakenOver reports whether this shard, if it has lost its records, may have written under a takeover that the peer shard lacks.
func (s *stream) mayHaveTakenOver(peerShard *ownership.ShardState) bool {
	standing := s.mirror.lease.Standing()
	heard := ownership.Term(peerShard.Inbox.Head().Term).Number() >= standing.Term
	return standing.Term == 0 || standing.Survivor == s.mirror.region && (standing.Deposed.Valid() || !heard)
}

func (s *stream) propose(c *shardpb.Command) {
	s.tending = true
	s.shard.Propose(c, func(shard.Result) { s.tending, s.takingOver = false, false })
}

// ledAt is what the peer shard is told of how current this one's term is. A takeover that waits in the log, for hung disks
// perhaps, will end that term whatever happens meanwhile, so nothing is said. A later leader commits or discards it first.
// Nor is it while an epoch bump must yet pass a takeover that this shard may have forgotten.
func (s *stream) ledAt() machine.Instant {
	if a := s.shard.ShardState(); s.takingOver || a.NeedsEpochBump && ownership.Term(a.Term).Number() < s.mirror.lease.Standing().Term {
		return 0
	}
	return s.shard.LedAt()
}

// outboxLost reports whether the outbox is to be dropped. That cannot wait for the next tick, since a shard that sends
// nothing soon changes its leader. It waits for the inbox, because the re-seed strands whatever the peer shard has yet to send.
func (s *stream) outboxLost() bool {
	return s.flowing() && s.missing() == 0 && s.shard.ShardState().Outbox.Trimmed <= s.delivered && s.shard.OutboxLost(s.delivered)
}

func (s *stream) tick() {
	now, a := s.m.Now(), s.shard.ShardState()
	elapsed := min(now.Sub(s.ticked), max(longestTick, s.mirror.config.LongestTick))
	tick := &shardpb.Tick{
		Term: a.Term, ElapsedMs: uint64(elapsed.Milliseconds()),
		RetentionMs: uint64(s.retention().Milliseconds()),
		Delivered:   s.delivered,
		OutboxLost:  s.outboxLost(),
	}
	s.ticked = now
	s.countOwed(tick)
	if s.shard.Retains() {
		tick.WindowBytes = s.mirror.shareOfWindow(s.shard.ReplayWindowBytes())
		s.propose(s.shard.Tick(tick))
	}
}
