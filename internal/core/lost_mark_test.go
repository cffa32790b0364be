package core_test

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// The reader's mark is of an incarnation that no disk remembers, and lies past the end of the log that goes on.
func TestAReaderWhoseMarkIsPastTheEndIsToldThatItsEntriesWereLost(t *testing.T) {
	knownissue.Expect(t, 74, "the mark of a lost entry is answered with a page")
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.converge()
	old := c.disks(east)
	c.cut()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	for i := range 20 {
		c.eventually("East takes a write", func() bool { return c.do(east, put("acme", fmt.Sprint("lost", i), "1", "")).GetCommit() != nil })
	}
	c.Run(time.Second)
	seen := c.must(east, readLog(0, "")).GetReadLog()
	c.restartWith(east, old)
	c.heal()
	c.converge()
	c.Run(time.Minute)
	if answer := c.do(east, readLog(seen.End, seen.Mark)); answer.GetError().GetCode() != pb.Code_CODE_LOST {
		t.Errorf("the mark of a lost entry is answered with a page, and not as lost: offset %d, %v", seen.End, answer)
	}
}
