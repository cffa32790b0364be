package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
)

// handoverPace is how many leaderships one amendment moves.
const handoverPace = 16

// handoverWait is how long a move waits for its next leader to lead. One that has a handicap never will.
const handoverWait = 4 * time.Second

// calm is how long the members must stay the same before rebalancing begins, so that nodes added
// together are planned for together.
const calm = 2 * time.Second

// goal is where the groups should end up. It is made anew only when what it was made from changes.
type goal struct {
	nodes  []placement.Node
	groups [][]string // in the cluster map's order
	since  machine.Instant
	// handedOverAt is when each group was last told to change its leader in the middle of a move.
	handedOverAt map[uint32]machine.Instant
}

func (g *goal) names() (names []string) {
	for _, n := range g.nodes {
		names = append(names, n.Name)
	}
	return names
}

func (st *controller) aim() {
	c, g := st.clusterMap(), &st.goal
	var nodes []placement.Node
	for _, m := range c.Members {
		if eligible(m) {
			nodes = append(nodes, placement.Node{Name: m.Name, Zone: m.Zone})
		}
	}
	// A replica on a sick node is still worth more than none.
	well := slices.DeleteFunc(slices.Clone(nodes), func(n placement.Node) bool { return st.longSick(n.Name) })
	if len(well) >= placement.Replicas {
		nodes = well
	}
	if slices.Equal(nodes, g.nodes) {
		return
	}
	*g = goal{nodes: nodes, since: st.m.Now(), handedOverAt: map[uint32]machine.Instant{}}
	var groups [][]string
	for _, present := range c.Groups {
		groups = append(groups, present.Nodes)
	}
	// With too few nodes to go to, a replica that is away is still worth more than none.
	if last := len(groups) - 1; len(nodes) >= min(placement.Replicas, len(c.Members)) {
		g.groups = append(st.arrange(groups[:last]), placement.Mend(nodes, groups[last]))
	}
}

// move takes each group that is ready for it one step toward the goal, repairs first.
func (st *controller) move() *clusterMap {
	c, change := st.clusterMap(), &clusterMap{}
	st.aim()
	st.reseatHeld = false
	st.cramped = map[string]bool{}
	busy := st.copying()
	rested := st.m.Now().Sub(st.goal.since) >= calm
	handovers := 0
	for _, repairing := range []bool{true, false} {
		for i, target := range st.goal.groups {
			g := c.Groups[i]
			if g.Unsure || slices.Equal(g.Nodes, target) || st.damaged(g) != repairing || !repairing && !rested {
				continue
			}
			var nodes []string
			if !sameNames(g.Nodes, target) {
				nodes = st.step(g, target, repairing, busy)
			} else if i < st.config.Shards && g.Nodes[0] != target[0] && handovers < handoverPace {
				nodes, handovers = target, handovers+1
			}
			if nodes != nil {
				change.Groups = append(change.Groups, &group{Id: g.Id, Nodes: nodes})
			}
		}
	}
	return change
}

// lost reports whether a node is down and not expected back.
func (st *controller) lost(name string) bool {
	return !st.up(name) && !eligible(findMember(st.clusterMap(), name))
}

// needsReplacing reports whether a node's replicas are of no use, and are not waited for.
func (st *controller) needsReplacing(name string) bool {
	inGoal := func(n placement.Node) bool { return n.Name == name }
	return st.lost(name) || st.longSick(name) && !slices.ContainsFunc(st.goal.nodes, inGoal)
}

// damaged reports whether a group has fewer useful replicas than it should, and will not get them by waiting.
func (st *controller) damaged(g *group) bool {
	return len(g.Nodes) < min(placement.Replicas, len(st.goal.nodes)) || slices.ContainsFunc(g.Nodes, st.needsReplacing)
}

// step returns the group's nodes with one exchanged, added or dropped, or nil if it must wait.
func (st *controller) step(g *group, target []string, repairing bool, busy copying) []string {
	s := st.sighting(g.Id)
	if !s.replica.GetLeading() {
		return nil
	}
	leaving := st.leaver(g, target)
	staying := without(g.Nodes, leaving)
	// A group with a lost voter never settles. There it is enough that the others who stay are voters.
	unready := func(name string) bool {
		return !st.lost(name) && !(st.up(name) && slices.Contains(s.replica.Voters, name))
	}
	if slices.ContainsFunc(staying, unready) || !repairing && !st.settledFor(g, leaving) {
		return nil
	}
	if len(staying) >= len(target) {
		return staying
	}
	if !repairing && st.handsOverFirst(g, target[0]) {
		return st.handOver(g, target[0])
	}
	free := func(name string) bool { return st.hasRoom(name, g, busy) && busy[name].allowAnother(repairing) }
	fitAndFree := func(name string) bool { return st.fit(name) && free(name) }
	coming := st.newcomer(staying, target, repairing, fitAndFree)
	worthAWait := func(name string) bool { return st.fit(name) && !st.cramped[name] }
	if repairing && coming == "" && !slices.ContainsFunc(st.candidates(staying, target), worthAWait) {
		// A replica outside its cell is better than none. It moves on to the target once that can take it.
		coming = st.newcomer(staying, st.fitNodes(), repairing, free)
		if coming == "" && !slices.ContainsFunc(without(st.fitNodes(), staying), worthAWait) {
			// So is one on a sick node.
			coming = st.newcomer(staying, slices.DeleteFunc(st.goal.names(), st.unreachable), repairing, free)
		}
	}
	if coming == "" || !busy[s.node].allowAnother(repairing) {
		return nil
	}
	if g.Id == uint32(replica.DirectoryGroup) && !st.mayReseat(append(slices.Clip(staying), coming)) {
		st.reseatHeld = true
		return nil
	}
	busy.add(s.node, coming, int64(s.replica.Bytes))
	if slices.Contains(staying, target[0]) {
		staying = withFirst(staying, target[0])
	}
	return append(staying, coming)
}

// settledFor reports whether a group's last change is complete, and its replicas have caught up. Nothing waits for a
// node that is being drained, since its disk may be the reason for that.
func (st *controller) settledFor(g *group, leaving []string) bool {
	seen := st.sighting(g.Id).replica
	behind := func(name string) bool { return !st.hasReady(name, g.Id) }
	drains := slices.ContainsFunc(leaving, st.draining) && !slices.ContainsFunc(without(g.Nodes, leaving), behind)
	return sameNames(seen.Voters, g.Nodes) && (seen.Settled || drains)
}

func (st *controller) draining(name string) bool { return !eligible(findMember(st.clusterMap(), name)) }

// handsOverFirst reports whether a shard's next leader should lead before the move goes on. That node then sends the
// remaining replicas, which spares the busy one two thirds of the copying.
func (st *controller) handsOverFirst(g *group, next string) bool {
	if g.Id == uint32(replica.DirectoryGroup) || st.sighting(g.Id).node == next || !slices.Contains(g.Nodes, next) {
		return false
	}
	return g.Nodes[0] != next || st.m.Now().Sub(st.goal.handedOverAt[g.Id]) < handoverWait
}

// handOver returns the group's nodes with the next leader first, or nil if they have been told that.
func (st *controller) handOver(g *group, next string) []string {
	if g.Nodes[0] == next {
		return nil
	}
	st.goal.handedOverAt[g.Id] = st.m.Now()
	return withFirst(g.Nodes, next)
}

// SetMaySit gives the test of whether the directory can move to some addresses without costing the region its lease.
func (s *Service) SetMaySit(maySit func(addresses []string) bool) { s.maySit = maySit }

// ReseatHeld reports whether this node leads the directory, and that test holds a move back. Call it on the loop.
func (s *Service) ReseatHeld() bool { return s.controller != nil && s.controller.reseatHeld }

// mayReseat reports whether the directory may go to these nodes now.
func (st *controller) mayReseat(nodes []string) bool {
	var addresses []string
	for _, name := range nodes {
		addresses = append(addresses, findMember(st.clusterMap(), name).GetPeer())
	}
	return st.maySit(addresses)
}

// leaver returns the node, if any, that should leave the group next: one that is lost or long sick,
// then one that is being drained, and the leader last.
func (st *controller) leaver(g *group, target []string) []string {
	if len(g.Nodes) < len(target) {
		return nil
	}
	surplus := without(g.Nodes, target)
	drainingAndBehind := func(name string) bool { return st.draining(name) && !st.hasReady(name, g.Id) }
	for _, first := range []func(string) bool{st.lost, st.needsReplacing, drainingAndBehind, st.draining} {
		if at := slices.IndexFunc(surplus, first); at >= 0 {
			return surplus[at : at+1]
		}
	}
	return surplus[len(surplus)-1:]
}

// candidates returns the nodes of the target that a group may gain next. So that it is no less spread while it moves,
// they are of a zone that those who stay lack, if the target has such a node.
func (st *controller) candidates(staying, target []string) []string {
	zone := func(name string) string { return findMember(st.clusterMap(), name).GetZone() }
	candidates := without(target, staying)
	if apart := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool {
		return slices.ContainsFunc(staying, func(other string) bool { return zone(other) == zone(name) })
	}); len(apart) > 0 {
		return apart
	}
	return candidates
}

// newcomer returns one of those that can take a replica now, or "".
func (st *controller) newcomer(staying, target []string, repairing bool, free func(string) bool) string {
	candidates := st.candidates(staying, target)
	if !repairing && candidates[0] == target[0] && st.up(target[0]) {
		candidates = candidates[:1] // The next leader comes first, so that leadership moves only once.
	}
	for _, name := range candidates {
		if c := st.reporting(name); c != nil && free(name) && !c.report.DiskFull && (repairing || !c.report.Strained) {
			return name
		}
	}
	return ""
}
