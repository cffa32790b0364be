package replica

import (
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// nobody is a Raft ID that no node has. A vote for it is a vote used up.
const nobody = 1

// memberKeeper brings a group's members into line with its placement, one change at a time.
type memberKeeper struct {
	*Group

	membershipSync uint64                // the sync that records that the membership is committed
	heldMembership *replicapb.Membership // what Raft was started with, if the replica was held then
}

// raftID is a node's ID in every group. It avoids the values that Raft reserves.
func raftID(node string) uint64 { return xxh3.HashString(node)>>1 | 2 }

func raftIDs(nodes []string) (ids []uint64) {
	for _, node := range nodes {
		ids = append(ids, raftID(node))
	}
	return ids
}

// A change of members is an entry that holds the whole new membership. It is typed as one of Raft's own,
// so that Raft lets only one be under way and holds no election over one that is unapplied.
func membershipChange(r *replicapb.Membership) *raftpb.ConfChange {
	return &raftpb.ConfChange{Context: codec.Encode(r)}
}

// foundingIndex is that of the first membership, which is committed as soon as it is written.
const foundingIndex = 1

func membershipEntry(at position, voters []string) *raftpb.Entry {
	data, err := proto.Marshal(membershipChange(&replicapb.Membership{Voters: voters}))
	if err != nil {
		panic(err)
	}
	return &raftpb.Entry{Index: &at.index, Term: &at.term, Type: raftpb.EntryConfChange.Enum(), Data: data}
}

func membershipIn(e *raftpb.Entry) *replicapb.Membership {
	if e.GetType() != raftpb.EntryConfChange {
		return nil
	}
	change, r := &raftpb.ConfChange{}, &replicapb.Membership{}
	if proto.Unmarshal(e.GetData(), change) != nil || r.UnmarshalVT(change.Context) != nil || len(r.Voters) == 0 {
		return nil
	}
	r.Index, r.Term = e.GetIndex(), e.GetTerm()
	return r
}

// committedMembership returns the last membership that the replica knows to be committed, and those that follow
// it in the log. After a restart it may be well ahead of the one that is applied.
func (mk *memberKeeper) committedMembership() (*replicapb.Membership, []*replicapb.Membership) {
	membership, pending := mk.membership(), mk.log.memberships
	for len(pending) > 0 && pending[0].Index <= mk.log.head.Commit {
		membership, pending = pending[0], pending[1:]
	}
	return membership, pending
}

// switchMembership tells Raft of the membership that has just been applied. Additions come first, since Raft
// will not be left without a voter.
func (mk *memberKeeper) switchMembership(before *replicapb.Membership) {
	now := mk.membership()
	for _, node := range union(union(now.Voters, now.Learners), union(before.GetVoters(), before.GetLearners())) {
		was, _ := changeFor(before, node)
		change, member := changeFor(now, node)
		if change != was {
			mk.changeMember(raftID(node), change)
		}
		if !member && mk.lead != nil {
			mk.replicator.resetFollower(node)
		}
	}
	// With the commit index on disk, a restart will not wait for a voter that has been removed.
	mk.log.saveHead()
	mk.membershipSync = mk.host.syncer.request()
	mk.pipeline.touch()
	mk.meetPeers()
	mk.wake()
}

// changeFor returns the change that gives a node its place in a membership, and whether it has one.
func changeFor(r *replicapb.Membership, node string) (change raftpb.ConfChangeType, member bool) {
	switch {
	case slices.Contains(r.GetVoters(), node):
		return raftpb.ConfChangeAddNode, true
	case slices.Contains(r.GetLearners(), node):
		return raftpb.ConfChangeAddLearnerNode, true
	}
	return raftpb.ConfChangeRemoveNode, false
}

func (mk *memberKeeper) changeMember(id uint64, change raftpb.ConfChangeType) {
	mk.node.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
}

func (mk *memberKeeper) asPlaced() bool {
	r := mk.membership()
	return len(r.Learners) == 0 && len(r.Voters) == len(mk.placement) && len(without(r.Voters, mk.placement...)) == 0
}

// staleReplica reports whether no voter is in the placement. Placements change a node at a time, so this is
// a group that old disks have revived. If it led, it would send itself over the real one.
func (mk *memberKeeper) staleReplica() bool {
	voters := mk.membership().GetVoters()
	return mk.placement != nil && len(without(voters, mk.placement...)) == len(voters)
}

// reconcile takes the leader's membership one step toward the placement, and reports whether they differ.
func (mk *memberKeeper) reconcile() bool {
	if mk.placement == nil || mk.asPlaced() {
		return false
	}
	if next := mk.nextMembership(); next != nil && len(mk.log.memberships) == 0 {
		mk.logger().Info("changing members", "voters", next.Voters, "learners", next.Learners)
		_ = mk.node.ProposeConfChange(membershipChange(next)) // if it is dropped, the next tick tries again
		mk.pipeline.touch()
	}
	return true
}

// nextMembership adds before it removes, so that a move never leaves the group with fewer replicas.
func (mk *memberKeeper) nextMembership() *replicapb.Membership {
	voters, learners := mk.membership().Voters, mk.membership().Learners
	if unwanted := without(learners, mk.placement...); len(unwanted) > 0 {
		return &replicapb.Membership{Voters: voters, Learners: without(learners, unwanted...)}
	}
	if len(voters) > len(mk.placement) {
		for _, node := range without(without(voters, mk.placement...), mk.host.name) {
			if rest := without(voters, node); mk.quorumCaughtUp(rest) {
				return &replicapb.Membership{Voters: rest, Learners: learners}
			}
		}
		return nil
	}
	for _, node := range without(mk.placement, voters...) {
		if !slices.Contains(learners, node) {
			return &replicapb.Membership{Voters: voters, Learners: union(learners, []string{node})}
		}
		if more := union(voters, []string{node}); mk.replicator.caughtUp(node) && mk.quorumCaughtUp(more) {
			return &replicapb.Membership{Voters: more, Learners: without(learners, node)}
		}
	}
	return nil
}

func (mk *memberKeeper) quorumCaughtUp(voters []string) bool {
	behind := slices.DeleteFunc(slices.Clone(voters), mk.replicator.caughtUp)
	return 2*len(behind) < len(voters)
}

// union returns a, followed by those of b that are not in it. It changes neither.
func union(a, b []string) []string {
	a = slices.Clip(a)
	for _, name := range b {
		if !slices.Contains(a, name) {
			a = append(a, name)
		}
	}
	return a
}

func without(names []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unwanted, name) })
}
