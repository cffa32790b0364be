package requests

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// West takes over on old disks in a cut, and writes at an offset where East has an entry of the history that West has lost.
func TestAWriteOfALaterTermIsNotCalledLostBecauseItsOffsetIsTaken(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("bolt", West)
	old := c.Disks(West)
	for range 10 {
		c.Must(West, Put("bolt", "a", "1", ""))
	}
	c.Converge()
	c.Crash(East)
	c.Cut()
	c.RestartWith(West, old)
	c.TakeOverWithTheDisksThatAreLeft(West)
	c.EpochOfAWrite(West, "bolt")
	token := c.Must(West, Put("bolt", "b", "2", "")).GetCommit().Token

	c.StartRegion(East)
	c.Run(10 * time.Second)
	c.Must(East, Get("bolt", "a", ""))
	c.Expect(pb.Code_CODE_NOT_CAUGHT_UP, East, Get("bolt", "b", token))
	c.Reunite()
	c.Must(East, Get("bolt", "b", token))
}
