package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	tickPeriod = 10 * time.Second
	// aloneAfter is how long a restarted shard listens for its twin before it may go on without it.
	aloneAfter = time.Second
)

// upkeep is what a shard's leader proposes without being asked. One such proposal is out at a time.
type upkeep struct {
	tending bool
	ticked  machine.Instant
	grown   uint64 // bytes added to the outbox since then
	// vouchedFor is the directory's term in which an operator said that the twin is gone for good.
	vouchedFor uint64
}

// VouchDisks is an operator's word that this region's disks are all that is left. Where the region
// has taken over from a ruler that was re-seeding a shard, the shard stops waiting for it.
//
// This is not replica.Host.Vouched, which is about machines here and lasts for a time. Giving up a
// re-seed loses what the ruler wrote. So the word reaches only shards that were already waiting as it was
// given, in that term, and is void once the twin is heard.
func (mr *Mirror) VouchDisks() {
	standing := mr.lease.Standing()
	for _, s := range mr.streams {
		if standing.Deposed == mr.region.Other() && !standing.LinkUp && s.shard.Account().AwaitsSeed() {
			s.vouchedFor = standing.Term
		}
	}
}

func (s *stream) tend(standing lease.Standing) {
	if s.tending || s.ended {
		return
	}
	a := s.shard.Account()
	ruling := standing.Ripe && standing.Ruler == a.Region
	term := ownership.TermOf(standing.Term, a.Region)
	twinSilent := !s.heardWithin(aloneAfter) && s.m.Now().Sub(s.began) >= aloneAfter
	twinGone := twinSilent && !standing.LinkUp
	if s.heardWithin(aloneAfter) {
		s.vouchedFor = 0
	}
	due := ruling && uint64(term) > a.Term && !standing.Skip.Miscounts(ownership.Term(a.Term).Number())
	// A restarted shard may be missing writes, so it normally waits for its twin to confirm it. If the twin is gone, it goes
	// on only on an operator's word. Not even its own takeover is enough: these disks could be older than writes that it has
	// since acknowledged, or sent to the twin, and a later takeover would strand those. The word is a vouch, or, for a
	// shard that had compared logs with the twin and was rejoining, the order to take over.
	//
	// A vouch holds even if the link is up, since the twin's replicas may be waiting for a machine that will never return.
	// What they hold cannot confirm this shard in its place: see model/blackout.pml.
	//
	// The region's vouch stands until the other region answers, which may be days. It speaks only of the disks that there were when it
	// was given, so a replica that has opened since may not use it: its shard may have written meanwhile, and come back on old disks.
	vouched := standing.Vouched && standing.VouchedAt > s.marks.opened
	compared := due && a.CatchingUp() && !standing.Elected
	alone := twinSilent && vouched || twinGone && ruling && compared && !a.Hollow && a.Phase != ownership.Phase_PHASE_SURRENDERED
	// A shard on proved disks is no worse off than one that was frozen. It has listened for its twin only so as not to
	// serve records that a takeover has outdated. A lease rules that out. Between two sites nothing can, and a cut must not stop reads.
	notDeposed := s.mirror.lease.Holds(standing.Term) || standing.Witness == "none" && standing.Deposed != a.Region
	resumes := a.Proved && twinSilent && notDeposed
	switch {
	case a.Phase == ownership.Phase_PHASE_UNDOING && s.shard.UndoLost():
		// The step would fail on every replica. The twin's next hello turns the rejoin into a re-seed.
	case a.Phase == ownership.Phase_PHASE_UNDOING:
		s.step(shard.UndoStep)
	case a.Waiting && (alone || resumes) && a.Phase == ownership.Phase_PHASE_SOUND:
		s.propose(&shardpb.Command{Body: &shardpb.Command_Vouch{Vouch: &shardpb.Vouch{Incarnation: a.Incarnation}}})
	case due && !s.mirror.lease.Holds(standing.Term):
		// The region may have been down since it decided, and the other truly told so.
	case due && (a.Readable() || alone && a.MayTakeOver()):
		s.takeOver(standing, 0)
	case due && twinGone && s.vouchedFor == standing.Term && a.AwaitsSeed():
		s.takeOver(standing, s.m.Random()|1)
	case a.Writable() && a.Outbox.Doubts < standing.Doubts && standing.Deposed != a.Region:
		s.propose(&shardpb.Command{Body: &shardpb.Command_Doubts{Doubts: standing.Doubts}})
	case a.Readable() && (s.m.Now().Sub(s.ticked) >= min(tickPeriod, s.mirror.config.Retention/2) || s.outboxLost()):
		s.tick(standing)
	case a.Writable() && s.shard.State().MatchFrom != nil:
		s.step(shard.MatchStep)
	}
}

func (s *stream) takeOver(standing lease.Standing, vouchedIncarnation uint64) {
	takeover := &shardpb.Takeover{
		Term: uint64(ownership.TermOf(standing.Term, standing.Ruler)), Reason: standing.Reason,
		Id: standing.Skip.ID, CountedFrom: standing.Skip.From, VouchedIncarnation: vouchedIncarnation,
	}
	s.propose(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: takeover}})
}

func (s *stream) propose(c *shardpb.Command) {
	s.tending = true
	s.shard.Propose(c, func(shard.Result) { s.tending = false })
}

// step proposes one step of a long task after another. It yields to this node's clients.
func (s *stream) step(command func(entries uint32) *shardpb.Command) {
	s.tending = true
	s.proposeSpare(shard.UndoStepEntries, command(s.mirror.config.UndoStepEntries), func(r shard.Result) {
		s.tending = false
		if r.Response == nil {
			s.tend(s.mirror.lease.Standing())
		}
	})
}

// outboxLost reports whether the outbox is to be dropped. That cannot wait for the next tick, since a shard that sends
// nothing soon changes its leader. It waits for the inbox, because the re-seed strands whatever the twin has yet to send.
func (s *stream) outboxLost() bool {
	return s.flowing() && s.missing() == 0 && s.shard.Account().Outbox.Trimmed <= s.delivered && s.shard.OutboxLost(s.delivered)
}

func (s *stream) tick(standing lease.Standing) {
	now, a := s.m.Now(), s.shard.Account()
	tick := &shardpb.Tick{
		Term: a.Term, ElapsedMs: uint64(now.Sub(s.ticked).Milliseconds()), RetentionMs: uint64(s.mirror.config.Retention.Milliseconds()),
		Delivered:  s.delivered,
		OutboxLost: s.outboxLost(),
	}
	s.ticked = now
	// If rivals both abandoned their logs, a re-seed would wipe the only copy of one side's writes.
	if !s.heardWithin(lostAfter) && standing.Elected && standing.Deposed == a.Region.Other() {
		tick.OwedBytes, tick.BudgetBytes = s.grown, s.mirror.config.BudgetBytes/uint64(max(len(s.mirror.copies), 1))
	}
	s.grown = 0
	if s.shard.Retains() {
		s.propose(s.shard.Tick(tick, len(s.mirror.copies)))
	}
}
