package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// stream is one shard's end of the link, for as long as one leadership lasts.
type stream struct {
	mirror    *Mirror
	m         machine.Machine
	shard     *shard.Shard
	raftTerm  uint64
	began     machine.Instant
	grantedAt machine.Instant // when it last held its grant, or else was made
	ended     bool
	lagProbes *lagProbes
	// The shard as it was when last looked at, to notice a change.
	posture posture

	// The peer shard.
	peer                 *peer
	place                int // among the peer's streams
	heard, greeted       machine.Instant
	peerShardRaftTerm    uint64
	peerShardIncarnation uint64
	peerShardEnd         uint64
	peerShardInboxKey    uint64
	peerShardDamaged     bool
	// peerKeeps is how much of this inbox its outbox had at its last word.
	peerKeeps uint64
	// introduced says that a hello has gone by the lane that data takes. A peer shard ignores a stranger's data.
	introduced bool
	// agreed says that the peer shard's last word was that it is open, in this term, with an inbox that this outbox can continue.
	agreed bool
	// reconciling says that a proposal to act on its shard state is out.
	reconciling bool
	// recording says that a proposal to record its restart is out.
	recording bool
	roundTrip roundTrip
	outageEnd *outageEnd // nil until it is known
	histories historyPass

	sender
	receiver
	roomWait
	upkeep
	seeding
	standIns
	lossSharing
	meeting
	stall
	parcels
	rest
	sweep sweep
	singer
}

// posture is the part of a shard state whose change starts everything afresh.
type posture struct {
	term, incarnation uint64
	phase             ownership.Phase
	waiting           bool
}

func postureOf(a *ownership.ShardState) posture {
	return posture{a.Term, a.Incarnation, a.Phase, a.Waiting}
}

func newStream(mr *Mirror, sh *shard.Shard) *stream {
	now := mr.m.Now()
	s := &stream{
		mirror: mr, m: mr.m, shard: sh, lagProbes: mr.replicas[sh.ID],
		raftTerm: sh.Status().RaftTerm, began: now, posture: postureOf(sh.ShardState()),
	}
	s.ticked, s.grantedAt = now, now
	s.stall = stall{movedAt: now, fedAt: now}
	s.lagProbes.stream = s
	s.resetSender()
	return s
}

func (s *stream) end() {
	s.ended = true
	s.attach(nil)
	s.lagProbes.stream = nil
	s.drop()
}

// drop gives up whatever is on its way, in either direction.
func (s *stream) drop() {
	s.dropHeld()
	s.resetSender()
	s.receipted = 0
	s.heldSalvage = nil
	s.closeSnapshot()
}

func (s *stream) attach(p *peer) {
	s.endRest()
	if old := s.peer; old != nil {
		// The last takes its place, so that the others keep theirs.
		last := len(old.streams) - 1
		old.streams[s.place], old.listings[s.place] = old.streams[last], old.listings[last]
		old.streams[s.place].place = s.place
		old.streams, old.listings = slices.Delete(old.streams, last, last+1), old.listings[:last]
	}
	s.peer, s.introduced = p, false
	s.peerRestingBeat = nil
	if p != nil {
		s.place = len(p.streams)
		p.streams, p.listings = append(p.streams, s), append(p.listings, listing{})
	}
}

func (s *stream) heardWithin(d time.Duration) bool {
	if s.inChorus {
		s.heard = max(s.heard, s.peer.chorus.heard)
	}
	return s.peer != nil && s.m.Now().Sub(s.heard) < d
}

// flowing reports whether entries can be sent.
func (s *stream) flowing() bool {
	return s.agreed && s.shard.ShardState().Readable() && s.heardWithin(limits.PeerShardLostAfter)
}

// settled reports whether nothing is left to do about the last takeover, on either side.
func (s *stream) settled() bool {
	return s.rejoined() && s.outageDelivered() && s.shard.ShardState().Writable() && s.lossesShared() &&
		s.shard.State().MatchFrom == nil && !s.shard.HandoversPending() && s.epochsRaised() && s.grant().Served
}

// epochsRaised reports whether no epoch bump is still to change either log. A deposed region raises nothing until it is reinstated.
func (s *stream) epochsRaised() bool {
	a, standing := s.shard.ShardState(), s.mirror.lease.Standing()
	raised := a.Outbox.EpochBumps
	if !standing.Deposed.Valid() {
		raised = min(raised, a.Inbox.EpochBumps)
	}
	return standing.Deposed == a.Region || !standing.EpochBumpOwed && !a.NeedsEpochBump && raised >= max(standing.EpochBumps, a.AwaitedEpochBumps)
}

func (s *stream) applied(appended [][]byte) {
	a := s.shard.ShardState()
	if now := postureOf(a); now != s.posture {
		s.m.Log().Info("shard changed", "shard", s.shard.ID, "term", ownership.Term(a.Term), "phase", a.Phase, "waiting", a.Waiting, "cut", a.ForkOffset)
		s.posture, s.agreed = now, false
		s.outageEnd = nil
		s.drop()
		s.greet()
		if !s.grant().Served {
			s.mirror.lease.AskForGrants()
		}
	} else {
		s.keep(appended)
	}
	if s.flowing() && (len(appended) > 0 || a.Inbox.End != s.acknowledged) {
		s.peer.data.Kick()
	}
}

func (s *stream) heartbeat(standing lease.Standing) {
	if s.ended {
		return
	}
	s.mirror.lease.ShardAt(ownership.Term(s.shard.ShardState().Term).Number())
	s.mirror.lease.ShardRaisedFor(s.shard.ShardState().Outbox.EpochBumps)
	if !s.granted() {
		s.awaitGrant()
		return
	}
	s.grantedAt = s.m.Now()
	mayGiveWay := s.shard.CannotSeed() || s.shard.ShardState().HaltedBehind() // which only the answer to a hello can decide
	shared := s.lossesShared() && s.recoveryShared()
	mustGreet := !s.flowing() || !s.heardWithin(searchAfter) || !shared || mayGiveWay
	mustGreet = mustGreet || s.heardACopy()
	if mustGreet && s.m.Now().Sub(s.greeted) >= helloPeriod {
		s.greet()
	}
	s.probeOutbox()
	s.watchStall(standing.LinkUp)
	s.watchFlights()
	s.postMove()
	s.feed()
	s.mirror.lease.WantEpochBumps(s.shard.ShardState().AwaitedEpochBumps)
	s.tend(standing)
	s.reseed()
	s.restoreStandIns()
	s.mendHistories()
	s.mergeLosses()
}

func (s *stream) beat() *mirrorpb.Beat {
	a := s.shard.ShardState()
	b := &mirrorpb.Beat{
		Shard: s.shard.ID, Term: a.Term, Open: a.Readable(), InboxKey: a.InboxKey,
		OutboxEnd: a.Outbox.End, OutboxIncarnation: a.Outbox.Head().Incarnation, LedAt: int64(s.ledAt()), Starved: s.starved(),
		InboxEnd: a.Inbox.End, InboxIncarnation: a.Inbox.Head().Incarnation, Attempt: s.attempt, Gap: s.gap, Holding: s.holding(),
		Queued: s.queued(),
	}
	s.acknowledged, s.gap = a.Inbox.End, nil
	return b
}

func (s *stream) hearBeat(b *mirrorpb.Beat, sent dating) {
	s.noteBeat(b)
	s.heard, s.peerStarved, s.peerQueued = s.m.Now(), b.Starved, b.Queued
	s.hearInboxKey(b.InboxKey)
	s.hearAppetite(b)
	s.hearOutbox(b)
	s.hearInbox(b.Term, b.Open, b.InboxIncarnation, b.InboxEnd)
	if a := s.shard.ShardState(); b.Term == a.Term && b.Open && a.Readable() && !s.judgement.Forked {
		// A beat that waited behind a backlog knows nothing of the entries that are queued behind it.
		if b.OutboxEnd > s.peerShardEnd || int64(sent.theirs) == s.peer.newest {
			s.peerShardEnd = b.OutboxEnd
		}
		s.noteOutageEnd()
		if b.LedAt != 0 {
			probe := sent.decode(&mirrorpb.LagProbe{Incarnation: b.OutboxIncarnation, End: b.OutboxEnd, At: b.LedAt})
			s.hearLagProbe(probe)
			s.peerLedAt = probe.at
		}
		s.hearGap(b.Gap)
		s.watch(lagProbe{b.OutboxIncarnation, b.OutboxEnd, sent.ours})
		s.accept(b, sent)
		s.feed()
	}
}
