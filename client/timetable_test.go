package client

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestABusyClientSendsOneBatchAGapAndNoneWaitsLonger(t *testing.T) {
	const gap, gaps = time.Millisecond, 1000
	var table timetable
	batches := 0
	for now := time.Duration(0); now < gaps*gap; batches++ {
		leaves := table.book(now, gap)
		if waits := leaves > now; leaves > now+gap || waits == (batches <= spareBatches) {
			t.Fatalf("batch %d was begun at %v, and leaves at %v", batches, now, leaves)
		}
		now = max(now, leaves) + time.Microsecond
	}
	if batches > gaps+spareBatches+1 {
		t.Errorf("%d batches left in %d gaps", batches, gaps)
	}
}

// slowRegion has two nodes that ask for a gap of an hour, and whose spare batches have been used.
type slowRegion struct{ a, b *node }

func newSlowRegion(t *testing.T) slowRegion {
	r := newRegion(&cluster{ctx: t.Context()}, pb.East, []string{"a", "b"})
	nodes := r.routes.Load().nodes
	for _, n := range nodes {
		n.stop = func() {} // so that it does not dial
		n.askedGaps.reads.Store(int64(time.Hour))
		n.reads.next.Store(int64(1000 * time.Hour))
	}
	return slowRegion{nodes[0], nodes[1]}
}

// leaves adds a read to a node's queue, and reports whether the queue then leaves.
func leaves(n *node) bool {
	n.enqueue(&call{cluster: n.region.cluster, region: n.region, tenant: "acme", done: func(Result) {}})
	return n.nextBatch(nil) != nil
}

func (r slowRegion) answerAll() {
	for _, n := range []*node{r.a, r.b} {
		n.withdraw(func(_ *call, sent bool) bool { return sent })
	}
}

func TestAPoolOfWorkersWaitsOnlyForItsOwnCalls(t *testing.T) {
	r := newSlowRegion(t)
	for range 3 {
		if !leaves(r.a) {
			t.Fatal("a lone worker's read waits")
		}
		r.answerAll()
	}
	if !leaves(r.a) || leaves(r.a) {
		t.Fatal("a second worker's read does not wait for the first worker's next")
	}
	if r.answerAll(); !leaves(r.a) {
		t.Fatal("both workers wait")
	}
	if r.answerAll(); leaves(r.b) || !leaves(r.a) {
		t.Fatal("two workers wait at two nodes, or the first did not wait for the second")
	}
	if r.b.nextBatch(nil) == nil {
		t.Fatal("the batch for the other node stays")
	}
	r.answerAll()
	for range 2 * ticksToForget {
		r.a.region.crowd.age()
	}
	if !leaves(r.a) {
		t.Error("the last worker still waits for one that has stopped")
	}
}

func TestAReadThatIsAloneWaitsIfOthersHaveLatelyOverlapped(t *testing.T) {
	r := newSlowRegion(t)
	for range 5 {
		leaves(r.a)
	}
	r.a.withdraw(func(*call, bool) bool { return true })
	if leaves(r.a) {
		t.Error("it left at once, as each read of a fleet of quiet clients then would")
	}
}

func TestABatchThatFollowsAnotherWaitsForAnAnswerOrForASecondGap(t *testing.T) {
	n := newSlowRegion(t).a
	n.reads.next.Store(0)
	n.region.crowd.largest.Store(1000)
	batches := 0
	for leaves(n) {
		batches++
	}
	if batches != spareBatches/2+1 {
		t.Errorf("%d batches left at once, with no answer between them", batches)
	}
	if wait := n.wait(clock()); wait <= time.Hour {
		t.Errorf("the next waits for only %v", wait)
	}
	n.noteAnswer(n.due - time.Hour)
	if wait := n.wait(clock()); wait <= 0 || wait > time.Hour {
		t.Errorf("after an early answer it waits for %v", wait)
	}
	n.noteAnswer(n.due - time.Hour/2)
	if n.nextBatch(nil) == nil {
		t.Error("it did not leave on the heels of an answer")
	}
}

func TestAPoolOfWorkersThatAllWaitIsNotHeldForASecondGap(t *testing.T) {
	n := newSlowRegion(t).a
	if !leaves(n) || leaves(n) {
		t.Fatal("the first of two workers waits, or the second does not")
	}
	if wait := n.wait(clock()); wait > time.Hour {
		t.Errorf("the second waits for %v", wait)
	}
}

func TestAReadThatGoesToTheLeaderForItsTokenTravelsWithTheWrites(t *testing.T) {
	r := newSlowRegion(t)
	r.a.region.routes.Store(&routes{shards: [][]*node{{r.b, r.a}}})
	read := &call{tenant: "acme", hasToken: true}
	if table, _ := r.b.timetableFor(read); table != &r.b.writes {
		t.Error("it takes a place from the followers' reads")
	}
	if table, _ := r.a.timetableFor(read); table != &r.a.reads {
		t.Error("at a follower it does not go with the reads")
	}
}
