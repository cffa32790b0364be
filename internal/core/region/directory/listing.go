package directory

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// listNodes lists the members, and as "waiting" the nodes that are running and have not been added.
func (st *controller) listNodes() *pb.ListNodesResponse {
	list, items := &pb.ListNodesResponse{}, map[string]*pb.Node{}
	show := func(m *member, state string) {
		n := &pb.Node{
			Name: m.Name, Zone: m.Zone, Peer: m.Peer, Grpc: m.Grpc, Http: m.Http, State: state, Version: m.Version,
			NewestLevel: m.NewestLevel,
		}
		if c := st.contacts[m.Name]; c != nil {
			n.DiskFreeBytes, n.DiskTotalBytes = c.report.GetDiskFreeBytes(), c.report.GetDiskTotalBytes()
		}
		list.Items, items[m.Name] = append(list.Items, n), n
	}
	for _, m := range st.clusterMap().Members {
		switch {
		case !st.up(m.Name) || m.Away:
			show(m, "down")
		case m.Duty != directorypb.Duty_DUTY_SERVING:
			show(m, "draining")
		default:
			show(m, "up")
		}
	}
	st.eachContact(func(c *contact) {
		if items[c.name] == nil && c.holdings != nil {
			show(c.describe(&member{Name: c.name}), "waiting")
		}
	})
	for _, g := range st.clusterMap().Groups {
		st.tally(g, items)
	}
	for _, n := range list.Items {
		if n.State == "draining" && n.Copies == 0 && !n.Directory {
			n.State = "drained"
		}
	}
	slices.SortFunc(list.Items, func(a, b *pb.Node) int { return placement.Compare(a.Name, b.Name) })
	return list
}

func (st *controller) tally(g *group, items map[string]*pb.Node) {
	voters, s := st.likelyHolders(g), st.sighting(g.Id)
	for _, name := range slices.Concat(g.Nodes, without(voters, g.Nodes)) {
		n := items[name]
		if replica.GroupID(g.Id) == replica.DirectoryGroup {
			n.Directory = true
			continue
		}
		n.Copies++
		if !slices.Contains(voters, name) || !st.hasReady(name, g.Id) {
			n.CopiesBehind++
		}
		if s.replica.GetLeading() && s.node == name {
			n.Leaders++
		}
	}
}

// hasReady reports whether a node says that its replica of a group has caught up.
func (st *controller) hasReady(name string, group uint32) bool {
	return st.reporting(name).replicaOf(group).GetReady()
}

// replicaOf returns what a node last reported of its replica of a group, or nil. The contact may be nil.
func (c *contact) replicaOf(group uint32) *directorypb.Replica {
	if c == nil {
		return nil
	}
	at, ok := slices.BinarySearchFunc(c.holdings.GetReplicas(), group, func(c *directorypb.Replica, id uint32) int {
		return cmp.Compare(c.Group, id)
	})
	if !ok {
		return nil
	}
	return c.holdings.Replicas[at]
}
