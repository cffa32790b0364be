package ledger

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A node runs for a while on a copy of its folder, and is then started on the original, beside the watermark that was left there.
func TestAFormerFolderDoesNotPassForCurrent(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	leader, followers := c.LeaderOf(East, "acme")
	moved, third := followers[0], followers[1]
	moved.Crash()
	formerDisk, formerMemory := moved.Synced(), moved.Watermark
	c.RestartNode(East, moved)
	c.Eventually("it is ready in its new place", moved.Core.Ready)
	c.Converge()

	c.Cut()
	third.Crash()
	c.Run(3 * time.Second)
	Equal(c, "that the write is acknowledged", c.DoAt(leader, Put("acme", "x", "1", "")).GetCommit() != nil, true)
	leader.Crash()
	moved.Crash()
	moved.Watermark = formerMemory
	c.StartNode(East, moved, formerDisk)
	c.StartNode(East, third, third.Disk)
	c.Run(20 * time.Second)
	c.Heal() // In a cut it would wait for the third voter even with a proof.
	c.Run(20 * time.Second)
	Equal(c, "that the shard goes on without the write", c.DoAt(third, Put("acme", "y", "1", "")).GetCommit() != nil, false)

	c.StartNode(East, leader, leader.Disk)
	c.Run(10 * time.Second)
	c.Converge()
	Equal(c, "the record", string(c.Must(East, Get("acme", "x", "")).GetGet().Value), "1")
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
			c := NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
			c.Create("acme", East)
			leader, followers := c.LeaderOf(East, "acme")
			moved, third := followers[0], followers[1]
			c.Cut()
			if story.cutOff {
				severed := c.Blocked
				c.Blocked = func(from, to machine.Peer) bool { return severed(from, to) || from == third.Peer || to == third.Peer }
			} else {
				third.Crash()
			}
			c.Run(min(story.pace, 3*time.Second))
			moved.Crash()
			formerDisk, formerMemory := moved.Synced(), moved.Watermark
			c.RestartNode(East, moved)
			for _, what := range []string{"disks", "region"} {
				c.Run(story.pace)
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
			c.StartNode(East, moved, formerDisk)
			if story.cutOff {
				c.Sever()
			} else {
				c.StartNode(East, third, third.Disk)
			}
			c.Run(20 * time.Second)
			if second := c.DoAt(third, Put("acme", "y", "1", "")).GetCommit(); second != nil {
				t.Fatalf("epoch %d, seq %d was acknowledged, and then epoch %d, seq %d without it", first.Epoch, first.Seq, second.Epoch, second.Seq)
			}

			c.Heal()
			Equal(c, "that the epoch rises, with no operator", c.EpochOfAWrite(East, "acme") > first.Epoch, true)
			c.Eventually("a possible loss is listed", func() bool { return len(c.Losses(West)) > 0 })
			c.StartNode(East, leader, leader.Disk)
			c.Eventually("the node with the other history is ready", leader.Core.Ready)
			c.Converge()
			for _, key := range []string{"x", "a"} {
				c.Eventually(key+" is in force or in the ledger", func() bool {
					filed := func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == key }
					return c.Do(East, Get("acme", key, "")).GetGet() != nil || slices.ContainsFunc(c.Ledger(East), filed)
				})
			}
		})
	}
}

// A machine hangs, and its node is started on another with an empty disk. If the first counted again, each side of a partition would be a majority.
func TestAMachineThatWasReplacedIsNoSecondVoter(t *testing.T) {
	for name, meanwhile := range map[string]func(c *Cluster, a, old *Node){
		"it wakes": func(c *Cluster, _, old *Node) {
			old.Machine.Resume()
			Equal(c, "that its process ends", c.RunUntil(2*time.Second, old.Machine.Dead), true)
		},
		"it wakes too late": func(*Cluster, *Node, *Node) {},
		"its process restarts": func(c *Cluster, _, old *Node) {
			old.Crash()
			c.StartNode(East, old, old.Disk)
		},
		"its machine reboots": func(c *Cluster, _, old *Node) { c.RestartNode(East, old) },
		"its neighbour has lost its disk": func(c *Cluster, a, _ *Node) {
			a.Kill()
			c.StartNode(East, a, memfs.NewCrashable())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", East)
			a, b, old := c.Nodes[East][0], c.Nodes[East][1], c.Nodes[East][2]
			old.Machine.Pause()
			c.Run(10 * time.Second)
			replacement := &Node{Name: old.Name, Peer: machine.Peer{Site: machine.East, Address: "elsewhere:1"}}
			c.Nodes[East][2] = replacement
			c.StartNode(East, replacement, memfs.NewCrashable())
			c.Eventually("the replacement is ready", replacement.Core.Ready)
			meanwhile(c, a, old)
			c.Run(10 * time.Second)
			Equal(c, "that the replacement is still ready", replacement.Core.Ready(), true)

			withA := func(p machine.Peer) bool { return p == a.Peer || p == old.Peer }
			c.Blocked = func(from, to machine.Peer) bool {
				return from.Site == machine.East && to.Site == machine.East && withA(from) != withA(to)
			}
			old.Machine.Resume()
			c.Run(6 * time.Second)
			Equal(c, "that the old machine's side acknowledges a write", c.DoAt(a, Put("acme", "a", "1", "")).GetCommit() != nil, false)
			Equal(c, "that the replacement's side does", c.DoAt(b, Put("acme", "b", "1", "")).GetCommit() != nil, true)

			old.Kill()
			c.Heal()
			c.Eventually("the replacement is ready again", replacement.Core.Ready)
			c.Converge()
			c.Must(West, Get("acme", "b", ""))
		})
	}
}
