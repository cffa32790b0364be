package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// holdBacklog loses West's entries on the link, and lets its heartbeats through.
func (c *cluster) holdBacklog() {
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
}

func (c *cluster) avoidedNodes(region pb.Region) (count int) {
	for _, n := range c.nodes[region] {
		if n.core.Avoided() {
			count++
		}
	}
	return count
}

func (c *cluster) routes(region pb.Region) *pb.RoutesResponse {
	return c.must(region, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}).GetRoutes()
}

func (c *cluster) readsFrom(by pb.Region, n *node, request *pb.Request, want string) {
	c.Helper()
	if r := c.doAt(n, request); string(r.GetGet().GetValue()) != want || r.AnsweredBy != by {
		c.Fatalf("%s answered %v, want %s by %v", n.name, r, want, by)
	}
}

// returnFromADeath leaves East restarted and deposed, without the write of West's whose token it returns.
func (c *cluster) returnFromADeath() (token string) {
	c.create("acme", east)
	c.kill(east)
	c.awaitOwner("acme", west)
	token = c.must(west, put("acme", "a", "1", "")).GetCommit().Token
	c.holdBacklog()
	c.start(east)
	c.Run(10 * time.Second)
	return token
}

func TestARegionThatIsCatchingUpPassesItsReadsOn(t *testing.T) {
	c := newClusterOf(t, 4)
	token := c.returnFromADeath()

	for _, n := range c.nodes[east] {
		c.readsFrom(west, n, get("acme", "a", ""), "1")
		c.readsFrom(west, n, get("acme", "a", token), "1")
	}
	equal(c, "the refusal of an absent record", c.expect(pb.Code_CODE_NOT_FOUND, east, get("acme", "b", "")).AnsweredBy, west)
	equal(c, "the status's word", c.status(east).CatchingUp, true)
	equal(c, "the routes' word", c.routes(east).CatchingUp, true)
	equal(c, "the survivor's word", c.routes(west).CatchingUp || c.status(west).CatchingUp, false)
	equal(c, "the nodes to avoid", c.avoidedNodes(east)+c.avoidedNodes(west), 4)

	c.heal()
	c.converge()
	c.eventually("east calls its clients back", func() bool { return c.avoidedNodes(east) == 0 && !c.status(east).CatchingUp })
	c.readsFrom(pb.Region_REGION_UNSPECIFIED, c.next(east), get("acme", "a", token), "1")
}

// keepReading has each of East's nodes read at a steady rate, and fails unless West answers every read.
func (c *cluster) keepReading(gap, lasts time.Duration) {
	c.Helper()
	var sent, ended, answered int
	for end := c.Now() + lasts; c.Now() < end; c.Run(gap) {
		for _, n := range c.nodes[east] {
			sent++
			n.core.Submit("test", []*pb.Request{get("acme", "a", "")}, func(r *pb.Response) {
				if ended++; string(r.GetGet().GetValue()) == "1" {
					answered++
				}
			})
		}
	}
	c.eventually("every read has ended", func() bool { return ended == sent })
	equal(c, "the reads that were answered", answered, sent)
}

// A leader that is swamped answers too late for a floor to be set, so the reads would keep coming until it lost its lead.
func TestAReturningRegionsReadsSpareTheSurvivorsLeader(t *testing.T) {
	c := newCluster(t)
	c.returnFromADeath()
	leader, _ := c.leaderOf(west, "acme")
	served := func() (requests uint64) {
		for s := range leader.core.Replicas {
			requests += s.Requests()
		}
		return requests
	}
	before := served()
	c.keepReading(time.Millisecond, time.Second/2)
	if reads := served() - before; reads > 50 {
		t.Fatalf("the leader served %d requests, where one quorum read for each of East's nodes would do", reads)
	}
}

func TestReadsThatArePassedOnOutliveAnyOfTheSurvivorsNodes(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			c := newCluster(t)
			c.returnFromADeath()
			c.keepReading(20*time.Millisecond, time.Second)
			c.nodes[west][victim].machine.Pause()
			c.keepReading(20*time.Millisecond, 3*time.Second)
		})
	}
}

func TestATokenBehindABacklogIsReadInTheOtherRegion(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", west)
	c.holdBacklog()
	token := c.must(west, put("acme", "a", "1", "")).GetCommit().Token
	c.readsFrom(west, c.next(east), get("acme", "a", token), "1") // once its wait is over
	c.Run(time.Second)
	began := c.Now()
	c.readsFrom(west, c.next(east), get("acme", "a", token), "1")
	equal(c, "it waited though the lag was longer than its wait", c.Now()-began > time.Second/2, false)

	c.restartWith(west, c.disks(west)) // its next token has a key that East has yet to receive
	c.Run(5 * time.Second)
	token = c.must(west, put("acme", "a", "2", "")).GetCommit().Token
	for _, n := range c.nodes[east] {
		c.readsFrom(west, n, get("acme", "a", token), "2")
	}
	c.cut()
	c.expect(pb.Code_CODE_NOT_CAUGHT_UP, east, get("acme", "a", token))
}

func TestACutAndItsBacklogLeaveBothRegionsReady(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", west)
	c.cut()
	for i := range 120 {
		c.must(west, put("acme", fmt.Sprint(i), noise(i, 24<<10), ""))
	}
	for _, n := range c.nodes[west] {
		n.machine.Slowness = 250 * time.Millisecond // so that the backlog is slow to read
	}
	c.heal()
	var estimated bool
	c.eventually("the backlog has drained", func() bool {
		status := c.status(east)
		estimated = estimated || status.Link.CatchUpSeconds > 0 && status.Link.CatchUpSeconds < 60
		equal(c, "the nodes to avoid", c.avoidedNodes(east)+c.avoidedNodes(west), 0)
		equal(c, "catching up", status.CatchingUp, false)
		return status.Link.CatchUpSeconds == 0
	})
	equal(c, "the end was foreseen", estimated, true)
}

// East has shown a write that West lacks. While it waits to be confirmed, West must not answer for it.
func TestOnlyTheOwnerAnswersAReadThatIsPassedOn(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	token := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	c.must(east, get("acme", "a", token))
	c.restartWith(east, c.disks(east))
	c.Run(5 * time.Second)
	equal(c, "the nodes to avoid", c.avoidedNodes(east), 3)
	c.dropFrom(east, greeting)
	c.Run(5 * time.Second)
	for range c.nodes[east] {
		c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
	}
}

func TestAReadThatIsPassedOnShowsNoLessThanBefore(t *testing.T) {
	t.Run("while the stale follower still counts as current", func(t *testing.T) { passOnPastAStaleFollower(t, 1500*time.Millisecond) })
	t.Run("once it knows that it is behind", func(t *testing.T) { passOnPastAStaleFollower(t, 5*time.Second) })
}

func passOnPastAStaleFollower(t *testing.T, sinceRestart time.Duration) {
	c := newCluster(t, manualFailover)
	c.create("acme", west)
	c.must(west, put("acme", "a", "1", ""))
	c.converge()
	old := c.disks(east)

	// One of West's followers hears no more entries. East shows the next write, and then forgets it.
	leader, _ := c.leaderOf(west, "acme")
	stale := c.nodes[west][(slices.Index(c.nodes[west], leader)+1)%3]
	var topic machine.Topic
	var hello, restarted bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, t machine.Topic, body []byte) {
		topic, hello = t, greeting(t, body)
	}
	c.Blocked = func(_, to machine.Peer) bool {
		return to == stale.peer && topic == machine.TopicRaft || restarted && hello
	}
	token := c.doAt(leader, put("acme", "a", "2", "")).GetCommit().Token
	c.must(east, get("acme", "a", token))
	restarted = true
	c.restartWith(east, old)
	c.Run(sinceRestart)
	for range 12 {
		c.readsFrom(west, c.next(east), get("acme", "a", ""), "2")
	}
}

// greeting reports whether a message introduces a shard's leader to its peer shard.
func greeting(topic machine.Topic, body []byte) bool {
	var e mirrorpb.Envelope
	return (topic == machine.TopicMirror || topic == machine.TopicMirrorBeat) && e.UnmarshalVT(body) == nil && len(e.Hellos) > 0
}

// returnFromAFreeze leaves East deposed, with an old record and none of West's entries.
func (c *cluster) returnFromAFreeze() {
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.converge()
	c.freeze(east)
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "a", "2", ""))
	c.holdBacklog()
	c.thaw(east)
	c.Run(10 * time.Second)
}

func TestARegionThatWasFrozenPassesItsReadsOnWhileItCan(t *testing.T) {
	c := newCluster(t)
	c.returnFromAFreeze()
	for _, n := range c.nodes[east] {
		c.readsFrom(west, n, get("acme", "a", ""), "2")
	}
	c.cut()
	c.readsFrom(pb.Region_REGION_UNSPECIFIED, c.next(east), get("acme", "a", ""), "1")
	equal(c, "the nodes to avoid", c.avoidedNodes(east), 0)
}

func TestADeposedRegionThatRefusesReadsIsAvoidedInACut(t *testing.T) {
	c := newCluster(t)
	c.returnFromADeath()
	c.cut()
	c.Run(5 * time.Second)
	equal(c, "that the read is refused", c.do(east, get("acme", "a", "")).GetError() != nil, true)
	equal(c, "the nodes to avoid", c.avoidedNodes(east), 3)
	equal(c, "the survivor's nodes to avoid", c.avoidedNodes(west), 0)
}
