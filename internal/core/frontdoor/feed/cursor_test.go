package feed

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func longCursor(shards int) (*feedCursor, *pb.ChangesRequest) {
	q := &pb.ChangesRequest{}
	c, _ := openCursor(q, shards)
	far, name := &pb.LogOffsets{East: 1<<40 - 1, West: 1<<40 - 1}, strings.Repeat("n", limits.NameLength)
	for i, p := range c.places {
		p.At, p.Check = far, math.MaxUint32-uint32(i)
		p.Stale, p.Undone, p.Intact = true, true, i%2 == 0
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
		wantBackWhole(t, c, q)
		for i := 0; c.roomToSkip() > 0; i++ {
			p, name := c.places[i%shards], strings.Repeat("n", limits.NameLength)
			p.Skipped = append(p.Skipped, &pb.SkippedTenant{Tenant: name, Key: name + "\x00"})
		}
		wantBackWhole(t, c, q)
	}
}

func wantBackWhole(t *testing.T, c *feedCursor, q *pb.ChangesRequest) {
	q.Cursor = c.spell(q, cursorVersion)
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

func TestTheCursorsOfEarlierReleasesAreReadAndSpelled(t *testing.T) {
	q := &pb.ChangesRequest{Cursor: "AQIBQQEBornu-QABqQtzPgECAiu3dzLYjcDO"} // Release 0.3.0 gave this one.
	c, refusal := openCursor(q, 2)
	if refusal != nil || c.places[1].At == nil || c.places[0].Intact || c.spell(q, firstCursorVersion) != q.Cursor {
		t.Errorf("it came back as %+v: %v", c, refusal)
	}
}

func TestALagIsNeverUnderstatedAndSeldomMuchOverstated(t *testing.T) {
	var s Sightings
	const step, steps = 100 * time.Millisecond, 100_000
	now := machine.Instant(1)
	for offset := range uint64(steps) {
		now = now.Add(step)
		s.Date(0, &pb.ShardChanges{Place: &pb.FeedPlace{}, Ends: &pb.LogOffsets{East: offset}}, now, now)
	}
	for behind := uint64(1); behind < steps; behind *= 2 {
		part := &pb.ShardChanges{Place: &pb.FeedPlace{At: &pb.LogOffsets{East: steps - 1 - behind}}, Ends: &pb.LogOffsets{}}
		s.Date(0, part, 0, now)
		if lag, least := time.Duration(part.GetLagMs())*time.Millisecond, time.Duration(behind)*step; lag < least || lag > least*3/2 {
			t.Errorf("a lag of %v is given as %v", least, lag)
		}
	}
}

func TestACursorWithTheTimesOfTheFourthReleaseIsRead(t *testing.T) {
	q := &pb.ChangesRequest{}
	place := &pb.FeedPlace{At: &pb.LogOffsets{East: 7, West: 9}, Check: 5}
	b := protowire.AppendVarint([]byte{cursorVersion, 1, 0}, 18_000_000_005)
	b = protowire.AppendBytes(protowire.AppendVarint(b, 18_000_000_000), []byte{1})
	b = appendPlace(b, place)
	q.Cursor = cursorSpelling.EncodeToString(binary.BigEndian.AppendUint32(b, cursorChecksum(q, b)))
	if c, refusal := openCursor(q, 1); refusal != nil || !proto.Equal(c.places[0], place) {
		t.Errorf("got %+v, %v", c, refusal)
	}
}

func TestALagForgetsWhatWasSeenUnderOtherTerms(t *testing.T) {
	var s Sightings
	dated := func(terms cache.Terms, by machine.Instant) bool {
		part := &pb.ShardChanges{Place: &pb.FeedPlace{At: &pb.LogOffsets{}}, Ends: &pb.LogOffsets{}}
		s.Follow(0, terms)
		s.Date(0, part, by, 2)
		return part.LagMs != nil
	}
	if !dated(cache.Terms{Term: 2}, 1) || !dated(cache.Terms{Term: 2}, 0) {
		t.Error("a sighting did not date a page under its own terms")
	}
	if dated(cache.Terms{Term: 3}, 0) {
		t.Error("a sighting dated a page under a rival's terms")
	}
}
