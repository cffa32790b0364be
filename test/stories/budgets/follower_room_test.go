package budgets

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/vfs"
	. "tidewell.dev/homeport/test/stories"
)

// The disk is not yet measured as nearly full, but it has no room for what the follower will have to save.
func TestAFollowerThatIsNotYetFullTakesNoMoreThanItCanSave(t *testing.T) {
	const writes = 10
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	leader, followers := c.LeaderOf(East, "acme")
	followers[0].Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 6 << 20, TotalBytes: 64 << 20})
	c.Run(5 * time.Second)
	outboxEnd := func() (end uint64) {
		followers[0].Core.Replicas(func(s *shard.Shard) bool { end = s.ShardState().Outbox.End; return true })
		return end
	}
	before, began := outboxEnd(), c.Now()
	for i := range writes {
		c.DoAt(leader, Put("acme", fmt.Sprint(i), c.Noise(700_000), ""))
	}
	if outboxEnd() >= before+writes-1 {
		t.Fatalf("a follower with 6 MiB free took all but the last of %d writes of 700 kB, within %v", writes, c.Now()-began)
	}
}
