package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/directory"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Empty disks found a cluster only on an operator's order:
//
//  1. Both regions' nodes are started with their volumes not mounted, or by a scheduler that cannot reach the real ones.
//  2. To those nodes the cluster is new.
//  3. If they went on, they would say that no tenant exists, and give out again the names, epochs and seqs that are in use.
//
// Each region still forms its directory, since it must be able to rejoin a peer that remembers. But two that have never been
// confirmed do not confirm each other until a lease record has an order which names both their histories.

// unfounded reports whether nothing shows that the cluster has ever existed, or has been ordered to.
func (k *keeper) unfounded() bool {
	remote := k.leaseRecord.GetRemoteFounding()
	remoteExisted := remote != nil && !remote.GetEmpty() || k.remoteRecord.GetIncarnation() != 0
	return k.leaseRecord.GetIncarnation() == 0 && !remoteExisted && !k.hasOlderShards && !k.initialized()
}

// isNew reports whether this directory may go on as the first of a cluster that has just been founded.
func (k *keeper) isNew() bool { return k.founding && !k.hasOlderShards && !k.unfounded() }

// awaitsFirstConfirmation reports whether the order still speaks for this directory: it has never been confirmed, and
// both directories are the histories that the order names, so neither has forgotten anything since. The other may have
// been confirmed first, and have a new leader, which cannot know that the region has never had a lease.
func (k *keeper) awaitsFirstConfirmation() bool {
	return k.leaseRecord.GetIncarnation() == 0 && k.initialized()
}

// initialized reports whether either region was ordered to found a cluster with these two directories.
func (k *keeper) initialized() bool {
	names := func(order []uint64) bool {
		return slices.Contains(order, k.incarnation) &&
			slices.Contains(order, k.leaseRecord.GetRemoteFounding().GetIncarnation())
	}
	return names(k.leaseRecord.GetInitialized()) || names(k.remoteRecord.GetInitialized())
}

// refusesUnfounded returns why no word can stand in for that order, or nil.
func (k *keeper) refusesUnfounded() *pb.Error {
	if !k.unfounded() || k.leaseRecord.GetRemoteFounding() == nil {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_CONFLICT, "the disks of both regions are empty; start the nodes on their own. "+
		"If this is a new cluster, run `homeport init`")
}

// empty reports whether the region has nothing from before its directory, which has never been confirmed.
func (k *keeper) empty() bool {
	return k.leaseRecord.GetIncarnation() == 0 && !k.refounded && !k.initialized()
}

// refusesAlone returns why no word can let the region go on without the other, or nil.
func (k *keeper) refusesAlone() *pb.Error {
	if refusal := k.refusesUnfounded(); refusal != nil || !k.empty() {
		return refusal
	}
	return pb.Errorf(pb.Code_CODE_CONFLICT, "the disks of %s are empty, so it would deny tenants that exist; "+
		"start its nodes on their own disks, or let %s refill them", k.region.Name(), k.region.Other().Name())
}

func refounded(t *directory.Topology) bool { return t != nil && t.Refounded }

// hasOlderShards reports whether either region has nodes that remember more than its directory.
func (s *Service) hasOlderShards() bool {
	return refounded(s.directory.Near()) || refounded(s.directory.Remote())
}

// Initialize founds the cluster, at the directory's leader. If one exists it changes nothing, and founded is false.
func (s *Service) Initialize(done func(founded bool, _ *pb.Error)) {
	l := s.leadership()
	switch {
	case l == nil:
		done(false, notLeading())
	case !l.keeper.unfounded():
		done(false, nil)
	case !l.hasMetEveryFounder():
		done(false, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"not every founder of both regions is up and within reach; start them, and try again"))
	default:
		c := l.keeper.leaseRecord.CloneVT()
		c.Initialized = []uint64{l.keeper.incarnation, c.GetRemoteFounding().GetIncarnation()}
		s.directory.Swap(leaseRecordName, l.version, codec.Encode(c), func(err error) {
			if err != nil {
				done(false, pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v: send the request again", err))
				return
			}
			done(true, nil)
		})
	}
}

// hasMetEveryFounder reports whether none is missing that might remember an earlier cluster.
func (l *leadership) hasMetEveryFounder() bool {
	whole := func(t *directory.Topology) bool {
		return t != nil && !slices.ContainsFunc(t.Members, func(m directory.Member) bool { return m.Down })
	}
	d, heard := l.s.directory, l.keeper.remoteHeard
	inContact := heard != 0 && l.s.m.Now().Sub(heard) < contactTimeout && d.RemoteAnswers()
	return inContact && l.keeper.leaseRecord.GetRemoteFounding() != nil && whole(d.Near()) && whole(d.Remote())
}
