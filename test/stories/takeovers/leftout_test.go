package takeovers

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// leaveOutAReplica returns a node of East that alone has a last write, compressed with a dictionary that all have saved. It is
// down. The others have gone on without it on an operator's word, and the shard has moved away from it.
func leaveOutAReplica(t *testing.T) (c *Cluster, away *Node) {
	c = NewClusterOf(t, 4, ManualFailover, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, 10*time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.ShareDictionary("orders")
	c.PushOutOfTheRaftLog()
	c.Cut()
	away, old := c.Leader(East, 0), c.Disks(East)
	c.PutWithDictionary(East, "a", Shaped("orders", 1000))
	c.Kill(East)
	for i, n := range c.Nodes[East] {
		if n != away {
			c.StartNode(East, n, old[i])
		}
	}
	c.Heal()
	c.Must(East, Vouch("disks"))
	c.Eventually("the shard has three other replicas", func() bool {
		return !slices.ContainsFunc(c.Nodes[East], func(n *Node) bool { return n != away && !(HasShard(n) && n.Core.Ready()) })
	})
	return c, away
}

// wantFiledAndGone is the end of each story: the write is in the ledger, and nothing is left of the replica.
func wantFiledAndGone(c *Cluster, away *Node) {
	c.Helper()
	c.Eventually("the replica is gone", func() bool { return !HasShard(away) })
	Equal(c, "the document", string(c.WantLedger("a:open")[0].Ops[0].Value), Shaped("orders", 1000))
	Equal(c, "the nodes that clients avoid", c.AvoidedNodes(East), 0)
}

// startUnaware has a node's replica of the shard find that it was left out, before the node hears of the move.
func startUnaware(c *Cluster, n *Node) {
	c.Starve(n, machine.TopicDirectory, machine.TopicLeaseRaft, machine.TopicGap)
	c.StartNode(East, n, n.Disk)
	c.Run(time.Second)
	c.Heal()
}

// It is never sent another store, so the dictionary must come from the leader's.
func TestALeftOutReplicaThatHasMovedAwayFilesItsWritesWithoutAStore(t *testing.T) {
	c, away := leaveOutAReplica(t)
	c.SpoilShardZero(away, func(_ string, data []byte) { clear(data) })
	startUnaware(c, away)
	wantFiledAndGone(c, away)
}

func TestALeftOutReplicaFilesItsWritesThoughItHearsOfTheMoveFirst(t *testing.T) {
	c, away := leaveOutAReplica(t)
	c.Starve(away, machine.TopicRaft)
	c.StartNode(East, away, away.Disk)
	c.Run(time.Second)
	c.Heal()
	wantFiledAndGone(c, away)
}

// The replica stays while its leader has damage, since its old keys may yet be of use. That is no reason to avoid its node.
func TestALeftOutReplicaThatStaysForItsLeadersDamageHoldsNothingUp(t *testing.T) {
	c, away := leaveOutAReplica(t)
	for _, n := range c.EveryNode() {
		for _, folder := range []string{StoreFolder, LogFolder} {
			c.SpoilIn(n, folder, "lost", func([]byte) bool { return true })
		}
	}
	c.Eventually("the damage is found", func() bool {
		c.Do(East, Get("acme", "lost", ""))
		return !c.Undamaged()
	})
	startUnaware(c, away)
	c.Run(20 * time.Second)
	Equal(c, "the items in the ledger", len(c.Ledger(East)), 1)
	Equal(c, "that the replica stays", HasShard(away), true)
	Equal(c, "the nodes that clients avoid", c.AvoidedNodes(East), 0)

	c.Insist(East, Put("acme", "lost", `1`, ""), "")
	wantFiledAndGone(c, away)
}
