package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
)

// East has moved, and its founders found it again beside West's old disks. Then the two foundings meet, a moment before
// the first meets West. The first never stopped.
func TestARegionThatMeetsItsSecondFoundingNeedsNoOperator(t *testing.T) {
	t.Run("empty disks", func(t *testing.T) { meetSecondFounding(newClusterOf(t, 6), false) })
	t.Run("empty disks and two sites", func(t *testing.T) {
		c := newClusterOf(t, 6, twoSites)
		c.attend() // for West's loss of power
		meetSecondFounding(c, false)
	})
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

// The first East meets West's old disks, which give way. Before it has taken over from them, the second founding's nodes hear
// from the first's directory. Their shards, which are empty, must not pass for the first East's, or West would re-seed that.
func TestTheEmptyShardsOfASecondFoundingDoNotSurrenderForTheFirst(t *testing.T) {
	c := newClusterOf(t, 6, twoSites, func(config *core.Config) { config.Shards = 6 })
	c.attend()
	c.create("acme", east)
	c.Run(5 * time.Second)
	old := c.disks(west)
	tenants := []string{"a", "b", "c", "d", "e", "f"}
	for _, tenant := range tenants {
		c.create(tenant, east)
	}
	founders, later := c.foundAgain()
	c.kill(west)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	c.Run(20 * time.Second)

	var topic machine.Topic
	c.Sent = func(_ machine.Sender, _ machine.Peer, sent machine.Topic, _ []byte) { topic = sent }
	c.Blocked = func(from, to machine.Peer) bool {
		switch {
		case from.Site == machine.West:
			return isAt(later, to) && (topic == machine.TopicMirror || topic == machine.TopicMirrorBeat)
		case to.Site == machine.West:
			return false
		case topic == machine.TopicLease:
			return isAt(founders, from) && isAt(founders, to)
		default:
			return isAt(later, from) != isAt(later, to)
		}
	}
	c.Run(15 * time.Second)
	c.Sent, c.Blocked = nil, nil
	c.Run(30 * time.Second)
	c.kill(east)
	c.nodes[east] = later
	c.converge()
	for _, takeover := range c.takeovers(west) {
		equal(c, "the region that was re-seeded", takeover.From, west)
	}
	for _, tenant := range tenants {
		equal(c, "the owner of "+tenant, c.tenant(west, tenant).GetOwner(), east)
		c.epochOfAWrite(east, tenant)
	}
}
