package mirroring

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func link(c *Cluster, n *Node) *pb.Link {
	return c.DoAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().GetLink()
}

// behindSince demands, for a while, that a region's lag covers all the time since a moment.
func behindSince(c *Cluster, region pb.Region, since, lasts time.Duration) {
	c.Helper()
	for end := c.Now() + lasts; c.Now() < end; c.Run(20 * time.Millisecond) {
		truth, n := c.Now()-since, c.Next(region)
		if lag := link(c, n).LagSeconds; lag < truth.Seconds() {
			c.Fatalf("%s is %v behind, and %s reports %.2f s", region.Name(), truth, n.Name, lag)
		}
	}
}

func catchesUp(c *Cluster, region pb.Region) {
	c.Helper()
	c.Converge()
	c.Run(time.Second)
	if link := link(c, c.Next(region)); link.LagSeconds > 0.15 || link.LagUnknown {
		c.Fatalf("%s has caught up, and reports %v", region.Name(), link)
	}
}

func TestARegionThatRestartsInACutDoesNotKnowItsLag(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]struct {
		ranFor, calendarError time.Duration
		empty                 bool
	}{
		"on empty disks":              {empty: true},
		"before its first checkpoint": {},
		"with its calendar set back":  {ranFor: 90 * time.Second, calendarError: -2000 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", West)
			c.Must(West, Put("acme", "a", "1", ""))
			c.Run(restart.ranFor)
			c.Sever()
			apart, disks := c.Now(), c.Disks(East)
			c.Run(15 * time.Second)
			if restart.empty {
				disks = nil
			}
			c.RestartWith(East, disks)
			for _, n := range c.Nodes[East] {
				n.Machine.WallError = restart.calendarError
			}
			behindSince(c, East, apart, 5*time.Second)
			Equal(c, "lag_unknown", link(c, c.Next(East)).LagUnknown, true)
			c.Heal()
			catchesUp(c, East)
		})
	}
}

func TestAShardThatIsBeingReseededIsBehindWhoeverLeadsIt(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", West)
	since := c.Now()
	for i := range 50 {
		c.Must(West, Put("acme", fmt.Sprint(i), Noise(i, 48<<10), ""))
	}
	slowLink(c, 250*time.Millisecond)
	c.RestartWith(East, nil)
	reseeding := func() bool { return c.Status(East).Shards[pb.ShardOf("acme", 2)].State == "reseeding" }
	c.Eventually("a re-seed", func() bool { return len(c.Status(East).Shards) == 2 && reseeding() })
	leader, _ := c.LeaderOf(East, "acme")
	leader.Kill()
	behindSince(c, East, since, 3*time.Second)
	Equal(c, "that the re-seed goes on", reseeding(), true)
	slowLink(c, 0)
	c.StartNode(East, leader, leader.Disk)
	catchesUp(c, East)
}

// slowLink adds to the time that the link takes, so that what is large takes many round trips.
func slowLink(c *Cluster, by time.Duration) {
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == to.Site {
			return 500 * time.Microsecond
		}
		return 35*time.Millisecond + by
	}
}

func TestLagOutlivesEveryNodeOfARegionInTurn(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Sever()
	apart := c.Now()
	for _, n := range c.Nodes[East] {
		n.Kill()
		c.StartNode(East, n, memfs.NewCrashable())
		behindSince(c, East, apart, 10*time.Second)
	}
	if lag, truth := link(c, c.Next(East)).LagSeconds, (c.Now() - apart).Seconds(); lag > truth+1 {
		t.Fatalf("East is %.1f s behind, and reports %.1f s", truth, lag)
	}
}

func TestARegionThatRestartsLearnsItsLagFromTheOther(t *testing.T) {
	const away = 100 * time.Second
	c := NewCluster(t, ManualFailover)
	c.Create("acme", West)
	c.Kill(East)
	c.Must(West, Put("acme", "a", "1", ""))
	c.Run(away)
	leader, _ := c.LeaderOf(West, "acme")
	leader.Kill() // the one that saw East last
	c.Run(2 * time.Second)
	c.StartRegion(East)
	lag := pb.UnknownLag.Seconds()
	for ; !pb.LagKnown(lag); c.Run(5 * time.Millisecond) {
		lag = link(c, c.Nodes[East][0]).LagSeconds
	}
	if lag < away.Seconds() || lag > (away+10*time.Second).Seconds() {
		t.Fatalf("East lacked a write for %v, and first reported %.1f s of lag", away, lag)
	}
}

// The old leader still believes that it leads, and is the only one that West hears.
func TestALeaderThatWakesFromAPauseBringsNoNews(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	old, others := c.LeaderOf(East, "acme")
	old.Machine.Pause()
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site == machine.East && to.Site == machine.West && from != old.Peer || from.Site == to.Site && to == old.Peer
	}
	c.Eventually("a write under a new leader", func() bool { return c.DoAt(others[0], Put("acme", "a", "1", "")).GetCommit() != nil })
	written := c.Now()
	c.Run(5 * time.Second)
	old.Machine.Resume()
	behindSince(c, West, written, 2*time.Second)
}

func TestShardsWithoutALeaderAreLagging(t *testing.T) {
	t.Parallel()
	for left := range 3 { // the leader, and its followers
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Nodes[West][(left+1)%3].Machine.Pause()
			c.Nodes[West][(left+2)%3].Machine.Pause()
			c.Run(10 * time.Second)
			if lag := link(c, c.Nodes[West][left]).LagSeconds; lag < 8 {
				t.Fatalf("west has received nothing for 10 s, and reports %.1f s of lag", lag)
			}
		})
	}
}

// The leader invites a successor, and hears nothing more from its region. It still believes that it
// leads, and is the only one that West hears.
func TestALeaderThatIsCutOffAsItHandsOverBringsNoNews(t *testing.T) {
	c := NewSteadyCluster(t)
	old, others := c.LeaderOf(East, "east")
	term := func(n *Node) uint64 { return n.Core.Vitals().Replicas[0].Status.RaftTerm }
	old.Machine.Slowness = time.Minute // a disk that hangs makes it hand over
	c.Must(East, Put("east", "a", "1", ""))
	c.RunUntil(time.Minute, func() bool { return max(term(others[0]), term(others[1])) > term(old) })

	old.Machine.Handle(machine.TopicRaft, func(machine.Sender, []byte) {}) // the request for its vote is on its way
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site == machine.East && from != old.Peer && (to == old.Peer || to.Site == machine.West)
	}
	Equal(c, "the new leader's write", c.DoAt(others[0], Put("east", "a", "2", "")).GetCommit().GetSeq(), 2)
	behindSince(c, West, c.Now(), 2*time.Second)
}

// West follows the successors' log, while the former machines still have their lease and acknowledge writes.
func TestLagCoversWhatFormerMachinesStillWrite(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	c.AwaitWitness()
	former := slices.Clone(c.Nodes[East][:2])
	c.Sever()
	c.ReplaceAtTheSameAddressesOn(SuccessorsDisks["empty"], former, &[]*Node{{Machine: c.Witness}})
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		isFormer := from == former[0].Machine || from == former[1].Machine
		if to.Site == machine.Witness && from.Self().Site == machine.Site(East) && !isFormer {
			return nil
		}
		return route(from, to)
	}
	c.Run(15 * time.Second)
	c.Heal()
	var firstUncrossed time.Duration
	for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(100 * time.Millisecond) {
		asked := c.Now()
		lag := time.Duration(link(c, c.Next(West)).LagSeconds * float64(time.Second))
		if c.DoAt(former[0], Put("acme", "x", "1", "")).GetError() != nil {
			continue
		}
		if firstUncrossed != 0 && asked-lag > firstUncrossed {
			t.Fatalf("West said %v at %v, and lacks a write of %v by machines that still write", lag, asked, firstUncrossed)
		}
		firstUncrossed = cmp.Or(firstUncrossed, c.Now())
	}
	if firstUncrossed == 0 {
		t.Fatal("the former machines never wrote")
	}
}

func TestANodeThatHasJustStartedDoesNotCallTheLinkDown(t *testing.T) {
	c := NewCluster(t)
	n := c.Nodes[East][1]
	n.Crash()
	c.StartNode(East, n, n.Disk)
	status := c.DoAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	if !status.GetLink().GetUp() || len(status.GetAlarms()) > 0 {
		t.Fatalf("its first status is %v", status)
	}
}
