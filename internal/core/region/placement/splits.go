package placement

import pb "tidewell.dev/homeport/proto/homeportv1"

// Halve returns the split that gives the upper half of a shard's hashes to a new shard, or nil if it has too few.
func Halve(layout *pb.Layout, shard uint32) *pb.Split {
	e := layout.Extents()[shard]
	if e.End-e.First < 2 {
		return nil
	}
	return &pb.Split{Parent: shard, Child: layout.Count(), FromHash: uint32((e.First + e.End) / 2)}
}

// Isolate returns the split that leaves a tenant alone in its shard, or nil if it is alone already.
// Its neighbours move, since it is likely to be much the largest.
func Isolate(layout *pb.Layout, tenant string) *pb.Split {
	shard := layout.ShardOf(tenant)
	e := layout.Extents()[shard]
	if e.Only == tenant {
		return nil
	}
	return &pb.Split{Parent: shard, Child: layout.Count(), FromHash: uint32(e.First), Keeps: tenant}
}

// shardsPerCell gives every cell something to hold, and one shard to give up if it is the busiest.
const shardsPerCell = 2

// ShardsFor returns how many shards a region of so many nodes needs.
func ShardsFor(nodes int) int { return shardsPerCell * (nodes / Replicas) }
