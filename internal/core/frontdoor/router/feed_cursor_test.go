package router

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTheLongestCursorFitsInAURLAndComesBackWhole(t *testing.T) {
	q := &pb.ChangesRequest{}
	c, _ := openUnsplit(q, limits.FeedShards)
	far, name := &pb.LogOffsets{East: 1<<40 - 1, West: 1<<40 - 1}, strings.Repeat("n", limits.NameLength)
	for i, p := range c.places {
		p.At, p.Check = far, math.MaxUint32-uint32(i)
		p.Stale, p.Undone = true, true
		p.ReliesOn = &pb.LogOffsets{East: far.East + 100_000, West: far.West + 1}
		if i < feedWalks {
			p.Walk = &pb.FeedWalk{Since: far, Tenant: name, Key: name, Moment: name[:140], Seq: far.East, GaveReset: true}
		}
	}
	q.Cursor = c.spell(q)
	back, refusal := openUnsplit(q, limits.FeedShards)
	if len(q.Cursor) > limits.FeedCursorBytes || refusal != nil {
		t.Fatalf("a cursor of %d bytes: %v", len(q.Cursor), refusal)
	}
	for i, p := range back.places {
		if !proto.Equal(p, c.places[i]) {
			t.Fatalf("%v came back as %v", c.places[i], p)
		}
	}
}

func TestEveryTenantIsInAShardOfItsPartition(t *testing.T) {
	for _, shards := range []int{1, 3, 48, limits.Shards} {
		for _, partitions := range []uint32{1, 2, 7, 48, 1000, math.MaxUint32} {
			for i := range 1000 {
				tenant := fmt.Sprint("shop-", i)
				q := &pb.ChangesRequest{Partition: pb.PartitionOf(tenant, partitions), Partitions: partitions}
				followed := shardsOf(q, &pb.Layout{Founded: uint32(shards)})
				if shard := pb.ShardOf(tenant, shards); !slices.Contains(followed, shard) || int(slices.Max(followed)) >= shards {
					t.Fatalf("%v has %v of %d shards, and %s is in %d", q, followed, shards, tenant, shard)
				}
			}
		}
	}
}

func TestTheRefusalOfTooManyShardsNamesEnoughPartitions(t *testing.T) {
	for _, shards := range []int{limits.FeedShards + 1, 1000, limits.Shards} {
		_, refusal := openUnsplit(&pb.ChangesRequest{}, shards)
		var partitions uint32
		if _, err := fmt.Sscan(refusal.Detail[strings.LastIndex(refusal.Detail, " "):], &partitions); err != nil {
			t.Fatal(refusal)
		}
		for i := range partitions {
			if _, refusal := openUnsplit(&pb.ChangesRequest{Partition: i, Partitions: partitions}, shards); refusal != nil {
				t.Fatal(refusal)
			}
		}
	}
}

func openUnsplit(q *pb.ChangesRequest, shards int) (*feedCursor, *pb.Error) {
	layout := &pb.Layout{Founded: uint32(shards)}
	return openCursor(q, layout, layout)
}
