package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestADrainIsCountedAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	killLeader := func(region pb.Region) func(*cluster) {
		return func(c *cluster) {
			leader, _ := c.leaderOf(region, "acme")
			leader.kill()
		}
	}
	for name, upset := range map[string]func(*cluster){
		"when its leader dies":              killLeader(east),
		"when the peer shard's leader dies": killLeader(west),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.create("acme", west)
			c.cut()
			for i := range 250 {
				c.must(west, put("acme", fmt.Sprint(i), noise(i, 24<<10), ""))
			}
			for _, n := range c.nodes[west] {
				n.machine.Slowness = 250 * time.Millisecond // so that the backlog is slow to read
			}
			c.heal()
			draining := func() (seconds float64) {
				for _, s := range c.status(east).Shards {
					seconds = max(seconds, s.DrainingSeconds)
				}
				return seconds
			}
			c.eventually("the drain has taken a while", func() bool { return draining() > 5 })
			upset(c)
			c.Run(time.Second)
			c.eventually("the drain goes on", func() bool { return draining() > 0 })
			if spent := draining(); spent < 4 {
				t.Fatalf("it had taken 5 s, and now counts %.1f s", spent)
			}
			c.eventually("the drain ends", func() bool { return draining() == 0 })
		})
	}
}

// If the shards took turns, all would be behind until the end, and each checkpoint would save a little of each.
func TestShardsDrainOneAfterAnotherAndNoneFallsFurtherBehind(t *testing.T) {
	const shards, tenants, backlog = 4, 16, 24_000
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = shards })
	c.create("local", east)
	tenantOf := map[uint32]string{}
	for i := range tenants {
		name := fmt.Sprint("shop", i)
		c.create(name, west)
		tenantOf[c.tenant(west, name).Shard] = name
	}
	equal(c, "the shards with tenants", len(tenantOf), shards)
	c.Run(10 * time.Second)
	c.cut()
	written := 0
	writeToEachShard := func() {
		for id := range uint32(shards) {
			written++
			c.submit(west, put(tenantOf[id], "k", noise(written, 100), ""))
		}
	}
	for written < backlog {
		writeToEachShard()
		c.Run(time.Millisecond)
	}
	c.Run(2 * time.Second)
	c.slowDisks(east)
	c.heal()

	for deadline := c.Now() + 2*time.Minute; c.Now() < deadline; {
		for range 10 {
			writeToEachShard()
			c.submit(east, put("local", "k", "v", ""))
			c.Run(10 * time.Millisecond)
		}
		least, most := uint64(backlog), uint64(0)
		for _, s := range c.status(west).Shards {
			least, most = min(least, s.BacklogEvents), max(most, s.BacklogEvents)
		}
		if most > backlog/shards+400 {
			t.Fatalf("a shard's backlog has grown to %d while it waited", most)
		}
		if least < 200 {
			equal(c, fmt.Sprintf("that a shard has most of its backlog, %d, when the first has caught up", most), most > backlog/shards/2, true)
			c.converge()
			return
		}
	}
	t.Fatal("no shard caught up")
}
