package core_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// loseAMachineAfterAMissedRestart has a node of West miss a restart of the other two. As soon as it erases a replica,
// or has been back for so long, a second node's machine dies, and the third's process restarts. The third's disk has
// every write. It reports whether the first had erased a replica.
func (c *cluster) loseAMachineAfterAMissedRestart(restart func(nodes ...*node), backFor time.Duration) (erased bool) {
	c.create("shop", west)
	c.must(west, put("shop", "x", "1", ""))
	c.Run(5 * time.Second)
	dying, holder, late := c.nodes[west][0], c.nodes[west][1], c.nodes[west][2]
	c.Blocked = func(from, to machine.Peer) bool { return from == late.peer || to == late.peer }
	restart(dying, holder, late)
	c.Run(20 * time.Second)

	var logs strings.Builder
	c.Logs = slog.NewTextHandler(&logs, nil)
	c.heal()
	erased = c.RunUntil(backFor, func() bool { return strings.Contains(logs.String(), "erasing the replica") })
	dying.kill()
	c.restartProcessesOfWest(holder)
	c.Run(time.Minute)
	return erased
}

func (c *cluster) restartProcessesOfWest(nodes ...*node) {
	for _, n := range nodes {
		n.crash()
		c.startNode(west, n, n.disk)
	}
}

// No machine reboots, so no history begins, and there is nothing to erase.
func TestAMachineMayDieWhileAReplicaThatMissedARestartIsRefilled(t *testing.T) {
	for _, ms := range []int{0, 50, 200, 500, 1000, 60_000} {
		backFor := time.Duration(ms) * time.Millisecond
		t.Run(backFor.String(), func(t *testing.T) {
			c := newCluster(t)
			erased := c.loseAMachineAfterAMissedRestart(c.restartProcessesOfWest, backFor)
			equal(c, "that a replica was erased", erased, false)
			equal(c, "West's shards without a leader", c.status(west).GetShardsSilent(), 0)
			c.must(west, put("shop", "y", "1", ""))
		})
	}
}

// The two went on by an operator's word, after a power loss. In the end only one voter has anything.
func TestAVouchEndsTheWaitOfAReplicaThatWasNotRefilled(t *testing.T) {
	c := newCluster(t)
	erased := c.loseAMachineAfterAMissedRestart(func(nodes ...*node) {
		for _, n := range nodes {
			c.restartNode(west, n)
		}
		c.doAt(nodes[0], vouch("disks"))
	}, time.Minute)
	equal(c, "that a replica was erased", erased, true)
	c.must(west, vouch("disks"))
	c.Run(30 * time.Second)
	c.must(west, put("shop", "y", "1", ""))
	equal(c, "the earlier write", string(c.must(west, get("shop", "x", "")).GetGet().GetValue()), "1")
}
