package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node runs for a while on a copy of its folder, and is then started on the original, beside the watermark that was left there.
func TestAFormerFolderDoesNotPassForCurrent(t *testing.T) {
	c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	leader, followers := c.leaderOf(east, "acme")
	moved, third := followers[0], followers[1]
	moved.crash()
	formerDisk, formerMemory := moved.synced(), moved.watermark
	c.restartNode(east, moved)
	c.eventually("it is ready in its new place", moved.core.Ready)
	c.converge()

	c.cut()
	third.crash()
	c.Run(3 * time.Second)
	equal(c, "that the write is acknowledged", c.doAt(leader, put("acme", "x", "1", "")).GetCommit() != nil, true)
	leader.crash()
	moved.crash()
	moved.watermark = formerMemory
	c.startNode(east, moved, formerDisk)
	c.startNode(east, third, third.disk)
	c.Run(20 * time.Second)
	c.heal() // In a cut it would wait for the third voter even with a proof.
	c.Run(20 * time.Second)
	equal(c, "that the shard goes on without the write", c.doAt(third, put("acme", "y", "1", "")).GetCommit() != nil, false)

	c.startNode(east, leader, leader.disk)
	c.Run(10 * time.Second)
	c.converge()
	equal(c, "the record", string(c.must(east, get("acme", "x", "")).GetGet().Value), "1")
}

// The same, but the copy runs on another machine, and the third node is away for all that time. Both words are true when given.
func TestAFormerMachineDoesNotPassForCurrentWithAVoterThatMissedItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		cutOff bool
		pace   time.Duration // of the operator
	}{
		"the voter was down":              {pace: 10 * time.Second},
		"the voter was cut off":           {cutOff: true, pace: 10 * time.Second},
		"it was cut off for a short time": {cutOff: true, pace: 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
			c.create("acme", east)
			leader, followers := c.leaderOf(east, "acme")
			moved, third := followers[0], followers[1]
			c.cut()
			if story.cutOff {
				severed := c.Blocked
				c.Blocked = func(from, to machine.Peer) bool { return severed(from, to) || from == third.peer || to == third.peer }
			} else {
				third.crash()
			}
			c.Run(min(story.pace, 3*time.Second))
			moved.crash()
			formerDisk, formerMemory := moved.synced(), moved.watermark
			c.restartNode(east, moved)
			for _, what := range []string{"disks", "region"} {
				c.Run(story.pace)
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
			c.startNode(east, moved, formerDisk)
			if story.cutOff {
				c.sever()
			} else {
				c.startNode(east, third, third.disk)
			}
			c.Run(20 * time.Second)
			if second := c.doAt(third, put("acme", "y", "1", "")).GetCommit(); second != nil {
				t.Fatalf("epoch %d, seq %d was acknowledged, and then epoch %d, seq %d without it", first.Epoch, first.Seq, second.Epoch, second.Seq)
			}

			c.heal()
			equal(c, "that the epoch rises, with no operator", c.epochOfAWrite(east, "acme") > first.Epoch, true)
			c.eventually("a possible loss is listed", func() bool { return len(c.losses(west)) > 0 })
			c.startNode(east, leader, leader.disk)
			c.eventually("the node with the other history is ready", leader.core.Ready)
			c.converge()
			for _, key := range []string{"x", "a"} {
				c.eventually(key+" is in force or in the ledger", func() bool {
					filed := func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == key }
					return c.do(east, get("acme", key, "")).GetGet() != nil || slices.ContainsFunc(c.ledger(east), filed)
				})
			}
		})
	}
}

// A machine hangs, and its node is started on another with an empty disk. If the first counted again, each side of a partition would be a majority.
func TestAMachineThatWasReplacedIsNoSecondVoter(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster, a, old *node){
		"it wakes": func(c *cluster, _, old *node) {
			old.machine.Resume()
			equal(c, "that its process ends", c.RunUntil(2*time.Second, old.machine.Dead), true)
		},
		"it wakes too late": func(*cluster, *node, *node) {},
		"its process restarts": func(c *cluster, _, old *node) {
			old.crash()
			c.startNode(east, old, old.disk)
		},
		"its machine reboots": func(c *cluster, _, old *node) { c.restartNode(east, old) },
		"its neighbour has lost its disk": func(c *cluster, a, _ *node) {
			a.kill()
			c.startNode(east, a, memfs.NewCrashable())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.create("acme", east)
			a, b, old := c.nodes[east][0], c.nodes[east][1], c.nodes[east][2]
			old.machine.Pause()
			c.Run(10 * time.Second)
			replacement := &node{name: old.name, peer: machine.Peer{Site: machine.East, Address: "elsewhere:1"}}
			c.nodes[east][2] = replacement
			c.startNode(east, replacement, memfs.NewCrashable())
			c.eventually("the replacement is ready", replacement.core.Ready)
			meanwhile(c, a, old)
			c.Run(10 * time.Second)
			equal(c, "that the replacement is still ready", replacement.core.Ready(), true)

			withA := func(p machine.Peer) bool { return p == a.peer || p == old.peer }
			c.Blocked = func(from, to machine.Peer) bool {
				return from.Site == machine.East && to.Site == machine.East && withA(from) != withA(to)
			}
			old.machine.Resume()
			c.Run(6 * time.Second)
			equal(c, "that the old machine's side acknowledges a write", c.doAt(a, put("acme", "a", "1", "")).GetCommit() != nil, false)
			equal(c, "that the replacement's side does", c.doAt(b, put("acme", "b", "1", "")).GetCommit() != nil, true)

			old.kill()
			c.heal()
			c.eventually("the replacement is ready again", replacement.core.Ready)
			c.converge()
			c.must(west, get("acme", "b", ""))
		})
	}
}
