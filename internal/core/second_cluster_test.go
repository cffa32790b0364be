package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// secondCluster is a cluster whose East has moved with the link up, and whose West has then died.
type secondCluster struct {
	*cluster
	founders, later []*node
	// start starts East's former machines and West as they were before the move, or on empty disks. The first East reaches only the witness.
	start func()
}

func prepareSecondCluster(c *cluster, empty bool) secondCluster {
	c.create("acme", east)
	c.Run(5 * time.Second)
	oldEast, oldWest := c.disks(east), c.disks(west)
	if empty {
		oldEast, oldWest = nil, nil
	}
	founders, later := c.readdressFounders()
	c.kill(west)
	return secondCluster{c, founders, later, func() {
		c.copyBeside(founders, later, oldEast)
		c.restartWith(west, oldWest)
		if empty {
			c.initializeSoon()
		}
	}}
}

// isolate parts the first East from all but the witness, and the witness from those for whom misses is true.
func (c secondCluster) isolate(misses func(machine.Peer) bool) {
	c.Blocked = func(from, to machine.Peer) bool {
		if from.Site == machine.Witness || to.Site == machine.Witness {
			return from.Site != machine.Witness && misses(from) || to.Site != machine.Witness && misses(to)
		}
		return isAt(c.later, from) != isAt(c.later, to)
	}
}

func (c secondCluster) isFirst(p machine.Peer) bool  { return isAt(c.later, p) }
func (c secondCluster) isSecond(p machine.Peer) bool { return !isAt(c.later, p) }

func holdsLease(nodes []*node) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.core.Vitals().HoldsLease })
}

func (c secondCluster) demandOneLease(d time.Duration) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(50 * time.Millisecond) {
		equal(c.cluster, "that both clusters hold a lease", holdsLease(c.later) && (holdsLease(c.founders) || holdsLease(c.nodes[west])), false)
	}
}

// recoverFalsely tells the second cluster that it is all that is left, and that no former machine runs.
func (c secondCluster) recoverFalsely() {
	for _, region := range []pb.Region{east, west} {
		word := formerMachinesOff()
		word.GetVouch().For = "recovery"
		c.must(region, word)
	}
}

func onOldAndEmptyDisks(t *testing.T, story func(t *testing.T, empty bool)) {
	t.Run("old disks", func(t *testing.T) { story(t, false) })
	t.Run("empty disks", func(t *testing.T) { story(t, true) })
}

func TestASecondClusterThatMissesTheWitnessWaits(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		c := prepareSecondCluster(newCluster(t, manualFailover), empty)
		c.start()
		c.isolate(c.isSecond)
		c.demandOneLease(20 * time.Second)
		equal(c.cluster, "that the first East holds a lease", holdsLease(c.later), true)
		equal(c.cluster, "that West says why it waits", c.hasAlarm(west, "wait for the witness"), true)
	})
}

// The first East is the survivor, and so needs nobody. The witness no longer hears it, but remembers where it sat.
func TestASecondClusterWaitsForASurvivorThatTheWitnessNoLongerHears(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		c := prepareSecondCluster(newCluster(t, manualFailover), empty)
		c.must(east, failover(west))
		c.Run(10 * time.Second)
		c.start()
		c.isolate(c.isFirst)
		c.demandOneLease(30 * time.Second)
		equal(c.cluster, "that the first East holds a lease", holdsLease(c.later), true)
		equal(c.cluster, "that West says why it waits", c.hasAlarm(west, "wait for the witness"), true)
	})
}

// The witness has not heard of the move, and the second cluster goes on by a false word. The first East reaches the witness only then.
func TestTheWitnessServesNoEastThatWestHasForgotten(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		first := newCluster(t, manualFailover)
		first.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.Witness }
		c := prepareSecondCluster(first, empty)
		c.start()
		c.isolate(c.isFirst)
		c.answerFalsely()
		c.eventually("the second East has a lease", func() bool { return holdsLease(c.founders) })
		c.Run(2 * time.Second)
		c.isolate(func(machine.Peer) bool { return false })
		c.demandOneLease(15 * time.Second)
	})
}

// As above, but the second cluster loses the witness as soon as that has answered it, so the witness never reads whom West deals with.
func TestTheWitnessServesNoMoveThatItFirstHearsOfWhileWestWaits(t *testing.T) {
	first := newCluster(t, manualFailover)
	first.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.Witness }
	c := prepareSecondCluster(first, false)
	c.start()
	c.isolate(c.isFirst)
	c.Run(4 * time.Second)
	c.isolate(c.isSecond)
	c.recoverFalsely()
	c.demandOneLease(20 * time.Second)
	equal(c.cluster, "that the second East holds a lease", holdsLease(c.founders), true)
}

// A restarted witness knows nothing of the lease that it gave the first East a moment before.
func TestASecondClusterWaitsOutTheLeasesOfAWitnessThatHasRestarted(t *testing.T) {
	c := prepareSecondCluster(newCluster(t, manualFailover), false)
	c.start()
	c.isolate(c.isSecond)
	c.demandOneLease(15 * time.Second)
	equal(c.cluster, "that the first East holds a lease", holdsLease(c.later), true)
	c.bootWitnessAgain()
	c.isolate(c.isFirst)
	c.demandOneLease(time.Second)
	c.recoverFalsely()
	c.demandOneLease(15 * time.Second)
	equal(c.cluster, "that the second East holds a lease", holdsLease(c.founders), true)
}

// A restarted witness cannot register, and so grants nothing. But it hears where the survivor sits.
func TestASecondClusterWaitsForASurvivorThatARestartedWitnessHears(t *testing.T) {
	c := prepareSecondCluster(newCluster(t, manualFailover), false)
	c.must(east, failover(west))
	c.Run(10 * time.Second)
	c.bootWitnessAgain()
	c.start()
	c.demandOneLease(30 * time.Second)
	equal(c.cluster, "that the first East holds a lease", holdsLease(c.later), true)
}

// West cannot tell the witness of the copies, so it goes on serving the first East.
func TestCopiesWaitForAsLongAsTheWitnessServesTheFirstEast(t *testing.T) {
	first, founders, later := copiedAfterAnUnseenMove(t, (*cluster).moveOnAWord)
	c := secondCluster{cluster: first, founders: founders, later: later}
	c.isolate(func(p machine.Peer) bool { return p.Site == machine.West })
	var epoch uint64
	equal(c.cluster, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], founders[0]), later[0])
}

func TestABlackoutWithoutTheWitnessEndsWithOrWithoutItsReturn(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"its return": (*cluster).bootWitnessAgain,
		"a word":     func(c *cluster) { c.must(west, vouch("region")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.witness.Kill()
			c.restartWith(east, c.disks(east))
			c.restartWith(west, c.disks(west))
			c.Run(15 * time.Second)
			equal(c, "that East says why it waits", c.hasAlarm(east, "wait for the witness"), true)
			end(c)
			c.attend()
			c.converge()
			c.must(east, put("acme", "x", "1", ""))
		})
	}
}

// Between two sites both clusters write after a false word, and each says that this may be so. Once the first East has reached West it stops, also if the link fails again.
func TestBetweenTwoSitesTheFirstEastStopsOnceItHasMetWest(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		for name, secondAnswers := range map[string]bool{"the second answers": true, "the second is cut off": false} {
			t.Run(name, func(t *testing.T) {
				c := prepareSecondCluster(newCluster(t, twoSites), empty)
				c.start()
				c.answerFalsely()
				c.Run(20 * time.Second)
				equal(c.cluster, "that the first East warns", c.later[0].hasAlarm(c.cluster, "once ran on other machines"), true)
				equal(c.cluster, "that the second warns", c.hasAlarm(east, "restarted together"), !empty)

				apart := c.Blocked
				c.Blocked = func(from, to machine.Peer) bool {
					if from.Site == to.Site {
						return apart(from, to)
					}
					return !secondAnswers && (isAt(c.founders, from) || isAt(c.founders, to))
				}
				c.Run(8 * time.Second)
				for range 100 {
					equal(c.cluster, "that the first East holds a lease", holdsLease(c.later), false)
					equal(c.cluster, "that the second does", holdsLease(c.founders), true)
					c.Run(100 * time.Millisecond)
				}

				c.Blocked = apart
				leader := slices.IndexFunc(c.later, func(n *node) bool {
					return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup && r.Status.Leading })
				})
				c.later[leader].kill()
				c.Run(10 * time.Second)
				rest := slices.Delete(slices.Clone(c.later), leader, leader+1)
				equal(c.cluster, "that the first East holds a lease again", holdsLease(rest), false)
				equal(c.cluster, "that it says why", rest[0].hasAlarm(c.cluster, "knows another directory"), true)
			})
		}
	})
}

func (n *node) hasAlarm(c *cluster, words string) bool {
	status := c.doAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	return slices.ContainsFunc(status.GetAlarms(), func(alarm string) bool { return strings.Contains(alarm, words) })
}

// As TestADirectoryThatForgotAReplacementMakesNoSecondWriter, but the second East has since taken over from West and given the tenant back.
// That takeover fences no founding of East.
func TestAForgottenReplacementMakesNoSecondWriterAfterALaterFailover(t *testing.T) {
	forgetAReplacement(t, func(c *cluster, tenant string) {
		for range 2 { // the shard's term still shows the re-seed after the first
			c.must(east, failover(west))
			c.awaitOwner(tenant, east)
			c.converge()
			c.must(east, move(west, tenant))
			c.awaitOwner(tenant, west)
			c.converge()
		}
	})
}

// The former machines start at the very moment at which East's second change of address has cost it its renewals.
func TestASecondEastWaitsOutTheLeaseThatTheFirstHadAsItMoved(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": twoSites, "a witness": manualFailover} {
		t.Run(name, func(t *testing.T) {
			onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
				startAsEastMoves(secondCluster{cluster: newCluster(t, configure)}, empty, func() {})
			})
		})
	}
}

func startAsEastMoves(c secondCluster, empty bool, meanwhile func()) {
	c.create("acme", east)
	c.Run(5 * time.Second)
	c.cut()
	old, all := c.disks(east), c.nodes[east]
	for _, n := range all {
		c.founders = append(c.founders, &node{name: n.name, peer: n.peer, machine: n.machine})
	}
	c.readdress(all[:1])
	all[1].crash()
	c.Run(5 * time.Second)
	all[1].peer.Address = "later-" + all[1].peer.Address
	c.startNode(east, all[1], all[1].disk)
	c.RunUntil(time.Minute, func() bool { return all[0].core.Vitals().Standing.MovedUnseen })
	all[2].kill()

	c.later, c.nodes[east] = all[:2], c.founders
	c.Cleanup(func() { all[0].kill(); all[1].kill() })
	c.isolate(c.isFirst)
	for i, n := range c.founders {
		if empty {
			old[i] = memfs.NewCrashable()
		}
		c.startNode(east, n, old[i])
	}
	meanwhile()
	c.initializeSoon()
	for end := c.Now() + 15*time.Second; c.Now() < end; c.Run(20 * time.Millisecond) {
		if c.witness == nil && c.founders[0].core.Vitals().Standing.Waiting { // The word is false.
			c.founders[0].core.Submit("test", []*pb.Request{formerMachinesOff()}, func(*pb.Response) {})
		}
		equal(c.cluster, "that both Easts hold a lease", holdsLease(c.later) && holdsLease(c.founders), false)
		equal(c.cluster, "that West took over too soon", c.tenant(west, "acme").GetOwner() == west && holdsLease(c.later), false)
	}
	equal(c.cluster, "that the second East holds a lease", holdsLease(c.founders), true)
}
