package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// In these stories a change of members is interrupted, and the replicas that are left must elect a leader.

// awaitMembership runs until a has just proposed a membership with so many voters, and no learner.
func (c *cluster) awaitMembership(voters int) {
	c.t.Helper()
	log := c.node("a").lists[0].group.log
	if !c.RunUntil(5*time.Second, func() bool {
		return len(log.memberships) > 0 && len(log.memberships[0].Voters) == voters && len(log.memberships[0].Learners) == 0
	}) {
		c.t.Fatalf("no membership of %d voters was proposed\n%s", voters, c)
	}
}

// slowSyncs delays the nodes' acknowledgements, so that a story can act between a proposal and its commit.
func (c *cluster) slowSyncs(nodes ...*node) {
	for _, n := range nodes {
		n.syncTime = 50 * time.Millisecond
	}
}

func (c *cluster) awaitVoters(n *node, voters int) {
	c.t.Helper()
	c.await(n.name+" to apply the membership", time.Second, func() bool { return len(n.lists[0].group.membership().Voters) == voters })
}

// powerCycle restarts every node, after damage has done what it likes to their disks.
func (c *cluster) powerCycle(damage func()) {
	c.kill(c.nodes...)
	damage()
	c.heal()
	for _, n := range c.nodes {
		n.syncTime = 0
	}
	c.start(c.nodes...)
}

func TestASmallGroupSurvivesAPowerLossWhileItGrows(t *testing.T) {
	for _, voters := range [][]string{{"a"}, {"a", "b"}} {
		c := newCluster(t, 1, 3, 1)
		c.placements[0] = voters
		c.start(c.nodes...)
		c.settle()
		a := c.node("a")
		c.place(0, append(voters, "c")...)
		c.awaitMembership(len(voters) + 1)
		c.cut(a, c.node("b"))
		a.syncTime = time.Hour
		_ = a.lists[0].propose()
		c.Run(20 * time.Millisecond)
		c.powerCycle(func() {})
		c.write(1)
		c.settle()
	}
}

// newcomerWithBothMemberships sends d its promotion and the removal of c together. No other replica has the second on its disk.
func newcomerWithBothMemberships(t *testing.T) *cluster {
	c := running(t, 4, 1)
	a, d := c.node("a"), c.node("d")
	c.place(0, "a", "b", "d")
	c.awaitMembership(4)
	c.cut(a, d)
	c.awaitVoters(a, 4)
	c.Run(10 * time.Millisecond)
	c.cut(a, c.node("b"))
	c.cut(a, c.node("c"))
	a.syncTime = time.Hour
	c.awaitMembership(3)
	c.Run(5 * time.Millisecond)
	delete(c.blocked, [2]string{"a", "d"})
	delete(c.blocked, [2]string{"d", "a"})
	log := d.lists[0].group.log
	c.await("d to have both memberships", time.Second, func() bool { return log.last() == a.lists[0].group.log.last() })
	c.Run(10 * time.Millisecond)
	return c
}

// d loses the record which says that its promotion is committed.
func TestATornWriteAtANewcomerDoesNotStopTheElection(t *testing.T) {
	c := newcomerWithBothMemberships(t)
	d := c.node("d")
	log := d.lists[0].group.log
	last := log.slots[len(log.slots)-1].At
	path := d.host.logs.Path(last.Segment)
	c.powerCycle(func() { clear(d.file(t, path)[last.Offset+last.Size:]) })
	c.write(1)
	c.settle()
}

// Every replica loses that record, as damage to their logs can make them.
func TestANewcomerTellsFromItsLogThatItWasPromoted(t *testing.T) {
	c := newcomerWithBothMemberships(t)
	promotion := c.node("b").lists[0].group.membership().Index
	c.powerCycle(func() {})
	for _, n := range c.nodes {
		n.lists[0].group.log.head.Commit = promotion - 1
	}
	c.write(1)
	c.settle()
}

// b and c hear that d's promotion is committed. d does not, but it is sent an entry that they lack.
func TestANewcomerThatMissedItsPromotionDoesNotNeedTheOldLeader(t *testing.T) {
	c := running(t, 4, 1)
	a, d := c.node("a"), c.node("d")
	c.slowSyncs(c.nodes...)
	c.place(0, "a", "b", "d")
	c.awaitMembership(4)
	c.Run(5 * time.Millisecond)

	const large = 1000
	c.drop(func(to string, _ machine.Topic, body []byte) bool { return to != "d" && len(body) >= large })
	_ = a.lists[0].group.Propose(make([]byte, large))
	c.Run(20 * time.Millisecond)
	c.cut(a, d)
	c.awaitVoters(c.node("b"), 4)
	c.awaitVoters(c.node("c"), 4)
	c.kill(a)
	c.write(1)
}

// Only c hears that its removal is committed. b and d still count on its vote, and on a's.
func TestARemovedReplicaDoesNotStrandTheOthers(t *testing.T) {
	for name, lingers := range map[string]time.Duration{"the leader dies at once": 0, "it answers c first": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 4, 1)
			a := c.node("a")
			c.slowSyncs(c.nodes...)
			c.place(0, "a", "b", "d")
			c.awaitMembership(3)
			c.Run(5 * time.Millisecond)

			mend := c.drop(func(to string, topic machine.Topic, _ []byte) bool {
				return topic == machine.TopicRaft && slices.Contains([]string{"b", "d"}, to)
			})
			_ = a.lists[0].propose()
			c.awaitVoters(c.node("c"), 3)
			c.Run(lingers)
			c.kill(a)
			mend()
			c.write(1)
		})
	}
}

// b knows nothing of the move, and a forgets it. Only c can then tell them of d, which has the last writes (bug 391).
func TestOneOldDiskLosesNothingAfterAMoveThatAVoterMissed(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	a, b, d := c.node("a"), c.node("b"), c.node("d")
	old := a.copyOfDisk()
	c.kill(b)
	c.place(0, "a", "b", "d")
	c.Run(10 * time.Second)
	c.write(3)

	c.kill(a, c.node("c"), d)
	a.disk = old
	c.withheld = true
	c.start(a, b, c.node("c"))
	c.wantWaiting(a, b)
	c.start(d)
	c.write(1)
	c.withheld = false
	c.place(0, "a", "b", "d")
	c.settle()
}
