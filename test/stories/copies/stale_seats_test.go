package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East moves with the link up, so it grants its own lease. West's old disks still name the founders' addresses.
func TestOldDisksDoNotTakeASecondFoundingForTheFirst(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	old := c.Disks(West)
	_, later := c.FoundAgain()
	c.Kill(West)
	for i, n := range c.Nodes[West] {
		n.Disk = old[i]
	}
	c.StartWestBeside(later)
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(40*time.Second, &epoch, later[0], c.Nodes[West][0]), later[0])
}

// The same with a witness, where only a survivor grants its own lease. The witness has heard of the move.
func TestOldDisksDoNotTakeASecondFoundingForTheSurvivor(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	old := c.Disks(West)
	founders, later := c.DrainFounders()
	c.Kill(West)
	Equal(c, "that East takes over", c.DoAt(later[0], Failover(West)).GetError() == nil, true)
	c.Run(10 * time.Second)
	c.FoundBeside(founders, later)
	for i, n := range c.Nodes[West] {
		n.Disk = old[i]
	}
	c.StartWestBeside(later)
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(40*time.Second, &epoch, later[0], founders[0], c.Nodes[West][0]), later[0])
	Equal(c, "that West tells of a second founding", c.Nodes[West][0].Core.Vitals().Standing.Stranger, true)
}

// West cannot tell this from the stories above, so it waits to be told that East's earlier directory is down.
func TestARegionThatLostPowerReseedsOneThatLostItsDisksOnAWord(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": TwoSites, "a witness that has restarted": ManualFailover} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, configure)
			c.Create("acme", East)
			c.Kill(West)
			if c.Witness != nil {
				c.BootWitnessAgain() // or else it could say where East's directory was
			}
			c.RestartWith(East, nil)
			c.StartRegion(West)
			c.Run(20 * time.Second)
			Equal(c, "that West names the way out", c.HasAlarm(West, "has been founded again"), true)
			c.Expect(pb.Code_CODE_CONFLICT, West, Failover(East))
			c.Expect(pb.Code_CODE_CONFLICT, West, ConfirmWitnessStoppedToo(East))
			c.Recover()
			c.Converge()
			c.Must(West, Put("acme", "x", "1", ""))
		})
	}
}

// The new directory sits on the founders, and the old one did not. Its machines have joined the new one, so it has ended.
func TestARegionThatHadMovedAndLosesEveryDiskIsReseededWithNoFailover(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	c.Attend()
	c.Create("acme", East)
	c.DrainFounders()
	c.RestartWith(East, nil)
	c.AwaitOwner("acme", West)
	c.Converge()
}

// West records one move, and its answers are lost. A second move then keeps a quorum at the seats that East knows to be recorded,
// but not at those that West has. So East must stop granting its own lease.
func TestAMoveWhoseAnswerWasLostCountsAsRecorded(t *testing.T) { WithSeeds(t, 8, moveTwiceUnanswered) }

// Each move is a change of address. A drain passes through four seats, and West might record those.
func moveTwiceUnanswered(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	move := func(n *Node, address string) {
		n.Crash()
		n.Peer.Address = address
		c.StartNode(East, n, n.Disk)
	}
	known := NodesHolding(c, East, replica.DirectoryGroup)
	recorded := false
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool {
		answer := GrantEnvelope(topic, body).GetRegionAnswer()
		recorded = recorded || slices.Contains(answer.GetKnownSeats(), "newer:1")
		return answer != nil
	})
	first := known[0].Peer.Address
	move(known[0], "newer:1")
	c.Run(20 * time.Second)
	Equal(c, "that West has recorded the move", recorded, true)

	// The new seat goes back to the first address, and a second seat changes address.
	c.Cut()
	move(known[0], first)
	c.Run(10 * time.Second)
	Equal(c, "that East has a lease at its first seats", known[2].Core.Vitals().HoldsLease, true)
	move(known[1], "later:1")
	c.Run(15 * time.Second)
	Equal(c, "that East grants its own lease", known[2].Core.Vitals().HoldsLease, false)
}

// West's directory comes back on disks from before a takeover, and the tenant's shard does not. That shard must not re-seed a second founding
// which no directory has met, while the witness serves the first.
func TestADirectoryThatMissedATakeoverLetsNoReseedPassTheWitness(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	seats := NodesHolding(c, West, replica.DirectoryGroup)
	tenant := TenantApartFrom(c, West, seats)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	putBack := c.CopyDisksOf(West, seats)
	c.Must(East, Failover(West))
	c.Run(15 * time.Second)
	c.Converge()
	c.Kill(West)
	putBack()
	c.Kill(West) // putBack started them, and West is to stay down while East moves

	founders, later := foundAgainUnseen(c)
	apart, isGrant, mended := c.Blocked, false, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isGrant = topic == machine.TopicGrant
	}
	// No directory hears West's. Once mended, the first East's does, and so does the witness.
	c.Blocked = func(from, to machine.Peer) bool {
		isFounder := func(n *Node) bool { return n.Peer == from || n.Peer == to }
		if isGrant && (from.Site == machine.West || to.Site == machine.West) {
			return !mended || slices.ContainsFunc(founders, isFounder)
		}
		return apart(from, to)
	}
	c.StartWestBeside(later)
	c.Run(20 * time.Second)
	Equal(c, "that West has taken the tenant", c.Tenant(West, tenant).GetOwner() == West, false)
	mended = true
	c.Run(20 * time.Second)
	inWest := c.DoAt(c.Nodes[West][0], Put(tenant, "x", "1", "")).GetCommit()
	inEast := c.DoAt(later[0], Put(tenant, "x", "2", "")).GetCommit()
	if inWest != nil && inEast != nil {
		c.Fatalf("both regions write: West under epoch %d, and then East under %d", inWest.Epoch, inEast.Epoch)
	}
}

// The drains are ordered with the link up. The second would take the directory off the seats that West knows, so it waits for the heal.
func TestACutDuringADrainStopsNoWrites(t *testing.T) {
	t.Run("two sites", func(t *testing.T) { cutDuringADrain(NewClusterOf(t, 6, TwoSites)) })
	t.Run("a witness", func(t *testing.T) { cutDuringADrain(NewClusterOf(t, 6)) })
}

func cutDuringADrain(c *Cluster) {
	c.Create("acme", East)
	c.Run(5 * time.Second)
	seats := NodesHolding(c, East, replica.DirectoryGroup)
	for _, n := range seats[:2] {
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}}})
	}
	c.Cut()
	c.Run(30 * time.Second)
	if err := c.DoAt(seats[2], Put("acme", "x", "1", "")).GetError(); err != nil {
		c.Fatalf("East takes no writes in the cut: %v", err)
	}
	Equal(c, "that the status says why the drain waits", seats[2].HasAlarm(c, "drains or replaces no further"), true)
	c.Heal()
	c.Eventually("the drains end", func() bool { return len(seats[0].Core.Vitals().Replicas)+len(seats[1].Core.Vitals().Replicas) == 0 })
}

// The first founding lost power, and so returns under another incarnation than the one that West replaced. It then takes the founders back.
func TestAReplacedFoundingThatHasLostPowerRejoinsUnasked(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	c.Create("acme", East)
	founders, later := c.DrainFounders()
	all := c.Nodes[East]
	c.Kill(East)
	c.Nodes[East] = founders
	c.RestartWith(East, nil)
	c.AwaitOwner("acme", West)
	c.Converge()
	c.Cut()
	for _, n := range later {
		c.StartNode(East, n, n.Disk)
	}
	c.Nodes[East] = all
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(15*time.Second, &epoch, later[0], c.Nodes[West][0]), c.Nodes[West][0])
	c.Heal()
	c.Run(30 * time.Second)
	c.Converge()
}
