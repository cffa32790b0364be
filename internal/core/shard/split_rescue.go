package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A disk may return from before a split, at any time, with the only copy of a write. Its replica knows only the parent,
// and hands the write to that (rescue.go). So a parent passes on what is its children's, and the replica keeps its file
// until they too have answered.

// Rescue implements replica.Rescuer.
func (s *Shard) Rescue(writes [][]byte, done func(ok, hadFirst bool)) {
	s.rescueOwn(writes, func(ok, hadFirst bool) {
		s.passOn(writes, s.state.Descent.GetReleases(), func(passed bool) { done(ok && passed, hadFirst) })
	})
}

func (s *Shard) passOn(writes [][]byte, to []*ownership.Release, done func(passed bool)) {
	if len(to) == 0 {
		done(true)
		return
	}
	next := func(passed bool) {
		s.passOn(writes, to[1:], func(rest bool) { done(passed && rest) })
	}
	if theirs := writesFor(s.state.Descent.GetLayout(), to[0].Child, writes); theirs != nil {
		s.RescueInChild(to[0].Child, theirs, next)
	} else {
		next(true)
	}
}

// writesFor returns what a child needs of some writes, or nil if none is its own.
// Other tenants' commands go with them, since those tell which of the earlier ones were refused (reachedOutbox).
func writesFor(layout *pb.Layout, child uint32, writes [][]byte) [][]byte {
	concerns, concerned := concernsChild(layout, child), false
	theirs := slices.DeleteFunc(slices.Clone(writes), func(write []byte) bool {
		item := &shardpb.Item{}
		if item.UnmarshalVTUnsafe(write) != nil {
			return true // The parent has refused it, so the replica keeps its file.
		}
		concerned = concerned || concerns(item)
		return !concerns(item) && (item.Known != nil || isPlaced(item))
	})
	if !concerned {
		return nil
	}
	return theirs
}

// concernsChild returns a test of what a replica has set aside. A list of keys says nothing of tenants that its replica
// had given up.
func concernsChild(layout *pb.Layout, child uint32) func(*shardpb.Item) bool {
	layout = layout.Through(child + 1)
	return func(item *shardpb.Item) bool {
		if item.Keys != nil {
			return item.Known.GetShardCount() <= child
		}
		tenant := item.Write.GetTenant()
		return tenant != uncreated && layout.ShardOf(tenant) == child
	}
}

// awaitsDivision reports whether a list of keys is from after a split that the shard has forgotten.
// All the child's records would seem to have been deleted.
func (v *view) awaitsDivision(item *shardpb.Item) bool {
	return item.Keys != nil && item.Known.GetShardCount() > v.ShardCount
}
