package copies

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// Bug 1080. East is cut off, and started again at other addresses. One of the copies is kept, with the originals of the
// other two nodes. It has the later history, so it leads the directory. Its map has the others where their copies were,
// and their maps and settings have it where its original was.
func TestNodesFindALeaderThatOnlyItsHeartbeatsLeadTo(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	c.Run(10 * time.Second)
	originals, disks := c.Nodes[East], c.Disks(East)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(originals, from) != IsAt(originals, to) }
	var copies []*Node
	for _, n := range originals {
		elsewhere := machine.Peer{Site: n.Peer.Site, Address: "later-" + n.Peer.Address}
		copies = append(copies, &Node{Name: n.Name, Peer: elsewhere})
	}
	c.Nodes[East] = copies
	for i, n := range copies {
		c.StartNode(East, n, disks[i])
	}
	c.Run(30 * time.Second)

	c.Crash(East)
	originals[2].Kill()
	kept := copies[2]
	c.Nodes[East] = []*Node{originals[0], originals[1], kept}
	c.Heal()
	c.StartNode(East, kept, kept.Disk)
	c.Eventually("the copy leads the directory", func() bool { return LeadsDirectory(kept) })

	c.Recover()
	for _, n := range c.Nodes[East] {
		c.Eventually(n.Name+" has the lease", func() bool { return n.Core.Vitals().HoldsLease })
	}
	c.DemandEveryTenantWritable()
}
