package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
)

// helloPeriod is how often a stream greets, for as long as entries cannot flow.
const helloPeriod = 200 * time.Millisecond

// greet sends the shard's state to its peer shard or, if that is quiet, to every replica that might now lead.
// So it does if that is damaged, since each replica judges for itself whether it may be given up (giveup.go).
func (s *stream) greet() {
	if !s.granted() {
		return
	}
	s.greeted = s.m.Now()
	hello := s.hello(false)
	if s.heardWithin(searchAfter) && !s.peerShardDamaged {
		s.peer.greet(hello)
		return
	}
	remote := s.mirror.geography.Remote()
	for _, member := range replicasOf(remote, replica.GroupID(s.shard.ID)) {
		s.mirror.peer(remote.Members[member].Peer).greet(hello)
	}
}

func (s *stream) hello(isReply bool) *mirrorpb.Hello {
	return &mirrorpb.Hello{
		Shard: s.shard.ID, RaftTerm: s.raftTerm, ShardState: s.shard.ShardState().CloneVT(), Echo: s.shard.ShardState().PeerIncarnation, IsReply: isReply, Expected: s.expected(),
		Delivered: s.lagProbes.delivered.reached.encode(), Received: s.lagProbes.received.reached.encode(),
		CannotSeed: s.shard.CannotSeed(), Founding: s.founding(),
		LostItsDisks: s.lostItsDisks(), MayHaveLostItsDisks: !s.knowsWhetherNew() && s.shard.ShardState().Hollow,
		Standing: s.standing(),
		History:  s.shard.History(),
		Losses:   apply.MergeLosses(nil, s.shard.State().Losses), // a replica, since the hello is encoded later
	}
}

// founding returns the founding for which the shard speaks. When two foundings of a region meet, a node may hear from the
// winner's directory while it still leads a shard of the loser's. That shard's surrender names no founding, so no takeover answers it.
func (s *stream) founding() uint64 {
	if a := s.shard.ShardState(); a.Phase == ownership.Phase_PHASE_SURRENDERED && !a.Damaged {
		here, _ := placed(s.mirror.geography.Near(), s.m.Self().Name)
		if !slices.Contains(here, replica.GroupID(s.shard.ID)) || !s.mirror.lease.FoundingIsNear() {
			return 0
		}
	}
	return s.mirror.lease.Founding()
}

// hearHello takes its sender for the peer shard, and has the shard act on the peer shard's state.
func (s *stream) hearHello(from *peer, h *mirrorpb.Hello, sent dating) {
	if s.keepsToPeer(from, h) {
		return
	}
	peerShard, a := h.ShardState, s.shard.ShardState()
	if from != s.peer || h.RaftTerm != s.peerShardRaftTerm {
		s.follow(from)
	}
	news := peerShard.Incarnation != s.peerShardIncarnation
	s.heard, s.peerShardRaftTerm, s.peerShardIncarnation, s.peerShardEnd = s.m.Now(), h.RaftTerm, peerShard.Incarnation, peerShard.Outbox.End
	s.peerShardDamaged = h.CannotSeed || peerShard.Damaged && (a.Hollow || peerShard.LetDownBy(a))
	if s.metFounding = 0; peerShard.Term == a.Term || peerShard.Phase >= ownership.Phase_PHASE_SURRENDERED {
		s.metFounding, s.metAt = h.Founding, sent.ours
	}
	if !h.IsReply || news {
		from.greet(s.hello(true))
	}
	s.peerFounding = h.Founding
	s.hearLagProbe(sent.decode(h.Delivered))
	s.hearLosses(h, sent)
	s.mergeLosses() // before any entry that follows a loss is taken, so that a log's readers are told of it
	s.hearInboxKey(peerShard.InboxKey)
	s.recordRestart(peerShard, h.History)
	reconcile := &shardpb.Reconcile{PeerShard: peerShard, Echo: h.Echo, UndoLost: s.shard.UndoLost()}
	reconcile.OldLeaseMayRun = !s.mirror.lease.PredecessorsExpired(h.Founding)
	reconcile.LongBehind = s.beforeRestart.at == 0 || s.m.Now().Sub(s.beforeRestart.at) >= apply.LongBehind
	reconcile.MayHaveTakenOver = s.mayHaveTakenOver(peerShard)
	reconcile.KnownEpochBumps = max(s.mirror.lease.Standing().EpochBumps, s.mirror.lease.AgreedEpochBumps())
	reconcile.PeerStanding, reconcile.Word = s.weigh(h.Standing), s.recoveryWord()
	s.lagProbes.peerHasEntries = s.lagProbes.peerHasEntries || peerShard.Inbox.End > 0
	served, known := s.hasServed(), s.knowsWhetherNew()
	reconcile.HasServed = (served || h.LostItsDisks || peerShard.StartedAfresh) && a.Hollow
	s.holdReseedForEpochBump(reconcile)
	s.noteJudgement(apply.Judge(s.shard.State(), reconcile), peerShard)
	verdict := s.judgement.Verdict
	learns := verdict == ownership.CarryOn && s.lacksRecovery()
	if (!known || h.MayHaveLostItsDisks) && apply.StartsAfresh(a, peerShard, verdict) {
		verdict = ownership.CarryOn // it would start as new, and only the directories can say whether it is
	}
	if (verdict != ownership.CarryOn || learns) && !s.reconciling {
		s.reconciling = true
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: reconcile}}, func(shard.Result) { s.reconciling = false })
	}
	reconciled := s.agreed
	s.hearInbox(peerShard.Term, peerShard.Readable(), peerShard.Inbox.Head().Incarnation, peerShard.Inbox.End)
	if !reconciled && s.agreed && h.Expected <= a.Outbox.End+1 {
		// It is still committing what the last leader sent. Should that fail, it reports a gap.
		s.next = max(s.next, h.Expected)
	}
}

// keepsToPeer reports whether a hello is from another node than the one that the stream follows, which has the better claim and still speaks.
//
// A shard's former machines may run beside their successors. Their Raft terms say nothing of each other, and each re-seed of one set
// would outdate the other, without end. So the set that its own directory has on record comes first.
func (s *stream) keepsToPeer(from *peer, h *mirrorpb.Hello) bool {
	if from == s.peer || s.peer == nil {
		return false
	}
	if former := from.isFormerMachine(); former != s.peer.isFormerMachine() {
		return former && s.heardWithin(limits.PeerShardLostAfter)
	}
	// A lower Raft term is a replaced leader's, unless it is the peer shard itself, back from lost disks.
	return h.RaftTerm < s.peerShardRaftTerm && s.heardWithin(searchAfter)
}

// isFormerMachine judges a peer by its address alone. Machines that share an address are one peer.
// A node that is no member at all counts too, since it may have founded its region by itself.
func (p *peer) isFormerMachine() bool {
	return p.mirror.geography.Remote().Lacks(p.name, p.address.Address)
}

// recordRestart commits the incarnation of a peer shard that waits to be confirmed, and only then answers it.
func (s *stream) recordRestart(peerShard *ownership.ShardState, history uint64) {
	if s.recording || !peerShard.Waiting && !peerShard.Regaining() || peerShard.Incarnation == s.shard.ShardState().PeerIncarnation {
		return
	}
	s.recording = true
	restart := &shardpb.PeerRestart{Incarnation: peerShard.Incarnation, InboxKey: s.m.Random() | 1, History: history}
	s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_PeerRestart{PeerRestart: restart}}, func(shard.Result) {
		if s.recording = false; !s.ended {
			s.dropHeld() // they would be refused
			s.greet()
		}
	})
}

// hearInboxKey sends again what is in flight, if the peer shard would now refuse it.
func (s *stream) hearInboxKey(key uint64) {
	if key != s.peerShardInboxKey {
		s.peerShardInboxKey = key
		s.rewind(0)
		s.agreed = false
	}
}

// follow turns to a new leader of the peer shard.
func (s *stream) follow(leader *peer) {
	// Remote writes that a dead peer shard has yet to answer are better retried with its successor.
	if old := s.peer; old != nil && old != leader && old.silent() {
		s.m.Soon(func() { s.mirror.remote.GiveUp(old.address) })
	}
	s.attach(leader)
	s.rewind(0) // what is in flight went to another; its first word says where to start
	s.agreed = false
}
