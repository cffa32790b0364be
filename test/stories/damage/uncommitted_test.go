package damage

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// A leader that is cut off proposes two writes, and loses power. One is damaged in its log. The shard goes on with no
// loss, and is given another replica in the leader's place.
func TestAReplicaThatWasReplacedFilesNoWriteThatOnlyItProposed(t *testing.T) {
	knownissue.Expect(t, 2102, "the ledger's length is 1")
	c := NewClusterOf(t, 4, WithOneLog, func(config *core.Config) { config.ReplaceAfter = 5 * time.Second })
	c.Create("acme", East)
	c.Converge()
	leader := c.Leader(East, 0)
	c.Blocked = func(from, _ machine.Peer) bool { return from == leader.Peer }
	c.SendAll(leader, Put("acme", "a", Scrambled("a"), ""), Put("acme", "b", Scrambled("b"), ""))
	c.Run(100 * time.Millisecond)
	leader.Kill()
	c.Heal()
	Equal(c, "that its log has the first", c.SpoilIn(leader, LogFolder, "a", func([]byte) bool { return true }) > 0, true)

	c.Insist(East, Put("acme", "c", "1", "c"), "")
	c.Eventually("the shard has three replicas elsewhere", func() bool {
		return len(slices.DeleteFunc(NodesHolding(c, East, 0), func(n *Node) bool { return n == leader })) == 3
	})
	c.Run(5 * time.Second)
	c.StartNode(East, leader, leader.Disk)
	c.Run(20 * time.Second)
	c.Converge()
	Equal(c, "the ledger's length", len(c.Ledger(East)), 0)
}
