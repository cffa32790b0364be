package core_test

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// West takes over on old disks in a cut, and writes at an offset where East has an entry of the history that West has lost.
func TestAWriteOfALaterTermIsNotCalledLostBecauseItsOffsetIsTaken(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("bolt", west)
	old := c.disks(west)
	for range 10 {
		c.must(west, put("bolt", "a", "1", ""))
	}
	c.converge()
	c.crash(east)
	c.cut()
	c.restartWith(west, old)
	c.takeOverWithTheDisksThatAreLeft(west)
	c.epochOfAWrite(west, "bolt")
	token := c.must(west, put("bolt", "b", "2", "")).GetCommit().Token

	c.start(east)
	c.Run(10 * time.Second)
	c.must(east, get("bolt", "a", ""))
	c.expect(pb.Code_CODE_NOT_CAUGHT_UP, east, get("bolt", "b", token))
	c.reunite()
	c.must(east, get("bolt", "b", token))
}
