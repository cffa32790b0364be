package retries

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	. "tidewell.dev/homeport/test/stories"
)

// Whatever befalls an expiry, it must reach the old key in the end, and never a young one, though offsets be used again.
func TestAnExpiryReachesOnlyOldKeysAcrossAFailure(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(c *Cluster, oldDisks []*memfs.FS){
		"it is stranded": func(c *Cluster, _ []*memfs.FS) {
			c.Cut()
			c.Run(10 * time.Minute)
			c.Kill(East)
			c.AwaitOwner("acme", West)
			c.BringBack(East)
		},
		"it is stranded and salvaged": func(c *Cluster, _ []*memfs.FS) {
			westDisks := c.Disks(West)
			c.Run(10 * time.Minute)
			c.Kill(East)
			c.RestartWith(West, westDisks)
			c.Run(10 * time.Second)
			c.Must(West, Vouch("region"))
			c.Must(West, ConfirmDown(East))
			c.AwaitOwner("acme", West)
			c.BringBack(East)
		},
		"its writer returns on old disks": func(c *Cluster, oldDisks []*memfs.FS) {
			c.Run(10 * time.Minute)
			c.RestartWith(East, oldDisks)
		},
		"its receiver is re-seeded": func(c *Cluster, _ []*memfs.FS) {
			c.Run(10 * time.Minute)
			c.RestartWith(West, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
			c.Create("acme", East)
			oldDisks := c.Disks(East)
			write := func(key string) uint64 { return c.Must(East, Put("acme", "a", "1", key)).GetCommit().Seq }
			write("old")
			c.Run(72 * time.Minute)
			Equal(c, "the seq of the young write", write("young"), 2)
			c.Converge()
			fail(c, oldDisks)
			c.Run(time.Minute)
			c.Converge()
			Equal(c, "the seq of a write after the failure", write("younger"), 3)
			c.Run(time.Minute)
			c.Must(West, Failback(East))
			c.AwaitOwner("acme", East)
			Equal(c, "the seq of a write after the failback", write("youngest"), 4)
			c.Run(20 * time.Minute)
			for i, key := range []string{"young", "younger", "youngest", "old"} {
				Equal(c, "the seq of the repeat of "+key, write(key), uint64(i+2))
			}
			Equal(c, "the seq of a repeat of the old key's second use", write("old"), 5)
			c.Converge()
			Equal(c, "the ledger", c.Outline(), "")
		})
	}
}
