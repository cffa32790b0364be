package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// East has moved, and its founders found it again beside West's old disks. Then the two foundings meet, a moment before
// the first meets West. The first never stopped.
func TestARegionThatMeetsItsSecondFoundingNeedsNoOperator(t *testing.T) {
	t.Run("empty disks", func(t *testing.T) { meetSecondFounding(newClusterOf(t, 6), false) })
	t.Run("empty disks and two sites", func(t *testing.T) { meetSecondFounding(newClusterOf(t, 6, twoSites), false) })
	t.Run("old disks", func(t *testing.T) { meetSecondFounding(newClusterOf(t, 6), true) })
}

func meetSecondFounding(c *cluster, copies bool) {
	c.create("acme", east)
	c.Run(5 * time.Second)
	old, oldEast := c.disks(west), c.disks(east)
	founders, later := c.foundAgain()
	if copies {
		c.restartWith(east, oldEast)
	}
	c.kill(west)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	c.Run(20 * time.Second)
	equal(c, "that the first East writes", c.doAt(later[0], put("acme", "a", "1", "")).GetError() == nil, true)

	c.nodes[east] = slices.Concat(founders, later)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site == machine.East && to.Site == machine.West || from.Site == machine.West && to.Site == machine.East
	}
	c.Run(5 * time.Second)
	c.Blocked = func(_, _ machine.Peer) bool { return false }
	c.Run(time.Minute)
	for _, n := range []*node{later[0], c.nodes[west][0]} {
		if c.doAt(n, put("acme", "a", "2", "")).GetError() == nil {
			return
		}
	}
	c.Fatalf("nobody writes, though every fault has ended: %v", c.status(east).Alarms)
}
