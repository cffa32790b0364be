package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"tidewell.dev/homeport/internal/lab"

	"tidewell.dev/homeport/internal/core/raft/wal"
)

// pipeline takes a replica's proposals, barriers and messages through a turn: into the log, and out to its peers.
type pipeline struct {
	*Group

	wrote   uint64   // the sync that covers its last write
	acked   position // the last acknowledgement given: the leader's term, and an index
	touched bool

	inRound bool // it is among the host's proposing
}

// touch has the group take part in the next turn. The directory goes first, since the region's lease hangs on it.
func (pl *pipeline) touch() {
	switch h := pl.host; {
	case pl.touched:
	case pl.id == DirectoryGroup:
		h.touched = append([]*Group{pl.Group}, h.touched...)
	default:
		h.touched = append(h.touched, pl.Group)
	}
	pl.touched = true
	pl.host.turnSoon()
}

func (h *Host) turnSoon() {
	if !h.turnDue {
		h.turnDue = true
		h.m.Soon(func() {
			h.turnDue = false
			h.turn()
		})
	}
}

// turn does what Raft asks for all the touched groups together.
func (h *Host) turn() {
	if h.closed {
		return
	}
	lab.Add("turn#", 1)
	if h.checkpointsBehind() {
		lab.Add("behind#", 1)
	}
	for i := 0; i < len(h.touched); i++ { //nolint:intrange // collecting one group may touch another
		h.touched[i].pipeline.collect()
	}
	groups := h.touched
	h.touched, h.steppedBytes = make([]*Group, 0, len(groups)), 0
	for _, g := range groups {
		g.pipeline.touched = false
	}

	// The disk and the network start on their part before the state machines do theirs.
	h.syncer.start()
	for _, p := range h.peerList {
		p.flushWhenDue()
	}
	h.lumps.releaseIfDue()
	h.startApplying()
	h.startReadBacks()

	for _, g := range groups {
		g.pipeline.finishTurn()
	}
}

// collect takes Raft's output: it writes and sends, and queues what is to be applied.
func (pl *pipeline) collect() {
	if pl.node == nil {
		return
	}
	if pl.lead != nil {
		pl.submitBarriers()
	}
	if !pl.node.HasReady() {
		return
	}
	ready := pl.node.Ready()
	term := pl.term()
	pl.persist(ready)
	if ready.SoftState != nil || pl.term() != term || pl.elector.leaderReturned() {
		pl.elector.changeRole(pl.term() != term)
	}
	pl.confirmBarriers(ready.ReadStates)
	if pl.lead != nil {
		pl.lead.stopwatch.follow(pl.host, ready.Entries, pl.log.head.Commit)
	}

	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			pl.respondAfterSync(m.Responses)
		case raftpb.MsgStorageApply:
			pl.applier.committed = append(pl.applier.committed, m)
			pl.applier.applyInTime()
		default:
			pl.send(m)
		}
	}
}

func (pl *pipeline) persist(ready raft.Ready) {
	if hard := ready.HardState; hard != nil {
		pl.checker.noteVote(hard.GetTerm(), hard.GetVote())
		pl.log.head.Term, pl.log.head.Vote, pl.log.head.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	if !ready.MustSync {
		return // a commit index can be learned again
	}
	if len(ready.Entries) > 0 {
		pl.log.append(ready.Entries)
		pl.host.syncer.count(ready.Entries)
	}
	pl.log.saveHead()
	pl.wrote = pl.host.syncer.request()
}

func (pl *pipeline) respondAfterSync(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetType() == raftpb.MsgStorageAppendResp {
			// This only tells Raft that it can read the entries back. What counts toward a commit is
			// the acknowledgement that waits below. So a leader whose followers sync first need not
			// wait for its own disk.
			_ = pl.node.Step(m)
		} else {
			pl.host.syncer.hold(pl.Group, m)
		}
	}
}

// repeatsAck spots the answer to an append that only carried a commit index. No commit waits for it.
func (pl *pipeline) repeatsAck(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetIndex() == 0 || pl.lead != nil {
		return false
	}
	ack := position{m.GetTerm(), m.GetIndex()}
	repeated := ack == pl.acked
	pl.acked = ack
	return repeated
}

func (pl *pipeline) send(m *raftpb.Message) {
	to := pl.host.peers[m.GetTo()]
	if to == nil || !travels(m.GetType()) || pl.lead != nil && pl.replicator.unseeded(to.Name) {
		return
	}
	e := envelope{group: pl.id, recoveryGeneration: pl.recoveryGeneration(), suspectedLoss: pl.verifier.suspectedLoss, message: m}
	if m.GetType() == raftpb.MsgApp {
		e.restartID = pl.historian.historyAt(m.GetIndex())
		e.anchor = pl.historian.anchorOf(m.GetIndex())
	}
	if m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp {
		sound := pl.verifier.sound && pl.holder.serving()
		e.sound = sound && !pl.checker.silenced()
		e.wantsSnapshot, e.restartID = pl.holder.wantsSnapshot(), wal.LastRestartID(pl.applied.Lineage)
		m.Commit = new(pl.log.head.Commit) // tells the leader when it may fall silent
		if sound && e.suspectedLoss.term == 0 {
			// The voter that suspected it may have been erased before the leader heard. The Restart must not wait until this replica leads.
			e.suspectedLoss = pl.verifier.owed
		}
	}
	switch {
	case m.GetType() == raftpb.MsgApp && len(m.Entries) == 0, pl.repeatsAck(m):
		to.sendLater(e)
	case pl.replicator.canSpare(to, m):
		to.withhold(pl.Group, e)
	default:
		to.send(e)
	}
}

func (pl *pipeline) finishTurn() {
	if pl.node == nil {
		return
	}
	pl.verifier.checkSound()
	pl.proposeRestart()
	pl.proposeBranch()
	pl.publish()
	pl.finishBarriers()
	pl.elector.handOver()
	if pl.node != nil && pl.node.HasReady() {
		pl.touch()
	}
}
