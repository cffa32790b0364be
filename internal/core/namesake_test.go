package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	"tidewell.dev/homeport/test/knownissue"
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

	c.startNode(east, leader, leader.disk)
	c.heal()
	c.Run(10 * time.Second)
	c.converge()
	equal(c, "the record", string(c.must(east, get("acme", "x", "")).GetGet().Value), "1")
}

// The same, but the copy runs on another machine, and the third node is down for all that time. Both words are true when given.
func TestAFormerMachineDoesNotPassForCurrentWithAVoterThatMissedItsSuccessor(t *testing.T) {
	knownissue.Expect(t, 3, "two writes were acknowledged as epoch 1, seq 1")
	c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	leader, followers := c.leaderOf(east, "acme")
	moved, third := followers[0], followers[1]
	c.cut()
	third.crash()
	c.Run(3 * time.Second)
	moved.crash()
	formerDisk, formerMemory := moved.synced(), moved.watermark
	c.restartNode(east, moved)
	for _, what := range []string{"disks", "region"} {
		c.Run(10 * time.Second)
		equal(c, "that the word is taken", c.doAt(leader, vouch(what)).GetError() == nil, true)
	}
	c.Run(10 * time.Second)
	first := c.doAt(leader, put("acme", "x", "1", "")).GetCommit()
	equal(c, "that the write is acknowledged", first != nil, true)

	leader.crash()
	moved.crash()
	moved.watermark = formerMemory
	c.startNode(east, moved, formerDisk)
	c.startNode(east, third, third.disk)
	c.Run(20 * time.Second)
	if second := c.doAt(third, put("acme", "y", "1", "")).GetCommit(); second.GetEpoch() == first.Epoch && second.GetSeq() == first.Seq {
		t.Fatalf("two writes were acknowledged as epoch %d, seq %d", first.Epoch, first.Seq)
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
