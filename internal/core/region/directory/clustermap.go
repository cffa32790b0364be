package directory

import (
	"bytes"
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A cluster map and its entries are never changed once shared. A change is itself a cluster map, which holds
// only the entries that differ.
type (
	clusterMap = directorypb.ClusterMap
	member     = directorypb.Member
	group      = directorypb.Group
)

func byName(a, b *member) int { return cmp.Compare(a.Name, b.Name) }
func byID(a, b *group) int    { return cmp.Compare(a.Id, b.Id) }
func byNameAndHash(a, b *pb.Credential) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.SecretHash, b.SecretHash))
}

func sameMember(a, b *member) bool {
	return a.Peer == b.Peer && a.Disk == b.Disk && a.Zone == b.Zone && a.Grpc == b.Grpc && a.Http == b.Http &&
		a.Duty == b.Duty && a.Away == b.Away && a.Down == b.Down &&
		a.Version == b.Version && a.NewestLevel == b.NewestLevel && a.RecordedLevel == b.RecordedLevel
}

func sameGroup(a, b *group) bool {
	return a.Unsure == b.Unsure && slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Holders, b.Holders)
}

func sameCredential(a, b *pb.Credential) bool { return precedence(a, b) == 0 }

// amended returns c with a change made.
func amended(c, change *clusterMap) *clusterMap {
	members := overlay(c.Members, change.GetMembers(), byName)
	if removed := change.GetRemoved(); len(removed) > 0 {
		members = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(removed, m.Name) })
	}
	return &clusterMap{
		Version:     change.GetVersion(),
		Members:     members,
		Groups:      overlay(c.Groups, change.GetGroups(), byID),
		Credentials: overlay(c.Credentials, change.GetCredentials(), byNameAndHash),
		Levels:      cmp.Or(change.GetLevels(), c.Levels),
		Refounded:   change.GetRefounded() || c.Refounded,
		Ancestry:    overlay(c.Ancestry, change.GetAncestry(), byHistory),
	}
}

// difference returns the change that makes next of c. There is none if next lacks a group, a
// credential or an ancestor of c, as it may when the directory has lost its state.
func difference(c, next *clusterMap) (change *clusterMap, ok bool) {
	members, removed := compare(c.Members, next.Members, byName, sameMember)
	groups, lostGroups := compare(c.Groups, next.Groups, byID, sameGroup)
	credentials, lostCredentials := compare(c.Credentials, next.Credentials, byNameAndHash, sameCredential)
	change = &clusterMap{Version: next.Version, Members: members, Groups: groups, Credentials: credentials, Refounded: next.Refounded && !c.Refounded}
	if l := levelsOf(next); l != levelsOf(c) {
		change.Levels = l.stored()
	}
	for _, m := range removed {
		change.Removed = append(change.Removed, m.Name)
	}
	ancestors, lostAncestors := compare(c.Ancestry, next.Ancestry, byHistory, sameAncestor)
	change.Ancestry = ancestors
	return change, len(lostGroups)+len(lostCredentials)+len(lostAncestors) == 0
}

func isEmpty(change *clusterMap) bool {
	return len(change.GetMembers())+len(change.GetGroups())+len(change.GetCredentials())+len(change.GetRemoved()) == 0 &&
		change.GetLevels() == nil && !change.GetRefounded() && len(change.GetAncestry()) == 0
}

func memberIndex(c *clusterMap, name string) (int, bool) {
	return slices.BinarySearchFunc(c.Members, name, func(m *member, name string) int { return cmp.Compare(m.Name, name) })
}

func findMember(c *clusterMap, name string) *member {
	if at, ok := memberIndex(c, name); ok {
		return c.Members[at]
	}
	return nil
}

func findGroup(c *clusterMap, id uint32) *group {
	order := func(g *group, id uint32) int { return cmp.Compare(g.Id, id) }
	if at, ok := slices.BinarySearchFunc(c.GetGroups(), id, order); ok {
		return c.Groups[at]
	}
	return nil
}

// holders returns the nodes that have a group, as far as is known, the likely leader first.
func holders(g *group) []string {
	if len(g.GetHolders()) > 0 {
		return g.Holders
	}
	return g.GetNodes()
}
