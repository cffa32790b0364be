package lease

import (
	"slices"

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
	if slices.ContainsFunc(near.Members, func(m directory.Member) bool { return a.near.HasElsewhere(m.Name, m.Peer.Address) }) {
		a.formerUntil = now.Add(Longest.WaitOut())
	}
	a.near = near
}

// FormerMachineMayWrite reports whether a member has changed its address so lately that its former machine may hold the lease. Call it on the loop.
// A node that is taking its name back gets no bulletin until it has, and so goes by its own cluster map too.
func (s *Service) FormerMachineMayWrite() bool {
	self, now := s.m.Self(), s.m.Now()
	s.addresses.follow(now, s.directory.Near())
	return s.view.share.bulletin.GetReaddressed() || s.addresses.near.HasElsewhere(self.Name, self.Address) || now < s.addresses.formerUntil
}
