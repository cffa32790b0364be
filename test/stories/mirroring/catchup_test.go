package mirroring

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// returnFromADeath leaves East restarted and deposed, without the write of West's whose token it returns.
func returnFromADeath(c *Cluster) (token string) {
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	token = c.Must(West, Put("acme", "a", "1", "")).GetCommit().Token
	c.HoldBacklog()
	c.StartRegion(East)
	c.Run(10 * time.Second)
	return token
}

func TestARegionThatIsCatchingUpPassesItsReadsOn(t *testing.T) {
	c := NewClusterOf(t, 4)
	token := returnFromADeath(c)

	for _, n := range c.Nodes[East] {
		c.ReadsFrom(West, n, Get("acme", "a", ""), "1")
		c.ReadsFrom(West, n, Get("acme", "a", token), "1")
	}
	Equal(c, "the refusal of an absent record", c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "b", "")).AnsweredBy, West)
	Equal(c, "the status's word", c.Status(East).CatchingUp, true)
	Equal(c, "the routes' word", c.Routes(East).CatchingUp, true)
	Equal(c, "the survivor's word", c.Routes(West).CatchingUp || c.Status(West).CatchingUp, false)
	Equal(c, "the nodes to avoid", c.AvoidedNodes(East)+c.AvoidedNodes(West), 4)

	c.Heal()
	c.Converge()
	c.Eventually("east calls its clients back", func() bool { return c.AvoidedNodes(East) == 0 && !c.Status(East).CatchingUp })
	c.ReadsFrom(pb.Region_REGION_UNSPECIFIED, c.Next(East), Get("acme", "a", token), "1")
}

// keepReading has each of East's nodes read at a steady rate, and fails unless West answers every read.
func keepReading(c *Cluster, gap, lasts time.Duration) {
	c.Helper()
	var sent, ended, answered int
	for end := c.Now() + lasts; c.Now() < end; c.Run(gap) {
		for _, n := range c.Nodes[East] {
			sent++
			n.Core.Submit("test", []*pb.Request{Get("acme", "a", "")}, func(r *pb.Response) {
				if ended++; string(r.GetGet().GetValue()) == "1" {
					answered++
				}
			})
		}
	}
	c.Eventually("every read has ended", func() bool { return ended == sent })
	Equal(c, "the reads that were answered", answered, sent)
}

// A leader that is swamped answers too late for a floor to be set, so the reads would keep coming until it lost its lead.
func TestAReturningRegionsReadsSpareTheSurvivorsLeader(t *testing.T) {
	c := NewCluster(t)
	returnFromADeath(c)
	leader, _ := c.LeaderOf(West, "acme")
	served := func() (requests uint64) {
		for s := range leader.Core.Replicas {
			requests += s.Requests()
		}
		return requests
	}
	before := served()
	keepReading(c, time.Millisecond, time.Second/2)
	if reads := served() - before; reads > 50 {
		t.Fatalf("the leader served %d requests, where one quorum read for each of East's nodes would do", reads)
	}
}

func TestReadsThatArePassedOnOutliveAnyOfTheSurvivorsNodes(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			c := NewCluster(t)
			returnFromADeath(c)
			keepReading(c, 20*time.Millisecond, time.Second)
			c.Nodes[West][victim].Machine.Pause()
			keepReading(c, 20*time.Millisecond, 3*time.Second)
		})
	}
}

func TestATokenBehindABacklogIsReadInTheOtherRegion(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", West)
	c.HoldBacklog()
	token := c.Must(West, Put("acme", "a", "1", "")).GetCommit().Token
	c.ReadsFrom(West, c.Next(East), Get("acme", "a", token), "1") // once its wait is over
	c.Run(time.Second)
	began := c.Now()
	c.ReadsFrom(West, c.Next(East), Get("acme", "a", token), "1")
	Equal(c, "it waited though the lag was longer than its wait", c.Now()-began > time.Second/2, false)

	c.RestartWith(West, c.Disks(West)) // its next token has a key that East has yet to receive
	c.Run(5 * time.Second)
	token = c.Must(West, Put("acme", "a", "2", "")).GetCommit().Token
	for _, n := range c.Nodes[East] {
		c.ReadsFrom(West, n, Get("acme", "a", token), "2")
	}
	c.Cut()
	c.Expect(pb.Code_CODE_NOT_CAUGHT_UP, East, Get("acme", "a", token))
}

func TestACutAndItsBacklogLeaveBothRegionsReady(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", West)
	c.Cut()
	for i := range 120 {
		c.Must(West, Put("acme", fmt.Sprint(i), Noise(i, 24<<10), ""))
	}
	for _, n := range c.Nodes[West] {
		n.Machine.Slowness = 250 * time.Millisecond // so that the backlog is slow to read
	}
	c.Heal()
	var estimated bool
	c.Eventually("the backlog has drained", func() bool {
		status := c.Status(East)
		estimated = estimated || status.Link.CatchUpSeconds > 0 && status.Link.CatchUpSeconds < 60
		Equal(c, "the nodes to avoid", c.AvoidedNodes(East)+c.AvoidedNodes(West), 0)
		Equal(c, "catching up", status.CatchingUp, false)
		return status.Link.CatchUpSeconds == 0
	})
	Equal(c, "the end was foreseen", estimated, true)
}

// East has shown a write that West lacks. While it waits to be confirmed, West must not answer for it.
func TestOnlyTheOwnerAnswersAReadThatIsPassedOn(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	token := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	c.Must(East, Get("acme", "a", token))
	c.RestartWith(East, c.Disks(East))
	c.Run(5 * time.Second)
	Equal(c, "the nodes to avoid", c.AvoidedNodes(East), 3)
	c.DropFrom(East, Greeting)
	c.Run(5 * time.Second)
	for range c.Nodes[East] {
		c.Expect(pb.Code_CODE_FENCED, East, Get("acme", "a", ""))
	}
}

func TestAReadThatIsPassedOnShowsNoLessThanBefore(t *testing.T) {
	t.Run("while the stale follower still counts as current", func(t *testing.T) { passOnPastAStaleFollower(t, 1500*time.Millisecond) })
	t.Run("once it knows that it is behind", func(t *testing.T) { passOnPastAStaleFollower(t, 5*time.Second) })
}

func passOnPastAStaleFollower(t *testing.T, sinceRestart time.Duration) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", West)
	c.Must(West, Put("acme", "a", "1", ""))
	c.Converge()
	old := c.Disks(East)

	// One of West's followers hears no more entries. East shows the next write, and then forgets it.
	leader, _ := c.LeaderOf(West, "acme")
	stale := c.Nodes[West][(slices.Index(c.Nodes[West], leader)+1)%3]
	var topic machine.Topic
	var hello, restarted bool
	answered := map[machine.Peer]bool{}
	c.Sent = func(from machine.Sender, to machine.Peer, t machine.Topic, body []byte) {
		topic, hello = t, Greeting(t, body)
		var e mirrorpb.Envelope
		if restarted && from.Site == machine.West && t == machine.TopicMirrorBeat && e.UnmarshalVT(body) == nil && e.Probed != 0 {
			answered[to] = true
		}
	}
	c.Blocked = func(_, to machine.Peer) bool {
		return to == stale.Peer && topic == machine.TopicRaft || restarted && hello
	}
	token := c.DoAt(leader, Put("acme", "a", "2", "")).GetCommit().Token
	c.Must(East, Get("acme", "a", token))
	restarted = true
	c.RestartWith(East, old)
	staleAt := c.Now() + limits.StaleAfter - 2*limits.RaftHeartbeat
	countsAsCurrent := c.Now()+sinceRestart < staleAt
	c.Run(sinceRestart)
	// A node can pass nothing on until West has answered its probe, and its own replica is ready and current.
	unready := func(n *Node) bool {
		behind := func(r replica.ReplicaReport) bool { return !r.Status.Ready || r.Behind }
		return !answered[n.Peer] || slices.ContainsFunc(n.Core.Vitals().Replicas, behind)
	}
	if !c.RunUntil(limits.LeaderChange, func() bool { return !slices.ContainsFunc(c.Nodes[East], unready) }) {
		c.Fatal("East is not ready to pass reads on")
	}
	c.Run(100 * time.Millisecond) // The last answer is on its way.
	// A read that meets the stale follower crosses twice. So East's nodes read side by side, to end in time however many do.
	for range 4 {
		answers := map[*Node]*pb.Response{}
		for _, n := range c.Nodes[East] {
			n.Core.Submit("test", []*pb.Request{Get("acme", "a", "")}, func(r *pb.Response) { answers[n] = r.CloneVT() })
		}
		c.RunUntil(time.Minute, func() bool { return len(answers) == len(c.Nodes[East]) })
		for _, n := range c.Nodes[East] {
			if r := answers[n]; string(r.GetGet().GetValue()) != "2" || r.GetAnsweredBy() != West {
				c.Fatalf("%s answered %v, want 2 by West", n.Name, r)
			}
		}
		Equal(c, "that the follower still counts as current", c.Now() < staleAt, countsAsCurrent)
	}
}

// returnFromAFreeze leaves East deposed, with an old record and none of West's entries.
func returnFromAFreeze(c *Cluster) {
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	c.Freeze(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "2", ""))
	c.HoldBacklog()
	c.Thaw(East)
	c.Run(10 * time.Second)
}

func TestARegionThatWasFrozenPassesItsReadsOnWhileItCan(t *testing.T) {
	c := NewCluster(t)
	returnFromAFreeze(c)
	for _, n := range c.Nodes[East] {
		c.ReadsFrom(West, n, Get("acme", "a", ""), "2")
	}
	c.Cut()
	c.ReadsFrom(pb.Region_REGION_UNSPECIFIED, c.Next(East), Get("acme", "a", ""), "1")
	Equal(c, "the nodes to avoid", c.AvoidedNodes(East), 0)
}

func TestADeposedRegionThatRefusesReadsIsAvoidedInACut(t *testing.T) {
	c := NewCluster(t)
	returnFromADeath(c)
	c.Cut()
	c.Run(5 * time.Second)
	Equal(c, "that the read is refused", c.Do(East, Get("acme", "a", "")).GetError() != nil, true)
	Equal(c, "the nodes to avoid", c.AvoidedNodes(East), 3)
	Equal(c, "the survivor's nodes to avoid", c.AvoidedNodes(West), 0)
}
