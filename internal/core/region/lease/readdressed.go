package lease

import (
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A node's former machine may still run:
//
//  1. Most of a shard's machines are cut off. Their nodes are started on others, on empty disks.
//  2. The shard is re-seeded, or goes on from its third replica. No failover term tells of that, and the directory has not restarted.
//  3. The former machines reach the directory. If they got the lease, they would write beside their successors.
//
// So a node gives the lease to no machine that its map has elsewhere, and to one that is no member only if that holds no shard.
// And step 2 waits out the last share that a former machine may have got. A successor at its predecessor's address gets the lease
// before the map has its disk, as after any reboot. So step 2 also waits for the map.

// acceptShare takes another node's offer. A node that cannot reach the directory's leader gets the lease from others, but no cluster map, and
// so may take a former machine for a member. It therefore passes on only what it got from a node that has the same members.
func (s *Service) acceptShare(offer *leasepb.Share) {
	share := &s.view.share
	passed := share.passesUntil
	if share.accept(offer); offer.GetMembers() != s.directory.Near().MembersDigest() {
		share.passesUntil = min(share.passesUntil, passed)
	}
}

// addresses follows where the region's members are.
type addresses struct {
	near *directory.Topology
	// formerUntil is when the last share is over that this node may have given to a member's former machine.
	formerUntil machine.Instant
}

func (a *addresses) follow(now machine.Instant, near *directory.Topology, expires machine.Instant, disksVouched bool) {
	if near == a.near {
		return
	}
	for _, m := range near.Members {
		switch was := a.near.Member(m.Name); {
		case was.Peer.Address != "" && was.Peer != m.Peer:
			a.formerUntil = now.Add(Longest.WaitOut())
		case was.Disk != 0 && was.Disk != m.Disk && now < expires && !disksVouched:
			// Every reboot changes the disk. So this waits only for the lease that there is, which after a region's power loss is none.
			// If a machine is missing then, the lease comes before the map. But an operator has just said that these disks are all that is left.
			a.formerUntil = max(a.formerUntil, now.Add(stretch(expires.Sub(now))))
		}
	}
	a.near = near
}

// Disk returns the generation of this node's disk. Call it on the loop.
func (s *Service) Disk() uint64 { return s.directory.Disk() }

// FormerMachineMayWrite reports whether a member has changed its address or disk so lately that its former machine may hold the lease,
// or one of the shard's voters has, and the directory has yet to record that. Call it on the loop.
// A node that is taking its name back gets no bulletin until it has, and so goes by its own cluster map too.
func (s *Service) FormerMachineMayWrite(shard replica.GroupID) bool {
	self, now := s.m.Self(), s.m.Now()
	s.addresses.follow(now, s.directory.Near(), s.view.share.expires, s.directory.DisksVouched())
	return s.view.share.bulletin.GetReaddressed() || s.addresses.near.HasElsewhere(self.Name, self.Address, s.Disk()) || now < s.addresses.formerUntil ||
		s.directory.LacksDiskOfVoter(shard)
}
