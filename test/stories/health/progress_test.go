package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// obstacles each keep some nodes' entries from getting through, while their heartbeats and their logs' syncs go on.
var obstacles = map[string]func(c *Cluster, afflicted func(machine.Peer) bool){
	"large packets are lost": func(c *Cluster, afflicted func(machine.Peer) bool) {
		large := false
		c.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) { large = len(body) > 1500 }
		c.Blocked = func(from, _ machine.Peer) bool { return large && afflicted(from) }
	},
	"a quarter of the packets are sent twice": losePackets,
	"a checkpoint hangs": func(c *Cluster, afflicted func(machine.Peer) bool) {
		for _, n := range c.Nodes[East] {
			if afflicted(n.Peer) {
				hangCalls(c, n, errorfs.OpIsWrite)
			}
		}
	},
}

// hangCalls restarts a leader. Once it leads again, either the reads or the writes of its store never return.
func hangCalls(c *Cluster, n *Node, which errorfs.OpReadWrite) {
	hangs := false
	n.Fault = func(op errorfs.Op) error {
		if hangs && op.Kind.ReadOrWrite() == which && strings.HasSuffix(op.Path, ".seg") {
			n.Machine.HangWork()
		}
		return nil
	}
	c.RestartNode(East, n)
	c.Eventually("it leads again", func() bool { return len(n.Core.Vitals().Led) == c.Config.Shards })
	hangs = true
}

// losePackets delays a message as long as TCP takes to send it again, and with it all that follow on its connection.
func losePackets(c *Cluster, afflicted func(machine.Peer) bool) {
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from != to && afflicted(from) && c.Rand.IntN(4) == 0 {
			return usual(from, to) + 200*time.Millisecond
		}
		return usual(from, to)
	}
}

// writeLarge writes 20 documents a second at a node, and counts those that were acknowledged meanwhile.
func writeLarge(c *Cluster, at *Node, d time.Duration) (acknowledged int) {
	for end := c.Now() + d; c.Now() < end; c.Run(50 * time.Millisecond) {
		write := Put("acme", fmt.Sprint(c.Now()), Noise(int(c.Now()), 16<<10), "")
		at.Core.Submit("test", []*pb.Request{write}, func(r *pb.Response) {
			if r.GetError() == nil {
				acknowledged++
			}
		})
	}
	return acknowledged
}

func TestALeaderThatMakesNoProgressIsReplacedWithinTenSecondsAndNamed(t *testing.T) {
	levels := map[string]func(*core.Config){"": func(*core.Config) {}, ", before the upgrade": AtPreviousLevel}
	for name, obstruct := range obstacles {
		for level, begin := range levels {
			t.Run(name+level, func(t *testing.T) {
				c := NewCluster(t, begin)
				sick, follower, _ := c.WithAFollower()
				obstruct(c, func(p machine.Peer) bool { return p == sick.Peer })
				writeLarge(c, follower, 10*time.Second)
				Equal(c, "that it leads", leads(sick), false)
				Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)

				terms := c.RaftTerms()
				if acknowledged := writeLarge(c, follower, 15*time.Second); acknowledged < 300 {
					t.Errorf("%d of 300 writes were acknowledged", acknowledged)
				}
				Equal(c, "the sum of the terms", c.RaftTerms(), terms)
				Equal(c, "the sick node, later", named(c, alarm.NodeSick), sick.Name)
			})
		}
	}
}

// narrowPaths loses the large packets on some paths. A connection carries nothing behind such a packet, until it is
// replaced a second later.
func narrowPaths(c *Cluster, narrow func(from, to machine.Peer) bool) {
	stickConnections(c, narrow, func(machine.Lane) bool { return true })
}

// narrowPathsUntilRedialled is narrowPaths where the new connection has small packets, as package process makes it.
func narrowPathsUntilRedialled(c *Cluster, narrow func(from, to machine.Peer) bool) {
	stickConnections(c, narrow, func(lane machine.Lane) bool { return lane == machine.LaneProbe })
}

func stickConnections(c *Cluster, narrow func(from, to machine.Peer) bool, sticksAgain func(machine.Lane) bool) {
	type connection struct {
		from, to machine.Peer
		lane     machine.Lane
	}
	stuckUntil, lost := map[connection]time.Duration{}, false
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		on := connection{from.Peer, to, topic.Lane()}
		mayStick := stuckUntil[on] == 0 || c.Now() >= stuckUntil[on] && sticksAgain(on.lane)
		if from.Peer != to && narrow(from.Peer, to) && len(body) > 1500 && mayStick {
			stuckUntil[on] = c.Now() + time.Second
		}
		lost = c.Now() < stuckUntil[on]
	}
	c.Blocked = func(_, _ machine.Peer) bool { return lost }
}

func TestALeaderThatLargePacketsDoNotReachIsReplacedWithinTenSecondsAndNamed(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	sick, follower, _ := c.WithAFollower()
	narrowPaths(c, func(_, to machine.Peer) bool { return to == sick.Peer })
	writeLarge(c, follower, 10*time.Second)
	Equal(c, "that it leads", leads(sick), false)
	Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)
	Equal(c, "the error", c.DoAt(follower, Put("acme", "large", Noise(1, 16<<10), "")).GetError(), nil)
}

func TestWhoIsNamedForLosingLargePackets(t *testing.T) {
	type path struct{ from, to int } // by place in the cell, where the leader is first
	for name, test := range map[string]struct {
		narrow  func(path) bool
		culprit []int
	}{
		"all from the leader": {func(p path) bool { return p.from == 0 }, []int{0}},
		"all to a follower":   {func(p path) bool { return p.to == 2 }, []int{2}},
		"on one path":         {func(p path) bool { return p.from+p.to == 1 }, nil},
		"on every path":       {func(path) bool { return true }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			leader, follower, other := c.WithAFollower()
			cell := []*Node{leader, follower, other}
			places := []machine.Peer{leader.Peer, follower.Peer, other.Peer}
			narrowPathsUntilRedialled(c, func(from, to machine.Peer) bool {
				p := path{slices.Index(places, from), slices.Index(places, to)}
				return min(p.from, p.to) >= 0 && test.narrow(p)
			})
			writeLarge(c, follower, 10*time.Second)
			want := ""
			for _, place := range test.culprit {
				want = cell[place].Name
			}
			for range 10 {
				Equal(c, "the sick node", named(c, alarm.NodeSick), want)
				Equal(c, "that the leader stays", leads(leader), want != leader.Name)
				Equal(c, "the writes that were acknowledged", writeLarge(c, follower, time.Second), 20)
			}
			c.Heal()
			c.Run(15 * time.Second)
			Equal(c, "the sick node, once mended", named(c, alarm.NodeSick), "")
		})
	}
}

func TestNoPathIsProbedUntilTheUpgradeIsFinished(t *testing.T) {
	c := NewCluster(t, WithOneLog, AtPreviousLevel)
	probed := false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		probed = probed || topic == machine.TopicProbe
	}
	c.Run(5 * time.Second)
	Equal(c, "that a path was probed before", probed, false)
	c.Upgrade()
	c.Run(5 * time.Second)
	Equal(c, "that one was after", probed, true)
}

func TestSmallWritesGoOnOverPathsThatLoseLargePackets(t *testing.T) {
	for name, everyPath := range map[string]bool{"the only follower's": false, "all of a region's": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			leader, follower, other := c.WithAFollower()
			narrowPaths(c, func(from, _ machine.Peer) bool {
				return from == follower.Peer || everyPath && from.Site == machine.East
			})
			if !everyPath {
				other.Kill()
			}
			for i := range 100 {
				began := c.Now()
				Equal(c, "the error", c.DoAt(leader, Put("acme", fmt.Sprint(i), "1", "")).GetError(), nil)
				Equal(c, "that the write was prompt", c.Now()-began < 200*time.Millisecond, true)
				c.Run(200 * time.Millisecond)
			}
		})
	}
}

func TestALeaderIsNotBlamedForItsFollowersStalls(t *testing.T) {
	for name, stall := range map[string]struct{ begin, end func(*sim.Machine) }{
		"of their processes": {(*sim.Machine).Pause, (*sim.Machine).Resume},
		"of their disks":     {(*sim.Machine).HangDisk, (*sim.Machine).FreeDisk},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			leader, follower, other := c.WithAFollower()
			for range 40 {
				stall.begin(follower.Machine)
				stall.begin(other.Machine)
				leader.Core.Submit("test", []*pb.Request{Put("acme", "b", "1", "")}, func(*pb.Response) {})
				c.Run(600 * time.Millisecond)
				stall.end(follower.Machine)
				stall.end(other.Machine)
				c.Run(1930 * time.Millisecond)
				Equal(c, "the sick nodes", named(c, alarm.NodeSick), "")
			}
			Equal(c, "that it leads", leads(leader), true)
		})
	}
}

// narrowCards has all that a node of East sends wait in one queue, which is emptied at so many bytes a second.
func narrowCards(c *Cluster, rate int) {
	usual, size := c.Delay, 0
	emptyAt := map[machine.Peer]time.Duration{}
	c.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) { size = len(body) }
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from == to || from.Site != machine.East {
			return usual(from, to)
		}
		emptyAt[from] = max(emptyAt[from], c.Now()) + time.Duration(size)*time.Second/time.Duration(rate)
		return usual(from, to) + emptyAt[from] - c.Now()
	}
}

func TestBurstsThatFillANarrowNetworkMakeNobodySick(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	leader, _, _ := c.WithAFollower()
	narrowCards(c, 20_000_000/8)
	for burst := range 25 {
		for i := range 10 {
			write := Put("acme", fmt.Sprint(i), Noise(10*burst+i, 30<<10), "")
			leader.Core.Submit("test", []*pb.Request{write}, func(*pb.Response) {})
		}
		c.Run(1300 * time.Millisecond)
		Equal(c, "the sick nodes", named(c, alarm.NodeSick), "")
	}
}

// Under a steady loss TCP carries little, and no answer is prompt while more than that is offered.
func TestALeaderWhoseConnectionsCarryLessThanIsOfferedGivesWay(t *testing.T) {
	knownissue.Expect(t, 2593, "that it leads is true")
	const bytesPerSecond = 280 << 10
	c := NewCluster(t, WithOneLog)
	sick, follower, _ := c.WithAFollower()
	usual, takes := c.Delay, time.Duration(0)
	emptyAt := map[machine.Peer]time.Duration{}
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		takes = 0
		if from.Peer == sick.Peer && to.Site == machine.East && topic.Lane() == machine.LaneData {
			emptyAt[to] = max(emptyAt[to], c.Now()) + time.Duration(len(body))*time.Second/bytesPerSecond
			takes = emptyAt[to] - c.Now()
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + takes }
	writeLarge(c, follower, 10*time.Second)
	Equal(c, "that it leads", leads(sick), false)
}

func TestANetworkThatLosesEveryNodesPacketsLetsLeadershipRest(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.WithAFollower()
	losePackets(c, func(p machine.Peer) bool { return p.Site == machine.East })
	shop(c, 30*time.Second, asAClient(c))
	terms := c.RaftTerms()
	shop(c, 30*time.Second, asAClient(c))
	Equal(c, "the sum of the terms", c.RaftTerms(), terms)
	Equal(c, "the sick nodes", named(c, alarm.NodeSick), "")
}

func TestLagCoversWhatALeaderHasCommittedAndNotApplied(t *testing.T) {
	for name, rests := range map[string]bool{"a busy shard": false, "one that rests": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog, func(c *core.Config) { c.ActsLarge = rests })
			leader, follower, _ := c.WithAFollower()
			leader.Machine.ComputeTime = time.Hour
			leader.Core.Submit("test", []*pb.Request{Put("acme", "b", "1", "")}, func(*pb.Response) {})
			c.Run(100 * time.Millisecond)
			Equal(c, "the record at a follower", string(c.DoAt(follower, Get("acme", "b", "")).GetGet().GetValue()), "1")
			c.Run(time.Second)
			c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "b", ""))
			if lag := c.Status(West).Link.LagSeconds; lag < 1 {
				t.Errorf("West lacks a write that East showed a second ago, and reports a lag of %.2f s", lag)
			}
		})
	}
}

func TestALeaderThatCannotReadItsBacklogIsReplacedWithinTenSecondsAndNamed(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	sick, _, _ := c.WithAFollower()
	c.Cut()
	writeLarge(c, sick, time.Second)
	c.Must(East, Put("acme", "last", "1", ""))
	c.Checkpoint()
	hangCalls(c, sick, errorfs.OpIsRead)
	c.Heal()
	c.Run(10 * time.Second)
	Equal(c, "that it leads", leads(sick), false)
	Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)
	c.Must(West, Get("acme", "last", ""))
}

func TestARegionThatCanCommitNothingIsTakenOver(t *testing.T) {
	for name, hung := range map[string]int{"all its disks hang": 3, "its followers' do": 2} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			leader, follower, other := c.WithAFollower()
			nodes := []*Node{follower, other, leader}[:hung]
			for _, n := range nodes {
				n.Machine.HangDisk()
			}
			leader.Core.Submit("test", []*pb.Request{Put("acme", "b", "1", "")}, func(*pb.Response) {})
			c.Run(15 * time.Second)
			Equal(c, "the owner", c.Tenant(West, "acme").GetOwner(), West)
			c.Must(West, Put("acme", "a", "2", ""))
			for _, n := range nodes {
				n.Machine.FreeDisk()
			}
			c.Converge()
		})
	}
}

func TestARegionThatCanCommitNothingStillGrantsALeaseThatTheWitnessCannot(t *testing.T) {
	for name, fault := range map[string]func(c *Cluster, hang func()){
		"it is down": func(c *Cluster, hang func()) {
			c.Witness.Kill()
			hang()
		},
		"it has started again": func(c *Cluster, hang func()) {
			c.Witness.Kill()
			hang()
			c.BootWitnessAgain()
		},
		"the other region cannot reach it": func(c *Cluster, hang func()) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.West && to.Site == machine.Witness }
			hang()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			c.Create("bolt", West)
			_, followers := c.LeaderOf(East, "bolt")
			fault(c, func() {
				for _, n := range followers {
					n.Machine.HangDisk()
				}
				c.Run(5 * time.Second)
			})
			for range 30 {
				c.Run(time.Second)
				c.Must(West, Put("bolt", "a", "1", ""))
			}
		})
	}
}

func TestARegionWhoseDisksAreOnlySlowIsNotTakenOver(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	_, follower, other := c.WithAFollower()
	follower.Machine.Slowness = 2 * time.Second
	other.Machine.Slowness = 2 * time.Second
	shop(c, 30*time.Second, asAClient(c))
	Equal(c, "the number of takeovers", len(c.Takeovers(West)), 0)
}

func TestALeaderThatLosesLargePacketsCommitsWithItsOnlyFollower(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	sick, follower, other := c.WithAFollower()
	other.Kill()
	narrowPathsUntilRedialled(c, func(from, to machine.Peer) bool { return from == sick.Peer || to == sick.Peer })
	writeLarge(c, follower, 5*time.Second)
	if acknowledged := writeLarge(c, follower, 15*time.Second); acknowledged < 300 {
		t.Errorf("%d of 300 writes were acknowledged", acknowledged)
	}
}
