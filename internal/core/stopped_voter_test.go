package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node runs on another machine while a voter is paused, and is then started on its former one as that voter wakes.
func sleepThroughASuccessor(t *testing.T, clockStops bool) {
	c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	leader, followers := c.leaderOf(east, "acme")
	moved, third := followers[0], followers[1]
	c.cut()
	c.Run(time.Second)
	severed, paused := c.Blocked, c.Now()
	third.machine.Pause()
	c.Blocked = func(from, to machine.Peer) bool { return severed(from, to) || from == third.peer || to == third.peer }
	moved.crash()
	formerDisk, formerMemory := moved.synced(), moved.watermark
	c.restartNode(east, moved)
	for _, what := range []string{"disks", "region"} {
		c.Run(10 * time.Second)
		c.eventually("the word is taken", func() bool { return c.doAt(leader, vouch(what)).GetError() == nil })
	}
	var first *pb.CommitResponse
	c.eventually("a write is acknowledged", func() bool {
		first = c.doAt(leader, put("acme", "x", "1", "once")).GetCommit()
		return first != nil
	})

	leader.crash()
	moved.crash()
	moved.watermark = formerMemory
	c.Run(time.Second)
	c.Blocked = severed
	c.startNode(east, moved, formerDisk)
	if clockStops {
		third.machine.LoseTime(c.Now() - paused)
	}
	third.machine.Resume()
	c.Run(20 * time.Second)
	if second := c.doAt(third, put("acme", "y", "1", "")).GetCommit(); second != nil && second.Epoch == first.Epoch {
		t.Fatalf("epoch %d, seq %d was acknowledged, and then epoch %d, seq %d without it", first.Epoch, first.Seq, second.Epoch, second.Seq)
	}
	c.heal() // In the cut the replica may still wait for the leader, and take no write.
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > first.Epoch, true)
}

func TestAVoterThatWasPausedDoesNotCountItselfInTouch(t *testing.T) { sleepThroughASuccessor(t, false) }

func TestAVoterWhoseClockStoppedDoesNotVouchForAFormerMachine(t *testing.T) {
	sleepThroughASuccessor(t, true)
}
