package copies

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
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
	c := NewCluster(t)
	c.Create("acme", East)
	original := c.Nodes[East][0]
	copied := &Node{Name: original.Name, Peer: original.Peer}
	copied.Peer.Address = "later-" + original.Peer.Address
	c.StartNode(East, copied, original.Synced())
	c.Run(time.Minute)
	c.Must(East, Put("acme", "x", "1", ""))
	Equal(c, "that an alarm names the node", c.HasAlarm(East, original.Name), true)

	own := c.DoAt(copied, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	saysSo := slices.ContainsFunc(own.GetAlarms(), func(alarm string) bool { return strings.Contains(alarm, "two nodes") })
	Equal(c, "that the copy's own status says so", saysSo, true)
	Equal(c, "the words that the copy asks for", len(own.GetWaits()), 0)

	copied.Kill()
	c.Run(5 * time.Second)
	Equal(c, "that the alarm outlasts the copy", c.HasAlarm(East, original.Name), false)
}

// West's leader asks East's for its cluster map as soon as it is first asked itself, and that question is lost.
func TestARegionFindsTheOtherAtItsNewAddresses(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	c.Crash(East)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.West && to.Site == machine.East }
	for _, n := range c.Nodes[East] {
		n.Peer.Address = "later-" + n.Peer.Address
	}
	c.StartRegion(East)
	c.Run(15 * time.Second)
	c.Heal()
	c.Attend()
	c.Eventually("West says that the link is up", func() bool { return c.Status(West).GetLink().GetUp() })
	c.DemandEveryTenantWritable()
}
