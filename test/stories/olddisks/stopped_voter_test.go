package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A node runs on another machine while a voter is paused, and is then started on its former one as that voter wakes.
func sleepThroughASuccessor(t *testing.T, clockStops bool) {
	c := NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	leader, followers := c.LeaderOf(East, "acme")
	moved, third := followers[0], followers[1]
	c.Cut()
	c.Run(time.Second)
	severed, paused := c.Blocked, c.Now()
	third.Machine.Pause()
	c.Blocked = func(from, to machine.Peer) bool { return severed(from, to) || from == third.Peer || to == third.Peer }
	moved.Crash()
	formerDisk, formerMemory := moved.Synced(), moved.Watermark
	c.RestartNode(East, moved)
	for _, what := range []string{"disks", "region"} {
		c.Run(10 * time.Second)
		c.Eventually("the word is taken", func() bool { return c.DoAt(leader, Vouch(what)).GetError() == nil })
	}
	var first *pb.CommitResponse
	c.Eventually("a write is acknowledged", func() bool {
		first = c.DoAt(leader, Put("acme", "x", "1", "once")).GetCommit()
		return first != nil
	})

	leader.Crash()
	moved.Crash()
	moved.Watermark = formerMemory
	c.Run(time.Second)
	c.Blocked = severed
	c.StartNode(East, moved, formerDisk)
	if clockStops {
		third.Machine.LoseTime(c.Now() - paused)
	}
	third.Machine.Resume()
	c.Run(20 * time.Second)
	if second := c.DoAt(third, Put("acme", "y", "1", "")).GetCommit(); second != nil && second.Epoch == first.Epoch {
		t.Fatalf("epoch %d, seq %d was acknowledged, and then epoch %d, seq %d without it", first.Epoch, first.Seq, second.Epoch, second.Seq)
	}
	c.Heal() // In the cut the replica may still wait for the leader, and take no write.
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > first.Epoch, true)
}

func TestAVoterThatWasPausedDoesNotCountItselfInTouch(t *testing.T) { sleepThroughASuccessor(t, false) }

func TestAVoterWhoseClockStoppedDoesNotVouchForAFormerMachine(t *testing.T) {
	sleepThroughASuccessor(t, true)
}
