package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (c *cluster) link(n *node) *pb.Link {
	return c.doAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().GetLink()
}

// behindSince demands, for a while, that a region's lag covers all the time since a moment.
func (c *cluster) behindSince(region pb.Region, since, lasts time.Duration) {
	c.Helper()
	for end := c.Now() + lasts; c.Now() < end; c.Run(20 * time.Millisecond) {
		truth, n := c.Now()-since, c.next(region)
		if lag := c.link(n).LagSeconds; lag < truth.Seconds() {
			c.Fatalf("%s is %v behind, and %s reports %.2f s", region.Name(), truth, n.name, lag)
		}
	}
}

func (c *cluster) catchesUp(region pb.Region) {
	c.Helper()
	c.converge()
	c.Run(time.Second)
	if link := c.link(c.next(region)); link.LagSeconds > 0.15 || link.LagUnknown {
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
			c := newCluster(t, manualFailover)
			c.create("acme", west)
			c.must(west, put("acme", "a", "1", ""))
			c.Run(restart.ranFor)
			c.sever()
			apart, disks := c.Now(), c.disks(east)
			c.Run(15 * time.Second)
			if restart.empty {
				disks = nil
			}
			c.restartWith(east, disks)
			for _, n := range c.nodes[east] {
				n.machine.WallError = restart.calendarError
			}
			c.behindSince(east, apart, 5*time.Second)
			equal(c, "lag_unknown", c.link(c.next(east)).LagUnknown, true)
			c.heal()
			c.catchesUp(east)
		})
	}
}

func TestAShardThatIsBeingReseededIsBehindWhoeverLeadsIt(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", west)
	since := c.Now()
	for i := range 50 {
		c.must(west, put("acme", fmt.Sprint(i), noise(i, 48<<10), ""))
	}
	c.slowLink(250 * time.Millisecond)
	c.restartWith(east, nil)
	reseeding := func() bool { return c.status(east).Shards[pb.ShardOf("acme", 2)].State == "reseeding" }
	c.eventually("a re-seed", func() bool { return len(c.status(east).Shards) == 2 && reseeding() })
	leader, _ := c.leaderOf(east, "acme")
	leader.kill()
	c.behindSince(east, since, 3*time.Second)
	equal(c, "that the re-seed goes on", reseeding(), true)
	c.slowLink(0)
	c.startNode(east, leader, leader.disk)
	c.catchesUp(east)
}

// slowLink adds to the time that the link takes, so that what is large takes many round trips.
func (c *cluster) slowLink(by time.Duration) {
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == to.Site {
			return 500 * time.Microsecond
		}
		return 35*time.Millisecond + by
	}
}

func TestLagOutlivesEveryNodeOfARegionInTurn(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.sever()
	apart := c.Now()
	for _, n := range c.nodes[east] {
		n.kill()
		c.startNode(east, n, memfs.NewCrashable())
		c.behindSince(east, apart, 10*time.Second)
	}
	if lag, truth := c.link(c.next(east)).LagSeconds, (c.Now() - apart).Seconds(); lag > truth+1 {
		t.Fatalf("East is %.1f s behind, and reports %.1f s", truth, lag)
	}
}

func TestARegionThatRestartsLearnsItsLagFromTheOther(t *testing.T) {
	const away = 100 * time.Second
	c := newCluster(t, manualFailover)
	c.create("acme", west)
	c.kill(east)
	c.must(west, put("acme", "a", "1", ""))
	c.Run(away)
	leader, _ := c.leaderOf(west, "acme")
	leader.kill() // the one that saw East last
	c.Run(2 * time.Second)
	c.start(east)
	lag := pb.UnknownLag.Seconds()
	for ; !pb.LagKnown(lag); c.Run(5 * time.Millisecond) {
		lag = c.link(c.nodes[east][0]).LagSeconds
	}
	if lag < away.Seconds() || lag > (away+10*time.Second).Seconds() {
		t.Fatalf("East lacked a write for %v, and first reported %.1f s of lag", away, lag)
	}
}

// The old leader still believes that it leads, and is the only one that West hears.
func TestALeaderThatWakesFromAPauseBringsNoNews(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	old, others := c.leaderOf(east, "acme")
	old.machine.Pause()
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site == machine.East && to.Site == machine.West && from != old.peer || from.Site == to.Site && to == old.peer
	}
	c.eventually("a write under a new leader", func() bool { return c.doAt(others[0], put("acme", "a", "1", "")).GetCommit() != nil })
	written := c.Now()
	c.Run(5 * time.Second)
	old.machine.Resume()
	c.behindSince(west, written, 2*time.Second)
}

func TestShardsWithoutALeaderAreLagging(t *testing.T) {
	t.Parallel()
	for left := range 3 { // the leader, and its followers
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.nodes[west][(left+1)%3].machine.Pause()
			c.nodes[west][(left+2)%3].machine.Pause()
			c.Run(10 * time.Second)
			if lag := c.link(c.nodes[west][left]).LagSeconds; lag < 8 {
				t.Fatalf("west has received nothing for 10 s, and reports %.1f s of lag", lag)
			}
		})
	}
}

// The leader invites a successor, and hears nothing more from its region. It still believes that it
// leads, and is the only one that West hears.
func TestALeaderThatIsCutOffAsItHandsOverBringsNoNews(t *testing.T) {
	c := newSteadyCluster(t)
	old, others := c.leaderOf(east, "east")
	term := func(n *node) uint64 { return n.core.Vitals().Replicas[0].Status.RaftTerm }
	old.machine.Slowness = time.Minute // a disk that hangs makes it hand over
	c.must(east, put("east", "a", "1", ""))
	c.RunUntil(time.Minute, func() bool { return max(term(others[0]), term(others[1])) > term(old) })

	old.machine.Handle(machine.TopicRaft, func(machine.Sender, []byte) {}) // the request for its vote is on its way
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site == machine.East && from != old.peer && (to == old.peer || to.Site == machine.West)
	}
	equal(c, "the new leader's write", c.doAt(others[0], put("east", "a", "2", "")).GetCommit().GetSeq(), 2)
	c.behindSince(west, c.Now(), 2*time.Second)
}
