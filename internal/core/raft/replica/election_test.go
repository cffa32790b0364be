package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

func TestLeadershipLeavesAFailedNodeAndReturns(t *testing.T) {
	for name, fault := range map[string]struct {
		within   time.Duration
		do, undo func(*cluster, *node)
	}{
		"killed":   {1200 * time.Millisecond, func(c *cluster, n *node) { c.kill(n) }, func(c *cluster, n *node) { c.start(n) }},
		"isolated": {1200 * time.Millisecond, (*cluster).isolate, func(c *cluster, _ *node) { c.heal() }},
		"paused":   {1200 * time.Millisecond, func(_ *cluster, n *node) { n.m.Pause() }, func(_ *cluster, n *node) { n.m.Resume() }},
		"deaf": {1500 * time.Millisecond, func(c *cluster, _ *node) {
			c.blocked[[2]string{"b", "a"}], c.blocked[[2]string{"c", "a"}] = true, true
		}, func(c *cluster, _ *node) { c.heal() }},
		"hung disk": {1200 * time.Millisecond, func(_ *cluster, n *node) {
			n.syncTime = 5 * time.Second
			_ = n.lists[0].propose()
		}, func(_ *cluster, n *node) { n.syncTime = 0 }},
		"closed": {300 * time.Millisecond, func(_ *cluster, n *node) { _ = n.host.Close() }, func(c *cluster, n *node) { c.kill(n); c.start(n) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 3)
			a := c.node("a")
			fault.do(c, a)
			c.await("another leader", fault.within, func() bool { l := c.leader(0); return l != nil && l.node != a })
			c.write(3)
			fault.undo(c, a)
			c.settle()
		})
	}
}

func TestAFollowersTroublesCauseNoElection(t *testing.T) {
	c := running(t, 3, 1)
	a, b := c.node("a"), c.node("b")
	before := c.leader(0).status
	c.cut(a, b)
	c.Run(5 * time.Second)
	c.write(1)
	c.heal()
	b.m.Pause()
	c.Run(5 * time.Second)
	b.m.Resume()
	c.settle()
	if after := c.leader(0).status; after != before {
		t.Fatalf("the leader went from %+v to %+v", before, after)
	}
}

func TestALeaderThatIsCutOffStepsDown(t *testing.T) {
	c := running(t, 3, 1)
	leader := c.leader(0)
	c.isolate(leader.node)
	var result error
	leader.group.Barrier(func(err error) { result = err })
	c.await("the barrier to fail", time.Second, func() bool { return result != nil && !leader.status.Leading })
}

func TestAHandOverLeavesNoOutcomeUnknown(t *testing.T) {
	c := running(t, 3, 1)
	c.place(0, "b", "a", "c")
	a, want := c.leader(0), len(c.history[0])
	c.await("the hand-over", 5*time.Second, func() bool {
		if a.propose() == nil {
			want++
		}
		return !a.status.Leading
	})
	if c.acknowledged[0] != want {
		t.Fatalf("it stopped leading with %d of %d values applied", c.acknowledged[0], want)
	}
	c.settle()
}

func TestIdleGroupsCostNothing(t *testing.T) {
	c := running(t, 3, 30)
	c.Run(time.Second)
	clear(c.messages)
	c.Run(10 * time.Second)
	if n := c.messages[machine.TopicRaft]; n != 0 || len(c.node("a").host.awake) != 0 {
		t.Fatalf("%d batches were sent, and %d groups are awake", n, len(c.node("a").host.awake))
	}
}

func TestGroupsShareMessagesAndSyncs(t *testing.T) {
	c := running(t, 3, 30)
	c.Run(time.Second)
	a := c.node("a")
	// A tick may retire segments, which takes a sync of its own. So the writes come just after one.
	was := a.host.now
	c.await("a tick", time.Second, func() bool { return a.host.now > was })
	clear(c.messages)
	syncs := a.host.syncer.durable
	for id := GroupID(0); id < 30; id += 3 {
		for range 10 {
			if err := a.lists[id].propose(); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.Run(5 * time.Millisecond)
	// To each of two followers: the entries, and the commit; and an acknowledgement back.
	if n, syncs := c.messages[machine.TopicRaft], a.host.syncer.durable-syncs; n != 6 || syncs != 1 {
		t.Fatalf("100 writes to 10 groups took %d messages, and %d syncs at the leader", n, syncs)
	}
	if got := c.node("c").lists[0].length; got != a.lists[0].length {
		t.Fatalf("a follower has applied %d values of %d", got, a.lists[0].length)
	}
}
