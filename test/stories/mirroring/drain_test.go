package mirroring

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestADrainIsCountedAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	killLeader := func(region pb.Region) func(*Cluster) {
		return func(c *Cluster) {
			leader, _ := c.LeaderOf(region, "acme")
			leader.Kill()
		}
	}
	for name, upset := range map[string]func(*Cluster){
		"when its leader dies":              killLeader(East),
		"when the peer shard's leader dies": killLeader(West),
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", West)
			c.Cut()
			for i := range 1000 {
				c.Must(West, Put("acme", fmt.Sprint(i), Noise(i, 24<<10), ""))
			}
			for _, n := range c.Nodes[West] {
				n.Machine.Slowness = 250 * time.Millisecond // so that the backlog is slow to read
			}
			c.Heal()
			draining := func() (seconds float64) {
				for _, s := range c.Status(East).Shards {
					seconds = max(seconds, s.DrainingSeconds)
				}
				return seconds
			}
			c.Eventually("the drain has taken a while", func() bool { return draining() > 5 })
			upset(c)
			c.Run(time.Second)
			c.Eventually("the drain goes on", func() bool { return draining() > 0 })
			if spent := draining(); spent < 4 {
				t.Fatalf("it had taken 5 s, and now counts %.1f s", spent)
			}
			c.Eventually("the drain ends", func() bool { return draining() == 0 })
		})
	}
}

// If the shards took turns, all would be behind until the end, and each checkpoint would save a little of each.
func TestShardsDrainOneAfterAnotherAndNoneFallsFurtherBehind(t *testing.T) {
	const shards, tenants, backlog = 4, 16, 24_000
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = shards })
	c.Create("local", East)
	tenantOf := map[uint32]string{}
	for i := range tenants {
		name := fmt.Sprint("shop", i)
		c.Create(name, West)
		tenantOf[c.Tenant(West, name).Shard] = name
	}
	Equal(c, "the shards with tenants", len(tenantOf), shards)
	c.Run(10 * time.Second)
	c.Cut()
	written := 0
	writeToEachShard := func() {
		for id := range uint32(shards) {
			written++
			c.Submit(West, Put(tenantOf[id], "k", Noise(written, 100), ""))
		}
	}
	for written < backlog {
		writeToEachShard()
		c.Run(time.Millisecond)
	}
	c.Run(2 * time.Second)
	c.SlowDisks(East)
	c.Heal()

	for deadline := c.Now() + 2*time.Minute; c.Now() < deadline; {
		for range 10 {
			writeToEachShard()
			c.Submit(East, Put("local", "k", "v", ""))
			c.Run(10 * time.Millisecond)
		}
		least, most := uint64(backlog), uint64(0)
		for _, s := range c.Status(West).Shards {
			least, most = min(least, s.BacklogEvents), max(most, s.BacklogEvents)
		}
		if most > backlog/shards+400 {
			t.Fatalf("a shard's backlog has grown to %d while it waited", most)
		}
		if least < 200 {
			Equal(c, fmt.Sprintf("that a shard has most of its backlog, %d, when the first has caught up", most), most > backlog/shards/2, true)
			c.Converge()
			return
		}
	}
	t.Fatal("no shard caught up")
}

func TestADrainStandsBackWhileAFollowersReadsQueue(t *testing.T) {
	const backlog = 12_000
	for _, readsQueue := range []bool{false, true} {
		t.Run(fmt.Sprint(readsQueue), func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", West)
			follower := c.Nodes[East][2]
			follower.ReadsQueue = readsQueue
			c.Cut()
			for i := range backlog {
				c.Submit(West, Put("acme", "k", Noise(i, 100), ""))
				c.Run(250 * time.Microsecond)
			}
			c.Run(2 * time.Second)
			c.Heal()
			received := func() (entries uint64) {
				for s := range follower.Core.Replicas {
					Equal(c, "that the node leads", s.Status().Leading, false)
					entries += s.ShardState().Inbox.End
				}
				return entries
			}
			c.RunUntil(10*time.Second, func() bool { return received() > 100 })
			c.Run(2 * time.Second)
			Equal(c, "that the drain is still under way", received() < backlog, readsQueue)
			c.Run(10 * time.Second)
			Equal(c, "that it has ended", received() >= backlog, true)
		})
	}
}
