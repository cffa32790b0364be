package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

const heartbeatEvery = 2 // ticks, while some follower lacks something

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	began     machine.Instant
	followers map[string]*follower
	// reached is, by node, the entry after which the log is kept for it. It outlasts the node's restart. See retain.go.
	reached   map[string]uint64
	restarted bool // it has proposed a Restart
	branched  bool // it has proposed a Branch, or needs none

	proposals []byte // this round's, as one entry's data
	unapplied int    // bytes
	stopwatch stopwatch
	barriers  []barrier
	rounds    uint64

	// restartID is the commit index of the tick before last. A follower that has it is caught up.
	restartID, nextRestartID uint64

	// waitingSince is since when the commit index has stood at waitingAt, short of the log's end, or zero.
	waitingSince machine.Instant
	waitingAt    uint64

	successor  *peer // to whom it is handing over
	handOverBy ticks
	handOverAt ticks                    // no sooner, after a failure
	failures   int                      // of handovers, in a row
	claims     map[string]standingClaim // by follower
}

// follower is what a leader knows of another replica, beside Raft's progress.
type follower struct {
	commit   uint64
	sound    bool
	seeded   bool // this leader sent it whole
	outgoing *outgoing
	offerAt  ticks
	// wantsSnapshot says that it is held, and that its log is of no use to it.
	wantsSnapshot bool
	// sentWhole says that the last chunk of a snapshot has gone, and no word has come that it was installed.
	sentWhole bool
	// askedAt is when the latest roll call that it answered was made, and followedAt the latest that it answered as a follower.
	askedAt, followedAt machine.Instant
}

func (g *Group) beginLeadership() {
	g.logger().Debug("leading", "term", g.term())
	last := g.log.last().index
	g.lead = &leadership{began: g.host.m.Now(), followers: map[string]*follower{}, restartID: last, nextRestartID: last, reached: map[string]uint64{}}
	for _, node := range g.others() {
		g.lead.reached[node] = g.log.head.Commit // a guess, which is right for a leader that has just stopped
	}
	g.lead.branched = g.invitedTo == g.term() // it has its predecessor's whole log
}

func (g *Group) endLeadership() {
	if g.lead != nil {
		g.failBarriers()
		g.endOutgoing()
		g.lead, g.readBacks = nil, nil
	}
}

// stepDown uses Raft's own check of its quorum: the first forgets who was heard from, and the
// second finds nobody.
func (g *Group) stepDown(why string) {
	g.logger().Info("stepping down", "because", why)
	for range 2 {
		g.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// yieldToTerm ends this leadership as an answer from a later term would.
func (g *Group) yieldToTerm(term uint64) {
	g.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raftID(g.host.name)), Term: &term})
}

func (g *Group) follower(node string) *follower {
	f := g.lead.followers[node]
	if f == nil {
		f = &follower{}
		g.lead.followers[node] = f
	}
	return f
}

// others lists the members but for this replica.
func (g *Group) others() []string {
	return without(union(g.membership().GetVoters(), g.membership().GetLearners()), g.host.name)
}

func (g *Group) progress(node string) (found tracker.Progress) {
	want := raftID(node)
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == want {
			found = p
		}
	})
	return found
}

// unseeded reports whether the node is a learner that this leader has yet to send whole. No Raft
// message passes between the two until then.
func (g *Group) unseeded(node string) bool {
	return slices.Contains(g.membership().GetLearners(), node) && !g.follower(node).seeded
}

// hearFollower notes what a message says of its sender, and reports whether Raft should see it.
func (g *Group) hearFollower(from *peer, e envelope) bool {
	switch m := e.message; m.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if g.unseeded(from.name) {
			return false
		}
		if m.GetTerm() != g.term() {
			return true
		}
		if !g.holdsRestartID(e.restartID) {
			g.ask(from) // it erases itself on a report that echoes its nonce, which its answer will give
			return false
		}
		if m.GetReject() && m.GetRejectHint() < g.progress(from.name).Match {
			g.resetProgress(from.name)
		}
		f := g.follower(from.name)
		f.commit, f.sound, f.wantsSnapshot = m.GetCommit(), e.sound, e.wantsSnapshot
		return m.GetIndex() <= g.log.last().index
	case raftpb.MsgPreVote:
		g.remind(from.name)
	}
	return true
}

func (g *Group) hearReport(from *peer, r *replicapb.Report) {
	if f := g.follower(from.name); r.Suspect && (f.commit != 0 || f.seeded) {
		g.resetFollower(from.name)
	}
	g.remind(from.name)
}

// remind sees to it that a replica that knows no leader gets a heartbeat.
func (g *Group) remind(node string) {
	g.follower(node).commit = 0
	g.wake()
}

func (g *Group) followerChanged(p *peer) {
	if !p.up() {
		g.node.ReportUnreachable(p.id)
		g.abortOutgoing(g.follower(p.name))
	}
	g.remind(p.name)
}

// resetFollower forgets all that a replica has said, since it may have forgotten it too.
func (g *Group) resetFollower(node string) {
	g.abortOutgoing(g.follower(node))
	delete(g.lead.followers, node)
	g.resetProgress(node)
}

// resetProgress has Raft find the end of a follower's log anew. Raft never lowers what a follower has
// matched, but it starts afresh with a member that is removed and added again. A voter that holds
// nothing stands in meanwhile, so that no quorum is ever smaller. The members are the same after as
// before, so the change is this replica's alone and needs no entry.
func (g *Group) resetProgress(node string) {
	if add, member := changeFor(g.membership(), node); member {
		if len(g.log.slots) == 0 {
			_ = g.node.Propose(nil) // Raft probes with the last entry
		}
		g.changeMember(nobody, raftpb.ConfChangeAddNode)
		g.changeMember(raftID(node), raftpb.ConfChangeRemoveNode)
		g.changeMember(raftID(node), add)
		g.changeMember(nobody, raftpb.ConfChangeRemoveNode)
		g.touch()
		g.wake()
	}
}

// tendLeadership reports whether anything is left to do.
func (g *Group) tendLeadership() bool {
	switch {
	case !g.quorumUp():
		g.stepDown("the other voters are out of reach")
		return true
	case g.deserted():
		g.stepDown("the other voters do not follow it")
		return true
	case g.staleReplica():
		g.stepDown("the group has moved away from all these voters")
		return true
	}
	l := g.lead
	l.restartID, l.nextRestartID = l.nextRestartID, g.log.head.Commit
	lacking := len(l.barriers) > 0
	for _, node := range g.others() {
		if g.host.Up(node) {
			f, p := g.follower(node), g.progress(node)
			g.tendOutgoing(node, f, p)
			lacking = lacking || p.Match < g.log.last().index || f.commit < g.log.head.Commit || !f.sound
		}
	}
	// Heartbeats are what repairs lost messages: an answer to one makes Raft send again.
	if lacking && g.host.now%heartbeatEvery == 0 {
		g.node.Tick()
		g.touch()
	}
	if !lacking {
		g.readBacks = nil
	}
	if !g.status.Leading {
		g.yieldToSource()
		return true
	}
	handing := g.tendHandOver()
	changing := l.successor == nil && g.reconcile()
	return lacking || handing || changing
}

func (g *Group) caughtUp(node string) bool {
	return node == g.host.name || g.host.Up(node) && g.follower(node).sound && g.progress(node).Match >= g.lead.restartID
}

func (g *Group) settled() bool {
	if g.lead == nil || !g.status.Leading || !g.asPlaced() || g.membershipSync > g.host.syncer.durable {
		return false
	}
	return !slices.ContainsFunc(g.placement, func(node string) bool { return !g.caughtUp(node) || !g.knownCurrent(node) })
}
