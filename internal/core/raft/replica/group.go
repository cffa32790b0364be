package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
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
	wrote  uint64      // the sync that covers its last write
	acked  position    // the last acknowledgement given: the leader's term, and an index

	readBacks []*readBack // for followers, while it leads

	membershipSync uint64 // the sync that records that the membership is committed

	committed   []*raftpb.Message // Raft's requests to apply entries, until all their entries are applied
	listed      bool              // among the host's unapplied
	lastJobTook time.Duration
	jobBytes    int      // see SetJobBytes
	busySince   ticks    // zero unless a worker has the state machine. See busy.go.
	queued      []func() // for when none has

	sealed  checkpoint
	saved   uint64 // the index of the last checkpoint that is durable
	sorting bool

	holding
	heldMembership *replicapb.Membership // what Raft was started with, if the replica was held then
	promised       position              // see void.go
	repair         repair
	gapSearch      gapSearch
	rescue         rescue

	lostValues    atomic.Pointer[map[string]lostValue] // repair.lost, for readers
	troubledSince ticks
	merge         *merge
	reassembly    *reassembly
	holes         *Holes // as of the last Load

	currency
	comparison
	intact     bool // the watermark proved, as it opened, that it had forgotten nothing
	campaignAt ticks
	campaigns  int    // terms gone by without a leader
	invitedTo  uint64 // the term that a leader last handed over to it

	fitness    fitness
	returns    int // of leadership to the first of the placement. See backoff.
	returnedAt ticks

	incoming   *incoming
	seededIn   uint64 // the term whose leader sent this replica whole
	installing bool
	erasing    bool

	touched bool
	awake   bool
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

func (h *Host) openGroup(c storedReplica) *Group {
	g := &Group{host: h, id: c.log.id, log: c.log, applied: c.applied}
	g.keys, g.sealed, g.saved = h.store.Space(g.id.space()), checkpoint{g.applied, h.now}, g.applied.Index
	g.suspect()
	h.add(g)
	g.state = h.config.NewStateMachine(g)
	g.intact = c.intact
	if g.stateless = c.damage != nil; g.stateless {
		g.hold(c.damage)
	}
	g.loadLog(g.log.readAtStart(g.applied.Index))
	if g.abandoned() {
		g.held, g.stateless = errAbandoned, true
	} else {
		g.loaded(g.state.Load())
	}
	g.meetPeers()
	return g
}

// receive takes a Raft message from a peer.
func (g *Group) receive(from *peer, e envelope) {
	if e.recoveryGeneration > g.recoveryGeneration() {
		g.poll(from)
	}
	if g.node == nil || e.recoveryGeneration != g.recoveryGeneration() {
		return
	}
	m := e.message
	m.From, m.To = &from.id, new(raftID(g.host.name))
	// Only a voter's suspected loss concerns the group. A replica from a history that the group has lost may ask
	// for votes in a far later term, and since the leader never writes to it, nothing would settle that.
	if e.suspectedLoss.term != 0 && slices.Contains(g.membership().GetVoters(), from.name) {
		g.owe(e.suspectedLoss)
	}
	if (g.lead == nil || g.hearFollower(from, e)) && g.screen(from, m) {
		if m.GetType() == raftpb.MsgApp && m.GetTerm() >= g.term() {
			g.owe(e.suspectedLoss) // a leader's does too, though the membership that names it may be yet to arrive
		}
		g.step(m)
	}
}

// screen applies the rules that Raft lacks, and reports whether it should see the message.
func (g *Group) screen(from *peer, m *raftpb.Message) bool {
	if !raft.IsResponseMsg(m.GetType()) && g.mayBeRival(from.name) {
		g.pollAll() // to learn whether it is one, and which history the other voters have
		return false
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if from == g.leader && m.GetTerm() > g.term() {
			g.forgetLeader() // it would not be asking if it still led
		}
		g.checkLeader() // Raft refuses the vote while this replica knows a leader
		if (position{m.GetLogTerm(), m.GetIndex()}).before(g.bestLog) {
			return false
		}
	case raftpb.MsgTimeoutNow:
		if g.log.last().before(g.bestLog) {
			return false
		}
		g.invitedTo = m.GetTerm() + 1
		g.noteHandOver(from)
	case raftpb.MsgApp:
		if g.contradictsCommitted(m) {
			g.noteFork(g.answer(from.name))
			g.erase("its leader has another history")
			return false
		}
		g.withholdUncommitted(m)
		if len(m.Entries) > 0 && (g.host.syncer.full() || g.backlogged()) {
			return false
		}
	case raftpb.MsgHeartbeat:
		g.acked = position{} // the leader may have missed it
		if m.GetCommit() > g.log.last().index {
			m.Commit = nil // meant for a replica that has been erased since
		}
	}
	return true
}

// tend runs once a tick while the group is awake, and reports whether it should stay so.
func (g *Group) tend() bool {
	if g.erasing {
		return false
	}
	if g.log.hasGap() {
		g.fillGap()
		return true
	}
	g.tendIncoming()
	switch {
	case g.lead != nil:
		return g.tendLeadership()
	case g.unplaced() && g.log.last().index == 0 && len(g.log.head.Kept) == 0:
		g.eraseKeysToo("it is placed elsewhere")
		return false
	case g.leader != nil && !g.leader.up():
		g.forgetLeader()
	}
	if g.leader == nil || g.unplaced() {
		g.pollAll()
		g.maybeCampaign()
		return true
	}
	return g.incoming != nil
}

// publish tells the state machine and the host of any change in the replica's standing.
func (g *Group) publish() {
	s := Status{Ready: g.sound && g.serving() && !g.installing && !g.erasing, RaftTerm: g.term()}
	if g.leader != nil {
		s.Leader = g.leader.name
	} else if g.lead != nil {
		s.Leader = g.host.name
		s.Leading = s.Ready && g.applied.Term == g.term() && g.owed.term == 0
	}
	if s != g.status {
		g.status = s
		g.proveCurrent()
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
	return cmp.Or(g.heldMembership, g.applied.Membership)
}
func (g *Group) logger() *slog.Logger { return g.host.m.Log().With("group", g.id) }
