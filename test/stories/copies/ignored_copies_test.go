package copies

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// The node that restarts hears the copies a moment before the originals.
func TestARestartBesideTwoIgnoredCopiesStopsNothing(t *testing.T) {
	knownissue.Expect(t, 978, "that East takes the write is false")
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	originals, third := c.Nodes[East][:2], c.Nodes[East][2]
	for _, n := range originals {
		twin := &Node{Name: n.Name, Peer: machine.Peer{Site: n.Peer.Site, Address: "later-" + n.Peer.Address}}
		c.StartNode(East, twin, n.Synced())
		c.Cleanup(twin.Kill)
	}
	c.Run(10 * time.Second)
	c.Must(East, Put("acme", "x", "1", ""))

	c.Blocked = func(from, to machine.Peer) bool { return IsAt(originals, from) && to == third.Peer }
	third.Kill()
	c.StartNode(East, third, third.Disk)
	c.Run(2 * time.Second)
	c.Heal()
	c.Run(time.Minute)
	Equal(c, "that East takes the write", c.DoAt(third, Put("acme", "x", "2", "")).GetError() == nil, true)
}
