package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func onOldAndEmptyDisks(t *testing.T, story func(t *testing.T, empty bool)) {
	t.Run("old disks", func(t *testing.T) { story(t, false) })
	t.Run("empty disks", func(t *testing.T) { story(t, true) })
}

func TestASecondClusterThatMissesTheWitnessWaits(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		c := PrepareSecondCluster(NewCluster(t, ManualFailover), empty)
		c.StartSecond()
		c.Isolate(c.IsSecond)
		c.DemandOneLease(20 * time.Second)
		Equal(c.Cluster, "that the first East holds a lease", HoldsLease(c.Later), true)
		Equal(c.Cluster, "that West says why it waits", c.HasAlarm(West, "wait for the witness"), true)
	})
}

// The first East is the survivor, and so needs nobody. The witness no longer hears it, but remembers where it sat.
func TestASecondClusterWaitsForASurvivorThatTheWitnessNoLongerHears(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		c := PrepareSecondCluster(NewCluster(t, ManualFailover), empty)
		c.Must(East, Failover(West))
		c.Run(10 * time.Second)
		c.StartSecond()
		c.Isolate(c.IsFirst)
		c.DemandOneLease(30 * time.Second)
		Equal(c.Cluster, "that the first East holds a lease", HoldsLease(c.Later), true)
		Equal(c.Cluster, "that West says why it waits", c.HasAlarm(West, "wait for the witness"), true)
	})
}

// The witness has not heard of the move, and the second cluster goes on by a false word. The first East reaches the witness only then.
func TestTheWitnessServesNoEastThatWestHasForgotten(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		first := NewCluster(t, ManualFailover)
		first.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.Witness }
		c := PrepareSecondCluster(first, empty)
		c.StartSecond()
		c.Isolate(c.IsFirst)
		c.AnswerFalsely()
		c.Eventually("the second East has a lease", func() bool { return HoldsLease(c.Founders) })
		c.Run(2 * time.Second)
		c.Isolate(func(machine.Peer) bool { return false })
		c.DemandOneLease(15 * time.Second)
	})
}

// As above, but the second cluster loses the witness as soon as that has answered it, so the witness never reads whom West deals with.
func TestTheWitnessServesNoMoveThatItFirstHearsOfWhileWestWaits(t *testing.T) {
	first := NewCluster(t, ManualFailover)
	first.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.Witness }
	c := PrepareSecondCluster(first, false)
	c.StartSecond()
	c.Isolate(c.IsFirst)
	c.Run(4 * time.Second)
	c.Isolate(c.IsSecond)
	c.RecoverFalsely()
	c.DemandOneLease(20 * time.Second)
	Equal(c.Cluster, "that the second East holds a lease", HoldsLease(c.Founders), true)
}

// A restarted witness knows nothing of the lease that it gave the first East a moment before.
func TestASecondClusterWaitsOutTheLeasesOfAWitnessThatHasRestarted(t *testing.T) {
	c := PrepareSecondCluster(NewCluster(t, ManualFailover), false)
	c.StartSecond()
	c.Isolate(c.IsSecond)
	c.DemandOneLease(15 * time.Second)
	Equal(c.Cluster, "that the first East holds a lease", HoldsLease(c.Later), true)
	c.BootWitnessAgain()
	c.Isolate(c.IsFirst)
	c.DemandOneLease(time.Second)
	c.RecoverFalsely()
	c.DemandOneLease(15 * time.Second)
	Equal(c.Cluster, "that the second East holds a lease", HoldsLease(c.Founders), true)
}

// A restarted witness cannot register, and so grants nothing. But it hears where the survivor sits.
func TestASecondClusterWaitsForASurvivorThatARestartedWitnessHears(t *testing.T) {
	c := PrepareSecondCluster(NewCluster(t, ManualFailover), false)
	c.Must(East, Failover(West))
	c.Run(10 * time.Second)
	c.BootWitnessAgain()
	c.StartSecond()
	c.DemandOneLease(30 * time.Second)
	Equal(c.Cluster, "that the first East holds a lease", HoldsLease(c.Later), true)
}

// West cannot tell the witness of the copies, so it goes on serving the first East.
func TestCopiesWaitForAsLongAsTheWitnessServesTheFirstEast(t *testing.T) {
	first, founders, later := copiedAfterAnUnseenMove(t, moveOnAWord)
	c := SecondCluster{Cluster: first, Founders: founders, Later: later}
	c.Isolate(func(p machine.Peer) bool { return p.Site == machine.West })
	var epoch uint64
	Equal(c.Cluster, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], founders[0]), later[0])
}

func TestABlackoutWithoutTheWitnessEndsWithOrWithoutItsReturn(t *testing.T) {
	for name, end := range map[string]func(*Cluster){
		"its return": (*Cluster).BootWitnessAgain,
		"a word":     func(c *Cluster) { c.Must(West, Vouch("region")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Witness.Kill()
			c.RestartWith(East, c.Disks(East))
			c.RestartWith(West, c.Disks(West))
			c.Run(15 * time.Second)
			Equal(c, "that East says why it waits", c.HasAlarm(East, "wait for the witness"), true)
			end(c)
			c.Attend()
			c.Converge()
			c.Must(East, Put("acme", "x", "1", ""))
		})
	}
}

// Between two sites both clusters write after a false word, and each says that this may be so. Once the first East has reached West it stops, also if the link fails again.
func TestBetweenTwoSitesTheFirstEastStopsOnceItHasMetWest(t *testing.T) {
	onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
		for name, secondAnswers := range map[string]bool{"the second answers": true, "the second is cut off": false} {
			t.Run(name, func(t *testing.T) {
				c := PrepareSecondCluster(NewCluster(t, TwoSites), empty)
				c.StartSecond()
				c.AnswerFalsely()
				c.Run(20 * time.Second)
				Equal(c.Cluster, "that the first East warns", c.Later[0].HasAlarm(c.Cluster, "once ran on other machines"), true)
				Equal(c.Cluster, "that the second warns", c.HasAlarm(East, "restarted together"), !empty)

				apart := c.Blocked
				c.Blocked = func(from, to machine.Peer) bool {
					if from.Site == to.Site {
						return apart(from, to)
					}
					return !secondAnswers && (IsAt(c.Founders, from) || IsAt(c.Founders, to))
				}
				c.Run(8 * time.Second)
				for range 100 {
					Equal(c.Cluster, "that the first East holds a lease", HoldsLease(c.Later), false)
					Equal(c.Cluster, "that the second does", HoldsLease(c.Founders), true)
					c.Run(100 * time.Millisecond)
				}

				c.Blocked = apart
				leader := slices.IndexFunc(c.Later, func(n *Node) bool {
					return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup && r.Status.Leading })
				})
				c.Later[leader].Kill()
				c.Run(10 * time.Second)
				rest := slices.Delete(slices.Clone(c.Later), leader, leader+1)
				Equal(c.Cluster, "that the first East holds a lease again", HoldsLease(rest), false)
				Equal(c.Cluster, "that it says why", rest[0].HasAlarm(c.Cluster, "knows another directory"), true)
			})
		}
	})
}

// As TestADirectoryThatForgotAReplacementMakesNoSecondWriter, but the second East has since taken over from West and given the tenant back.
// That takeover fences no founding of East.
func TestAForgottenReplacementMakesNoSecondWriterAfterALaterFailover(t *testing.T) {
	forgetAReplacement(t, func(c *Cluster, tenant string) {
		for range 2 { // the shard's term still shows the re-seed after the first
			c.Must(East, Failover(West))
			c.AwaitOwner(tenant, East)
			c.Converge()
			c.Must(East, Move(West, tenant))
			c.AwaitOwner(tenant, West)
			c.Converge()
		}
	})
}

// The former machines start at the very moment at which East's second change of address has cost it its renewals.
func TestASecondEastWaitsOutTheLeaseThatTheFirstHadAsItMoved(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": TwoSites, "a witness": ManualFailover} {
		t.Run(name, func(t *testing.T) {
			onOldAndEmptyDisks(t, func(t *testing.T, empty bool) {
				startAsEastMoves(SecondCluster{Cluster: NewCluster(t, configure)}, empty, func() {})
			})
		})
	}
}

func startAsEastMoves(c SecondCluster, empty bool, meanwhile func()) {
	c.Create("acme", East)
	c.Run(5 * time.Second)
	c.Cut()
	old, all := c.Disks(East), c.Nodes[East]
	for _, n := range all {
		c.Founders = append(c.Founders, &Node{Name: n.Name, Peer: n.Peer, Machine: n.Machine})
	}
	c.Readdress(all[:1])
	all[1].Crash()
	c.Run(5 * time.Second)
	all[1].Peer.Address = "later-" + all[1].Peer.Address
	c.StartNode(East, all[1], all[1].Disk)
	c.RunUntil(time.Minute, func() bool { return all[0].Core.Vitals().Standing.MovedUnseen })
	all[2].Kill()

	c.Later, c.Nodes[East] = all[:2], c.Founders
	c.Cleanup(func() { all[0].Kill(); all[1].Kill() })
	c.Isolate(c.IsFirst)
	for i, n := range c.Founders {
		if empty {
			old[i] = memfs.NewCrashable()
		}
		c.StartNode(East, n, old[i])
	}
	meanwhile()
	c.InitializeSoon()
	for end := c.Now() + 15*time.Second; c.Now() < end; c.Run(20 * time.Millisecond) {
		if c.Witness == nil && c.Founders[0].Core.Vitals().Standing.Waiting { // The word is false.
			c.Founders[0].Core.Submit("test", []*pb.Request{FormerMachinesOff()}, func(*pb.Response) {})
		}
		Equal(c.Cluster, "that both Easts hold a lease", HoldsLease(c.Later) && HoldsLease(c.Founders), false)
		Equal(c.Cluster, "that West took over too soon", c.Tenant(West, "acme").GetOwner() == West && HoldsLease(c.Later), false)
	}
	Equal(c.Cluster, "that the second East holds a lease", HoldsLease(c.Founders), true)
}
