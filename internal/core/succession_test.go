package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// blackOut cuts the regions' power for a time.
func (c *cluster) blackOut(d time.Duration, regions ...pb.Region) {
	c.stopFor(d, c.kill, regions...)
}

func (c *cluster) stopFor(d time.Duration, stop func(pb.Region), regions ...pb.Region) {
	for _, region := range regions {
		stop(region)
	}
	c.Run(d)
	for _, region := range regions {
		c.start(region)
	}
}

func TestWithAWitnessTheseNeedNobody(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *cluster, d time.Duration){
		"a zone": func(c *cluster, d time.Duration) {
			c.nodes[east][0].kill()
			c.nodes[west][0].kill()
			c.Run(d)
			c.startNode(east, c.nodes[east][0], successorsDisks["empty"](nil))
			c.startNode(west, c.nodes[west][0], c.nodes[west][0].disk)
		},
		"a cut":        func(c *cluster, d time.Duration) { c.sever(); c.Run(d); c.heal() },
		"a power loss": func(c *cluster, d time.Duration) { c.blackOut(d, east) },
		"two in a row": func(c *cluster, d time.Duration) {
			c.blackOut(0, east)
			c.Run(2 * time.Second)
			c.blackOut(d, east)
		},
		"empty disks": func(c *cluster, d time.Duration) { c.kill(east); c.Run(d); c.restartWith(east, nil) },
		"old disks": func(c *cluster, d time.Duration) {
			old := c.disks(east)
			c.blackOut(0, east)
			c.demandEveryTenantWritable()
			c.kill(east)
			c.Run(d)
			c.restartWith(east, old)
		},
		"a region's processes": func(c *cluster, d time.Duration) { c.stopFor(d, c.crash, east) },
		"a survivor's processes": func(c *cluster, d time.Duration) {
			c.kill(west)
			c.awaitOwner("zenith", east)
			c.stopFor(d, c.crash, east)
			c.start(west)
		},
		"every process": func(c *cluster, d time.Duration) {
			c.witness.Kill()
			c.stopFor(d, c.crash, east, west)
			c.bootWitnessAgain()
		},
	}
	for name, fault := range faults {
		for _, d := range []time.Duration{0, 3 * time.Second, 20 * time.Second} {
			t.Run(name+"/"+d.String(), func(t *testing.T) {
				c := newClusterWithATenantEach(t)
				fault(c, d)
				c.demandEveryTenantWritable()
			})
		}
	}
}

func (c *cluster) demandNoLease(d time.Duration, nodes []*node) {
	c.Helper()
	equal(c, "that a lease is held", c.RunUntil(d, func() bool { return holdsLease(nodes) }), false)
}

func TestTwoDirectoriesThatForgotWaitForARecovery(t *testing.T) {
	c := newClusterWithATenantEach(t)
	c.blackOut(0, east, west)
	c.Run(10 * time.Second)
	c.must(east, formerMachinesOff())
	c.must(west, formerMachinesOff())
	c.demandNoLease(30*time.Second, c.everyNode())
	equal(c, "that both say why", c.waitsFor(east, pb.WaitBothForgot) && c.waitsFor(west, pb.WaitBothForgot), true)
	c.recover()
	c.demandEveryTenantWritable()
}

// The word of a caller that does not know the new field must not stand for it.
func TestAVouchDoesNotSayThatFormerMachinesAreOff(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	c.cut()
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	word := vouch("region")
	word.GetVouch().FormerMachinesOff = false
	c.expect(pb.Code_CODE_CONFLICT, east, word)
	c.demandNoLease(10*time.Second, c.nodes[east])
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, "acme")
	c.Run(2 * time.Minute) // West needs no further word, however old this one is.
	c.heal()
	c.demandEveryTenantWritable()
}

func TestAWordHoldsOnlyForTheHistoriesThatItNames(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	word := formerMachinesOff()
	word.GetVouch().Histories = []string{c.status(east).History}
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	c.expect(pb.Code_CODE_CONFLICT, east, word)
	c.demandNoLease(20*time.Second, c.nodes[east])
	word.GetVouch().Histories = []string{c.status(east).History}
	c.must(east, word)
	c.demandEveryTenantWritable()
}

// setAside leaves East's machines running, and starts their nodes at the same addresses on copies of their disks.
// From then on a message passes only between two machines that connects allows.
func (c *cluster) setAside(connects func(a, b *sim.Machine) bool) (former []*node) {
	former = slices.Clone(c.nodes[east])
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(append(slices.Clone(c.started), c.witness), func(m *sim.Machine) bool {
			return m == nil || m.Self().Peer != to || !connects(from, m) || !connects(m, from)
		})
	}
	for i, n := range former {
		c.nodes[east][i] = &node{name: n.name, peer: n.peer}
		c.Cleanup(n.kill)
		c.Vacate(n.peer)
		c.startNode(east, c.nodes[east][i], n.synced())
	}
	return former
}

func runsOn(nodes []*node, m *sim.Machine) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.machine == m })
}

// The second East is told truly that the first is off, but West meets a third before it hears of that.
func TestAnOldDeclarationDoesNotCoverALaterSuccessor(t *testing.T) {
	c := newClusterWithATenantEach(t, manualFailover)
	c.isolate(east)
	c.blackOut(0, east)
	c.Run(3 * time.Second)
	c.must(east, formerMachinesOff())
	apart := slices.Clone(c.nodes[east])
	second := c.setAside(func(a, b *sim.Machine) bool { return runsOn(apart, a) == runsOn(apart, b) })
	c.heal()
	c.converge()
	c.sever()
	c.must(east, failover(west))
	c.awaitOwner("zenith", east)

	apart = c.nodes[east]
	c.heal()
	dealtWith := func() bool { return c.nodes[west][0].core.Vitals().Standing.RemoteDirectoryUp }
	equal(c, "that West deals with the second East", c.RunUntil(20*time.Second, dealtWith), false)
	apart = second
	c.demandEveryTenantWritable()
}

// West names the successor and then loses the witness, so the predecessor can still get the vote, and does.
func TestAPredecessorIsNotWaitedOutUntilTheWitnessHasRetiredIt(t *testing.T) {
	c := newClusterWithATenantEach(t)
	former, westReachesWitness := slices.Clone(c.nodes[east]), true
	c.setAside(func(a, b *sim.Machine) bool {
		if a == c.witness {
			return runsOn(former, b) || westReachesWitness && runsOn(c.nodes[west], b)
		}
		return b == c.witness || runsOn(former, a) == runsOn(former, b)
	})
	c.RunUntil(time.Minute, func() bool { return c.nodes[east][0].core.Vitals().Standing.Waiting })
	westReachesWitness = false
	c.demandNoLease(30*time.Second, c.nodes[east])
	equal(c, "that the predecessor has taken over", former[0].core.Vitals().Standing.OldLeaseExpired, true)
	equal(c, "that West holds a lease", holdsLease(c.nodes[west]), false)

	epoch := c.doAt(former[0], put("acme", "y", "1", "")).GetCommit().GetEpoch()
	c.Route = nil
	c.recoverWithout(former, epoch)
	c.demandEveryTenantWritable()
}

// The first East is cut off from everyone and replaced, but keeps its continuous uptime. West forgets that,
// and meets it.
func TestADirectoryWithoutALeaseConfirmsNobody(t *testing.T) {
	c := newClusterWithATenantEach(t, manualFailover)
	oldWest, apart := c.disks(west), slices.Clone(c.nodes[east])
	first := c.setAside(func(a, b *sim.Machine) bool { return runsOn(apart, a) == runsOn(apart, b) })
	c.converge()
	epoch := c.epochOfAWrite(east, "acme")

	apart = slices.Concat(first, c.nodes[west])
	c.restartWith(west, oldWest)
	c.Run(5 * time.Second)
	c.must(west, formerMachinesOff())
	c.demandNoLease(30*time.Second, apart)
	equal(c, "that the second East holds a lease", holdsLease(c.nodes[east]), true)
	equal(c, "that West says why it waits", c.waitsFor(west, pb.WaitBothForgot), true)

	apart = first
	for _, n := range first {
		n.kill()
	}
	c.recover()
	c.demandEveryTenantWritable()
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > epoch, true)
}

func standingWord(c *core.Config) { c.VouchAfter = 30 * time.Second }

func TestOnTheStandingWordABlackoutNeedsNobody(t *testing.T) {
	c := newClusterWithATenantEach(t, standingWord)
	c.witness.Kill()
	c.blackOut(10*time.Second, east, west)
	c.Run(3 * time.Second)
	c.blackOut(10*time.Second, east, west)
	c.bootWitnessAgain()
	c.demandEveryTenantWritable()
	c.must(west, get("acme", "x", ""))
}

func TestTheStandingWordCoversNeitherEmptyDisksNorAPredecessorThatGrantsItself(t *testing.T) {
	t.Parallel()
	t.Run("two empty disks", func(t *testing.T) {
		c := newClusterWithATenantEach(t, standingWord)
		disks := c.disks(east)
		disks[0], disks[1] = successorsDisks["empty"](nil), successorsDisks["empty"](nil)
		c.restartWith(east, disks)
		c.blackOut(0, west)
		c.demandNoLease(time.Minute, c.nodes[east])
		c.recover()
		c.demandEveryTenantWritable()
	})
	t.Run("two sites", func(t *testing.T) {
		c := newClusterWithATenantEach(t, standingWord, twoSites)
		c.blackOut(0, east)
		c.demandNoLease(time.Minute, c.nodes[east])
		c.must(east, formerMachinesOff())
		c.demandEveryTenantWritable()
	})
}

// East loses the witness just as its takeover is decided, and West wakes where it reaches only the witness.
func TestTheWitnessRecordsTheOrderOfADirectoryThatWaits(t *testing.T) {
	c := newClusterWithATenantEach(t)
	c.freeze(west)
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	c.must(east, vouch("disks"))
	c.Blocked = func(from, to machine.Peer) bool {
		tookOver := slices.ContainsFunc(c.nodes[east], func(n *node) bool {
			return n.core.Vitals().Standing.Deposed == west
		})
		return tookOver && (from.Site == machine.East) != (to.Site == machine.East)
	}
	c.must(east, confirmDown(west))
	c.Run(10 * time.Second)
	c.thaw(west)
	c.demandNoLease(10*time.Second, c.nodes[west])
	c.heal()
	c.recover()
	c.demandEveryTenantWritable()
}
