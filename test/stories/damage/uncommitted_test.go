package damage

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// replaceATornLeader has East's leader propose a put of a and then something more, while it is cut from its followers.
// It loses power, and that put is damaged in its log. The shard goes on with no loss, and is given another replica.
func replaceATornLeader(t *testing.T, more func(c *Cluster, leader *Node)) (*Cluster, *Node) {
	c := NewClusterOf(t, 4, WithOneLog, func(config *core.Config) { config.ReplaceAfter = 5 * time.Second })
	c.Create("acme", East)
	c.Create("shop", West)
	leader := c.Leader(East, 0)
	c.Blocked = func(from, _ machine.Peer) bool { return from == leader.Peer }
	c.SendAll(leader, Put("acme", "a", Scrambled("a"), ""))
	more(c, leader)
	c.Run(100 * time.Millisecond)
	leader.Kill()
	c.Heal()
	Equal(c, "that its log has the put", c.SpoilIn(leader, LogFolder, "a", func([]byte) bool { return true }) > 0, true)

	c.Insist(East, Put("acme", "c", "1", "c"), "")
	c.Eventually("the shard has three replicas elsewhere", func() bool {
		return len(slices.DeleteFunc(NodesHolding(c, East, 0), func(n *Node) bool { return n == leader })) == 3
	})
	c.Run(5 * time.Second)
	return c, leader
}

func TestAReplicaThatWasReplacedFilesNoWriteThatOnlyItProposed(t *testing.T) {
	c, leader := replaceATornLeader(t, func(c *Cluster, leader *Node) {
		c.SendAll(leader, Put("acme", "b", Scrambled("b"), ""))
	})
	c.StartNode(East, leader, leader.Disk)
	c.Run(20 * time.Second)
	c.Converge()
	Equal(c, "the ledger's length", len(c.Ledger(East)), 0)
}

// West acknowledged this write, and then lost its disks. The only copy is in a batch that East never committed.
func TestAReplicaThatWasReplacedFilesTheOtherRegionsWrite(t *testing.T) {
	c, leader := replaceATornLeader(t, func(c *Cluster, _ *Node) {
		c.Must(West, Put("shop", "b", Scrambled("b"), ""))
		c.Run(100 * time.Millisecond)
		c.Kill(West)
	})
	c.Attend()
	c.RestartWith(West, nil)
	c.Converge()
	c.StartNode(East, leader, leader.Disk)
	c.Eventually("the write is filed", func() bool { return len(c.ItemsFor("b")) == 1 })
	Equal(c, "the items of the write that was never committed", len(c.ItemsFor("a")), 0)
}
