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
	lingering     bool          // it waits on for a voter that it could spare (absent.go)
	hurried       bool          // a voter was silent when an operator last ended such waits
	outsider      bool          // it is suspect and no voter, so it waits to be sent whole
	vouched       bool          // another replica has gone on with it, on an operator's word
	renamed       bool          // it had compared logs, and does so again only because it has heard of a later disk (disk_id.go)
	unheard       []string      // the voters that it went on without
	bestLog       position      // the best log that any voter reported
	suspectedLoss suspectedLoss // its own
	sound         bool
	// holdsOut says that it has not given way to its group, and so may have the only copy of some writes (lineage.go).
	holdsOut bool
	// suspectedRestartID is the group's last restart ID when the replica began to suspect a loss. See rival.go.
	suspectedRestartID uint64

	leftOutOf *replicapb.RecoveryGeneration // a later recovery generation that began without it

	owed suspectedLoss // its own, and all that other replicas have told it of
}

// suspectedLoss says that the group may have forgotten entries. It lasts until a Restart of at least its term
// is applied. The zero value means that no loss is suspected.
type suspectedLoss struct {
	term  uint64
	whole bool
	lossy bool
	// presumed is as in a Restart.
	presumed bool
}

// join returns a suspicion that covers both.
func (a suspectedLoss) join(b suspectedLoss) suspectedLoss {
	both := suspectedLoss{term: max(a.term, b.term), whole: a.whole || b.whole, lossy: a.lossy || b.lossy}
	both.presumed = both.lossy && a.presumed == a.lossy && b.presumed == b.lossy
	return both
}

// verifier compares a replica with the others after it opens, since its disk may be old or empty.
type verifier struct {
	*Group

	comparison
	intact bool // the watermark proved, as it opened, that it had forgotten nothing
	// vouchedUntil is when the last word for the disks that named its history ends.
	vouchedUntil ticks
	// founded says that the replica wrote the group's first entry, and has since neither led nor had a leader's report.
	founded bool
	// forkedSince is what the replica's reports say of its fork, if it has moved away. See rival.go.
	forkedSince *uint64
}

// suspect takes the replica out of Raft until it has compared logs.
func (vf *verifier) suspect() {
	vf.stopRaft()
	vf.comparison = comparison{nonce: vf.host.m.Random() | 1, suspectSince: vf.host.now, reports: map[string]*replicapb.Report{}}
	vf.holder.firstTime, vf.holder.promised = false, position{}
	vf.snapshotter.seededIn, vf.holder.shown = 0, 0 // its best log will cover whatever it has shown
	vf.prover.currentUntil.Store(0)
	vf.host.readyUntil.Store(0)
	vf.wake()
}

// compare ends the replica's suspicion if it has heard enough. It runs again while the replica is below
// the best log with no leader, because that log may itself have been lost since.
func (vf *verifier) compare() {
	if vf.snapshotter.installing || vf.compared && vf.leader != nil {
		return
	}
	vf.lingering = vf.shouldLinger() // asked once, since what follows must have one answer
	if vf.leftOutOf != nil {
		vf.historian.judgeLeftOut()
		return
	}
	if vf.historian.lastReplica() {
		vf.historian.revive()
	}
	vf.memberKeeper.presumeRemoval()
	if vf.compared && !vf.log.last().before(vf.bestLog) {
		vf.eraseIfLeftOut()
		return
	}
	p := vf.picture()
	if vf.compared && vf.waitsInVain(p.voters) {
		vf.suspect()
		return
	}
	if len(p.voters) == 0 && vf.found() {
		p = vf.picture()
	}
	present, enough := vf.quorumOf(p.voters)
	if !vf.historian.holdsRestartID(p.restartID) && vf.log.last().index != 0 && (enough || p.running && !vf.renamed) {
		if vf.historian.awaitsDirectory(p.main) {
			vf.holdsOut = true
			return
		}
		vf.historian.noteFork(p.main)
		vf.eraser.eraseOutdated("the group has restarted since this disk was part of it")
		return
	}
	vf.holdsOut = false
	voter := slices.Contains(p.voters, vf.host.name)
	if !vf.compared {
		vf.outsider = len(p.voters) > 0 && !voter
		vf.publish()
	}
	// Voters that are all empty know no term of the group, so an old Restart would settle their suspected loss. They wait for revive.
	if !voter || !enough || vf.log.last().index == 0 && !slices.ContainsFunc(present, vf.historian.hasLog) {
		return
	}
	if vf.awaitsOtherSites(p.voters) {
		return
	}
	// Those present are a majority by the informant's membership, so Raft must count votes by the same one. If the
	// informant is no voter, a recovery generation leaves it out, and its report then counts for nothing.
	if vf.node == nil {
		vf.log.head.Commit = vf.memberKeeper.commitShownBy(p.informant)
	}
	if absent := without(p.voters, present...); len(absent) > 0 && !vf.vouched && !vf.canSpare(absent[0], p.voters) {
		if vf.cannotElect(p, present) {
			return
		}
		vf.historian.beginRecoveryGeneration(present)
	}
	vf.conclude(p, without(present, vf.host.name))
}

// eraseIfLeftOut erases a replica that compared logs in good faith, if the group has since restarted
// with voters that never heard of it.
//
// Suppose that the group moved from c to d, and a, b and c are back on disks from before that. They go
// on among themselves. d has the longest log, so a and b would elect it, and it could commit nothing,
// since they hold a Restart that it lacks.
func (vf *verifier) eraseIfLeftOut() {
	if vf.sound {
		return
	}
	if p := vf.picture(); p.running && !vf.historian.holdsRestartID(p.restartID) && !slices.Contains(p.voters, vf.host.name) {
		vf.historian.noteFork(p.main)
		vf.eraser.erase("the group has restarted without it")
	}
}

// conclude takes on every promise that this replica might have made. A vote went to a candidate, which
// still has that term. An acknowledged entry came from a leader, and if it was committed then some
// other voter has it. So the highest term and the best log of all the others cover them all.
func (vf *verifier) conclude(p picture, others []string) {
	term, bestLog, sound := vf.term(), vf.log.last(), 0
	for _, node := range others {
		r := vf.answer(node)
		term = max(term, r.Term)
		if last := lastOf(r); bestLog.before(last) && holdsRestartID(r, p.restartID) {
			bestLog = last
		}
		if r.Sound {
			sound++
		}
	}
	vf.bestLog, vf.unheard = bestLog, without(without(p.voters, vf.host.name), others...)
	maybeFormer := vf.mayHaveHadSuccessor(p.voters)
	lossy := vf.mayHaveLost(p.voters) || vf.log.head.Forked || maybeFormer && !vf.successorsAreRecorded()
	suspectsLoss := vf.suspectedLoss.term == 0 && (sound < len(others) || sound == 0 || lossy || maybeFormer)
	// The best log may have gone with its disk since the last comparison, which still ruled a loss out.
	suspectsLoss = suspectsLoss || lossy && !vf.suspectedLoss.lossy
	if vf.compared && !suspectsLoss {
		return
	}
	if suspectsLoss {
		term++ // ends any leadership that could go on without a Restart
		if lossy && len(vf.unheard) > 0 {
			term += vf.unheardTerms(others)
		}
		vf.suspectedLoss, vf.suspectedRestartID = suspectedLoss{term: term, whole: sound == 0, lossy: lossy}, p.restartID
		vf.suspectedLoss.presumed = lossy && vf.presumedWhole(p.voters)
		vf.owe(vf.suspectedLoss)
	}
	vf.logger().Debug("compared logs", "term", term, "best", bestLog.index, "last", vf.log.last().index, "suspects_loss", suspectsLoss)
	vf.stopRaft()
	vf.compared, vf.renamed = true, false
	vf.log.adoptTerm(term)
	vf.startRaft()
	for _, node := range others {
		vf.sendReport(vf.host.want(node), false)
	}
}

// found creates the group, if every node of its placement has an empty replica and the same placement,
// and this is the first of them. Its first entry is the membership; the others get it as they would any.
func (vf *verifier) found() bool {
	present, enough := vf.quorumOf(vf.placement)
	if !enough || present[0] != vf.host.name || vf.log.last().index != 0 {
		return false
	}
	for _, node := range present[1:] {
		if r := vf.answer(node); r.LastIndex != 0 || !slices.Equal(r.Placement, vf.placement) {
			return false
		}
	}
	if vf.eraser.abandoned() {
		vf.eraser.eraseKeysToo("the group begins again from nothing", nil)
		return false
	}
	vf.logger().Debug("founding the group", "voters", vf.placement)
	vf.stopRaft() // it may have compared logs with a founder that was then wiped
	vf.compared = false
	vf.log.adoptTerm(1)
	vf.log.append([]*raftpb.Entry{membershipEntry(position{1, foundingIndex}, vf.placement)})
	vf.log.head.Commit = foundingIndex
	vf.founded = true
	vf.log.saveHead()
	return true
}

// owe remembers a suspected loss, so that this replica commits a Restart if it comes to lead. Every Raft message
// carries its sender's suspected loss, so a leader learns of it with the votes that elect it.
func (vf *verifier) owe(d suspectedLoss) {
	if d.term > vf.applied.RestartTerm {
		vf.owed = vf.owed.join(d)
	}
}

func (vf *verifier) checkSound() {
	vf.historian.reportFork()
	if vf.suspectedLoss.term <= vf.applied.RestartTerm {
		vf.suspectedLoss = suspectedLoss{}
	}
	if vf.owed.term <= vf.applied.RestartTerm {
		vf.owed = suspectedLoss{}
	}
	if vf.suspectedLoss.term == 0 && !(position{vf.applied.Term, vf.applied.Index}).before(vf.bestLog) {
		vf.sound = true
		vf.noteCaughtUp()
	}
}
