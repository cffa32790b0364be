package mirroring

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// One shard of six takes half of the budget.
func TestABusyShardMayUseTheLogBudgetThatOthersLeave(t *testing.T) {
	c := NewCluster(t, TinyBudget, func(config *core.Config) { config.Shards, config.LogBudgetBytes = manyShards, 400_000 })
	c.Create("acme", East)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	for range 15 {
		c.Must(West, Put("acme", "k", c.Noise(10_000), ""))
	}
	c.Run(5 * time.Second)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		Equal(c, "that a shard is being re-seeded", topic == machine.TopicSeed, false)
	}
	c.Heal()
	c.Converge()
}

// The replay windows may take a megabyte, and one shard of six has 400 KB.
func TestABusyShardMayUseTheReplayWindowThatOthersLeave(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = manyShards })
	c.Create("acme", East)
	for _, n := range c.Nodes[East] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 15 << 20, TotalBytes: 16 << 20})
	}
	for range 6 {
		c.Must(East, Put("acme", "k", c.Noise(50_000), ""))
		c.Run(10 * time.Second)
	}
	for s := range c.Nodes[East][0].Core.Replicas {
		Equal(c, "the entries that were trimmed", s.ShardState().Outbox.Trimmed, 0)
	}
}

// West writes twice what its disks hold, and their log budget is larger than they are.
func TestASurvivorOutlastsAnOutageOfAnyLength(t *testing.T) {
	outlastAnOutage(t, func(*core.Config) {}, func(*Cluster) {})
}

func TestASurvivorOutlastsAnOutageOfAnyLengthBetweenTwoSites(t *testing.T) {
	outlastAnOutage(t, TwoSites, func(c *Cluster) {
		c.Run(5 * time.Second)
		c.Expect(pb.Code_CODE_CONFLICT, West, Vouch("gone"))
		c.Must(West, ConfirmDown(East))
		c.AwaitOwner("acme", West)
		document := c.Noise(30_000)
		for written := 0; c.Do(West, Put("acme", "k", document, "")).GetError() == nil; written += len(document) {
			Equal(c, "that the log is kept until the word", written < 12<<20, true)
			c.Run(100 * time.Millisecond)
		}
		Equal(c, "that an alarm names the word", c.HasAlarm(West, "vouch gone"), true)
		c.Must(West, Vouch("gone"))
		c.Run(90 * time.Second)
		Equal(c, "that the alarm stays", c.HasAlarm(West, "vouch gone"), false)
	})
}

func outlastAnOutage(t *testing.T, sites func(*core.Config), takeOver func(*Cluster)) {
	const diskBytes, documentBytes = 12 << 20, 30_000
	c := NewCluster(t, sites, func(config *core.Config) { config.MemoryBytes, config.LogRetention = 4<<20, 2*time.Second })
	c.Create("acme", East)
	c.FollowFiles(diskBytes)
	c.Crash(East)
	takeOver(c)
	c.AwaitOwner("acme", West)
	document := c.Noise(documentBytes)
	write := func() {
		c.Must(West, Put("acme", "k", document, ""))
		c.Run(200 * time.Millisecond)
	}
	for range 2 * diskBytes / len(document) {
		write()
	}
	c.StartRegion(East)
	for range 100 {
		write()
	}
	Equal(c, "East's state", c.Status(East).State, c.Status(West).State)
	c.Converge()
}

// The snapshot has over 300 pieces, which would take 20 s at one for each round trip.
func TestAReseedKeepsAWindowOfPiecesInFlight(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.LogRetention, c.SnapshotPieceBytes = 1, time.Second, 100 })
	c.Create("acme", West)
	for i := range 300 {
		c.Must(West, Put("acme", fmt.Sprint(i), c.Noise(200), ""))
	}
	c.Run(5 * time.Second)
	c.RestartWith(East, nil)
	seeding := func() bool { return replicasIn(c.Nodes[East][0], ownership.Phase_PHASE_SEEDING) > 0 }
	Equal(c, "that a re-seed began", c.RunUntil(time.Minute, seeding), true)
	Equal(c, "that it ended in 3 s", c.RunUntil(3*time.Second, func() bool { return !seeding() }), true)
	Equal(c, "the replicas that are sound", replicasIn(c.Nodes[East][0], ownership.Phase_PHASE_SOUND), 1)
	c.Converge()
}

func TestRivalsThatBothAbandonedTheirLogsKeepEveryRecordAndListALoss(t *testing.T) {
	c := NewCluster(t, TwoSites, TinyBudget)
	c.Create("acme", East)
	c.Converge()
	c.Cut()
	for _, region := range []pb.Region{East, West} {
		c.Must(region, ConfirmDown(region.Other()))
		c.Run(10 * time.Second)
		c.Must(region, Vouch("gone"))
		c.Must(region, Put("acme", region.Name(), Scrambled(region.Name()), ""))
		c.Overspend(region, "acme")
	}
	c.Heal()
	c.Converge()
	c.WantInForceOrFiled(East, "acme", "east")
	c.WantInForceOrFiled(East, "acme", "west")
	Equal(c, "that a loss is listed", len(c.Losses(East)) > 0, true)
}
