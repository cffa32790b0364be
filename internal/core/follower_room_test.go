package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/vfs"
)

// The disk is not yet measured as nearly full, but it has no room for what the follower will have to save.
func TestAFollowerThatIsNotYetFullTakesNoMoreThanItCanSave(t *testing.T) {
	const writes = 10
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	leader, followers := c.leaderOf(east, "acme")
	followers[0].disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 6 << 20, TotalBytes: 64 << 20})
	c.Run(5 * time.Second)
	outboxEnd := func() (end uint64) {
		followers[0].core.Replicas(func(s *shard.Shard) bool { end = s.ShardState().Outbox.End; return true })
		return end
	}
	before, began := outboxEnd(), c.Now()
	for i := range writes {
		c.doAt(leader, put("acme", fmt.Sprint(i), c.noise(700_000), ""))
	}
	if outboxEnd() >= before+writes-1 {
		t.Fatalf("a follower with 6 MiB free took all but the last of %d writes of 700 kB, within %v", writes, c.Now()-began)
	}
}
