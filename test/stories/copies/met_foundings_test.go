package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// East has moved, and its founders found it again beside West's old disks. Then the two foundings meet, a moment before
// the first meets West. The first never stopped.
func TestARegionThatMeetsItsSecondFoundingNeedsNoOperator(t *testing.T) {
	t.Run("empty disks", func(t *testing.T) { meetSecondFounding(NewClusterOf(t, 6), false) })
	t.Run("empty disks and two sites", func(t *testing.T) {
		c := NewClusterOf(t, 6, TwoSites)
		c.Attend() // for West's loss of power
		meetSecondFounding(c, false)
	})
	t.Run("old disks", func(t *testing.T) { meetSecondFounding(NewClusterOf(t, 6), true) })
}

func meetSecondFounding(c *Cluster, copies bool) {
	c.Create("acme", East)
	c.Run(5 * time.Second)
	old, oldEast := c.Disks(West), c.Disks(East)
	founders, later := c.FoundAgain()
	if copies {
		c.RestartWith(East, oldEast)
	}
	c.Kill(West)
	for i, n := range c.Nodes[West] {
		n.Disk = old[i]
	}
	c.StartWestBeside(later)
	c.Run(20 * time.Second)
	Equal(c, "that the first East writes", c.DoAt(later[0], Put("acme", "a", "1", "")).GetError() == nil, true)

	c.Nodes[East] = slices.Concat(founders, later)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site == machine.East && to.Site == machine.West || from.Site == machine.West && to.Site == machine.East
	}
	c.Run(5 * time.Second)
	c.Blocked = func(_, _ machine.Peer) bool { return false }
	c.Run(time.Minute)
	for _, n := range []*Node{later[0], c.Nodes[West][0]} {
		if c.DoAt(n, Put("acme", "a", "2", "")).GetError() == nil {
			return
		}
	}
	c.Fatalf("nobody writes, though every fault has ended: %v", c.Status(East).Alarms)
}

// The first East meets West's old disks, which give way. Before it has taken over from them, the second founding's nodes hear
// from the first's directory. Their shards, which are empty, must not pass for the first East's, or West would re-seed that.
func TestTheEmptyShardsOfASecondFoundingDoNotSurrenderForTheFirst(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites, func(config *core.Config) { config.Shards = 6 })
	c.Attend()
	c.Create("acme", East)
	c.Run(5 * time.Second)
	old := c.Disks(West)
	tenants := []string{"a", "b", "c", "d", "e", "f"}
	for _, tenant := range tenants {
		c.Create(tenant, East)
	}
	founders, later := c.FoundAgain()
	c.Kill(West)
	for i, n := range c.Nodes[West] {
		n.Disk = old[i]
	}
	c.StartWestBeside(later)
	c.Run(20 * time.Second)

	var topic machine.Topic
	c.Sent = func(_ machine.Sender, _ machine.Peer, sent machine.Topic, _ []byte) { topic = sent }
	c.Blocked = func(from, to machine.Peer) bool {
		switch {
		case from.Site == machine.West:
			return IsAt(later, to) && (topic == machine.TopicMirror || topic == machine.TopicMirrorBeat)
		case to.Site == machine.West:
			return false
		case topic == machine.TopicLease:
			return IsAt(founders, from) && IsAt(founders, to)
		default:
			return IsAt(later, from) != IsAt(later, to)
		}
	}
	c.Run(15 * time.Second)
	c.Sent, c.Blocked = nil, nil
	c.Run(30 * time.Second)
	c.Kill(East)
	c.Nodes[East] = later
	c.Converge()
	for _, takeover := range c.Takeovers(West) {
		Equal(c, "the region that was re-seeded", takeover.From, West)
	}
	for _, tenant := range tenants {
		Equal(c, "the owner of "+tenant, c.Tenant(West, tenant).GetOwner(), East)
		c.EpochOfAWrite(East, tenant)
	}
}
