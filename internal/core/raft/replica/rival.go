package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/machine"
)

// A Lossy Restart reports what the group lost before it. A rival history with a Restart of its own may have
// acknowledged writes later than that, so to erase it is a further loss, which needs a further Restart. Only the
// replica that is erased knows of it. So its log's head says that it is Forked, from before the first entry is dropped
// until that Restart is applied.
//
// None of that is needed for a Grantee.

// Grantee is a state machine that serves only while an authority outside its group grants that to its history. The
// authority retires one history before it grants the next, so a rival has acknowledged nothing since the winner's
// Restart took effect. Or else the winner is the retired one, and must begin a history anyway.
type Grantee interface {
	ServesOnlyUnderGrant()
}

// noteFork must precede any erasure in favour of another replica's history. The report is nil if nothing is known of
// that.
//
// A Restart that is not known to be committed does not count. No write is proposed before it is applied, and the
// commit index is saved with every append, so the replica holds no write that came after it.
func (hs *historian) noteFork(winner *replicapb.Report) {
	if hs.isOtherFounding(winner) {
		return
	}
	if committed, _ := hs.lineage(); !hs.eraser.erasing &&
		(winner == nil || !holdsRestartID(winner, wal.LastRestartID(committed))) {
		_, grantee := hs.state.(Grantee)
		hs.eraser.rival = true
		hs.log.head.Forked = hs.log.head.Forked || !grantee
		hs.log.saveHead()
	}
}

// HoldsNoShard reports whether the node has no replica, other than the directory's.
func (h *Host) HoldsNoShard() bool {
	return !slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.id != DirectoryGroup })
}

// isOtherFounding reports whether this replica is of a directory that sat on other machines than the winner's. A
// Restart would list nothing then, since a directory lists no losses. It would only make the winner wait to be
// confirmed, and so pass for a second founding itself. If the other region has dealt with this replica's directory, it
// takes the winner over in any case (lease/founding.go).
func (hs *historian) isOtherFounding(winner *replicapb.Report) bool {
	own, others := hs.membership().GetVoters(), winner.GetMembership().GetVoters()
	shared := len(own) + len(others) - len(union(own, others))
	return hs.id == DirectoryGroup && 2*shared < len(others) && !slices.Contains(others, hs.host.name)
}

// reportFork has a voter that is Forked suspect a loss until a Lossy Restart follows. The suspicion that it raised on
// comparing logs is not always enough: the others may commit a Restart of their own in that term, before they hear of
// it. And a replica that came back as a learner has compared no logs.
func (hs *historian) reportFork() {
	if !hs.log.head.Forked || hs.verifier.suspectedLoss.term > hs.applied.RestartTerm ||
		!slices.Contains(hs.membership().GetVoters(), hs.host.name) {
		return
	}
	restartID := wal.LastRestartID(hs.applied.Lineage)
	if hs.verifier.suspectedLoss.lossy && restartID != hs.verifier.suspectedRestartID {
		hs.log.head.Forked = false
		hs.log.saveHead()
		return
	}
	hs.verifier.suspectedLoss = suspectedLoss{term: hs.term() + 1, lossy: true}
	hs.verifier.suspectedRestartID = restartID
	hs.verifier.owe(hs.verifier.suspectedLoss)
}

// forkIsListed is reportFork for a replica that has moved away, and so sends no Raft message. Its reports ask the
// leader for a Lossy Restart, and it stays until the leader's show one. Only such a Restart leaves a restart ID. But a
// leader that has been replaced may answer too, so an ID counts only if it follows the one that the request named. And
// that must be the last there was when the fork was noted, so it is taken only from a leader that is known to have led
// since.
func (hs *historian) forkIsListed(leader *replicapb.Report) bool {
	vf, restartID := &hs.verifier, wal.LastRestartID(leader.Lineage)
	switch {
	case !hs.log.head.Forked:
	case vf.forkedSince == nil || !holdsRestartID(leader, *vf.forkedSince):
		if !leader.MayBeReplaced {
			vf.forkedSince = &restartID
		}
	case *vf.forkedSince != restartID:
		vf.forkedSince, hs.log.head.Forked = nil, false
		hs.log.saveHead()
	}
	return !hs.log.head.Forked
}

// heardFork is when a leader first had a report of a fork under a nonce.
type heardFork struct {
	nonce uint64
	at    machine.Instant
}

// ledSinceFork reports whether a roll call has shown that this replica had no successor when it heard of a node's fork.
func (hs *historian) ledSinceFork(node string) bool {
	if hs.lead == nil {
		return false
	}
	heard, ok := hs.lead.forks[node]
	return ok && heard.nonce == hs.verifier.reports[node].GetNonce() && hs.LedAt() >= heard.at
}

// hearOfFork runs on the leader. It is not Leading from then until the Restart is applied, so it is asked for only one.
func (hs *historian) hearOfFork(node string, r *replicapb.Report) {
	if r.Forked && hs.lead != nil && !hs.ledSinceFork(node) {
		if hs.lead.forks[node].nonce != r.Nonce {
			hs.lead.forks[node] = heardFork{r.Nonce, hs.host.m.Now()}
		}
		hs.host.CallRoll()
	}
	if r.ForkedSince != nil && r.Echo == hs.verifier.nonce && *r.ForkedSince == wal.LastRestartID(hs.applied.Lineage) {
		hs.BeginHistory()
	}
}
