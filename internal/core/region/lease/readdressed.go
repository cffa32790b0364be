package lease

import "tidewell.dev/homeport/internal/core/region/lease/leasepb"

// A node's former machine may still run. Its shards get no grants (histories.go), but with its successors' lease it would
// pass for a part of the region in all else. So a node gives the lease to no machine that its cluster map has at another
// address or on a later disk, and to one that is no member only if that holds no shard.

// acceptShare takes another node's offer. A node that cannot reach the directory's leader gets the lease from others, but no cluster map, and
// so may take a former machine for a member. It therefore passes on only what it got from a node that has the same members.
func (s *Service) acceptShare(offer *leasepb.Share) {
	share := &s.view.share
	passed := share.passesUntil
	if share.accept(offer); offer.GetMembers() != s.directory.Near().MembersDigest() {
		share.passesUntil = min(share.passesUntil, passed)
	}
}

// Disk returns the generation of this node's disk. Call it on the loop.
func (s *Service) Disk() uint64 { return s.directory.Disk() }
