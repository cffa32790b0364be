package client

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// cellOfThree has a leader and two followers that never connect, so that a test says what each sends and when.
type cellOfThree struct {
	region                *region
	leader, paused, other *node
}

// usualWait is so long that no node's own timer rings during a test.
const usualWait = time.Hour

func newCellOfThree(t *testing.T) cellOfThree {
	r := newRegion(&cluster{ctx: t.Context()}, pb.East, nil)
	c := cellOfThree{r, newNode(r, "leader"), newNode(r, "paused"), newNode(r, "other")}
	replicas := []*node{c.leader, c.paused, c.other}
	r.routes.Store(&routes{nodes: replicas, shards: [][]*node{replicas}})
	for _, n := range replicas {
		n.stop = func() {}
		n.patience.observe(usualWait)
	}
	return c
}

// queue gives the paused node a plain get, or what change makes of one.
func (c cellOfThree) queue(change func(*call)) *call {
	now := time.Now()
	k := &call{
		cluster: c.region.cluster, tenant: "acme", traits: traits{prompt: true, ofRecords: true}, done: func(Result) {},
		started: now, deadline: now.Add(100 * usualWait), expiry: now.Add(100 * usualWait),
	}
	change(k)
	k.attemptAt(c.paused)
	return k
}

func (c cellOfThree) send(change func(*call)) *call {
	k := c.queue(change)
	c.paused.due, c.paused.clock.readAt = 0, clock()
	c.paused.nextBatch(nil)
	return k
}

func plainGet(*call) {}

func TestReadsLeaveAnOverdueReplicaUntilItIsHeard(t *testing.T) {
	c := newCellOfThree(t)
	sent, queued := c.send(plainGet), c.queue(plainGet)
	ends := c.paused.patience.ends
	c.paused.moveReadsIfOverdue(ends - 1)
	if sent.node != c.paused || queued.node != c.paused {
		t.Fatal("a read left before its replica was overdue")
	}
	c.paused.moveReadsIfOverdue(ends)
	if sent.node != c.other || queued.node != c.other || c.paused.owed.Load() != 0 || c.other.owed.Load() != 2 {
		t.Fatalf("the reads are at %s and %s", sent.node.address, queued.node.address)
	}
	if c.paused.quiet.Load() == 0 {
		t.Error("it owes nothing now, and would never be found silent")
	}
	c.other.boarding.Store(false)
	drawn := func() (times int) {
		for range 1000 {
			if c.region.choose(&call{tenant: "acme"}, answering) == c.paused {
				times++
			}
		}
		return times
	}
	if times := drawn(); times != 0 {
		t.Errorf("it was given %d more reads", times)
	}
	c.paused.heard(&pb.ResponseBatch{})
	if drawn() == 0 {
		t.Error("it was given no read after it was heard")
	}
}

func TestWhatStaysAtAnOverdueReplica(t *testing.T) {
	for name, change := range map[string]func(cellOfThree, *call){
		"a write":                         func(_ cellOfThree, k *call) { k.traits = traits{writes: true, repeatable: true} },
		"a call that is made once":        func(_ cellOfThree, k *call) { k.once = true },
		"a read that has moved already":   func(_ cellOfThree, k *call) { k.attempts = 1 },
		"a read that may no longer start": func(_ cellOfThree, k *call) { k.expiry = k.started },
		"a read that awaits its token":    func(_ cellOfThree, k *call) { k.hasToken, k.traits.prompt = true, false },
		"a read beyond the budget":        func(_ cellOfThree, k *call) { k.cluster.moves.debt.Store(greatestDebt) },
		"a read that no other would take": func(c cellOfThree, _ *call) {
			c.other.patience.overdue.Store(true)
			c.leader.noteBehind([]uint32{0})
		},
	} {
		c := newCellOfThree(t)
		c.send(plainGet)
		k := c.send(func(k *call) { change(c, k) })
		c.paused.moveReadsIfOverdue(c.paused.patience.ends)
		if !c.paused.patience.overdue.Load() || k.node != c.paused {
			t.Errorf("%s went to %s, or the replica was not overdue", name, k.node.address)
		}
	}
}

func TestAReplicaIsNotOverdueForAPauseOfTheClientOrWhileItSends(t *testing.T) {
	c := newCellOfThree(t)
	k := c.send(plainGet)
	c.paused.moveReadsIfOverdue(c.paused.patience.ends + time.Second)
	if k.node != c.paused {
		t.Fatal("a read left although the client itself had stood still")
	}
	c.paused.patience.ends = 1
	c.paused.heard(&pb.ResponseBatch{})
	c.paused.moveReadsIfOverdue(1)
	if k.node != c.paused {
		t.Fatal("a read left a replica that had just been heard")
	}
	c.paused.moveReadsIfOverdue(c.paused.patience.ends)
	if k.node != c.other {
		t.Error("it stayed though the replica then fell silent")
	}
}

func TestPatienceFollowsALastingWaitButNotOnePause(t *testing.T) {
	var p patience
	p.observe(2 * time.Millisecond)
	p.observe(time.Second)
	if p.length() > 2*leastPatience {
		t.Errorf("after one pause it is %v", p.length())
	}
	for range 50 {
		p.observe(70 * time.Millisecond)
	}
	if p.length() < 120*time.Millisecond {
		t.Errorf("at a wait of 70 ms it is %v", p.length())
	}
}
