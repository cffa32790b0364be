package directory

import (
	"cmp"
	"net"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// eligible reports whether a member should be given replicas.
func eligible(m *member) bool { return m.Duty == directorypb.Duty_DUTY_SERVING && !m.Away }

// describe returns the member as the node says it is now.
func (c *contact) describe(m *member) *member {
	h := c.holdings
	return &member{
		Name: m.Name, Duty: m.Duty, Peer: c.peer.Address, Disk: h.Disk, Zone: h.Zone, Grpc: h.Grpc, Http: h.Http,
		Version: h.Version, NewestLevel: h.NewestLevel, RecordedLevel: h.RecordedLevel,
	}
}

// reviewMembers records who has come, moved house, stayed away too long, or finished leaving.
func (st *controller) reviewMembers() *clusterMap {
	change, now := &clusterMap{}, st.m.Now()
	for _, m := range st.clusterMap().Members {
		c := st.contact(m.Name, m.Peer)
		switch {
		case m.Duty == directorypb.Duty_DUTY_LEAVING && len(st.groupsOn(m.Name)) == 0:
			st.m.Log().Info("a node has left", "member", m.Name)
			change.Removed = append(change.Removed, m.Name)
		case st.reporting(m.Name) != nil:
			if described := c.describe(m); !sameMember(m, described) {
				change.Members = append(change.Members, described)
			}
		case c.down && !m.Away && now.Sub(c.heard) > st.config.ReplaceAfter:
			st.m.Log().Warn("a node has stayed away; its replicas will be rebuilt on others", "member", m.Name)
			away := m.CloneVT()
			away.Away = true
			change.Members = append(change.Members, away)
		}
	}
	return change
}

// groupsOn returns the groups that are placed on a node or still count on it.
func (st *controller) groupsOn(name string) (groups []*group) {
	for _, g := range st.clusterMap().Groups {
		if slices.Contains(g.Nodes, name) || slices.Contains(st.likelyHolders(g), name) {
			groups = append(groups, g)
		}
	}
	return groups
}

func (st *controller) changeNode(r *pb.ChangeNodeRequest) (*clusterMap, error) {
	m := findMember(st.clusterMap(), r.Name)
	switch {
	case r.Change == "add":
		return st.add(r, m)
	case r.Change != "drain" && r.Change != "remove":
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "the change must be add, drain or remove, not %q", r.Change)
	case m == nil:
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "%s is not a member of this region", r.Name)
	}
	groups := st.groupsOn(m.Name)
	if r.Change == "remove" && len(groups) > 0 && st.up(m.Name) {
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "%s is up and still holds copies: drain it first", m.Name)
	}
	if err := st.canSpare(m, groups); err != nil {
		return nil, err
	}
	if r.Change == "remove" && len(groups) == 0 {
		return &clusterMap{Removed: []string{m.Name}}, nil
	}
	m = m.CloneVT()
	m.Duty = max(m.Duty, directorypb.Duty_DUTY_DRAINING)
	if r.Change == "remove" {
		m.Duty = directorypb.Duty_DUTY_LEAVING
	}
	return &clusterMap{Members: []*member{m}}, nil
}

// add admits a node, or puts a member that was drained back to work.
func (st *controller) add(r *pb.ChangeNodeRequest, m *member) (*clusterMap, error) {
	c, address := st.reporting(r.Name), cmp.Or(r.Peer, m.GetPeer())
	if c != nil {
		if r.Peer != "" && r.Peer != c.peer.Address {
			return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "a node named %s is running at %s, not %s", r.Name,
				c.peer.Address, r.Peer)
		}
		address = c.peer.Address
	}
	if _, _, err := net.SplitHostPort(address); c == nil && err != nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID,
			"no node named %s has called: start it first, or give its peer address as host:port", r.Name)
	}
	members := st.clusterMap().Members
	if at := slices.IndexFunc(members, func(o *member) bool { return o.Peer == address && o.Name != r.Name }); at >= 0 {
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "%s is the address of %s: remove that node first", address,
			members[at].Name)
	}
	if m == nil && (r.Name == "" || len(members) >= limits.Nodes) {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "a node needs a name, and a region has at most %d", limits.Nodes)
	}
	added := &member{Name: r.Name, Away: true}
	if c != nil {
		added = c.describe(added)
	} else if m != nil {
		added = m.CloneVT()
	}
	added.Peer, added.Duty = address, directorypb.Duty_DUTY_SERVING
	return &clusterMap{Members: []*member{added}}, nil
}

// canSpare refuses to take a node out of service unless its replicas can be made elsewhere.
func (st *controller) canSpare(m *member, groups []*group) error {
	others := 0
	for _, other := range st.clusterMap().Members {
		if other != m && eligible(other) && st.up(other.Name) {
			others++
		}
	}
	if others < placement.Replicas && (len(groups) > 0 || eligible(m)) {
		return pb.Errorf(pb.Code_CODE_CONFLICT, "without %s only %d nodes would be up to hold %d copies of each shard: add a node first",
			m.Name, others, placement.Replicas)
	}
	for _, g := range groups {
		voters := st.likelyHolders(g)
		if down := slices.DeleteFunc(slices.Clone(voters), st.up); 2*len(down) >= len(voters) {
			return pb.Errorf(pb.Code_CODE_CONFLICT,
				"shard %d has no leader while %s are down, so its copies cannot be moved: start those nodes first",
				g.Id, strings.Join(down, " and "))
		}
	}
	return nil
}
