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
