package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// A new membership takes effect at each replica when that replica learns that it is committed. If the
// leader is lost just then, the replicas disagree about who votes. Raft stays safe, but it may elect
// nobody: a replica that does not think itself a voter never campaigns, and if its log is the longest
// it refuses its vote to all who do. The rules in this file keep that from happening.

// withholdUncommitted cuts an append down to its committed entries, unless this replica knows that it is a voter.
//
// Suppose that a and b are adding c. a sends c the promotion and one more entry, and loses power before
// it has synced that entry. Now c has the longest log, so nobody else can be elected, and c does not know
// that it may stand. With this rule a newcomer's log has only what a quorum of the voters has too.
func (mk *memberKeeper) withholdUncommitted(m *raftpb.Message) {
	if membership, _ := mk.committedMembership(); !slices.Contains(membership.GetVoters(), mk.host.name) {
		committed := m.GetCommit() - min(m.GetCommit(), m.GetIndex())
		m.Entries = m.Entries[:min(uint64(len(m.Entries)), committed)]
	}
}

// learnMembership commits a membership in this replica's log, if a report shows that another replica has.
//
// Suppose that a removes c from {a, b, c, d}, and dies when only c has heard of the commit. c no longer
// campaigns. b and d believe that they need three votes of four, and c refuses if its log is longer.
// Once they know what c knows, they need only each other.
//
// The log itself can show it too, since a leader proposes a membership only once the last is committed. That matters if
// every replica has lost its note of the commit, and the longest log is that of a newcomer which does not know that it
// may stand.
func (mk *memberKeeper) learnMembership(r *replicapb.Report) {
	if mk.node == nil || mk.leader != nil || mk.lead != nil {
		return
	}
	commit := mk.commitShownBy(r)
	if memberships := mk.log.memberships; len(memberships) > 1 {
		commit = max(commit, memberships[len(memberships)-2].Index)
	}
	// A replica that is held applies no membership. It may yet have taken the longest log, and then it must stand.
	committed, _ := mk.committedMembership()
	unapplied := mk.holder.held != nil && committed.GetIndex() > mk.membership().GetIndex()
	if commit > mk.log.head.Commit || unapplied { // Raft takes either only from a leader, or from the disk as it starts.
		mk.stopRaft()
		mk.log.head.Commit = commit
		mk.startRaft()
	}
}

// commitShownBy returns the commit index, raised to a report's membership if that very entry is in this log.
// The other replica need not have compared logs. One that knows of its own removal never does.
func (mk *memberKeeper) commitShownBy(r *replicapb.Report) uint64 {
	same := func(own *replicapb.Membership) bool { return proto.Equal(own, r.Membership) }
	if !slices.ContainsFunc(mk.log.memberships, same) || !mk.sharesHistory(r) {
		return mk.log.head.Commit
	}
	return max(mk.log.head.Commit, r.Membership.Index)
}

// presumeRemoval commits a removal that is in this replica's log, on an operator's word, if just half of the voters
// are up and all of those stay.
//
// Suppose that c dies too, in the example above. b and d are a majority once the entry is committed, and nobody is left
// to say that it is. If their disks are current, the best of their logs has all that is committed, and a later leader
// would have needed the vote of one. So a and c cannot do the same with another removal. If a disk may be old, the group
// reports a loss, as it would had they heard of the commit.
func (mk *memberKeeper) presumeRemoval() {
	membership, pending := mk.committedMembership()
	last := mk.log.last()
	if len(pending) != 1 || !mk.Vouched() || mk.lead != nil || mk.log.hasGap() || mk.term() > last.term {
		return
	}
	down := slices.DeleteFunc(without(membership.GetVoters(), mk.host.name), mk.host.runs)
	up, removed := without(membership.GetVoters(), down...), without(membership.GetVoters(), pending[0].Voters...)
	if len(up) != len(down) || !slices.Contains(up, mk.host.name) || len(removed) != 1 || !slices.Contains(down, removed[0]) {
		return
	}
	for _, node := range without(up, mk.host.name) {
		r := mk.verifier.answer(node)
		alike := r.GetMembership() != nil && mk.sharesHistory(r)
		if !alike || r.Term > last.term || last.before(lastOf(r)) {
			return
		}
	}
	mk.logger().Warn("taking a voter's removal to be committed, as vouched for", "voter", removed[0])
	mk.verifier.suspect()
	mk.log.head.Commit = pending[0].Index
	mk.log.saveHead()
	mk.publish()
}

// sharesHistory reports whether the positions up to another replica's membership mean the same entries to it as to this
// one. The other may know of the commit of a Restart that this one only has in its log.
func (mk *memberKeeper) sharesHistory(r *replicapb.Report) bool {
	mine := mk.History()
	for _, restart := range mk.log.restarts {
		if restart.index <= r.Membership.Index {
			mine = restart.restartID
		}
	}
	return r.RecoveryGeneration.GetNumber() == mk.recoveryGeneration() &&
		mk.historian.holdsRestartID(wal.LastRestartID(r.Lineage)) && (mine == 0 || slices.Contains(r.Lineage, mine))
}

// membershipAnnounced reports whether this replica leads, and most voters know that its membership is committed.
//
// Until then a replica that has been removed must stay. In the example above, had c erased itself
// on a's word, b and d would have had neither its vote nor its news.
func (mk *memberKeeper) membershipAnnounced() bool {
	if mk.lead == nil {
		return false
	}
	membership, _ := mk.committedMembership()
	unaware := slices.DeleteFunc(without(membership.GetVoters(), mk.host.name), func(node string) bool {
		return mk.replicator.follower(node).commit >= membership.GetIndex()
	})
	return 2*len(unaware) < len(membership.GetVoters())
}

// voterUninformed reports whether some voter's log may lack this leader's membership. A replica that has been removed
// then answers nobody, but keeps its log, or else one old disk could lose writes:
//
//  1. b is away while the group moves from {a, b, c} to {a, b, d}. c erases itself. a and d acknowledge a write.
//  2. All lose power, and a comes back on a disk from before the move.
//  3. a and b ask every voter that they know of. None tells of d, so they go on without it.
func (mk *memberKeeper) voterUninformed() bool {
	membership, _ := mk.committedMembership()
	return slices.ContainsFunc(without(membership.GetVoters(), mk.host.name), func(node string) bool {
		return mk.replicator.progress(node).Match < membership.GetIndex()
	})
}
