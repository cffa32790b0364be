package olddisks

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// loseAMachineAfterAMissedRestart has a node of West miss a restart of the other two. As soon as it erases a replica,
// or has been back for so long, a second node's machine dies, and the third's process restarts. The third's disk has
// every write. It reports whether the first had erased a replica.
func loseAMachineAfterAMissedRestart(c *Cluster, restart func(nodes ...*Node), backFor time.Duration) (erased bool) {
	c.Create("shop", West)
	c.Must(West, Put("shop", "x", "1", ""))
	c.Run(5 * time.Second)
	dying, holder, late := c.Nodes[West][0], c.Nodes[West][1], c.Nodes[West][2]
	c.Blocked = func(from, to machine.Peer) bool { return from == late.Peer || to == late.Peer }
	restart(dying, holder, late)
	c.Run(20 * time.Second)

	var logs strings.Builder
	c.Logs = slog.NewTextHandler(&logs, nil)
	c.Heal()
	erased = c.RunUntil(backFor, func() bool { return strings.Contains(logs.String(), "erasing the replica") })
	dying.Kill()
	c.RestartProcessesOfWest(holder)
	c.Run(time.Minute)
	return erased
}

// No machine reboots, so no history begins, and there is nothing to erase.
func TestAMachineMayDieWhileAReplicaThatMissedARestartIsRefilled(t *testing.T) {
	for _, ms := range []int{0, 50, 200, 500, 1000, 60_000} {
		backFor := time.Duration(ms) * time.Millisecond
		t.Run(backFor.String(), func(t *testing.T) {
			c := NewCluster(t)
			erased := loseAMachineAfterAMissedRestart(c, c.RestartProcessesOfWest, backFor)
			Equal(c, "that a replica was erased", erased, false)
			Equal(c, "West's shards without a leader", c.Status(West).GetShardsSilent(), 0)
			c.Must(West, Put("shop", "y", "1", ""))
		})
	}
}

func TestBetweenTwoSitesAMachineMayDieWhileAReplicaIsRefilled(t *testing.T) {
	c := NewCluster(t, TwoSites)
	loseAMachineAfterAMissedRestart(c, c.RestartProcessesOfWest, time.Minute)
	Equal(c, "that West waits for a voter", c.WaitsFor(West, pb.WaitVotersMissing), false)
	c.Must(West, Put("shop", "y", "1", ""))
}

// The two went on by an operator's word, after a power loss. In the end only one voter has anything.
func TestAVouchEndsTheWaitOfAReplicaThatWasNotRefilled(t *testing.T) {
	c := NewCluster(t)
	erased := loseAMachineAfterAMissedRestart(c, func(nodes ...*Node) {
		for _, n := range nodes {
			c.RestartNode(West, n)
		}
		c.DoAt(nodes[0], Vouch("disks"))
	}, time.Minute)
	Equal(c, "that a replica was erased", erased, true)
	c.Must(West, Vouch("disks"))
	c.Run(30 * time.Second)
	c.Must(West, Put("shop", "y", "1", ""))
	Equal(c, "the earlier write", string(c.Must(West, Get("shop", "x", "")).GetGet().GetValue()), "1")
}
