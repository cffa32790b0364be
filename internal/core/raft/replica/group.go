package replica

import (
	"cmp"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/storage"
)

// Group is this node's replica of one Raft group. Its methods run on the loop unless they say otherwise.
type Group struct {
	host      *Host
	id        GroupID
	state     StateMachine
	keys      *storage.Space
	log       *raftLog
	applied   *replicapb.Applied // replaced, never changed
	placement []string           // nil until the host is told
	status    Status

	// node is nil while the replica is suspect, installing a snapshot, or being erased.
	node   *raft.RawNode
	leader *peer       // whom it follows, if anyone
	lead   *leadership // if it leads

	busySince ticks    // zero unless a worker has the state machine. See busy.go.
	queued    []func() // for when none has

	awake bool
	seat  *rota.Seat // see rest.go

	// Each part keeps its own state. It embeds the Group for the fields above, and must name another part to use that
	// one.
	pipeline     pipeline
	applier      applier
	checkpointer checkpointer
	elector      elector
	replicator   replicator
	memberKeeper memberKeeper
	prover       prover
	verifier     verifier
	historian    historian
	eraser       eraser
	holder       holder
	repairer     repairer
	logMender    logMender
	snapshotter  snapshotter
	purger       purger
	checker      checker
}

// ID returns the group's ID. Safe from any goroutine.
func (g *Group) ID() GroupID { return g.id }

// Status returns the replica's standing, as last told to its state machine.
func (g *Group) Status() Status { return g.status }

// AppliedIndex returns the index of the last entry whose effect is in the store.
func (g *Group) AppliedIndex() uint64 { return g.applied.GetIndex() }

// Store returns the replica's keys. Safe from any goroutine.
func (g *Group) Store() *storage.Space { return g.keys }

// Pressure is the host's. Safe from any goroutine.
func (g *Group) Pressure() Pressure { return g.host.Pressure() }

// connectParts must come before any other use of a group.
func (g *Group) connectParts() {
	g.pipeline.Group = g
	g.purger.Group = g
	g.checker.Group = g
	g.applier.Group = g
	g.checkpointer.Group = g
	g.elector.Group = g
	g.replicator.Group = g
	g.memberKeeper.Group = g
	g.prover.Group = g
	g.verifier.Group = g
	g.historian.Group = g
	g.eraser.Group = g
	g.holder.Group = g
	g.repairer.Group = g
	g.logMender.Group = g
	g.snapshotter.Group = g
}

func (h *Host) openGroup(c storedReplica) *Group {
	g := &Group{host: h, id: c.log.id, log: c.log, applied: c.applied}
	g.connectParts()
	g.keys = h.store.Space(g.id.space())
	g.repairer.store = g.repairStore()
	g.checkpointer.sealed = checkpoint{g.applied, h.now}
	g.checkpointer.saved = g.applied.Index
	g.verifier.suspect()
	h.add(g)
	g.state = h.config.NewStateMachine(g)
	g.verifier.intact = c.intact
	g.holder.stateless = c.damage != nil
	if g.holder.stateless {
		g.holder.hold(c.damage)
	}
	g.checker.open()
	g.holder.loadLog(g.log.readAtStart(g.applied.Index))
	if g.eraser.abandoned() {
		g.holder.held, g.holder.stateless = errAbandoned, true
	} else {
		g.holder.loaded(g.state.Load())
	}
	g.memberKeeper.meetPeers()
	return g
}

// receive takes a Raft message from a peer.
func (g *Group) receive(from *peer, e envelope) {
	if e.recoveryGeneration > g.recoveryGeneration() {
		g.verifier.poll(from)
	}
	g.verifier.checkFounding()
	if g.node == nil || e.recoveryGeneration != g.recoveryGeneration() {
		return
	}
	m := e.message
	m.From, m.To = &from.id, new(raftID(g.host.name))
	// Only a voter's suspected loss concerns the group. A replica from a history that the group has lost may ask
	// for votes in a far later term, and since the leader never writes to it, nothing would settle that.
	if e.suspectedLoss.term != 0 && slices.Contains(g.membership().GetVoters(), from.Name) {
		g.verifier.owe(e.suspectedLoss)
	}
	if (g.lead == nil || g.replicator.hearFollower(from, e)) && g.screen(from, e) {
		if m.GetType() == raftpb.MsgApp && m.GetTerm() >= g.term() {
			g.verifier.owe(e.suspectedLoss) // a leader's does too, though the membership that names it may be yet to arrive
		}
		g.step(m)
	}
}

// screen applies the rules that Raft lacks, and reports whether it should see the message.
func (g *Group) screen(from *peer, e envelope) bool {
	m := e.message
	if !raft.IsResponseMsg(m.GetType()) && g.historian.mayBeRival(from.Name) {
		g.verifier.pollAll() // to learn whether it is one, and which history the other voters have
		return false
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if from == g.leader && m.GetTerm() > g.term() {
			g.elector.forgetLeader() // it would not be asking if it still led
		}
		g.elector.outrank(position{m.GetLogTerm(), m.GetIndex()})
		g.verifier.checkLeader() // Raft refuses the vote while this replica knows a leader
		if (position{m.GetLogTerm(), m.GetIndex()}).before(g.verifier.bestLog) {
			return false
		}
	case raftpb.MsgTimeoutNow:
		if g.log.last().before(g.verifier.bestLog) {
			return false
		}
		g.elector.invitedTo = m.GetTerm() + 1
		g.elector.noteHandOver(from)
	case raftpb.MsgApp:
		if g.historian.contradictsCommitted(m) || g.historian.matchesFalsely(m, e.restartID, e.anchor) {
			g.historian.noteFork(g.verifier.answer(from.Name))
			g.eraser.erase("its leader has another history")
			return false
		}
		g.memberKeeper.withholdUncommitted(m)
		if len(m.Entries) > 0 && (g.host.syncer.full() || g.holder.backlogged() || g.lacksMemoryFor(m.Entries) || g.snapshotter.declinesForRoom(m)) {
			return false
		}
		g.host.steppedBytes += int64(storedBytes(m.Entries...))
	case raftpb.MsgHeartbeat:
		g.pipeline.acked = position{} // the leader may have missed it
		if m.GetCommit() > g.log.last().index {
			m.Commit = nil // meant for a replica that has been erased since
		}
	}
	return true
}

// tend runs once a tick while the group is awake, and reports whether it should stay so.
func (g *Group) tend() bool {
	if g.eraser.erasing {
		return false
	}
	if g.log.hasGap() {
		g.logMender.fillGap()
		return true
	}
	g.snapshotter.tendIncoming()
	switch {
	case g.lead != nil:
		return g.replicator.tendLeadership() || g.snapshotter.incoming != nil // which holds one of the node's few places until it times out
	case g.verifier.unplaced() && g.log.last().index == 0 && len(g.log.head.Kept) == 0 && !g.eraser.abandoned() &&
		len(g.host.unfiled[g.id]) == 0 && !g.log.head.Forked:
		g.eraser.eraseKeysToo("it is placed elsewhere", nil)
		return false
	case g.leader != nil && !g.leader.Up():
		g.elector.forgetLeader()
	}
	if g.leader == nil || g.verifier.unplaced() {
		g.verifier.pollAll()
		g.elector.maybeCampaign()
		return true
	}
	return g.snapshotter.incoming != nil
}

// usable reports whether the replica's state is all that its applied entries have made.
func (g *Group) usable() bool {
	return g.holder.serving() && !g.snapshotter.installing && !g.eraser.erasing
}

func (g *Group) ready() bool { return g.verifier.sound && g.usable() }

// established reports whether the replica is Leading, or would be if another backed it (divergence.go).
func (g *Group) established() bool {
	if g.lead == nil {
		return false
	}
	// An earlier leader's Restart may have settled what is owed, though this one's own is yet to end that history.
	restarting := g.verifier.owed.term != 0 || g.lead.restarted && g.applied.RestartTerm != g.term()
	return g.ready() && g.applied.Term == g.term() && !restarting
}

// publish tells the state machine and the host of any change in the replica's standing.
func (g *Group) publish() {
	s := Status{Ready: g.ready(), RaftTerm: g.term()}
	if g.leader != nil {
		s.Leader = g.leader.Name
	} else if g.lead != nil {
		s.Leader = g.host.name
		s.Leading = g.established() && !g.checker.unbacked
	}
	if s != g.status {
		g.status = s
		g.stir()
		g.prover.proveCurrent()
		g.host.reviewReadiness()
		g.wake()
		g.state.Changed(s)
	}
}

// wake has the group tended at the next tick.
func (g *Group) wake() {
	if !g.awake {
		g.awake = true
		g.host.awake = append(g.host.awake, g)
	}
}

func (g *Group) term() uint64               { return g.log.head.Term }
func (g *Group) recoveryGeneration() uint64 { return g.log.head.RecoveryGeneration.GetNumber() }
func (g *Group) membership() *replicapb.Membership {
	return cmp.Or(g.memberKeeper.heldMembership, g.applied.Membership)
}
func (g *Group) logger() *slog.Logger { return g.host.m.Log().With("group", g.id) }
