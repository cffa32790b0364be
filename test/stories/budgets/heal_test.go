package budgets

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Busy tenants write through a cut until they are all refused. Neither they nor the drain may take a quiet one's room.
func TestAHealStopsNoWritesThoughTheCutFilledTheDisks(t *testing.T) {
	t.Run("by overwriting", func(t *testing.T) { fillAndHeal(t, func(int) string { return "k" }) })
	t.Run("by adding records", func(t *testing.T) { fillAndHeal(t, strconv.Itoa) })
}

func fillAndHeal(t *testing.T, key func(write int) string) {
	const total, busy = 16 << 20, 8
	regions := []pb.Region{East, West}
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards, config.MemoryBytes = 4, 4<<20 })
	for _, region := range regions {
		for i := range busy {
			c.Must(East, Creation(fmt.Sprint(region.Name(), i), region))
		}
		c.Create("quiet-"+region.Name(), region)
	}
	c.Converge()
	c.FollowFiles(total)
	quietWrites := func() {
		for _, region := range regions {
			c.Must(region, Put("quiet-"+region.Name(), "k", "1", ""))
		}
		c.Run(200 * time.Millisecond)
	}

	c.Cut()
	document, saved := c.Noise(20_000), 0
	for last := c.Now(); c.Now() < last+5*time.Second; quietWrites() {
		for i := range 2 * busy {
			region := regions[i%2]
			if c.Do(region, Put(fmt.Sprint(region.Name(), i/2), key(saved), document, "")).GetError() == nil {
				saved, last = saved+1, c.Now()
			}
		}
	}
	if backlog := saved / 2 * len(document); backlog < total/5 {
		t.Errorf("the busy tenants were refused with a backlog of only %d MiB", backlog>>20)
	}

	c.Heal()
	for began := c.Now(); !c.AtRest(East) || !c.AtRest(West) || c.Now() < began+15*time.Second; {
		if c.Now() > began+2*time.Minute {
			t.Fatal("the backlogs have not drained")
		}
		quietWrites()
	}
	c.Converge()
}

// More can wait for a checkpoint than the disks keep for small tenants, and no measurement shows that.
func TestATenantThatWritesFasterThanCheckpointsLeavesRoomForItsNeighbours(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 32<<20 })
	c.Create("mallory", East)
	c.Create("shop", East)
	c.FollowFiles(20 << 20)
	document := c.Noise(100_000)
	for i := 0; c.Do(East, Put("mallory", fmt.Sprint(i), document, "")).GetError() == nil; i++ {
		if i == 200 {
			t.Fatal("the tenant has written more than the disks have room for")
		}
		c.Run(250 * time.Millisecond)
		asked := c.Now()
		c.Must(East, Put("shop", "k", "1", ""))
		Equal(c, "that the neighbour's write waited for room", c.Now()-asked > 100*time.Millisecond, false)
	}
	c.Must(East, Put("shop", "k", document, ""))
}
