package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// turnBytes bounds what one turn applies, so that pulses and messages are never long kept waiting.
const turnBytes = 512 << 10

// touch has the group take part in the next turn that has room. The directory goes first, since the
// region's lease hangs on it.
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
			h.turn(turnBytes)
		})
	}
}

// turn does what Raft asks for all the touched groups together, applying about budget bytes at most.
func (h *Host) turn(budget int) {
	if h.closed {
		return
	}
	var jobs []*applyJob
	taken := 0
	for ; taken < len(h.touched) && budget > 0; taken++ {
		if job := h.touched[taken].collect(); job != nil {
			jobs = append(jobs, job)
			budget -= job.bytes
		}
	}
	groups := h.touched[:taken:taken]
	h.touched = h.touched[taken:]
	for _, g := range groups {
		g.touched = false
	}

	// The disk and the network start on their part before the state machines do theirs.
	h.syncer.start()
	for _, p := range h.peerList {
		p.flushWhenDue()
	}
	h.apply(jobs)

	for _, g := range groups {
		g.finishTurn()
	}
	if len(h.touched) > 0 {
		h.turnSoon()
	}
}

// collect takes Raft's output: it writes and sends, and returns what is to be applied.
func (g *Group) collect() (job *applyJob) {
	if g.node == nil {
		return nil
	}
	if g.lead != nil {
		g.submitBarriers()
	}
	if !g.node.HasReady() {
		return nil
	}
	ready := g.node.Ready()
	term := g.term()
	g.persist(ready)
	if ready.SoftState != nil || g.term() != term {
		g.changeRole(g.term() != term)
	}
	g.confirmBarriers(ready.ReadStates)

	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			g.respondAfterSync(m.Responses)
		case raftpb.MsgStorageApply:
			job = newApplyJob(g, m)
		default:
			g.send(m)
		}
	}
	return job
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
	e := envelope{group: g.id, era: g.era(), doubt: g.doubt, message: m}
	if m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp {
		e.sound, e.mark = g.sound, lastMark(g.applied.Lineage)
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
	if g.log.damage != nil {
		g.wake()
	}
	if g.node != nil && g.node.HasReady() {
		g.touch()
	}
}
