package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
)

// leaveOutAReplica returns a node of East that alone has a last write, compressed with a dictionary that all have saved. It is
// down. The others have gone on without it on an operator's word, and the shard has moved away from it.
func leaveOutAReplica(t *testing.T) (c *cluster, away *node) {
	c = newClusterOf(t, 4, manualFailover, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, 10*time.Second })
	c.create("acme", east)
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	dictionary := c.adoptDictionary(east, "orders")
	c.putCompressed(east, dictionary, "acme", "early", alike("early", 0))
	c.pushOutOfTheRaftLog()
	c.cut()
	away, old := c.leader(east, 0), c.disks(east)
	c.putCompressed(east, dictionary, "acme", "a", alike("late", 0))
	c.kill(east)
	for i, n := range c.nodes[east] {
		if n != away {
			c.startNode(east, n, old[i])
		}
	}
	c.heal()
	c.must(east, vouch("disks"))
	c.eventually("the shard has three other replicas", func() bool {
		return !slices.ContainsFunc(c.nodes[east], func(n *node) bool { return n != away && !(hasShard(n) && n.core.Ready()) })
	})
	return c, away
}

func hasShard(n *node) bool {
	return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 })
}

// wantFiledAndGone is the end of each story: the write is in the ledger, and nothing is left of the replica.
func (c *cluster) wantFiledAndGone(away *node) {
	c.Helper()
	c.eventually("the replica is gone", func() bool { return !hasShard(away) })
	equal(c, "the document", string(c.wantLedger("a:open")[0].Ops[0].Value), alike("late", 0))
	equal(c, "the nodes that clients avoid", c.avoidedNodes(east), 0)
}

// startUnaware has a node's replica of the shard find that it was left out, before the node hears of the move.
func (c *cluster) startUnaware(n *node) {
	c.starve(n, machine.TopicDirectory, machine.TopicLeaseRaft, machine.TopicGap)
	c.startNode(east, n, n.disk)
	c.Run(time.Second)
	c.heal()
}

// It is never sent another store, so the dictionary must come from the leader's.
func TestALeftOutReplicaThatHasMovedAwayFilesItsWritesWithoutAStore(t *testing.T) {
	c, away := leaveOutAReplica(t)
	c.spoilShardZero(away, func(_ string, data []byte) { clear(data) })
	c.startUnaware(away)
	c.wantFiledAndGone(away)
}

func TestALeftOutReplicaFilesItsWritesThoughItHearsOfTheMoveFirst(t *testing.T) {
	c, away := leaveOutAReplica(t)
	c.starve(away, machine.TopicRaft)
	c.startNode(east, away, away.disk)
	c.Run(time.Second)
	c.heal()
	c.wantFiledAndGone(away)
}

// The replica stays while its leader has damage, since its old keys may yet be of use. That is no reason to avoid its node.
func TestALeftOutReplicaThatStaysForItsLeadersDamageHoldsNothingUp(t *testing.T) {
	c, away := leaveOutAReplica(t)
	for _, n := range c.everyNode() {
		for _, folder := range []string{storeFolder, logFolder} {
			c.spoilIn(n, folder, "lost", func([]byte) bool { return true })
		}
	}
	c.eventually("the damage is found", func() bool {
		c.do(east, get("acme", "lost", ""))
		return !c.undamaged()
	})
	c.startUnaware(away)
	c.Run(20 * time.Second)
	equal(c, "the items in the ledger", len(c.ledger(east)), 1)
	equal(c, "that the replica stays", hasShard(away), true)
	equal(c, "the nodes that clients avoid", c.avoidedNodes(east), 0)

	c.insist(east, put("acme", "lost", `1`, ""), "")
	c.wantFiledAndGone(away)
}
