package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
)

// sighting is the best evidence of where a group is: the report of its leader, or else of the replica
// that has seen the latest term.
type sighting struct {
	node     string
	replica  *directorypb.Replica // nil if nobody reports one that is not empty
	replicas int                  // that are not empty
}

func (st *controller) sighting(group uint32) sighting {
	if st.sightings == nil {
		st.sightings = map[uint32]sighting{}
		st.eachContact(st.sight)
	}
	return st.sightings[group]
}

// outranks says which of two replicas to believe. Old disks can revive a group that has since moved
// away, in any term; so a replica that knows of no node in the placement is believed last.
func (st *controller) outranks(a, b *directorypb.Replica) bool {
	nodes := findGroup(st.clusterMap(), a.Group).GetNodes()
	placed := func(c *directorypb.Replica) bool {
		return slices.ContainsFunc(c.Voters, func(name string) bool { return slices.Contains(nodes, name) })
	}
	switch {
	case placed(a) != placed(b):
		return placed(a)
	case a.Leading != b.Leading:
		return a.Leading
	}
	return a.RaftTerm > b.RaftTerm
}

func (st *controller) sight(c *contact) {
	if c.down {
		return
	}
	for _, found := range c.holdings.GetReplicas() {
		if len(found.Voters) == 0 {
			continue
		}
		s := st.sightings[found.Group]
		s.replicas++
		if s.replica == nil || st.outranks(found, s.replica) {
			s.node, s.replica = c.name, found
		}
		st.sightings[found.Group] = s
	}
}

// likelyHolders returns the nodes that have a group, by the best evidence, with one that is up first.
func (st *controller) likelyHolders(g *group) []string {
	names := holders(findGroup(st.near.clusterMap, g.Id))
	if s := st.sighting(g.Id); s.replica.GetLeading() {
		names = withFirst(append(without(g.Nodes, without(g.Nodes, s.replica.Voters)), without(s.replica.Voters, g.Nodes)...), s.node)
	}
	isStranger := func(name string) bool { return findMember(st.clusterMap(), name) == nil }
	if len(names) == 0 || slices.ContainsFunc(names, isStranger) {
		names = g.Nodes
	}
	if at := slices.IndexFunc(names, st.up); at > 0 {
		return withFirst(names, names[at])
	}
	return names
}
