package mirroring

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Each shard's entry needs about 6 s, and one waits behind the other.
func TestLargeEntriesOnANarrowLinkAreNoStall(t *testing.T) {
	c := NewCluster(t)
	tenants := []string{"acme", "b"}
	for pb.ShardOf(tenants[0], c.Config.Shards) == pb.ShardOf(tenants[1], c.Config.Shards) {
		tenants[1] += "b"
	}
	for _, tenant := range tenants {
		c.Create(tenant, East)
	}
	c.NarrowLink(550 << 10)
	for _, tenant := range tenants {
		write := Put(tenant, "last", "1", "")
		for i := range 4 {
			op := &pb.Op{Key: fmt.Sprint(i), Value: []byte(c.Noise(1000 << 10))}
			write.GetCommit().Ops = append(write.GetCommit().Ops, op)
		}
		c.Must(East, write)
	}
	for range 40 {
		c.Run(500 * time.Millisecond)
		Equal(c, "that a stall is reported", c.HasAlarm(East, "link_stalled") || c.HasAlarm(West, "link_stalled"), false)
	}
	for _, tenant := range tenants {
		c.Must(West, Get(tenant, "last", ""))
	}
}

// Bug 1051. The entry needs about half a minute.
func TestOneLargeEntryIsNoStallHoweverLongItKeepsArriving(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.NarrowLink(180 << 10)
	write := Put("acme", "last", "1", "")
	for i := range 4 {
		op := &pb.Op{Key: fmt.Sprint(i), Value: []byte(c.Noise(1000 << 10))}
		write.GetCommit().Ops = append(write.GetCommit().Ops, op)
	}
	c.Must(East, write)
	for range 90 {
		c.Run(500 * time.Millisecond)
		stalled := c.HasAlarm(East, "link_stalled") || c.HasAlarm(West, "link_stalled")
		Equal(c, "that a stall is reported", stalled, false)
	}
	c.Must(West, Get("acme", "last", ""))
}
