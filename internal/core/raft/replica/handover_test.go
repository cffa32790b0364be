package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

// A successor that has been told to campaign will, however late it hears. Whatever the leader proposed meanwhile would have an unknown outcome.
func TestASuccessorGetsItsWholeTimeHoweverLongTheLeaderTookToFinish(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	g, whole := a.lists[0].group, time.Duration(handOverTime)*tick
	for _, n := range c.nodes {
		n.syncTime = whole * 3 / 5
	}
	c.drop(func(to string, topic machine.Topic, _ []byte) bool { return to == "b" && topic == machine.TopicRaft })
	if err := a.lists[0].propose(); err != nil {
		t.Fatal(err)
	}
	last := g.log.last().index
	g.elector.beginHandOver(a.host.peer("b"))
	c.await("the proposal", whole, func() bool { return g.log.head.Commit > last })
	c.Run(whole * 4 / 5)
	if g.lead == nil || a.lists[0].propose() == nil {
		t.Fatalf("a should still lead, and take no proposal while b may be about to campaign\n%s", c)
	}
}

// Raft forgets a transfer whenever the leader looks anew for the end of the successor's log.
func TestAHandOverIsCalledOffHoweverOftenItsSuccessorIsReset(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	g := a.lists[0].group
	c.drop(func(to string, topic machine.Topic, _ []byte) bool { return to == "b" && topic == machine.TopicRaft })
	g.elector.beginHandOver(a.host.peer("b"))
	for range 3 * handOverTime {
		c.Run(tick)
		g.replicator.resetFollower("b")
	}
	if err := a.lists[0].propose(); err != nil {
		t.Fatalf("a should take proposals again: %v\n%s", err, c)
	}
}

func TestALeaderWhoseLoopIsFullKeepsItsGroups(t *testing.T) {
	c := oneLeader(t, 4)
	c.node("a").loopDelay = 10 * time.Millisecond
	if elections := c.keepBusy(10 * time.Second); elections != 0 {
		t.Fatalf("there were %d elections", elections)
	}
}

func TestALeaderWhoseCoresAreFullKeepsItsGroups(t *testing.T) {
	c := oneLeader(t, 4)
	c.node("a").m.Slowness = 15 * time.Millisecond // its work waits for anything up to this before it starts
	if elections := c.keepBusy(20 * time.Second); elections != 0 {
		t.Fatalf("there were %d elections", elections)
	}
}

func TestAFaultThatKeepsComingBackMovesLeadershipLessAndLess(t *testing.T) {
	c := running(t, 3, 1)
	var elections uint64
	for range 8 {
		c.node("a").linkFaults = 1
		elections += c.keepBusy(3 * time.Second)
		c.node("a").linkFaults = 0
		elections += c.keepBusy(3 * time.Second)
	}
	if elections != 3 {
		t.Errorf("there were %d elections, where it should leave, return once, and leave again", elections)
	}
	c.settle()
}

// invites reports whether a batch of Raft messages tells a successor to campaign.
func invites(batch []byte) bool {
	d := codec.Decoder{Rest: batch}
	for d.Fixed(); len(d.Rest) > 0 && !d.Bad; {
		if decodeEnvelope(&d, &raftpb.Message{}).message.GetType() == raftpb.MsgTimeoutNow {
			return true
		}
	}
	return false
}

func TestAHandOverThatKeepsFailingIsTriedLessAndLess(t *testing.T) {
	c := running(t, 3, 1)
	c.drop(func(_ string, topic machine.Topic, body []byte) bool {
		return topic == machine.TopicRaft && invites(body)
	})
	c.node("a").linkFaults = 1
	var refusing time.Duration
	for range 1200 {
		if c.Run(tick); c.leader(0).group.lead.successor != nil {
			refusing += tick
		}
	}
	if refusing == 0 || refusing > 3*time.Second {
		t.Errorf("in a minute the leader refused proposals for %v", refusing)
	}
}

func TestLeadershipDoesNotReturnToANodeThatIsBehindInApplying(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	c.kill(a)
	c.write(1)
	c.start(a)
	a.m.ComputeTime = 400 * time.Millisecond
	if c.keepBusy(10 * time.Second); a.lists[0].group.lead != nil {
		t.Error("it leads")
	}
	a.m.ComputeTime = sim.UsualComputeTime
	c.settle()
}

func TestTheBestSurvivorIsElectedAtOnce(t *testing.T) {
	c := running(t, 3, 1)
	c.node("b").linkFaults = 1
	c.Run(time.Second)
	term := c.leader(0).status.RaftTerm
	c.kill(c.node("a"))
	c.Run(5 * time.Second)
	if l := c.leader(0); l.node.name != "c" || l.status.RaftTerm != term+1 {
		t.Errorf("%s leads after %d elections", l.node.name, l.status.RaftTerm-term)
	}
}
