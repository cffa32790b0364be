package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// During a move, one replica holds the group and has no vote: the learner before it joins, and the old voter after it leaves.
// If every voter loses its disk just then, nobody can be elected, and the group cannot be founded afresh either, since that
// replica says that it exists. It has the only replica, so it is not erased to make way. It makes itself a voter instead.
//
// Two such replicas may both do so, since neither need know of the other. Each then needs most of the same empty voters,
// so only one history is committed. The other is erased when it meets that, and the loss is reported.

// lastReplica reports whether this replica has a log and no vote, while the voters and the placement have nothing.
func (g *Group) lastReplica() bool {
	membership, _ := g.committedMembership()
	if membership == nil || g.placement == nil || g.log.hasGap() || slices.Contains(membership.Voters, g.host.name) {
		return false
	}
	for _, nodes := range [][]string{g.picture().voters, g.placement} {
		if present, enough := g.quorumOf(nodes); !enough || slices.ContainsFunc(present, g.hasLog) {
			return false
		}
	}
	return true
}

// hasLog reports whether another node has answered that its log is not empty.
func (g *Group) hasLog(node string) bool { return g.answer(node).GetLastIndex() != 0 }

// revive appends a membership of the placement and this replica, which like the founding one is committed as it is written.
// The voters then compare logs as after any loss of disks, and report one.
func (g *Group) revive() {
	g.logger().Warn("every voter has lost its replica; reviving the group from this one")
	g.suspect()
	at := position{g.term() + 1, g.log.last().index + 1}
	g.log.adoptTerm(at.term)
	g.log.append([]*raftpb.Entry{membershipEntry(at, union(g.placement, []string{g.host.name}))})
	g.log.head.Commit = at.index
	g.log.saveHead()
	g.publish()
}
