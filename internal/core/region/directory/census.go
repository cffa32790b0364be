package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
)

// census is how a directory that restarted catches up with its region. It may be new, or have lost
// its disks, or be back from old ones; so it first recalls the newest cluster map that any node remembers,
// and then confirms each group's placement from the replicas that the nodes really have.
type census struct {
	// remembered is the highest version that a node has shown, and rememberedAt when.
	remembered   uint64
	rememberedAt machine.Instant
	recalled     *clusterMap
	asking       cooldown
	reminding    cooldown
	// over says that the latest plan found nothing left to count.
	over bool
	// predated says that a member has called with the map of another directory.
	predated bool
}

// placementUnsure reports whether the directory has yet to confirm a placement.
func (st *controller) placementUnsure() bool {
	groups := st.clusterMap().Groups
	return len(groups) == 0 || slices.ContainsFunc(groups, func(g *group) bool { return g.Unsure })
}

// outrun reports whether a node remembers a later cluster map than the directory, and if so asks for it.
func (st *controller) outrun(from machine.Sender, h *directorypb.Hello) bool {
	version := h.Version
	if version <= st.clusterMap().Version || !st.placementUnsure() || unrelated(h, st.clusterMap()) {
		return false
	}
	now := st.m.Now()
	if version >= st.census.remembered {
		st.census.remembered, st.census.rememberedAt = version, now
		if st.census.asking.due(now, tick) {
			st.ask(from.Peer, true)
		}
	}
	return true
}

func (st *controller) recall(c *clusterMap) {
	if c.GetVersion() > st.census.recalled.GetVersion() && !unrelated(c, st.clusterMap()) {
		st.census.recalled, st.unplanned = amended(&clusterMap{}, c), true
		st.advance()
	}
}

// takeCensus reports whether the count is still going on, in which case nothing else may be planned.
func (st *controller) takeCensus() (change *clusterMap, counting bool) {
	if !st.placementUnsure() {
		return nil, false
	}
	c, now := st.clusterMap(), st.m.Now()
	timeout := silence(len(st.roll()))
	if recalled := st.census.recalled; recalled.GetVersion() > c.Version && !unrelated(recalled, c) {
		return st.restore(recalled), true
	}
	if st.census.remembered > c.Version {
		if now.Sub(st.census.rememberedAt) > timeout {
			st.census.remembered = 0 // The node that remembered has gone.
		}
		return nil, true
	}
	silent := st.unreported()
	if len(silent) > 0 && now.Sub(st.began) > timeout && st.census.reminding.due(now, 10*time.Second) {
		st.m.Log().Warn("some shards cannot be placed until more nodes report; start them, even with empty disks",
			"silent", len(silent), "such_as", silent[0])
	}
	switch {
	case !st.heardAll():
	case len(c.Groups) > 0:
		return nil, len(silent) > 0 && now.Sub(st.began) < timeout
	case len(silent) == 0:
		return st.found(), true
	}
	return nil, true
}

func (st *controller) unreported() (names []string) {
	for _, m := range st.roll() {
		if st.reporting(m.Name) == nil {
			names = append(names, m.Name)
		}
	}
	return names
}

// restore takes from a later cluster map all that the directory cannot know to be wrong.
func (st *controller) restore(later *clusterMap) *clusterMap {
	st.m.Log().Warn("the directory has forgotten changes; recalling them from a node", "has", st.clusterMap().Version, "recalls", later.Version)
	change := &clusterMap{Version: later.Version, Credentials: newer(st.clusterMap().Credentials, later.Credentials)}
	change.Refounded = later.Refounded || len(st.clusterMap().Groups) == 0
	had, recalled := levelsOf(st.clusterMap()), levelsOf(later)
	change.Levels = levels{recalled.offered, max(had.required, recalled.required), max(had.inUse, recalled.inUse)}.stored()
	for _, m := range later.Members {
		m = m.CloneVT()
		m.Down = false
		change.Members = append(change.Members, m)
	}
	change.Ancestry = ancestry(later.Ancestry).beyond(st.clusterMap().Ancestry)
	for _, g := range later.Groups {
		if own := findGroup(st.clusterMap(), g.Id); own == nil || own.Unsure {
			change.Groups = append(change.Groups, &group{Id: g.Id, Nodes: g.Nodes, Unsure: true})
		} else if !sameNames(own.Nodes, g.Nodes) {
			change.Ancestry = nil // It has placed the group without knowing of that map, and so does not continue it.
		}
	}
	return change
}

// noteRefounding records that. The member ignores this directory until it is in force, so `homeport init` cannot find
// every founder. The region must therefore count as one that has existed, and that `homeport recover` can speak for.
func (st *controller) noteRefounding() *clusterMap {
	return &clusterMap{Refounded: st.census.predated && !st.clusterMap().Refounded}
}

// found makes the first cluster map. Even its groups are unsure: nodes may have replicas and no cluster map.
func (st *controller) found() *clusterMap {
	st.m.Log().Info("founding the region", "nodes", len(st.founders.Members), "shards", st.config.Shards)
	change := &clusterMap{}
	var nodes []placement.Node
	for _, founder := range st.founders.Members {
		m := st.reporting(founder.Name).describe(founder)
		change.Members = append(change.Members, m)
		nodes = append(nodes, placement.Node{Name: m.Name, Zone: m.Zone})
	}
	change.Levels = &directorypb.Levels{Offered: uint32(lowest(change.Members, (*member).GetNewestLevel))}
	for id, names := range placement.Arrange(nodes, make([][]string, st.config.Shards)) {
		change.Groups = append(change.Groups, &group{Id: uint32(id), Nodes: names, Unsure: true})
		change.Refounded = change.Refounded || st.sighting(uint32(id)).replicas > 0
	}
	change.Groups = append(change.Groups, &group{Id: uint32(replica.DirectoryGroup), Nodes: st.seats(), Unsure: true})
	return change
}

// mayHide returns the silent members that a group must wait for, if most of its replicas are not to be seen.
//
// One that was drained or replaced is in no group, unless the directory has forgotten that it was put back to work.
// That is no reason to wait while too few are silent to hold a group by themselves: each group that had moved to them
// has a voter that reports, and either tells of them or has lost its disk, in which case a possible loss is listed.
func (st *controller) mayHide() []string {
	silent := st.unreported()
	if len(silent) >= placement.Replicas {
		return silent
	}
	return slices.DeleteFunc(silent, func(name string) bool {
		return !eligible(findMember(st.clusterMap(), name)) && len(st.groupsOn(name)) == 0
	})
}

// Awaited names the silent members without which some group cannot be placed. It knows them only at the directory's
// leader. Call it on the loop.
func (s *Service) Awaited() []string {
	if st := s.controller; st != nil && st.census.over && st.placementUnsure() {
		return st.mayHide()
	}
	return nil
}

// vouchedFor reports whether a group may go on with those of its voters that are here, replicas or not,
// on an operator's word that the silent nodes will not be back.
func (st *controller) vouchedFor(voters []string) bool {
	return st.state.group.Vouched() && 2*len(without(voters, st.unreported())) > len(voters)
}

// confirmGroups makes sure of each group whose whereabouts have become clear.
func (st *controller) confirmGroups() *clusterMap {
	c, change := st.clusterMap(), &clusterMap{}
	complete := st.placementUnsure() && len(st.mayHide()) == 0
	for _, g := range c.Groups {
		if !g.Unsure {
			continue
		}
		s := st.sighting(g.Id)
		nodes, voters := g.Nodes, s.replica.GetVoters()
		if s.replica == nil {
			voters = nodes
		}
		// Without a leader, a lone replica may be left over from a group that has moved on to nodes now
		// silent. Placing it with empty companions would revive it as a second group.
		if !complete && !s.replica.GetLeading() && 2*s.replicas <= len(voters) && !st.vouchedFor(voters) {
			continue
		}
		if len(without(voters, nodes)) > 0 {
			nodes = withFirst(voters, s.node)
		}
		change.Groups = append(change.Groups, &group{Id: g.Id, Nodes: nodes})
		st.goal = goal{}
		for _, name := range nodes {
			if findMember(c, name) == nil && !slices.ContainsFunc(change.Members, func(m *member) bool { return m.Name == name }) {
				change.Members = append(change.Members, &member{Name: name})
			}
		}
	}
	return change
}
