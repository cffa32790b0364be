package directory

import (
	"bytes"
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A chart and its entries are never changed once shared. A change is itself a chart, which holds
// only the entries that differ.
type (
	chart  = directorypb.Chart
	member = directorypb.Member
	group  = directorypb.Group
)

func byName(a, b *member) int { return cmp.Compare(a.Name, b.Name) }
func byID(a, b *group) int    { return cmp.Compare(a.Id, b.Id) }
func byNameAndHash(a, b *pb.Credential) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.SecretHash, b.SecretHash))
}

func sameMember(a, b *member) bool {
	return a.Peer == b.Peer && a.Zone == b.Zone && a.Grpc == b.Grpc && a.Http == b.Http &&
		a.Duty == b.Duty && a.Away == b.Away && a.Down == b.Down
}

func sameGroup(a, b *group) bool {
	return a.Unsure == b.Unsure && a.Weight == b.Weight && slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Holders, b.Holders)
}

func sameCredential(a, b *pb.Credential) bool { return precedence(a, b) == 0 }

// amended returns c with a change made.
func amended(c, change *chart) *chart {
	members := overlay(c.Members, change.GetMembers(), byName)
	if removed := change.GetRemoved(); len(removed) > 0 {
		members = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(removed, m.Name) })
	}
	return &chart{
		Version:     change.GetVersion(),
		Members:     members,
		Groups:      overlay(c.Groups, change.GetGroups(), byID),
		Credentials: overlay(c.Credentials, change.GetCredentials(), byNameAndHash),
	}
}

// difference returns the change that makes next of c. There is none if next lacks a group or a
// credential of c, as it may when the directory has lost its state.
func difference(c, next *chart) (change *chart, ok bool) {
	members, removed := compare(c.Members, next.Members, byName, sameMember)
	groups, lostGroups := compare(c.Groups, next.Groups, byID, sameGroup)
	credentials, lostCredentials := compare(c.Credentials, next.Credentials, byNameAndHash, sameCredential)
	change = &chart{Version: next.Version, Members: members, Groups: groups, Credentials: credentials}
	for _, m := range removed {
		change.Removed = append(change.Removed, m.Name)
	}
	return change, len(lostGroups)+len(lostCredentials) == 0
}

func isEmpty(change *chart) bool {
	return len(change.GetMembers())+len(change.GetGroups())+len(change.GetCredentials())+len(change.GetRemoved()) == 0
}

// overlay returns the sorted list with entries added or replaced. It is the same list if there are none.
func overlay[T any](list, entries []*T, order func(a, b *T) int) []*T {
	if len(entries) == 0 {
		return list
	}
	merged := make([]*T, 0, len(list)+len(entries))
	for _, e := range slices.SortedStableFunc(slices.Values(entries), order) {
		at, replaces := slices.BinarySearchFunc(list, e, order)
		merged = append(append(merged, list[:at]...), e)
		if replaces {
			at++
		}
		list = list[at:]
	}
	return append(merged, list...)
}

// compare returns the entries of next that are new or different, and those of list that are gone.
func compare[T any](list, next []*T, order func(a, b *T) int, same func(a, b *T) bool) (changed, gone []*T) {
	if identical(list, next) {
		return nil, nil
	}
	for _, e := range next {
		for len(list) > 0 && order(list[0], e) < 0 {
			gone, list = append(gone, list[0]), list[1:]
		}
		known := len(list) > 0 && order(list[0], e) == 0
		if !known || !same(list[0], e) {
			changed = append(changed, e)
		}
		if known {
			list = list[1:]
		}
	}
	return changed, append(gone, list...)
}

// identical reports whether a and b are one list, not merely equal.
func identical[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func memberIndex(c *chart, name string) (int, bool) {
	return slices.BinarySearchFunc(c.Members, name, func(m *member, name string) int { return cmp.Compare(m.Name, name) })
}

func findMember(c *chart, name string) *member {
	if at, ok := memberIndex(c, name); ok {
		return c.Members[at]
	}
	return nil
}

func findGroup(c *chart, id uint32) *group {
	if at, ok := slices.BinarySearchFunc(c.Groups, id, func(g *group, id uint32) int { return cmp.Compare(g.Id, id) }); ok {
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

// withFirst returns the names with one of them moved to the front.
func withFirst(names []string, first string) []string {
	if at := slices.Index(names, first); at > 0 {
		return slices.Concat([]string{first}, names[:at], names[at+1:])
	}
	return names
}

// without returns the names that are not among the others.
func without(names, others []string) (rest []string) {
	for _, name := range names {
		if !slices.Contains(others, name) {
			rest = append(rest, name)
		}
	}
	return rest
}

func sameNames(a, b []string) bool { return len(a) == len(b) && len(without(a, b)) == 0 }

// newAtlas returns what the rest of the node sees of a chart, or nil unless it places every group.
func newAtlas(c *chart, site machine.Site, shards int) *Atlas {
	if len(c.Groups) != shards+1 {
		return nil
	}
	a := &Atlas{Members: make([]Member, len(c.Members))}
	index := make(map[string]int, len(c.Members))
	for i, m := range c.Members {
		index[m.Name] = i
		a.Members[i] = Member{Name: m.Name, Peer: machine.Peer{Site: site, Address: m.Peer}, GRPC: m.Grpc, HTTP: m.Http, Down: m.Down}
	}
	groups := make([][]int, len(c.Groups))
	all := make([]int, 0, 3*len(c.Groups))
	for i, g := range c.Groups {
		start := len(all)
		for _, name := range holders(g) {
			if at, ok := index[name]; ok {
				all = append(all, at)
			}
		}
		if groups[i] = slices.Clip(all[start:]); len(groups[i]) == 0 {
			return nil
		}
	}
	a.Shards, a.Directory = groups[:shards:shards], groups[shards]
	return a
}
