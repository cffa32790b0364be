package lease

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/machine"
)

// A node's former machine may still run:
//
//  1. Most of a shard's machines are cut off. Their nodes are started on others, on empty disks.
//  2. The shard is re-seeded, or goes on from its third replica. No failover term tells of that, and the directory has not restarted.
//  3. The former machines reach the directory. If they got the lease, they would write beside their successors.
//
// So a node gives no share to a machine whose name its map has at another address. And step 2 waits out the last share that one may have got.

// addresses follows where the region's members are.
type addresses struct {
	near *directory.Topology
	// formerUntil is when the last share is over that this node may have given to a member's former machine.
	formerUntil machine.Instant
}

func (a *addresses) follow(now machine.Instant, near *directory.Topology) {
	if near == a.near {
		return
	}
	if slices.ContainsFunc(near.Members, func(m directory.Member) bool { return isElsewhere(a.near, m.Name, m.Peer.Address) }) {
		a.formerUntil = now.Add(Longest.WaitOut())
	}
	a.near = near
}

// isElsewhere reports whether a topology, which may be nil, has a member of that name at another address.
func isElsewhere(near *directory.Topology, name, address string) bool {
	if near == nil {
		return false
	}
	i, found := slices.BinarySearchFunc(near.Members, name, func(m directory.Member, name string) int { return strings.Compare(m.Name, name) })
	return found && near.Members[i].Peer.Address != "" && near.Members[i].Peer.Address != address
}

// FormerMachineMayWrite reports whether a member has changed its address so lately that its former machine may hold the lease. Safe from any goroutine.
func (s *Service) FormerMachineMayWrite() bool {
	return s.published.Load().share.bulletin.GetReaddressed()
}
