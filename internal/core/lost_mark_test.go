package core_test

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The reader's mark is of an incarnation that no disk remembers, and lies past the end of the log that goes on.
func TestAReaderWhoseMarkIsPastTheEndIsToldThatItsEntriesWereLost(t *testing.T) {
	for _, nodes := range []int{3, 6} { // Of six, half have no replica of the shard.
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { loseAReadersEntries(newClusterOf(t, nodes, manualFailover), t) })
	}
}

func loseAReadersEntries(c *cluster, t *testing.T) {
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
	for _, region := range []pb.Region{east, west} {
		for _, waitMs := range []uint32{0, 1, 5000} {
			for range 6 { // each node in turn
				request := readLog(seen.End, seen.Mark)
				request.GetReadLog().WaitMs = waitMs
				if answer := c.do(region, request); answer.GetError().GetCode() != pb.Code_CODE_LOST {
					t.Errorf("the mark of a lost entry is answered with a page, and not as lost: in %v, with a wait of %d ms, %v", region, waitMs, answer)
				}
			}
		}
	}
}

// To West this mark looks just like the last test's, but its entry is only on its way.
func TestAMarkOfAnIncarnationThatIsYetToArriveIsNotCalledLost(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.converge()
	c.cut()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.eventually("East takes a write", func() bool { return c.do(east, put("acme", "kept", "1", "")).GetCommit() != nil })
	c.Run(time.Second)
	seen := c.must(east, readLog(0, "")).GetReadLog()
	for i := range 300 {
		if i == 6 {
			c.heal()
		}
		if answer := c.do(west, readLog(seen.End, seen.Mark)); answer.GetError().GetCode() == pb.Code_CODE_LOST {
			t.Fatalf("the mark of an entry that East has is called lost: %v", answer)
		}
		c.Run(10 * time.Millisecond)
	}
}

// The mark is of a term that no disk remembers.
func TestAReaderIsToldThatASurvivorsEntriesWereLostWithItsTakeover(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.create("acme", east)
	c.converge()
	old := c.disks(west)
	c.kill(east)
	c.Run(5 * time.Second)
	c.ended(west, c.begin(west, confirmDown(east)), "done")
	for i := range 20 {
		c.must(west, put("acme", fmt.Sprint("lost", i), "1", ""))
	}
	request := readLog(0, "")
	request.GetReadLog().Origin = west
	c.Run(time.Second)
	seen := c.must(west, request.CloneVT()).GetReadLog()
	c.restartWith(west, old)
	c.restartWith(east, c.disks(east))
	c.converge()
	request.GetReadLog().After, request.GetReadLog().Mark, request.GetReadLog().WaitMs = nil, seen.Mark, 1
	for range 3 {
		c.expect(pb.Code_CODE_LOST, east, request.CloneVT())
		c.expect(pb.Code_CODE_LOST, west, request.CloneVT())
	}
}
