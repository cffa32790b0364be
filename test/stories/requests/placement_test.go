package requests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// tenantsOfEachShard creates one for each.
func tenantsOfEachShard(c *Cluster) []string {
	tenants := make([]string, c.Config.Shards)
	for i := 0; slices.Contains(tenants, ""); i++ {
		name := fmt.Sprint("shop-", i)
		tenants[pb.ShardOf(name, len(tenants))] = name
	}
	for _, name := range tenants {
		c.Create(name, East)
	}
	return tenants
}

// cellsOfShards names the first node of East that holds each.
func cellsOfShards(c *Cluster) string {
	var firsts []uint32
	for _, route := range c.Routes(East).Shards {
		firsts = append(firsts, slices.Min(route.Copies))
	}
	return fmt.Sprint(firsts)
}

func readFor(c *Cluster, d time.Duration, busy []string) {
	for range d / (100 * time.Millisecond) {
		for i := range 120 {
			c.Submit(East, Get(busy[i%2], "order", ""))
		}
		c.Run(100 * time.Millisecond)
	}
}

func TestABurstOfLessThanTwentySecondsMovesNoShard(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
	tenants := tenantsOfEachShard(c)
	for range 3 { // each at another moment of a period
		c.Run(22 * time.Second)
		readFor(c, 19900*time.Millisecond, tenants[:2])
	}
	c.Run(30 * time.Second)
	Equal(c, "the cells", cellsOfShards(c), "[0 0 3 3]")
}

func TestAShardLeavesABusyCellOnlyIfThatLastsAndStaysUnderANewController(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
	tenants := tenantsOfEachShard(c)
	for _, busy := range [][]string{tenants[2:], tenants[:2], tenants[2:]} {
		readFor(c, 8*time.Second, busy)
	}
	Equal(c, "the cells, after a load that wandered", cellsOfShards(c), "[0 0 3 3]")
	readFor(c, 45*time.Second, tenants[:2])
	moved := cellsOfShards(c)
	if moved != "[3 0 3 3]" && moved != "[0 3 3 3]" {
		t.Fatalf("after a lasting load, the cells are %s", moved)
	}
	c.RestartNode(East, c.Leader(East, replica.DirectoryGroup))
	c.Run(30 * time.Second)
	Equal(c, "the cells, under a new controller", cellsOfShards(c), moved)
}

func TestRebuildingFillsNoDiskAndGoesOnOnceThereIsRoom(t *testing.T) {
	c := NewClusterOf(t, 4, func(config *core.Config) { config.Shards, config.ReplaceAfter = 4, 5*time.Second })
	for i, tenant := range tenantsOfEachShard(c) {
		c.Must(East, Put(tenant, "catalogue", Noise(i, 400<<10), ""))
	}
	c.Checkpoint()
	giveRoom := func(free uint64) {
		for _, n := range c.Nodes[East] {
			n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 64 << 20})
		}
	}
	giveRoom(4<<20 + 500<<10) // Writes are refused below a sixteenth.
	c.Nodes[East][3].Kill()
	c.Eventually("an alarm says why nothing is rebuilt", func() bool { return c.HasAlarm(East, "are not rebuilt on") })
	lacksAReplica := func(route *pb.Route) bool { return slices.Contains(route.Copies, 3) }
	c.Run(30 * time.Second)
	Equal(c, "the shards that are whole", len(slices.DeleteFunc(c.Routes(East).Shards, lacksAReplica)), 1)
	giveRoom(32 << 20)
	c.Eventually("all are rebuilt", func() bool {
		return !slices.ContainsFunc(c.Routes(East).Shards, lacksAReplica) && !c.HasAlarm(East, "are not rebuilt on")
	})
}

func TestAReplicaIsRebuiltInAnotherCellIfItsOwnHasNoRoom(t *testing.T) {
	c := NewClusterOf(t, 7, func(config *core.Config) { config.Shards, config.ReplaceAfter = 6, 5*time.Second })
	c.Run(10 * time.Second)
	var cell []uint32
	for _, route := range c.Routes(East).Shards {
		if slices.Contains(route.Copies, 6) {
			cell = append(cell, route.Copies...)
		}
	}
	for i, tenant := range tenantsOfEachShard(c) {
		c.Must(East, Put(tenant, "catalogue", Noise(i, 400<<10), ""))
	}
	c.Checkpoint()
	for _, n := range cell {
		c.Nodes[East][n].Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 4<<20 + 500<<10, TotalBytes: 64 << 20})
	}
	lacksAReplica := func(route *pb.Route) bool { return slices.Contains(route.Copies, 6) }
	Equal(c, "that the node has replicas", len(cell) > 0, true)
	c.Nodes[East][6].Kill()
	c.Eventually("all are rebuilt", func() bool { return !slices.ContainsFunc(c.Routes(East).Shards, lacksAReplica) })
}

func TestTheStatusNamesTheNodesThatHoldNothing(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 1 })
	Equal(c, "the unused nodes", fmt.Sprint(c.Status(East).NodesUnused), "[east-3 east-4 east-5]")
}
