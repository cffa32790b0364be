package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestWithAWitnessTheseNeedNobody(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *Cluster, d time.Duration){
		"a zone": func(c *Cluster, d time.Duration) {
			c.Nodes[East][0].Kill()
			c.Nodes[West][0].Kill()
			c.Run(d)
			c.StartNode(East, c.Nodes[East][0], SuccessorsDisks["empty"](nil))
			c.StartNode(West, c.Nodes[West][0], c.Nodes[West][0].Disk)
		},
		"a cut":        func(c *Cluster, d time.Duration) { c.Sever(); c.Run(d); c.Heal() },
		"a power loss": func(c *Cluster, d time.Duration) { c.BlackOut(d, East) },
		"two in a row": func(c *Cluster, d time.Duration) {
			c.BlackOut(0, East)
			c.Run(2 * time.Second)
			c.BlackOut(d, East)
		},
		"empty disks": func(c *Cluster, d time.Duration) { c.Kill(East); c.Run(d); c.RestartWith(East, nil) },
		"old disks": func(c *Cluster, d time.Duration) {
			old := c.Disks(East)
			c.BlackOut(0, East)
			c.DemandEveryTenantWritable()
			c.Kill(East)
			c.Run(d)
			c.RestartWith(East, old)
		},
		"a region's processes": func(c *Cluster, d time.Duration) { c.StopFor(d, c.Crash, East) },
		"a survivor's processes": func(c *Cluster, d time.Duration) {
			c.Kill(West)
			c.AwaitOwner("zenith", East)
			c.StopFor(d, c.Crash, East)
			c.StartRegion(West)
		},
		"every process": func(c *Cluster, d time.Duration) {
			c.Witness.Kill()
			c.StopFor(d, c.Crash, East, West)
			c.BootWitnessAgain()
		},
	}
	for name, fault := range faults {
		for _, d := range []time.Duration{0, 3 * time.Second, 20 * time.Second} {
			t.Run(name+"/"+d.String(), func(t *testing.T) {
				c := NewClusterWithATenantEach(t)
				fault(c, d)
				c.DemandEveryTenantWritable()
			})
		}
	}
}

func demandNoLease(c *Cluster, d time.Duration, nodes []*Node) {
	c.Helper()
	Equal(c, "that a lease is held", c.RunUntil(d, func() bool { return HoldsLease(nodes) }), false)
}

func TestTwoDirectoriesThatForgotWaitForARecovery(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	c.BlackOut(0, East, West)
	c.Run(10 * time.Second)
	c.Must(East, FormerMachinesOff())
	c.Must(West, FormerMachinesOff())
	demandNoLease(c, 30*time.Second, c.EveryNode())
	Equal(c, "that both say why", c.WaitsFor(East, pb.WaitBothForgot) && c.WaitsFor(West, pb.WaitBothForgot), true)
	c.Recover()
	c.DemandEveryTenantWritable()
}

// The word of a caller that does not know the new field must not stand for it.
func TestAVouchDoesNotSayThatFormerMachinesAreOff(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.Cut()
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	word := Vouch("region")
	word.GetVouch().FormerMachinesOff = false
	c.Expect(pb.Code_CODE_CONFLICT, East, word)
	demandNoLease(c, 10*time.Second, c.Nodes[East])
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, "acme")
	c.Run(2 * time.Minute) // West needs no further word, however old this one is.
	c.Heal()
	c.DemandEveryTenantWritable()
}

func TestAWordHoldsOnlyForTheHistoriesThatItNames(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	word := FormerMachinesOff()
	word.GetVouch().Histories = []string{c.Status(East).History}
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	c.Expect(pb.Code_CODE_CONFLICT, East, word)
	demandNoLease(c, 20*time.Second, c.Nodes[East])
	word.GetVouch().Histories = []string{c.Status(East).History}
	c.Must(East, word)
	c.DemandEveryTenantWritable()
}

// setAside leaves East's machines running, and starts their nodes at the same addresses on copies of their disks.
// From then on a message passes only between two machines that connects allows.
func setAside(c *Cluster, connects func(a, b *sim.Machine) bool) (former []*Node) {
	former = slices.Clone(c.Nodes[East])
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(append(slices.Clone(c.Started), c.Witness), func(m *sim.Machine) bool {
			return m == nil || m.Self().Peer != to || !connects(from, m) || !connects(m, from)
		})
	}
	for i, n := range former {
		c.Nodes[East][i] = &Node{Name: n.Name, Peer: n.Peer}
		c.Cleanup(n.Kill)
		c.Vacate(n.Peer)
		c.StartNode(East, c.Nodes[East][i], n.Synced())
	}
	return former
}

func runsOn(nodes []*Node, m *sim.Machine) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Machine == m })
}

// The second East is told truly that the first is off, but West meets a third before it hears of that.
func TestAnOldDeclarationDoesNotCoverALaterSuccessor(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	c.Isolate(East)
	c.BlackOut(0, East)
	c.Run(3 * time.Second)
	c.Must(East, FormerMachinesOff())
	apart := slices.Clone(c.Nodes[East])
	second := setAside(c, func(a, b *sim.Machine) bool { return runsOn(apart, a) == runsOn(apart, b) })
	c.Heal()
	c.Converge()
	c.Sever()
	c.Must(East, Failover(West))
	c.AwaitOwner("zenith", East)

	apart = c.Nodes[East]
	c.Heal()
	dealtWith := func() bool { return c.Nodes[West][0].Core.Vitals().Standing.RemoteDirectoryUp }
	Equal(c, "that West deals with the second East", c.RunUntil(20*time.Second, dealtWith), false)
	apart = second
	c.DemandEveryTenantWritable()
}

// West names the successor and then loses the witness, so the predecessor can still get the vote, and does.
func TestAPredecessorIsNotWaitedOutUntilTheWitnessHasRetiredIt(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	former, westReachesWitness := slices.Clone(c.Nodes[East]), true
	setAside(c, func(a, b *sim.Machine) bool {
		if a == c.Witness {
			return runsOn(former, b) || westReachesWitness && runsOn(c.Nodes[West], b)
		}
		return b == c.Witness || runsOn(former, a) == runsOn(former, b)
	})
	c.RunUntil(time.Minute, func() bool { return c.Nodes[East][0].Core.Vitals().Standing.Waiting })
	westReachesWitness = false
	demandNoLease(c, 30*time.Second, c.Nodes[East])
	Equal(c, "that the predecessor has taken over", former[0].Core.Vitals().Standing.OldLeaseExpired, true)
	Equal(c, "that West holds a lease", HoldsLease(c.Nodes[West]), false)

	epoch := c.DoAt(former[0], Put("acme", "y", "1", "")).GetCommit().GetEpoch()
	c.Route = nil
	c.RecoverWithout(former, epoch)
	c.DemandEveryTenantWritable()
}

// The first East is cut off from everyone and replaced, but keeps its continuous uptime. West forgets that,
// and meets it.
func TestADirectoryWithoutALeaseConfirmsNobody(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	oldWest, apart := c.Disks(West), slices.Clone(c.Nodes[East])
	first := setAside(c, func(a, b *sim.Machine) bool { return runsOn(apart, a) == runsOn(apart, b) })
	c.Converge()
	epoch := c.EpochOfAWrite(East, "acme")

	apart = slices.Concat(first, c.Nodes[West])
	c.RestartWith(West, oldWest)
	c.Run(5 * time.Second)
	c.Must(West, FormerMachinesOff())
	demandNoLease(c, 30*time.Second, apart)
	Equal(c, "that the second East holds a lease", HoldsLease(c.Nodes[East]), true)
	Equal(c, "that West says why it waits", c.WaitsFor(West, pb.WaitBothForgot), true)

	apart = first
	for _, n := range first {
		n.Kill()
	}
	c.Recover()
	c.DemandEveryTenantWritable()
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > epoch, true)
}

func TestOnTheStandingWordABlackoutNeedsNobody(t *testing.T) {
	c := NewClusterWithATenantEach(t, StandingWord)
	c.UseRightCalendar()
	c.Witness.Kill()
	c.BlackOut(10*time.Second, East, West)
	c.Run(3 * time.Second)
	c.BlackOut(10*time.Second, East, West)
	c.BootWitnessAgain()
	c.DemandEveryTenantWritable()
	c.Must(West, Get("acme", "x", ""))
}

func TestTheStandingWordCoversNeitherEmptyDisksNorAPredecessorThatGrantsItself(t *testing.T) {
	t.Parallel()
	t.Run("two empty disks", func(t *testing.T) {
		c := NewClusterWithATenantEach(t, StandingWord)
		disks := c.Disks(East)
		disks[0], disks[1] = SuccessorsDisks["empty"](nil), SuccessorsDisks["empty"](nil)
		c.RestartWith(East, disks)
		c.BlackOut(0, West)
		demandNoLease(c, time.Minute, c.Nodes[East])
		c.Recover()
		c.DemandEveryTenantWritable()
	})
	t.Run("two sites", func(t *testing.T) {
		c := NewClusterWithATenantEach(t, StandingWord, TwoSites)
		c.BlackOut(0, East)
		demandNoLease(c, time.Minute, c.Nodes[East])
		c.Must(East, FormerMachinesOff())
		c.DemandEveryTenantWritable()
	})
}

// East loses the witness just as its takeover is decided, and West wakes where it reaches only the witness.
func TestTheWitnessRecordsTheOrderOfADirectoryThatWaits(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	c.Freeze(West)
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Blocked = func(from, to machine.Peer) bool {
		tookOver := slices.ContainsFunc(c.Nodes[East], func(n *Node) bool {
			return n.Core.Vitals().Standing.Deposed == West
		})
		return tookOver && (from.Site == machine.East) != (to.Site == machine.East)
	}
	c.Must(East, ConfirmDown(West))
	c.Run(10 * time.Second)
	c.Thaw(West)
	demandNoLease(c, 10*time.Second, c.Nodes[West])
	c.Heal()
	c.Recover()
	c.DemandEveryTenantWritable()
}
