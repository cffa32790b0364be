package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

const heartbeatEvery = 2 // ticks, while some follower is overdue

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	began     machine.Instant
	followers map[string]*follower
	// reached is, by node, the entry after which the log is kept for it. It outlasts the node's restart. See retain.go.
	reached   map[string]uint64
	restarted bool // it has proposed a Restart
	branched  bool // it has proposed a Branch, or needs none
	// forks has, by node, when it first heard that a replica which has moved away is Forked. See rival.go.
	forks map[string]heardFork

	proposals []byte          // this round's, as one entry's data
	need      Need            // of those
	toBeMade  int             // the documents, in bytes, that those and the noticed ones before them may yet make
	hurriedAt machine.Instant // when an ordinary proposal last joined a round
	unapplied int             // bytes
	stopwatch stopwatch
	barriers  []barrier
	rounds    uint64

	// recentCommit is the commit index of the tick before last. A follower that has it is caught up.
	recentCommit, nextRecentCommit uint64
	// recentEnd is the log's last index at that tick.
	recentEnd, nextRecentEnd uint64
	// pair is the two followers, if at the last tick either could have done without the other. See standby.go.
	pair [2]*peer

	// waitingSince is since when the commit index has stood at waitingAt, short of the log's end, or zero.
	waitingSince machine.Instant
	waitingAt    uint64

	comparisons comparisons

	successor  *peer // to whom it is handing over
	invited    bool  // Raft has been told of the successor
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
	// wantsSnapshot says that the log is of no use to it: it is held, or has no room for the next entries.
	wantsSnapshot bool
	// sentWhole says that the last chunk of a snapshot has gone, and no word has come that it was installed.
	sentWhole bool
	// followed is the latest roll that it answered as a follower, or nil. askedAt is when the latest roll call was made
	// that it answered otherwise.
	followed *roll
	askedAt  machine.Instant
}

// replicator looks after a leader's followers. What lasts for only one term is in leadership.
type replicator struct {
	*Group

	readBacks       []*readBack // for followers, while it leads
	keepRecentUntil ticks       // or zero. See keepsRecent.

	// otherMembers is what others last returned, and othersOf the membership that it was made from.
	otherMembers []string
	othersOf     *replicapb.Membership
}

func (rep *replicator) beginLeadership() {
	rep.logger().Debug("leading", "term", rep.term())
	last := rep.log.last().index
	rep.lead = &leadership{
		began: rep.host.m.Now(), followers: map[string]*follower{}, recentCommit: last, nextRecentCommit: last,
		reached: map[string]uint64{},
	}
	rep.checker.beginLeading()
	rep.lead.forks = map[string]heardFork{}
	for _, node := range rep.others() {
		rep.lead.reached[node] = rep.log.head.Commit // a guess, which is right for a leader that has just stopped
	}
	rep.lead.branched = rep.elector.invitedTo == rep.term() // it has its predecessor's whole log
}

func (rep *replicator) endLeadership() {
	if rep.lead != nil {
		rep.pipeline.failBarriers()
		rep.checker.failComparisons()
		rep.snapshotter.endOutgoing()
		rep.expectMade(-rep.lead.toBeMade)
		rep.expectApplied(-rep.lead.unapplied)
		rep.lead, rep.readBacks = nil, nil
	}
}

// stepDown uses Raft's own check of its quorum: the first forgets who was heard from, and the
// second finds nobody.
func (rep *replicator) stepDown(why string) {
	rep.logger().Info("stepping down", "because", why)
	for range 2 {
		rep.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// yieldToTerm ends this leadership as an answer from a later term would.
func (rep *replicator) yieldToTerm(term uint64) {
	rep.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raftID(rep.host.name)), Term: &term})
}

func (rep *replicator) follower(node string) *follower {
	f := rep.lead.followers[node]
	if f == nil {
		f = &follower{}
		rep.lead.followers[node] = f
	}
	return f
}

// others lists the members but for this replica.
// The list must not be changed.
func (rep *replicator) others() []string {
	if m := rep.membership(); m != rep.othersOf {
		rep.othersOf, rep.otherMembers = m, slices.Clip(without(union(m.GetVoters(), m.GetLearners()), rep.host.name))
	}
	return rep.otherMembers
}

func (rep *replicator) progress(node string) (found tracker.Progress) {
	want := raftID(node)
	rep.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == want {
			found = p
		}
	})
	return found
}

// unseeded reports whether the node is a learner that this leader has yet to send whole. No Raft
// message passes between the two until then.
func (rep *replicator) unseeded(node string) bool {
	return slices.Contains(rep.membership().GetLearners(), node) && !rep.follower(node).seeded
}

// hearFollower notes what a message says of its sender, and reports whether Raft should see it.
func (rep *replicator) hearFollower(from *peer, e envelope) bool {
	switch m := e.message; m.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if rep.unseeded(from.Name) {
			return false
		}
		if m.GetTerm() != rep.term() {
			return true
		}
		if !rep.historian.holdsRestartID(e.restartID) {
			rep.verifier.ask(from) // it erases itself on a report that echoes its nonce, which its answer will give
			return false
		}
		if m.GetReject() && m.GetRejectHint() < rep.progress(from.Name).Match {
			rep.resetProgress(from.Name)
		}
		f := rep.follower(from.Name)
		f.commit = m.GetCommit()
		f.sound = e.sound
		f.wantsSnapshot = e.wantsSnapshot
		return m.GetIndex() <= rep.log.last().index
	case raftpb.MsgPreVote:
		rep.remind(from.Name)
	}
	return true
}

func (rep *replicator) hearReport(from *peer, r *replicapb.Report) {
	if f := rep.follower(from.Name); r.Suspect && (f.commit != 0 || f.seeded) {
		rep.resetFollower(from.Name)
	}
	rep.remind(from.Name)
}

// remind sees to it that a replica that knows no leader gets a heartbeat.
func (rep *replicator) remind(node string) {
	rep.follower(node).commit = 0
	rep.wake()
}

func (rep *replicator) followerChanged(p *peer) {
	if !p.Up() {
		rep.node.ReportUnreachable(p.id)
		rep.snapshotter.abortOutgoing(rep.follower(p.Name))
	}
	rep.remind(p.Name)
}

// resetFollower forgets all that a replica has said, since it may have forgotten it too.
func (rep *replicator) resetFollower(node string) {
	rep.snapshotter.abortOutgoing(rep.follower(node))
	delete(rep.lead.followers, node)
	rep.resetProgress(node)
}

// resetProgress has Raft find the end of a follower's log anew. Raft never lowers what a follower has
// matched, but it starts afresh with a member that is removed and added again. A voter that holds
// nothing stands in meanwhile, so that no quorum is ever smaller. The members are the same after as
// before, so the change is this replica's alone and needs no entry.
func (rep *replicator) resetProgress(node string) {
	if add, member := changeFor(rep.membership(), node); member {
		if len(rep.log.slots) == 0 {
			_ = rep.node.Propose(nil) // Raft probes with the last entry
		}
		rep.memberKeeper.changeMember(nobody, raftpb.ConfChangeAddNode)
		rep.memberKeeper.changeMember(raftID(node), raftpb.ConfChangeRemoveNode)
		rep.memberKeeper.changeMember(raftID(node), add)
		rep.memberKeeper.changeMember(nobody, raftpb.ConfChangeRemoveNode)
		rep.pipeline.touch()
		rep.wake()
	}
}

// tendLeadership reports whether anything is left to do.
func (rep *replicator) tendLeadership() bool {
	switch {
	case !rep.elector.quorumUp():
		rep.stepDown("the other voters are out of reach")
		return true
	case rep.deserted():
		rep.stepDown("the other voters do not follow it")
		return true
	case rep.memberKeeper.staleReplica():
		rep.stepDown("the group has moved away from all these voters")
		return true
	}
	l := rep.lead
	l.recentCommit, l.nextRecentCommit = l.nextRecentCommit, rep.log.head.Commit
	l.recentEnd, l.nextRecentEnd = l.nextRecentEnd, rep.log.last().index
	lacking, overdue := len(l.barriers) > 0, len(l.barriers) > 0
	others := rep.others()
	for _, node := range others {
		if rep.host.Up(node) {
			f, p := rep.follower(node), rep.progress(node)
			rep.snapshotter.tendOutgoing(node, f, p)
			lacking = lacking || p.Match < rep.log.last().index || f.commit < rep.log.head.Commit || !f.sound
			overdue = overdue || p.Match < l.recentEnd || f.commit < min(l.recentCommit, rep.log.head.Commit) || !f.sound
		}
	}
	rep.pairFollowers(others)
	if overdue {
		rep.stir()
	}
	// Heartbeats are what repairs lost messages: an answer to one makes Raft send again.
	if overdue && rep.host.now%heartbeatEvery == 0 {
		rep.node.Tick()
		rep.pipeline.touch()
	}
	if !lacking {
		rep.readBacks = nil
	}
	if !rep.status.Leading {
		rep.holder.yieldToSource()
		return true
	}
	handing := rep.elector.tendHandOver()
	changing := l.successor == nil && rep.memberKeeper.reconcile()
	return lacking || handing || changing
}

func (rep *replicator) caughtUp(node string) bool {
	return node == rep.host.name ||
		rep.host.Up(node) && rep.follower(node).sound && rep.progress(node).Match >= rep.lead.recentCommit
}

func (rep *replicator) settled() bool {
	if rep.lead == nil || !rep.status.Leading || !rep.memberKeeper.asPlaced() ||
		rep.memberKeeper.membershipSync > rep.host.syncer.durable {
		return false
	}
	return !slices.ContainsFunc(rep.placement, func(node string) bool {
		return !rep.caughtUp(node) || !rep.prover.knownCurrent(node)
	})
}
