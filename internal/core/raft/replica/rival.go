package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// A Lossy Restart reports what the group lost before it. A rival history with a Restart of its own may have acknowledged
// writes later than that, so to erase it is a further loss, which needs a further Restart. Only the replica that is erased
// knows of it. So its log's head says that it is Forked, from before the first entry is dropped until that Restart is applied.

// noteFork must precede any erasure in favour of another replica's history. The report is nil if nothing is known of that.
//
// A Restart that is not known to be committed does not count. No write is proposed before it is applied, and the
// commit index is saved with every append, so the replica holds no write that came after it.
func (hs *historian) noteFork(winner *replicapb.Report) {
	if committed, _ := hs.lineage(); !hs.eraser.erasing && (winner == nil || !holdsRestartID(winner, lastRestartID(committed))) {
		hs.log.head.Forked = true
		hs.log.saveHead()
	}
}

// reportFork has a voter that is Forked suspect a loss until a Lossy Restart follows. The suspicion that it raised on comparing
// logs is not always enough: the others may commit a Restart of their own in that term, before they hear of it.
// And a replica that came back as a learner has compared no logs.
func (hs *historian) reportFork() {
	if !hs.log.head.Forked || hs.verifier.suspectedLoss.term > hs.applied.RestartTerm || !slices.Contains(hs.membership().GetVoters(), hs.host.name) {
		return
	}
	restartID := lastRestartID(hs.applied.Lineage)
	if hs.verifier.suspectedLoss.lossy && restartID != hs.verifier.suspectedRestartID {
		hs.log.head.Forked = false
		hs.log.saveHead()
		return
	}
	hs.verifier.suspectedLoss, hs.verifier.suspectedRestartID = suspectedLoss{term: hs.term() + 1, lossy: true}, restartID
	hs.verifier.owe(hs.verifier.suspectedLoss)
}

// forkIsListed is reportFork for a replica that has moved away, and so sends no Raft message. Its reports ask the leader for a Lossy
// Restart, and it stays until the leader's show one. Only such a Restart leaves a restart ID. But a leader that has been
// replaced may answer too, so an ID counts only if it follows the one that the request named.
func (hs *historian) forkIsListed(leader *replicapb.Report) bool {
	vf, restartID := &hs.verifier, lastRestartID(leader.Lineage)
	switch {
	case !hs.log.head.Forked:
	case vf.forkedSince == nil || !holdsRestartID(leader, *vf.forkedSince):
		vf.forkedSince = &restartID
	case *vf.forkedSince != restartID:
		vf.forkedSince, hs.log.head.Forked = nil, false
		hs.log.saveHead()
	}
	return !hs.log.head.Forked
}

// hearOfFork runs on the leader. It is not Leading from then until the Restart is applied, so it is asked for only one.
func (hs *historian) hearOfFork(r *replicapb.Report) {
	if r.ForkedSince != nil && hs.status.Leading && r.Echo == hs.verifier.nonce && *r.ForkedSince == lastRestartID(hs.applied.Lineage) {
		hs.verifier.owe(suspectedLoss{term: hs.term() + 1, lossy: true})
		hs.publish()
		hs.pipeline.touch()
	}
}
