package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// touch has the group take part in the next turn. The directory goes first, since the region's lease hangs on it.
func (g *Group) touch() {
	switch h := g.host; {
	case g.touched:
	case g.id == DirectoryGroup:
		h.touched = append([]*Group{g}, h.touched...)
	default:
		h.touched = append(h.touched, g)
	}
	g.touched = true
	g.host.turnSoon()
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
	for i := 0; i < len(h.touched); i++ { //nolint:intrange // collecting one group may touch another
		h.touched[i].collect()
	}
	groups := h.touched
	h.touched = nil
	for _, g := range groups {
		g.touched = false
	}

	// The disk and the network start on their part before the state machines do theirs.
	h.syncer.start()
	for _, p := range h.peerList {
		p.flushWhenDue()
	}
	h.startApplying()

	for _, g := range groups {
		g.finishTurn()
	}
}

// collect takes Raft's output: it writes and sends, and queues what is to be applied.
func (g *Group) collect() {
	if g.node == nil {
		return
	}
	if g.lead != nil {
		g.submitBarriers()
	}
	if !g.node.HasReady() {
		return
	}
	ready := g.node.Ready()
	term := g.term()
	g.persist(ready)
	if ready.SoftState != nil || g.term() != term {
		g.changeRole(g.term() != term)
	}
	g.confirmBarriers(ready.ReadStates)
	if g.lead != nil {
		g.lead.stopwatch.follow(g.host.m, ready.Entries, g.log.head.Commit)
	}

	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			g.respondAfterSync(m.Responses)
		case raftpb.MsgStorageApply:
			g.committed = append(g.committed, m)
			g.applySoon()
		default:
			g.send(m)
		}
	}
}

func (g *Group) persist(ready raft.Ready) {
	if hard := ready.HardState; hard != nil {
		g.log.head.Term, g.log.head.Vote, g.log.head.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	if !ready.MustSync {
		return // a commit index can be learned again
	}
	if len(ready.Entries) > 0 {
		g.log.append(ready.Entries)
		g.host.syncer.count(ready.Entries)
	}
	g.log.saveHead()
	g.wrote = g.host.syncer.request()
}

func (g *Group) respondAfterSync(responses []*raftpb.Message) {
	for _, m := range responses {
		switch {
		case m.GetType() == raftpb.MsgStorageAppendResp:
			// This only tells Raft that it can read the entries back. What counts toward a commit is
			// the acknowledgement that waits below. So a leader whose followers sync first need not
			// wait for its own disk.
			_ = g.node.Step(m)
		case !g.repeatsAck(m):
			g.host.syncer.hold(g, m)
		}
	}
}

// repeatsAck spots the answer to an append that only carried a commit index. It would tell the
// leader nothing.
func (g *Group) repeatsAck(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetIndex() == 0 || g.lead != nil {
		return false
	}
	ack := position{m.GetTerm(), m.GetIndex()}
	repeated := ack == g.acked
	g.acked = ack
	return repeated
}

func (g *Group) send(m *raftpb.Message) {
	to := g.host.peers[m.GetTo()]
	if to == nil || !travels(m.GetType()) || g.lead != nil && g.unseeded(to.name) {
		return
	}
	e := envelope{group: g.id, recoveryGeneration: g.recoveryGeneration(), suspectedLoss: g.suspectedLoss, message: m}
	if m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp {
		e.sound, e.wantsSnapshot, e.restartID = g.sound && g.serving(), g.wantsSnapshot(), lastRestartID(g.applied.Lineage)
		m.Commit = new(g.log.head.Commit) // tells the leader when it may fall silent
	}
	to.send(e)
}

func (g *Group) finishTurn() {
	if g.node == nil {
		return
	}
	g.checkSound()
	g.proposeRestart()
	g.proposeBranch()
	g.publish()
	g.finishBarriers()
	g.handOver()
	if g.node != nil && g.node.HasReady() {
		g.touch()
	}
}
