package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
)

// Both regions go on from old disks, and both have a new write. East alone then gets its former disks back, which have more of West's log than West.
func TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince(t *testing.T) {
	knownissue.Expect(t, 126, "that the write which both regions had is in force is false")
	c := newCluster(t)
	c.create("acme", east)
	c.create("zenith", west)
	oldEast, oldWest := c.disks(east), c.disks(west)
	for range 10 {
		c.must(west, put("zenith", "lost", "1", ""))
	}
	c.converge()
	former := c.disks(east)
	c.restartWith(east, oldEast)
	c.restartWith(west, oldWest)
	c.converge()
	c.insist(west, put("zenith", "x", "1", ""), "")
	c.converge()

	c.restartWith(east, former)
	c.Run(30 * time.Second)
	c.converge()
	equal(c, "that the write which both regions had is in force", c.do(west, get("zenith", "x", "")).GetError() == nil, true)
}
