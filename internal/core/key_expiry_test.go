package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// Whatever befalls an expiry, it must reach the old key in the end, and never a young one, though offsets be used again.
func TestAnExpiryReachesOnlyOldKeysAcrossAFailure(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(c *cluster, oldDisks []*memfs.FS){
		"it is stranded": func(c *cluster, _ []*memfs.FS) {
			c.cut()
			c.Run(10 * time.Minute)
			c.kill(east)
			c.awaitOwner("acme", west)
			c.bringBack(east)
		},
		"it is stranded and salvaged": func(c *cluster, _ []*memfs.FS) {
			westDisks := c.disks(west)
			c.Run(10 * time.Minute)
			c.kill(east)
			c.restartWith(west, westDisks)
			c.Run(10 * time.Second)
			c.must(west, vouch("region"))
			c.must(west, confirmDown(east))
			c.awaitOwner("acme", west)
			c.bringBack(east)
		},
		"its writer returns on old disks": func(c *cluster, oldDisks []*memfs.FS) {
			c.Run(10 * time.Minute)
			c.restartWith(east, oldDisks)
		},
		"its receiver is re-seeded": func(c *cluster, _ []*memfs.FS) {
			c.Run(10 * time.Minute)
			c.restartWith(west, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
			c.create("acme", east)
			oldDisks := c.disks(east)
			write := func(key string) uint64 { return c.must(east, put("acme", "a", "1", key)).GetCommit().Seq }
			write("old")
			c.Run(72 * time.Minute)
			equal(c, "the seq of the young write", write("young"), 2)
			c.converge()
			fail(c, oldDisks)
			c.Run(time.Minute)
			c.converge()
			equal(c, "the seq of a write after the failure", write("younger"), 3)
			c.Run(time.Minute)
			c.must(west, failback(east))
			c.awaitOwner("acme", east)
			equal(c, "the seq of a write after the failback", write("youngest"), 4)
			c.Run(20 * time.Minute)
			for i, key := range []string{"young", "younger", "youngest", "old"} {
				equal(c, "the seq of the repeat of "+key, write(key), uint64(i+2))
			}
			equal(c, "the seq of a repeat of the old key's second use", write("old"), 5)
			c.converge()
			equal(c, "the ledger", c.outline(), "")
		})
	}
}
