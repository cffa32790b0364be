package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// comparison is how far a replica has come in proving that its disk can be trusted.
type comparison struct {
	nonce        uint64
	suspectSince ticks
	reports      map[string]*replicapb.Report // the latest from each node
	nextPoll     ticks

	compared      bool
	outsider      bool          // it is suspect and no voter, so it waits to be sent whole
	vouched       bool          // another replica has gone on with it, on an operator's word
	unheard       []string      // the voters that it went on without
	bestLog       position      // the best log that any voter reported
	suspectedLoss suspectedLoss // its own
	sound         bool
	// suspectedRestartID is the group's last restart ID when the replica raised its suspected loss. See rival.go.
	suspectedRestartID uint32

	leftOutOf *replicapb.RecoveryGeneration // a later recovery generation that began without it

	owed suspectedLoss // its own, and all that other replicas have told it of
}

// suspectedLoss says that the group may have forgotten entries. It lasts until a Restart of at least its term
// is applied. The zero value is no suspected loss.
type suspectedLoss struct {
	term  uint64
	whole bool
	lossy bool
}

// suspect takes the replica out of Raft until it has compared logs.
func (g *Group) suspect() {
	g.stopRaft()
	g.comparison = comparison{nonce: g.host.m.Random() | 1, suspectSince: g.host.now, reports: map[string]*replicapb.Report{}}
	g.firstTime, g.promised = false, position{}
	g.seededIn, g.shown = 0, 0 // its floor will cover whatever it has shown
	g.currentUntil.Store(0)
	g.host.readyUntil.Store(0)
	g.wake()
}

// compare ends the replica's suspicion if it has heard enough. It runs again while the replica is below
// its floor with no leader, because the log that set the floor may itself have been lost since.
func (g *Group) compare() {
	if g.installing || g.compared && g.leader != nil {
		return
	}
	if g.leftOutOf != nil {
		g.judgeLeftOut()
		return
	}
	if g.lastReplica() {
		g.revive()
	}
	if g.compared && !g.log.last().before(g.bestLog) {
		g.eraseIfLeftOut()
		return
	}
	p := g.picture()
	if g.compared && g.waitsInVain(p.voters) {
		g.suspect()
		return
	}
	if len(p.voters) == 0 && g.found() {
		p = g.picture()
	}
	present, enough := g.quorumOf(p.voters)
	if !g.holdsRestartID(p.restartID) && g.log.last().index != 0 && (enough || p.running) {
		g.noteFork(p.main)
		g.eraseOutdated("the group has restarted since this disk was part of it")
		return
	}
	voter := slices.Contains(p.voters, g.host.name)
	if !g.compared {
		g.outsider = len(p.voters) > 0 && !voter
		g.publish()
	}
	// Voters that are all empty know no term of the group, so an old Restart would settle their suspected loss. They wait for revive.
	if !voter || !enough || g.log.last().index == 0 && !slices.ContainsFunc(present, g.hasLog) {
		return
	}
	if absent := without(p.voters, present...); len(absent) > 0 && !g.vouched && !g.canSpare(absent[0], p.voters) {
		g.beginRecoveryGeneration(present)
	}
	g.conclude(p, without(present, g.host.name))
}

// eraseIfLeftOut erases a replica that compared logs in good faith, if the group has since restarted
// with voters that never heard of it.
//
// Suppose that the group moved from c to d, and a, b and c are back on disks from before that. They go
// on among themselves. d has the longest log, so a and b would elect it, and it could commit nothing,
// since they hold a Restart that it lacks.
func (g *Group) eraseIfLeftOut() {
	if g.sound {
		return
	}
	if p := g.picture(); p.running && !g.holdsRestartID(p.restartID) && !slices.Contains(p.voters, g.host.name) {
		g.noteFork(p.main)
		g.erase("the group has restarted without it")
	}
}

// conclude takes on every promise that this replica might have made. A vote went to a candidate, which
// still has that term. An acknowledged entry came from a leader, and if it was committed then some
// other voter has it. So the highest term and the best log of all the others cover them all.
func (g *Group) conclude(p picture, others []string) {
	term, bestLog, sound := g.term(), g.log.last(), 0
	for _, node := range others {
		r := g.answer(node)
		term = max(term, r.Term)
		if last := lastOf(r); bestLog.before(last) && holdsRestartID(r, p.restartID) {
			bestLog = last
		}
		if r.Sound {
			sound++
		}
	}
	g.bestLog, g.unheard = bestLog, without(without(p.voters, g.host.name), others...)
	lossy := g.mayHaveLost(p.voters) || g.log.head.Forked
	doubtful := g.suspectedLoss.term == 0 && (sound < len(others) || sound == 0 || lossy)
	if g.compared && !doubtful {
		return
	}
	if doubtful {
		term++ // ends any leadership that could go on without a Restart
		if lossy && len(g.unheard) > 0 {
			term += g.unheardTerms(others)
		}
		g.suspectedLoss, g.suspectedRestartID = suspectedLoss{term: term, whole: sound == 0, lossy: lossy}, p.restartID
		g.owe(g.suspectedLoss)
	}
	g.logger().Debug("compared logs", "term", term, "floor", bestLog.index, "last", g.log.last().index, "doubt", doubtful)
	g.stopRaft()
	g.compared = true
	g.log.adoptTerm(term)
	g.startRaft()
	for _, node := range others {
		g.sendReport(g.host.want(node), false)
	}
}

// found creates the group, if every node of its placement has an empty replica and the same placement,
// and this is the first of them. Its first entry is the membership; the others get it as they would any.
func (g *Group) found() bool {
	present, enough := g.quorumOf(g.placement)
	if !enough || present[0] != g.host.name || g.log.last().index != 0 {
		return false
	}
	for _, node := range present[1:] {
		if r := g.answer(node); r.LastIndex != 0 || !slices.Equal(r.Placement, g.placement) {
			return false
		}
	}
	if g.abandoned() {
		g.eraseKeysToo("the group begins again from nothing")
		return false
	}
	g.logger().Debug("founding the group", "voters", g.placement)
	g.stopRaft() // it may have compared logs with a founder that was then wiped
	g.compared = false
	g.log.adoptTerm(1)
	g.log.append([]*raftpb.Entry{membershipEntry(position{1, foundingIndex}, g.placement)})
	g.log.head.Commit = foundingIndex
	g.log.saveHead()
	return true
}

// owe remembers a suspected loss, so that this replica commits a Restart if it comes to lead. Every Raft message
// carries its sender's suspected loss, so a leader learns of it with the votes that elect it.
func (g *Group) owe(d suspectedLoss) {
	if d.term > g.applied.RestartTerm {
		g.owed = suspectedLoss{term: max(g.owed.term, d.term), whole: g.owed.whole || d.whole, lossy: g.owed.lossy || d.lossy}
	}
}

func (g *Group) checkSound() {
	g.reportFork()
	if g.suspectedLoss.term <= g.applied.RestartTerm {
		g.suspectedLoss = suspectedLoss{}
	}
	if g.owed.term <= g.applied.RestartTerm {
		g.owed = suspectedLoss{}
	}
	if g.suspectedLoss.term == 0 && !(position{g.applied.Term, g.applied.Index}).before(g.bestLog) {
		g.sound = true
		g.noteCaughtUp()
	}
}
