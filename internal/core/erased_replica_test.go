package core_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/knownissue"
)

// loseAMachineDuringARefill has a node of West miss a lossy restart, and so erase its replicas. Before they are refilled, a second
// node's machine dies, and the third's process restarts. No machine reboots, and the third's disk has every write.
func (c *cluster) loseAMachineDuringARefill() {
	c.create("shop", west)
	c.must(west, put("shop", "x", "1", ""))
	c.Run(5 * time.Second)
	dying, holder, late := c.nodes[west][0], c.nodes[west][1], c.nodes[west][2]
	restart := func(nodes ...*node) {
		for _, n := range nodes {
			n.crash()
			c.startNode(west, n, n.disk)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return from == late.peer || to == late.peer }
	restart(dying, holder, late)
	c.Run(20 * time.Second)

	var logs strings.Builder
	c.Logs = slog.NewTextHandler(&logs, nil)
	c.heal()
	equal(c, "that a replica was erased", c.RunUntil(time.Minute, func() bool { return strings.Contains(logs.String(), "erasing the replica") }), true)
	dying.kill()
	restart(holder)
	c.Run(time.Minute)
}

func TestAMachineMayDieWhileAReplicaThatMissedARestartIsRefilled(t *testing.T) {
	knownissue.Expect(t, 208, "West's shards without a leader")
	c := newCluster(t)
	c.loseAMachineDuringARefill()
	equal(c, "West's shards without a leader", c.status(west).GetShardsSilent(), 0)
}

func TestAVouchEndsTheWaitOfAReplicaThatWasNotRefilled(t *testing.T) {
	c := newCluster(t)
	c.loseAMachineDuringARefill()
	c.must(west, vouch("disks"))
	c.Run(30 * time.Second)
	c.must(west, put("shop", "y", "1", ""))
	equal(c, "the earlier write", string(c.must(west, get("shop", "x", "")).GetGet().GetValue()), "1")
}
