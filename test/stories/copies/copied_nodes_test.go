package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// These stories are reduced from seeds of the simulator's fault that starts copies of nodes while the originals run.

// A node is cut off, and started again elsewhere at the same address. Its copy reports that it has the revocation.
func TestARevocationWaitsOutTheOriginalOfANodeThatWasCopied(t *testing.T) {
	c := WithCredentials(t, 5)
	c.Run(10 * time.Second)
	original := slices.Clone(c.Nodes[East][4:])
	reached := slices.Clone(c.Nodes[East])
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, original, &reached)
	reached = nil
	c.Run(time.Second)
	Equal(c, "the original's verdict at first", original[0].Verdict("stolen"), "honoured")
	c.Must(East, RevokeCredential("stolen"))
	Equal(c, "the original's verdict", original[0].Verdict("stolen"), "unavailable")
}

func TestTheStatusNamesANodeThatRunsTwice(t *testing.T) {
	knownissue.Expect(t, 262, "that an alarm names the node")
	c := NewCluster(t)
	c.Create("acme", East)
	original := c.Nodes[East][0]
	copied := &Node{Name: original.Name, Peer: original.Peer}
	copied.Peer.Address = "later-" + original.Peer.Address
	c.StartNode(East, copied, original.Synced())
	c.Run(time.Minute)
	c.Must(East, Put("acme", "x", "1", ""))
	Equal(c, "that an alarm names the node", c.HasAlarm(East, original.Name), true)
}
