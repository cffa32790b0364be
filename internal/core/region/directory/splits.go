package directory

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Both regions' cluster maps list the cluster's splits. The list only says which shards are to exist, and gives each
// child a group. The shards carry it out (shard/split.go), and no split is ever taken off it.
//
// Only East adds to the list, so that the regions cannot give one number to two children. West proposes. Otherwise the
// longer list wins, whether it is the other region's or a replica's, so a directory that has forgotten splits recalls them.

type splitPlan = directorypb.SplitPlan

// FoundedShards returns how many shards the cluster was founded with. Safe from any goroutine.
func (s *Service) FoundedShards() uint32 { return uint32(s.config.Shards) }

// SetKnownSplits gives the function that returns the longest list that any of this node's replicas has.
func (s *Service) SetKnownSplits(known func() []*pb.Split) { s.knownSplits = known }

// PlannedLayout has every split, whether or not it is carried out. That of a nil topology is nil.
func (a *Topology) PlannedLayout() *pb.Layout {
	if a == nil {
		return nil
	}
	return a.layout
}

// Splitting returns the first split that is unfinished, or nil. The topology may be nil.
func (a *Topology) Splitting() *pb.Split {
	if a == nil {
		return nil
	}
	return a.layout.BirthOf(a.FinishedShards)
}

// Replicas returns the members that hold a shard, or none if the topology is nil or lacks that shard.
func (a *Topology) Replicas(shard uint32) []int {
	if a == nil || int(shard) >= len(a.Shards) {
		return nil
	}
	return a.Shards[shard]
}

// Holders returns the member of each replica of each shard. The topology may be nil.
func (a *Topology) Holders() (holders []Member) {
	for shard := range a.PlannedLayout().Count() {
		for _, member := range a.Shards[shard] {
			holders = append(holders, a.Members[member])
		}
	}
	return holders
}

// SplitsDiffer reports whether the regions have split their shards in different ways. Safe from any goroutine.
func (s *Service) SplitsDiffer() bool {
	v := s.view.Load()
	near, remote := v.nearMap.GetSplitPlan().GetSplits(), v.remoteMap.GetSplitPlan().GetSplits()
	return !extends(near, remote) && !extends(remote, near)
}

// extends reports whether a list of splits begins with all of another.
func extends(list, start []*pb.Split) bool {
	return len(list) >= len(start) && slices.EqualFunc(list[:len(start)], start, (*pb.Split).Equal)
}

// ProposeSplit asks for a split, at the directory's leader. It is made unless another gets its child's number first.
func (s *Service) ProposeSplit(split *pb.Split) {
	s.changePlan(func(plan *splitPlan) { plan.Proposed = split })
}

// FinishSplit records, at the directory's leader, that both regions have carried a split out.
func (s *Service) FinishSplit(split *pb.Split) {
	s.changePlan(func(plan *splitPlan) {
		if int(plan.Finished) < len(plan.Splits) && plan.Splits[plan.Finished].Equal(split) {
			plan.Finished++
		}
	})
}

// changePlan may fail in silence. Its callers look at the topology, and ask again.
func (s *Service) changePlan(change func(*splitPlan)) {
	st := s.controller
	if st == nil || st.amending {
		return
	}
	st.amend(amendment{make: func() (*clusterMap, error) {
		if _, counting := st.takeCensus(); counting {
			return nil, nil
		}
		plan := st.splitPlan()
		change(plan)
		return st.withPlan(plan), nil
	}})
}

// splitPlan returns a copy of the committed one.
func (st *controller) splitPlan() *splitPlan {
	return cmp.Or(st.clusterMap().SplitPlan.CloneVT(), &splitPlan{})
}

// mergePlan gives a plan all that another knows, unless the two contradict each other.
func mergePlan(plan, other *splitPlan) {
	if extends(other.GetSplits(), plan.Splits) {
		plan.Splits = slices.Clip(other.GetSplits())
	}
	if extends(plan.Splits, other.GetSplits()) {
		plan.Finished = max(plan.Finished, other.GetFinished())
	}
}

// planSplits recalls the splits that others know of, or else accepts one that is proposed.
func (st *controller) planSplits() *clusterMap {
	plan, remote := st.splitPlan(), st.remote.clusterMap.SplitPlan
	mergePlan(plan, remote)
	st.eachContact(func(c *contact) { mergePlan(plan, &splitPlan{Splits: c.holdings.GetSplits()}) })

	agreed := int(plan.Finished) == len(plan.Splits) && extends(remote.GetSplits(), plan.Splits)
	if st.m.Self().Site.Region() == pb.East && agreed && st.RemoteAnswers() {
		next := st.FoundedShards() + plan.Finished
		for _, proposed := range []*pb.Split{plan.Proposed, remote.GetProposed()} {
			if proposed.GetChild() == next {
				plan.Splits = append(plan.Splits, proposed)
				break
			}
		}
	}
	return st.withPlan(plan)
}

// withPlan returns the change that puts a plan in force. Each new child starts beside its parent.
func (st *controller) withPlan(plan *splitPlan) *clusterMap {
	c := st.clusterMap()
	if proto.Equal(plan, cmp.Or(c.SplitPlan, &splitPlan{})) {
		return nil
	}
	change := &clusterMap{SplitPlan: plan}
	for _, split := range plan.Splits {
		if findGroup(c, split.Child) == nil {
			parent := cmp.Or(findGroup(c, split.Parent), findGroup(change, split.Parent))
			exists := st.sighting(split.Child).replicas > 0
			change.Groups = append(change.Groups, &group{Id: split.Child, Nodes: parent.Nodes, Unsure: exists})
		}
	}
	return change
}

// placeUnformed takes a node that is down out of a child that has yet to form, since a group forms only on all its nodes.
// The child then has as many replicas as its parent has left, and is given its third as any group is.
func (st *controller) placeUnformed() *clusterMap {
	c, change := st.clusterMap(), &clusterMap{}
	for i, split := range c.SplitPlan.GetSplits() {
		child := findGroup(c, split.Child)
		mayHaveServed := i < int(c.SplitPlan.Finished) && !st.host.Vouched()
		if mayHaveServed || st.sighting(split.Child).replicas > 0 {
			continue
		}
		down := slices.DeleteFunc(slices.Clone(child.Nodes), st.up)
		reported := len(without(child.Nodes, st.unreported())) == len(child.Nodes)-len(down)
		if reported && (len(down) == 1 && len(child.Nodes) == placement.Replicas || len(down) == 0 && child.Unsure) {
			change.Groups = append(change.Groups, &group{Id: child.Id, Nodes: without(child.Nodes, down)})
		}
	}
	return change
}

// recalledPlan returns what a directory that has forgotten changes is to take from a later cluster map.
func (st *controller) recalledPlan(later *clusterMap) *splitPlan {
	if len(later.SplitPlan.GetSplits()) < len(st.clusterMap().SplitPlan.GetSplits()) {
		return nil
	}
	return later.SplitPlan
}

// unplannedSplits returns the list that this node's replicas have, if the cluster map lacks any of it.
func (a *agent) unplannedSplits() []*pb.Split {
	if a.knownSplits == nil {
		return nil
	}
	if known := a.knownSplits(); len(known) > len(a.near.clusterMap.SplitPlan.GetSplits()) {
		return known
	}
	return nil
}

// GrownTo returns how many nodes may be given replicas, if they are more than the region's founders, and otherwise zero.
// Safe from any goroutine.
func (s *Service) GrownTo() (nodes int) {
	for _, m := range s.view.Load().nearMap.GetMembers() {
		if eligible(m) {
			nodes++
		}
	}
	if nodes <= len(s.config.Founders) {
		return 0
	}
	return nodes
}

// youngestFirst reverses the shards of a cluster that has split. Placement moves the first that will do, and a child is
// the cheaper to move: its parent may have kept a very large tenant.
func (st *controller) youngestFirst(shards [][]string) [][]string {
	if len(st.clusterMap().SplitPlan.GetSplits()) > 0 {
		shards = slices.Clone(shards)
		slices.Reverse(shards)
	}
	return shards
}
