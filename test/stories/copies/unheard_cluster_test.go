package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The witness is restarted while a cluster on empty disks waits for it. Its last boot gave the first East a lease a moment before.
func TestANewClusterThatWaitedForTheWitnessWaitsOutItsLeases(t *testing.T) {
	for name, misses := range map[string]func(SecondCluster, machine.Peer) bool{
		"it did not answer": SecondCluster.IsSecond,
		"it refused":        func(SecondCluster, machine.Peer) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			c := PrepareSecondCluster(NewCluster(t, ManualFailover), true)
			c.StartSecond()
			c.Isolate(func(p machine.Peer) bool { return misses(c, p) })
			c.DemandOneLease(15 * time.Second)
			Equal(c.Cluster, "that the first East holds a lease", HoldsLease(c.Later), true)
			c.BootWitnessAgain()
			c.Isolate(c.IsFirst)
			c.DemandOneLease(15 * time.Second)
			Equal(c.Cluster, "that the second East holds a lease", HoldsLease(c.Founders), true)
		})
	}
}

// The witness restarts at the very moment at which the cluster on empty disks starts.
func TestANewClusterThatStartsWithTheWitnessWaitsOutItsLeases(t *testing.T) {
	c := PrepareSecondCluster(NewCluster(t, ManualFailover), true)
	c.StartSecond()
	c.BootWitnessAgain()
	c.Isolate(c.IsFirst)
	c.DemandOneLease(15 * time.Second)
	Equal(c.Cluster, "that the second East holds a lease", HoldsLease(c.Founders), true)
}

// Between two sites the first East grants its own lease until its second change of address. Both regions start on empty disks just then.
func TestANewClusterWaitsOutTheLeaseThatAnEarlierEastHadAsItMoved(t *testing.T) {
	c := SecondCluster{Cluster: NewCluster(t, TwoSites, func(c *core.Config) { c.Lease = lease.Longest })}
	startAsEastMoves(c, true, func() { c.RestartWith(West, nil) })
}

// A restarted witness hears the first East and West in turn, and so has granted nothing when the second cluster asks it.
// It can serve the first East as soon as that reaches it again.
func TestASecondClusterWaitsForAnEastThatARestartedWitnessHasYetToServe(t *testing.T) {
	first := NewCluster(t, ManualFailover)
	first.Create("acme", East)
	first.Run(5 * time.Second)
	oldEast, oldWest := first.Disks(East), first.Disks(West)
	founders, later := first.ReaddressFounders()
	c := SecondCluster{Cluster: first, Founders: founders, Later: later}
	c.BootWitnessAgain()
	for _, misses := range []func(machine.Peer) bool{c.IsSecond, c.IsFirst} {
		c.Isolate(misses)
		c.Run(2 * time.Second)
	}
	c.CopyBeside(founders, later, oldEast)
	c.RestartWith(West, oldWest)
	c.Isolate(c.IsFirst)
	c.Run(5 * time.Second)
	c.Isolate(c.IsSecond)
	c.DemandOneLease(20 * time.Second)
	Equal(c.Cluster, "that the first East holds a lease", HoldsLease(later), true)
}

// East moves while it is deposed, and so has no lease from the witness. It then takes over on a true word, which the witness
// records. That is the last that the witness hears of it.
func TestASecondClusterWaitsForASurvivorWhoseWordTheWitnessRecorded(t *testing.T) {
	first := NewCluster(t, ManualFailover)
	first.Create("acme", East)
	first.Run(5 * time.Second)
	oldEast, oldWest := first.Disks(East), first.Disks(West)
	first.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	first.Must(West, Failover(East))
	founders, later := first.ReaddressFounders()
	c := SecondCluster{Cluster: first, Founders: founders, Later: later}
	Equal(first, "who is deposed", c.Status(East).Deposed, East)
	c.Kill(West)
	c.Run(10 * time.Second)
	c.Sent = nil
	c.Blocked = func(from, to machine.Peer) bool {
		return to.Site == machine.Witness && slices.ContainsFunc(later, func(n *Node) bool { return n.Core.Vitals().Standing.Deposed == West })
	}
	c.Must(East, ConfirmDown(West))
	c.Run(10 * time.Second)
	Equal(first, "that the first East holds a lease", HoldsLease(later), true)
	c.CopyBeside(founders, later, oldEast)
	c.RestartWith(West, oldWest)
	c.Isolate(c.IsFirst)
	c.DemandOneLease(40 * time.Second)
}

// Both regions have moved, and give each other their leases. The witness has restarted, and hears only their former machines.
func TestASecondClusterMakesNoSecondWriterBesideTwoRegionsThatHaveMoved(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	old := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
	former, later := map[pb.Region][]*Node{}, []*Node{}
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			former[region], later = append(former[region], &Node{Name: n.Name, Peer: n.Peer, Machine: n.Machine}), append(later, n)
			n.Crash()
			n.Peer.Address = "later-" + n.Peer.Address
			c.StartNode(region, n, n.Disk)
			c.Run(8 * time.Second)
			c.Cleanup(n.Kill)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.BootWitnessAgain()
	c.Nodes[East], c.Nodes[West] = former[East], former[West]
	for _, region := range []pb.Region{East, West} {
		for i, n := range former[region] {
			c.StartNode(region, n, old[region][i])
		}
	}
	var epoch uint64
	c.WriteThrough(30*time.Second, &epoch, later[0], former[East][0])
	Equal(c, "that the second East says why it waits", c.WaitsFor(East, pb.WaitBothForgot), true)
	c.RecoverWithout(later, epoch)
}

// East moves during a cut and stops, and copies of its disks take its place. They are cut off in turn, and West forgets them and meets the first East.
func TestAWestThatHasForgottenTheSecondEastDoesNotReviveTheFirst(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": TwoSites, "a witness": ManualFailover} {
		t.Run(name, func(t *testing.T) {
			onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
				c := SecondCluster{Cluster: NewCluster(t, configure)}
				c.Create("acme", East)
				c.Run(5 * time.Second)
				oldEast, oldWest := c.Disks(East), c.Disks(West)
				if empty {
					oldWest = nil
				}
				c.Cut()
				c.Founders, c.Later = c.ReaddressFounders()
				c.CopyBeside(c.Founders, c.Later, oldEast)
				c.AnswerFalsely()
				c.Converge()
				c.Run(10 * time.Second)

				c.Kill(West)
				c.Blocked = func(from, to machine.Peer) bool {
					return from.Site != machine.Witness && to.Site != machine.Witness && IsAt(c.Founders, from) != IsAt(c.Founders, to)
				}
				c.Nodes[East] = c.Later // so that West's settings name those
				c.RestartWith(West, oldWest)
				c.Nodes[East] = c.Founders
				c.DemandOneLease(30 * time.Second)
				Equal(c.Cluster, "that the second East holds a lease", HoldsLease(c.Founders), true)
				Equal(c.Cluster, "that the first says why it waits", c.Later[0].HasAlarm(c.Cluster, "has moved its directory"), true)

				for _, n := range c.Later {
					n.Kill()
				}
				c.Heal()
				c.RestartWith(West, c.Disks(West))
				c.Attend()
				c.ChooseFork(East)
				c.Converge()
			})
		})
	}
}

func TestAnUnseenMoveThatMeetsARestartedWestEndsOnAWordForEither(t *testing.T) {
	for _, region := range []pb.Region{East, West} {
		t.Run(region.Name(), func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			c.Kill(West)
			c.ReaddressFounders()
			c.StartRegion(West)
			c.Run(15 * time.Second)
			Equal(c, "that East holds a lease", HoldsLease(c.Nodes[East]), false)
			c.Must(region, Vouch("region"))
			c.Attend()
			c.Converge()
			c.Must(East, Put("acme", "x", "1", ""))
		})
	}
}

// The first East was cut off from everyone, and was replaced. West comes back on disks from before that, and reaches only the first East.
// To those two, West has lost power while the witness was down. But the witness serves the second East.
func TestAWestThatMissesTheWitnessDoesNotReviveAnEastThatItReplaced(t *testing.T) {
	replaceEastAndForgetIt(t, func(*Cluster, []*Node) {})
}

// The word was true when it was given, and stays in the first East's lease record for as long as it does not hear West.
func TestAnOldVouchDoesNotReviveAnEastThatWasReplaced(t *testing.T) {
	replaceEastAndForgetIt(t, func(c *Cluster, first []*Node) {
		c.Cut()
		c.RestartWith(East, c.Disks(East))
		c.Run(10 * time.Second)
		Equal(c, "that the word is taken", c.DoAt(first[0], Vouch("region")).GetError() == nil, true)
		c.Run(10 * time.Second)
	})
}

func replaceEastAndForgetIt(t *testing.T, before func(c *Cluster, first []*Node)) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	founders, later := c.ReaddressFounders()
	oldWest := c.Disks(West)
	before(c, later)
	c.FoundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.AwaitOwner("acme", West)
	c.Converge()
	c.FailBack("acme")

	c.Kill(West)
	withSecond := func(p machine.Peer) bool { return p.Site == machine.Witness || IsAt(founders, p) }
	c.Blocked = func(from, to machine.Peer) bool { return withSecond(from) != withSecond(to) }
	c.Nodes[East] = later // so that West's settings name those
	c.RestartWith(West, oldWest)
	c.Nodes[East] = founders
	var epoch uint64
	c.WriteThrough(30*time.Second, &epoch, founders[0], later[0])
}

// Disks that are current have forgotten no move, so there is no former lease to wait out.
func TestARegionGoesOnSoonAfterAVouchForItsDisks(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	disks := c.Disks(East)
	c.Kill(East)
	running := c.Nodes[East][:2]
	for i, n := range running {
		c.StartNode(East, n, disks[i])
	}
	c.Run(5 * time.Second)
	Equal(c, "that the word is taken", c.DoAt(running[0], Vouch("disks")).GetError() == nil, true)
	Equal(c, "that East soon has a lease", c.RunUntil(2*time.Second, func() bool { return HoldsLease(running) }), true)
}
