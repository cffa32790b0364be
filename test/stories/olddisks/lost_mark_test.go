package olddisks

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The reader's mark is of an incarnation that no disk remembers, and lies past the end of the log that goes on.
func TestAReaderWhoseMarkIsPastTheEndIsToldThatItsEntriesWereLost(t *testing.T) {
	for _, nodes := range []int{3, 6} { // Of six, half have no replica of the shard.
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { loseAReadersEntries(NewClusterOf(t, nodes, ManualFailover), t) })
	}
}

func loseAReadersEntries(c *Cluster, t *testing.T) {
	c.Create("acme", East)
	c.Converge()
	old := c.Disks(East)
	c.Cut()
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	for i := range 20 {
		c.Eventually("East takes a write", func() bool { return c.Do(East, Put("acme", fmt.Sprint("lost", i), "1", "")).GetCommit() != nil })
	}
	c.Run(time.Second)
	seen := c.Must(East, ReadLog(0, "")).GetReadLog()
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	c.Run(time.Minute)
	for _, region := range []pb.Region{East, West} {
		for _, waitMs := range []uint32{0, 1, 5000} {
			for range 6 { // each node in turn
				request := ReadLog(seen.End, seen.Mark)
				request.GetReadLog().WaitMs = waitMs
				if answer := c.Do(region, request); answer.GetError().GetCode() != pb.Code_CODE_LOST {
					t.Errorf("the mark of a lost entry is answered with a page, and not as lost: in %v, with a wait of %d ms, %v", region, waitMs, answer)
				}
			}
		}
	}
}

// To West this mark looks just like the last test's, but its entry is only on its way.
func TestAMarkOfAnIncarnationThatIsYetToArriveIsNotCalledLost(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Converge()
	c.Cut()
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.Eventually("East takes a write", func() bool { return c.Do(East, Put("acme", "kept", "1", "")).GetCommit() != nil })
	c.Run(time.Second)
	seen := c.Must(East, ReadLog(0, "")).GetReadLog()
	for i := range 300 {
		if i == 6 {
			c.Heal()
		}
		if answer := c.Do(West, ReadLog(seen.End, seen.Mark)); answer.GetError().GetCode() == pb.Code_CODE_LOST {
			t.Fatalf("the mark of an entry that East has is called lost: %v", answer)
		}
		c.Run(10 * time.Millisecond)
	}
}

// The mark is of a term that no disk remembers.
func TestAReaderIsToldThatASurvivorsEntriesWereLostWithItsTakeover(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.Create("acme", East)
	c.Converge()
	old := c.Disks(West)
	c.Kill(East)
	c.Run(5 * time.Second)
	c.Ended(West, c.Begin(West, ConfirmDown(East)), "done")
	for i := range 20 {
		c.Must(West, Put("acme", fmt.Sprint("lost", i), "1", ""))
	}
	request := ReadLog(0, "")
	request.GetReadLog().Origin = West
	c.Run(time.Second)
	seen := c.Must(West, request.CloneVT()).GetReadLog()
	c.RestartWith(West, old)
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	request.GetReadLog().After, request.GetReadLog().Mark, request.GetReadLog().WaitMs = nil, seen.Mark, 1
	for range 3 {
		c.Expect(pb.Code_CODE_LOST, East, request.CloneVT())
		c.Expect(pb.Code_CODE_LOST, West, request.CloneVT())
	}
}
