package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The witness is restarted while a cluster on empty disks waits for it. Its last boot gave the first East a lease a moment before.
func TestANewClusterThatWaitedForTheWitnessWaitsOutItsLeases(t *testing.T) {
	for name, misses := range map[string]func(secondCluster, machine.Peer) bool{
		"it did not answer": secondCluster.isSecond,
		"it refused":        func(secondCluster, machine.Peer) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			c := prepareSecondCluster(newCluster(t, manualFailover), true)
			c.start()
			c.isolate(func(p machine.Peer) bool { return misses(c, p) })
			c.demandOneLease(15 * time.Second)
			equal(c.cluster, "that the first East holds a lease", holdsLease(c.later), true)
			c.bootWitnessAgain()
			c.isolate(c.isFirst)
			c.demandOneLease(15 * time.Second)
			equal(c.cluster, "that the second East holds a lease", holdsLease(c.founders), true)
		})
	}
}

// The witness restarts at the very moment at which the cluster on empty disks starts.
func TestANewClusterThatStartsWithTheWitnessWaitsOutItsLeases(t *testing.T) {
	c := prepareSecondCluster(newCluster(t, manualFailover), true)
	c.start()
	c.bootWitnessAgain()
	c.isolate(c.isFirst)
	c.demandOneLease(15 * time.Second)
	equal(c.cluster, "that the second East holds a lease", holdsLease(c.founders), true)
}

// Between two sites the first East grants its own lease until its second change of address. Both regions start on empty disks just then.
func TestANewClusterWaitsOutTheLeaseThatAnEarlierEastHadAsItMoved(t *testing.T) {
	c := secondCluster{cluster: newCluster(t, twoSites, func(c *core.Config) { c.Lease = lease.Longest })}
	startAsEastMoves(c, true, func() { c.restartWith(west, nil) })
}

// A restarted witness hears the first East and West in turn, and so has granted nothing when the second cluster asks it.
// It can serve the first East as soon as that reaches it again.
func TestASecondClusterWaitsForAnEastThatARestartedWitnessHasYetToServe(t *testing.T) {
	first := newCluster(t, manualFailover)
	first.create("acme", east)
	first.Run(5 * time.Second)
	oldEast, oldWest := first.disks(east), first.disks(west)
	founders, later := first.readdressFounders()
	c := secondCluster{cluster: first, founders: founders, later: later}
	c.bootWitnessAgain()
	for _, misses := range []func(machine.Peer) bool{c.isSecond, c.isFirst} {
		c.isolate(misses)
		c.Run(2 * time.Second)
	}
	c.copyBeside(founders, later, oldEast)
	c.restartWith(west, oldWest)
	c.isolate(c.isFirst)
	c.Run(5 * time.Second)
	c.isolate(c.isSecond)
	c.demandOneLease(20 * time.Second)
	equal(c.cluster, "that the first East holds a lease", holdsLease(later), true)
}

// East moves while it is deposed, and so has no lease from the witness. It then takes over on a true word, which the witness
// records. That is the last that the witness hears of it.
func TestASecondClusterWaitsForASurvivorWhoseWordTheWitnessRecorded(t *testing.T) {
	first := newCluster(t, manualFailover)
	first.create("acme", east)
	first.Run(5 * time.Second)
	oldEast, oldWest := first.disks(east), first.disks(west)
	first.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	first.must(west, failover(east))
	founders, later := first.readdressFounders()
	c := secondCluster{cluster: first, founders: founders, later: later}
	equal(first, "who is deposed", c.status(east).Deposed, east)
	c.kill(west)
	c.Run(10 * time.Second)
	c.Sent = nil
	c.Blocked = func(from, to machine.Peer) bool {
		return to.Site == machine.Witness && slices.ContainsFunc(later, func(n *node) bool { return n.core.Vitals().Standing.Deposed == west })
	}
	c.must(east, confirmDown(west))
	c.Run(10 * time.Second)
	equal(first, "that the first East holds a lease", holdsLease(later), true)
	c.copyBeside(founders, later, oldEast)
	c.restartWith(west, oldWest)
	c.isolate(c.isFirst)
	c.demandOneLease(40 * time.Second)
}

// Both regions have moved, and give each other their leases. The witness has restarted, and hears only their former machines.
func TestASecondClusterMakesNoSecondWriterBesideTwoRegionsThatHaveMoved(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.Run(5 * time.Second)
	old := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
	former, later := map[pb.Region][]*node{}, []*node{}
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			former[region], later = append(former[region], &node{name: n.name, peer: n.peer, machine: n.machine}), append(later, n)
			n.crash()
			n.peer.Address = "later-" + n.peer.Address
			c.startNode(region, n, n.disk)
			c.Run(8 * time.Second)
			c.Cleanup(n.kill)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.bootWitnessAgain()
	c.nodes[east], c.nodes[west] = former[east], former[west]
	for _, region := range []pb.Region{east, west} {
		for i, n := range former[region] {
			c.startNode(region, n, old[region][i])
		}
	}
	var epoch uint64
	c.writeThrough(30*time.Second, &epoch, later[0], former[east][0])
	equal(c, "that the second East says why it waits", c.waitsFor(east, pb.WaitBothForgot), true)
	c.recoverWithout(later, epoch)
}

// East moves during a cut and stops, and copies of its disks take its place. They are cut off in turn, and West forgets them and meets the first East.
func TestAWestThatHasForgottenTheSecondEastDoesNotReviveTheFirst(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": twoSites, "a witness": manualFailover} {
		t.Run(name, func(t *testing.T) {
			onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
				c := secondCluster{cluster: newCluster(t, configure)}
				c.create("acme", east)
				c.Run(5 * time.Second)
				oldEast, oldWest := c.disks(east), c.disks(west)
				if empty {
					oldWest = nil
				}
				c.cut()
				c.founders, c.later = c.readdressFounders()
				c.copyBeside(c.founders, c.later, oldEast)
				c.answerFalsely()
				c.converge()
				c.Run(10 * time.Second)

				c.kill(west)
				c.Blocked = func(from, to machine.Peer) bool {
					return from.Site != machine.Witness && to.Site != machine.Witness && isAt(c.founders, from) != isAt(c.founders, to)
				}
				c.nodes[east] = c.later // so that West's settings name those
				c.restartWith(west, oldWest)
				c.nodes[east] = c.founders
				c.demandOneLease(30 * time.Second)
				equal(c.cluster, "that the second East holds a lease", holdsLease(c.founders), true)
				equal(c.cluster, "that the first says why it waits", c.later[0].hasAlarm(c.cluster, "has moved its directory"), true)

				for _, n := range c.later {
					n.kill()
				}
				c.heal()
				c.restartWith(west, c.disks(west))
				c.attend()
				c.chooseFork(east)
				c.converge()
			})
		})
	}
}

func TestAnUnseenMoveThatMeetsARestartedWestEndsOnAWordForEither(t *testing.T) {
	for _, region := range []pb.Region{east, west} {
		t.Run(region.Name(), func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			c.kill(west)
			c.readdressFounders()
			c.start(west)
			c.Run(15 * time.Second)
			equal(c, "that East holds a lease", holdsLease(c.nodes[east]), false)
			c.must(region, vouch("region"))
			c.attend()
			c.converge()
			c.must(east, put("acme", "x", "1", ""))
		})
	}
}

// The first East was cut off from everyone, and was replaced. West comes back on disks from before that, and reaches only the first East.
// To those two, West has lost power while the witness was down. But the witness serves the second East.
func TestAWestThatMissesTheWitnessDoesNotReviveAnEastThatItReplaced(t *testing.T) {
	replaceEastAndForgetIt(t, func(*cluster, []*node) {})
}

// The word was true when it was given, and stays in the first East's lease record for as long as it does not hear West.
func TestAnOldVouchDoesNotReviveAnEastThatWasReplaced(t *testing.T) {
	replaceEastAndForgetIt(t, func(c *cluster, first []*node) {
		c.cut()
		c.restartWith(east, c.disks(east))
		c.Run(10 * time.Second)
		equal(c, "that the word is taken", c.doAt(first[0], vouch("region")).GetError() == nil, true)
		c.Run(10 * time.Second)
	})
}

func replaceEastAndForgetIt(t *testing.T, before func(c *cluster, first []*node)) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	founders, later := c.readdressFounders()
	oldWest := c.disks(west)
	before(c, later)
	c.foundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.awaitOwner("acme", west)
	c.converge()
	c.failBack("acme")

	c.kill(west)
	withSecond := func(p machine.Peer) bool { return p.Site == machine.Witness || isAt(founders, p) }
	c.Blocked = func(from, to machine.Peer) bool { return withSecond(from) != withSecond(to) }
	c.nodes[east] = later // so that West's settings name those
	c.restartWith(west, oldWest)
	c.nodes[east] = founders
	var epoch uint64
	c.writeThrough(30*time.Second, &epoch, founders[0], later[0])
}

// Disks that are current have forgotten no move, so there is no former lease to wait out.
func TestARegionGoesOnSoonAfterAVouchForItsDisks(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	disks := c.disks(east)
	c.kill(east)
	running := c.nodes[east][:2]
	for i, n := range running {
		c.startNode(east, n, disks[i])
	}
	c.Run(5 * time.Second)
	equal(c, "that the word is taken", c.doAt(running[0], vouch("disks")).GetError() == nil, true)
	equal(c, "that East soon has a lease", c.RunUntil(2*time.Second, func() bool { return holdsLease(running) }), true)
}
