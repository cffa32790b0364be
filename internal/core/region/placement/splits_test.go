package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestASplitMovesOnlyItsParentsTenantsAndOnlyToItsChild(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	layout := &pb.Layout{Founded: 3}
	for range 60 {
		split := Halve(layout, random.Uint32N(layout.Count()))
		if random.IntN(3) == 0 {
			split = Isolate(layout, fmt.Sprint("shop-", random.IntN(10)))
		}
		if split == nil {
			continue
		}
		before := layout.CloneVT()
		layout.Splits = append(layout.Splits, split)
		extents := layout.Extents()
		for i := range 500 {
			tenant := fmt.Sprint("shop-", i)
			was, is, hash := before.ShardOf(tenant), layout.ShardOf(tenant), uint64(pb.HashOf(tenant))
			other := random.Uint32N(layout.Count())
			switch e := extents[is]; {
			case is != was && (was != split.Parent || is != split.Child):
				t.Fatalf("%v took %s from shard %d to %d", split, tenant, was, is)
			case hash < e.First || hash >= e.End || e.Only != "" && e.Only != tenant:
				t.Fatalf("%s is in shard %d, whose extent is %v", tenant, is, e)
			case layout.AncestorOf(is, before.Count()) != was:
				t.Fatalf("shard %d does not descend from %d, which had %s", is, was, tenant)
			case layout.LineageOf(is).ShardOf(tenant) != is || other != is && layout.LineageOf(other).ShardOf(tenant) == other:
				t.Fatalf("the lineage of shard %d or %d is wrong about %s", is, other, tenant)
			}
		}
	}
}

func TestHalvesAreEven(t *testing.T) {
	layout := &pb.Layout{Founded: 2}
	layout.Splits = append(layout.Splits, Halve(layout, 1))
	var counts [3]int
	for i := range 4000 {
		counts[layout.ShardOf(fmt.Sprint("shop-", i))]++
	}
	if min(counts[1], counts[2]) < 900 || max(counts[1], counts[2]) > 1100 {
		t.Fatalf("the shards have %v tenants", counts)
	}
}
