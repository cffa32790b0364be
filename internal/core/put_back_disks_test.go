package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// goOnFromOldDisks has both regions lose ten writes and whatever else happens, and then share a new write. It returns a region's disks from before the loss.
func (c *cluster) goOnFromOldDisks(of pb.Region, alsoLost func(*cluster)) (former []*memfs.FS) {
	c.create("acme", east)
	c.create("zenith", west)
	oldEast, oldWest := c.disks(east), c.disks(west)
	for range 10 {
		c.must(west, put("zenith", "lost", "1", ""))
	}
	c.converge()
	alsoLost(c)
	former = c.disks(of)
	c.restartWith(east, oldEast)
	c.restartWith(west, oldWest)
	c.converge()
	c.insist(west, put("zenith", "x", "1", ""), "")
	c.converge()
	return former
}

func (c *cluster) wantTheLaterWriteInForce() {
	c.Helper()
	c.Run(30 * time.Second)
	c.converge()
	equal(c, "that the write which both regions had is in force", c.do(west, get("zenith", "x", "")).GetError() == nil, true)
}

// Both regions go on from old disks, and both have a new write. One region alone then gets its former disks back, which have more of West's log than West.
func TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	witnessed, nothing := func(*core.Config) {}, func(*cluster) {}
	powerLoss := func(c *cluster) {
		c.restartWith(east, c.disks(east))
		c.converge()
	}
	takeover := func(c *cluster) {
		c.kill(east)
		c.awaitOwner("acme", west)
		c.bringBack(east)
	}
	for name, story := range map[string]struct {
		configure     func(*core.Config)
		alsoLost      func(*cluster)
		otherRestarts bool
	}{
		"the other region runs":      {witnessed, nothing, false},
		"the other region restarts":  {twoSites, nothing, true},
		"they had an epoch bump too": {twoSites, powerLoss, false},
		"they are in a later term":   {witnessed, takeover, false},
	} {
		for _, returning := range []pb.Region{east, west} {
			t.Run(name+"/"+returning.Name(), func(t *testing.T) {
				c := newCluster(t, story.configure)
				c.restartWith(returning, c.goOnFromOldDisks(returning, story.alsoLost))
				if other := returning.Other(); story.otherRestarts {
					c.restartWith(other, c.disks(other))
				}
				c.wantTheLaterWriteInForce()
				equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 10)
				c.epochOfAWrite(returning, "zenith")
			})
		}
	}
}

// The former disks have trimmed the lost writes, so their records are the only copy.
func TestTrimmedDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	knownissue.Expect(t, 126, "that the write which both regions had is in force is false")
	c := newCluster(t, func(config *core.Config) { config.LogRetention = 2 * time.Minute })
	c.restartWith(east, c.goOnFromOldDisks(east, func(c *cluster) { c.Run(3 * time.Minute) }))
	c.wantTheLaterWriteInForce()
}

// Each history has trimmed what the other lacks, and the former disks have the longer logs.
func TestTrimmedDisksThatArePutBackDestroyNoTrimmedWrite(t *testing.T) {
	for _, returning := range []pb.Region{east, west} {
		t.Run(returning.Name(), func(t *testing.T) {
			c := newCluster(t, func(config *core.Config) { config.LogRetention = time.Second })
			former := c.goOnFromOldDisks(returning, func(c *cluster) { c.Run(30 * time.Second) })
			c.Run(30 * time.Second)
			c.restartWith(returning, former)
			c.wantTheLaterWriteInForce()
			equal(c, "that a loss is listed", len(c.losses(west)) > 0, true)
		})
	}
}
