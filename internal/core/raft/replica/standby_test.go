package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// busyCell has one node lead several groups, and writes to them in turn.
type busyCell struct {
	*cluster
	leader *node
	next   int
}

func newBusyCell(t *testing.T, groups int) *busyCell {
	c := newCluster(t, 1, 3, groups)
	c.memory = 64 << 20
	for id := range c.placements {
		c.placements[id] = []string{"a", "b", "c"}
	}
	c.start(c.nodes...)
	c.settle()
	cell := &busyCell{cluster: c, leader: c.node("a")}
	cell.writeFor(time.Second)
	return cell
}

// writeFor makes one pair of writes after another, and returns how long each took.
func (c *busyCell) writeFor(d time.Duration) (waits []time.Duration) {
	for end := c.leader.m.Now().Add(d); c.leader.m.Now() < end; {
		began := c.leader.m.Now()
		c.writePair()
		waits = append(waits, c.leader.m.Now().Sub(began))
	}
	return waits
}

func (c *busyCell) writePair() GroupID {
	c.t.Helper()
	c.next = (c.next + 1) % len(c.placements)
	id, want := GroupID(c.next), len(c.history[c.next])+2
	for range 2 {
		if err := c.leader.lists[id].propose(); err != nil {
			c.t.Fatal(err)
		}
	}
	c.await("a write", time.Second, func() bool { return c.acknowledged[id] >= want })
	return id
}

// promptFollower writes for a second, and returns the follower that was sent more packets.
func (c *busyCell) promptFollower() (_ *node, packets map[string]int) {
	packets = map[string]int{}
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		if topic == machine.TopicRaft {
			packets[to.Address]++
		}
	}
	c.writeFor(time.Second)
	c.Sent = nil
	if packets["b"] > packets["c"] {
		return c.node("b"), packets
	}
	return c.node("c"), packets
}

func TestABusyLeaderSendsMostRoundsToOneFollower(t *testing.T) {
	c := newBusyCell(t, 8)
	before := c.leader.host.syncer.durable
	_, packets := c.promptFollower()
	rounds, sent := int(c.leader.host.syncer.durable-before), packets["b"]+packets["c"]
	if sent > rounds*4/3 || packets["a"] > rounds*4/3 {
		t.Errorf("%d rounds took the packets %v", rounds, packets)
	}
	c.Run(2 * longestLump)
	for _, n := range c.nodes {
		for id, l := range n.lists {
			if l.length != len(c.history[id]) {
				t.Errorf("after the last lump %s has applied %d values of group %d, of %d", n.name, l.length, id, len(c.history[id]))
			}
		}
	}
	c.settle()
}

func TestALoneCallerIsSentToBothFollowers(t *testing.T) {
	c := newBusyCell(t, 1)
	c.Run(time.Second)
	for range 100 {
		c.write(1)
	}
	c.Run(3 * commitNewsWait)
	for _, n := range c.nodes {
		if l := n.lists[0]; l.length != len(c.history[0]) {
			t.Errorf("%s has applied %d values of %d", n.name, l.length, len(c.history[0]))
		}
	}
}

func TestAFollowerThatFailsDelaysOneRound(t *testing.T) {
	for name, fail := range map[string]func(*busyCell, *node){
		"slow":   func(_ *busyCell, n *node) { n.syncTime = 50 * time.Millisecond },
		"killed": func(c *busyCell, n *node) { c.kill(n) },
		"paused": func(_ *busyCell, n *node) { n.m.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			for intoLump := time.Duration(0); intoLump < lumpTime; intoLump += lumpTime / 3 {
				c := newBusyCell(t, 8)
				usual := slices.Max(c.writeFor(time.Second))
				prompt, _ := c.promptFollower()
				c.writeFor(intoLump)
				fail(c, prompt)
				late := slices.DeleteFunc(c.writeFor(time.Second), func(d time.Duration) bool { return d < usual*9/8 })
				// With one disk fewer to choose from, a few of the hundreds are a little slower.
				if len(late) > 5 || len(late) > 0 && slices.Max(late) > 3*usual {
					t.Errorf("writes took at most %v, and then these took longer: %v", usual, late)
				}
			}
		})
	}
}

func TestALeaderWithASlowDiskCommitsOnBothFollowers(t *testing.T) {
	c := newBusyCell(t, 8)
	c.leader.syncTime = 15 * time.Millisecond
	waits := c.writeFor(time.Second)
	slices.Sort(waits)
	if wait := waits[len(waits)*9/10]; wait > c.leader.syncTime/3 {
		t.Errorf("a tenth of the writes took %v or more", wait)
	}
}

func TestAFollowerHurriesForAReader(t *testing.T) {
	c := newBusyCell(t, 8)
	for _, follower := range c.nodes[1:] {
		for range 20 {
			c.writeFor(lumpTime / 3)
			id := c.writePair()
			l := follower.lists[id]
			l.group.Hurry()
			c.await("the follower to apply the write", lumpTime/4, func() bool { return l.length == len(c.history[id]) })
		}
	}
}

// The standby cannot be elected, so the other must not wait for it to have its try.
func TestABusyLeaderIsReplacedAsSoonWhicheverFollowerStandsBy(t *testing.T) {
	took := map[string]time.Duration{} // in all tries
	const tries = 6
	for try := range 2 * tries {
		standby, c := []string{"b", "c"}[try%2], newBusyCell(t, 1)
		c.writeFor(time.Duration(try/2) * tick / tries)
		c.leader.host.peer(standby).lateAt = c.leader.m.Now()
		for c.node(standby).lists[0].group.log.last().index+2 > c.leader.lists[0].group.log.last().index {
			c.writePair()
		}
		c.kill(c.leader)
		began := c.node("b").m.Now()
		c.await("a new leader", 2*time.Second, func() bool { return c.cluster.leader(0) != nil })
		took[standby] += c.node("b").m.Now().Sub(began)
		c.write(1)
	}
	if (took["b"] - took["c"]).Abs() > tries*2*tick {
		t.Errorf("%d elections took %v", tries, took)
	}
}

// Its rank would have it wait for the other's try, which has just failed.
func TestAReplicaCampaignsAtOnceWhenAWorseLogAsksForItsVote(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	third := c.node("c").lists[0].group
	c.kill(c.node("a"))
	c.await("c to give its leader up", 2*time.Second, func() bool { return third.leader == nil })
	waits := func() bool { return third.elector.campaignAt > third.host.now }
	if third.elector.outrank(third.log.last()); !waits() {
		t.Fatal("it does not wait for a candidate that could win")
	}
	if third.elector.outrank(position{}); waits() {
		t.Error("it waits for a candidate that cannot win")
	}
}

func TestSteadyWritesNeedNoHeartbeatsOfRaft(t *testing.T) {
	c := newBusyCell(t, 8)
	c.Run(time.Second)
	before := c.messages[machine.TopicRaft]
	c.writePair()
	c.Run(time.Second)
	// Each follower is sent the entry and the news of its commit, and answers both.
	if sent := c.messages[machine.TopicRaft] - before; sent > 8 {
		t.Errorf("a lone write took %d packets", sent)
	}
}

func TestAHandoverToTheStandbyWaitsForNoLump(t *testing.T) {
	c := newBusyCell(t, 1)
	c.leader.host.peer("b").lateAt = c.leader.m.Now()
	for c.node("b").lists[0].group.log.last().index+2 != c.leader.lists[0].group.log.last().index {
		c.writePair()
	}
	c.leader.lists[0].group.elector.beginHandOver(c.leader.host.peer("b"))
	c.await("b to lead", lumpTime/2, func() bool { return c.node("b").lists[0].status.Leading })
}

func TestASlowFollowerStandsByAgainAsSoonAsTheOtherRecovers(t *testing.T) {
	c := newBusyCell(t, 8)
	usual := slices.Max(c.writeFor(time.Second))
	slow, quick := c.node("b"), c.node("c")
	slow.syncTime = usual
	c.writeFor(2 * time.Second)
	for range 5 {
		quick.m.Pause()
		c.writeFor(50 * usual)
		quick.m.Resume()
		c.writeFor(5 * usual)
		waits := c.writeFor(100 * usual)
		if late := slices.DeleteFunc(waits, func(d time.Duration) bool { return d < usual*9/8 }); len(late) > 0 {
			t.Fatalf("writes took at most %v, and after the quick follower's pause these took longer: %v", usual, late)
		}
	}
}
