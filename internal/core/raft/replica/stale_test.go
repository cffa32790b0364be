package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// drop loses the messages that match, until the returned function is called.
func (c *cluster) drop(matches func(to string, topic machine.Topic, body []byte) bool) (mend func()) {
	usual, matched := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		matched = matches(to.Address, topic, body)
	}
	c.Blocked = func(from, to machine.Peer) bool { return matched || usual(from, to) }
	return func() { c.Sent, c.Blocked = nil, usual }
}

// The group drops c and changes its leader, and c hears of neither. The old leader's node stays up.
func TestAReplicaThatBelievesInAnOldLeaderCanBeAddedAgain(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	stale := c.node("c").lists[0]
	mend := c.drop(func(to string, topic machine.Topic, _ []byte) bool { return to == "c" && topic == machine.TopicRaft })
	for _, name := range []string{"a", "b", "d"} {
		c.node(name).host.Place(0, []string{"b", "a", "d"})
	}
	c.await("the move", 10*time.Second, func() bool { l := c.leader(0); return l != nil && l.node.name == "b" && l.group.replicator.settled() })
	if stale.status.Leader != "a" {
		t.Fatalf("c was to go on believing in a, but has %+v", stale.status)
	}
	mend()
	c.place(0, "b", "a", "c")
	c.settle()
}

// The group moved from c to d, and then a, b and c came back on disks from before that. d's suspected loss is of
// a later term than theirs, and its requests for votes tell their leader of it.
func TestAReplicaFromALostMoveDoesNotStopTheGroup(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	d := c.node("d")
	var old []*memfs.FS
	for _, n := range c.nodes[:3] {
		old = append(old, n.copyOfDisk())
	}
	for range 5 { // each handover takes a term
		c.place(0, "a", "b", "d")
		c.settle()
		c.place(0, "b", "a", "d")
		c.settle()
	}
	c.kill(c.nodes...)
	for i, disk := range old {
		c.nodes[i].disk = disk
	}
	c.withheld, c.mayForget = true, true
	c.start(c.node("a"), c.node("b"), d)
	c.await("d to compare", time.Second, func() bool { return d.lists[0].group.verifier.compared })
	c.isolate(d)
	c.start(c.node("c"))
	c.await("a leader", 5*time.Second, func() bool { return c.leader(0) != nil })
	c.heal()
	c.Run(time.Second)
	c.place(0, "a", "b", "d")
	c.settle()
}

// A voter has told of a suspected loss and died, and another is elected in an earlier term than that suspected loss's.
func TestALeaderThatOwesALaterTermMovesOnToIt(t *testing.T) {
	c := running(t, 3, 1)
	leader := c.leader(0).group
	c.kill(c.node("c"))
	leader.verifier.owe(suspectedLoss{term: leader.term() + 3})
	leader.pipeline.touch()
	c.Run(time.Millisecond)
	c.write(1)
	c.wantRestarts(true, false)
}

// A voter has told only c of a suspected loss, and has been erased since. If the Restart waited until c led, which may be days,
// it would void an operator's word from meanwhile.
func TestAFollowerPassesOnARestartThatItOwes(t *testing.T) {
	c := running(t, 3, 1)
	follower := c.node("c").lists[0].group
	follower.verifier.owe(suspectedLoss{term: follower.term() + 1, lossy: true})
	c.await("a write", time.Second, func() bool { return c.leader(0).propose() == nil })
	c.Run(5 * time.Second)
	c.wantRestarts(true, true)
	c.place(0, "c", "a", "b")
	c.settle()
	c.wantRestarts(true, true)
}
