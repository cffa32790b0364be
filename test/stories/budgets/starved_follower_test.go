package budgets

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs"
	. "tidewell.dev/homeport/test/stories"
)

// The entries that would free its disk are the ones that it has no room for. Nothing more is written, so its leader's
// log keeps them.
func TestAFollowerWithNoRoomForTheLogCatchesUpFromASmallerSnapshot(t *testing.T) {
	const records, total = 40, 32 << 20
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention = 2 * time.Second })
	c.Create("acme", East)
	for i := range records {
		c.Must(East, Put("acme", fmt.Sprint(i), c.Noise(100_000), ""))
	}
	c.Checkpoint()

	leader, followers := c.LeaderOf(East, "acme")
	full := followers[0]
	most := BytesUnder(full, c.Config.Dir) + 16<<10
	var follow func()
	follow = func() {
		free := max(most-BytesUnder(full, c.Config.Dir), 0)
		full.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: total})
		c.After(100*time.Millisecond, follow)
	}
	follow()
	c.Run(5 * time.Second)
	for i := range records {
		Equal(c, "the refusal of a delete", c.DoAt(leader, Put("acme", fmt.Sprint(i), "", "")).GetError(), nil)
	}
	c.Run(10 * time.Second)
	Equal(c, "that it is ready", full.Core.Ready(), false)
	Equal(c, "that it becomes ready", c.RunUntil(3*time.Minute, full.Core.Ready), true)
	c.Converge()
}
