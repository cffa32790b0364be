package feed

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func longCursor(shards int) (*feedCursor, *pb.ChangesRequest) {
	q := &pb.ChangesRequest{}
	c, _ := openCursor(q, shards)
	far, name := &pb.LogOffsets{East: 1<<40 - 1, West: 1<<40 - 1}, strings.Repeat("n", limits.NameLength)
	for i, p := range c.places {
		p.At, p.Check = far, math.MaxUint32-uint32(i)
		p.Stale, p.Undone = true, true
		p.ReliesOn = &pb.LogOffsets{East: far.East + 100_000, West: far.West + 1}
		if i < feedWalks {
			p.Walk = &pb.FeedWalk{Since: far, Tenant: name, Key: name, Moment: name[:140], Seq: far.East, GaveReset: true}
			p.Walk.PutOff = math.MaxUint32
			p.Shown, p.ShownCheck = far, p.Check
		}
	}
	return c, q
}

func TestTheLongestCursorFitsInAURLAndComesBackWhole(t *testing.T) {
	for _, shards := range []int{1, 48, 300, limits.FeedShards} {
		c, q := longCursor(shards)
		for i := 0; c.roomToSkip() > 0; i++ {
			p, name := c.places[i%shards], strings.Repeat("n", limits.NameLength)
			p.Skipped = append(p.Skipped, &pb.SkippedTenant{Tenant: name, Key: name + "\x00"})
		}
		wantBackWhole(t, c, q)
	}
}

func wantBackWhole(t *testing.T, c *feedCursor, q *pb.ChangesRequest) {
	q.Cursor = c.spell(q)
	back, refusal := openCursor(q, c.shards)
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
				first, count := shardsOf(q, shards)
				if shard := int(pb.ShardOf(tenant, shards)); shard < first || shard >= first+count || first+count > shards {
					t.Fatalf("%v has %d of %d shards from %d on, and %s is in %d", q, count, shards, first, tenant, shard)
				}
			}
		}
	}
}

func TestTheRefusalOfTooManyShardsNamesEnoughPartitions(t *testing.T) {
	for _, shards := range []int{limits.FeedShards + 1, 1000, limits.Shards} {
		_, refusal := openCursor(&pb.ChangesRequest{}, shards)
		var partitions uint32
		if _, err := fmt.Sscan(refusal.Detail[strings.LastIndex(refusal.Detail, " "):], &partitions); err != nil {
			t.Fatal(refusal)
		}
		for i := range partitions {
			if _, refusal := openCursor(&pb.ChangesRequest{Partition: i, Partitions: partitions}, shards); refusal != nil {
				t.Fatal(refusal)
			}
		}
	}
}
