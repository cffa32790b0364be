package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// During a move, one replica holds the group and has no vote: the learner before it joins, and the old voter after it
// leaves. If every voter loses its disk just then, nobody can be elected, and the group cannot be founded afresh
// either, since that replica says that it exists. It has the only copy of the data, so it is not erased to make way. It
// makes itself a voter instead.
//
// Two such replicas may both do so, since neither need know of the other. Each then needs most of the same empty
// voters, so only one history is committed. The other is erased when it meets that, and the loss is reported.

// lastReplica reports whether this replica has a log and no vote, while the voters and the placement have nothing.
func (hs *historian) lastReplica() bool {
	membership, _ := hs.memberKeeper.committedMembership()
	if membership == nil || hs.placement == nil || hs.log.hasGap() || slices.Contains(membership.Voters, hs.host.name) {
		return false
	}
	for _, nodes := range [][]string{hs.verifier.picture().voters, hs.placement} {
		if present, enough := hs.verifier.quorumOf(nodes); !enough || slices.ContainsFunc(present, hs.hasLog) {
			return false
		}
	}
	return true
}

// hasLog reports whether another node has answered that its log is not empty.
func (hs *historian) hasLog(node string) bool { return hs.verifier.answer(node).GetLastIndex() != 0 }

// revive appends a membership of the placement and this replica, which like the founding one is committed as it is
// written. The voters then compare logs as after any loss of disks, and report one.
func (hs *historian) revive() {
	hs.logger().Warn("every voter has lost its replica; reviving the group from this one")
	hs.verifier.suspect()
	at := position{hs.term() + 1, hs.log.last().index + 1}
	hs.log.adoptTerm(at.term)
	hs.log.append([]*raftpb.Entry{membershipEntry(at, union(hs.placement, []string{hs.host.name}))})
	hs.log.head.Commit = at.index
	hs.log.saveHead()
	hs.publish()
}
