package client

import (
	"context"
	"math"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestCallsLeaveASilentNodeWithNoFurtherWait(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel() // so that a call that is taken back ends, and goes nowhere
	c, now := &cluster{ctx: closed}, time.Now()
	for writes, want := range map[bool]int{false: ticksToAvoid, true: ticksToRetry} {
		n, ticks, left := newNode(newRegion(c, pb.East, nil), "silent"), 0, false
		k := &call{
			cluster: c, region: n.region, tenant: "acme", traits: traits{writes: writes, repeatable: true}, attempts: 1,
			started: now, deadline: now.Add(time.Hour), expiry: now.Add(time.Hour), done: func(Result) { left = true },
		}
		n.sent.add(k)
		n.owed.Add(1)
		for ; !left && ticks < ticksToRedial; ticks++ {
			n.sweep(now)
		}
		pause, _ := k.plan(pb.Code_CODE_UNAVAILABLE, now.Add(time.Duration(ticks)*tick))
		if ticks != want || pause > 2*shortestPause {
			t.Errorf("a call (a write: %t) left after %d ticks, and then paused for %v", writes, ticks, pause)
		}
	}
}

func TestAScanThatMayNotBeRepeatedSitsThroughASilence(t *testing.T) {
	c, now := &cluster{ctx: t.Context()}, time.Now()
	n := newNode(newRegion(c, pb.East, nil), "busy")
	n.sent.add(&call{
		cluster: c, region: n.region, traits: traits{repeatable: true}, attempts: 1,
		started: now.Add(-time.Minute), expiry: now.Add(-time.Second), deadline: now.Add(time.Hour),
		done: func(r Result) { t.Errorf("it was given up: %v", r.Err) },
	})
	n.owed.Add(1)
	for range ticksToRedial - 1 {
		n.sweep(now)
	}
}

func TestTheBacklogOfANodeThatAnswersIsSweptLessOftenButStillExpires(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel()
	c, now, ended := &cluster{ctx: closed}, time.Now(), 0
	n := newNode(newRegion(c, pb.East, nil), "swamped")
	for range 4 * callsPerTick {
		n.sent.add(&call{cluster: c, region: n.region, deadline: now.Add(-time.Second), done: func(Result) { ended++ }})
		n.owed.Add(1)
	}
	for ticks, want := range []int{0, 0, 0, 4 * callsPerTick} {
		n.heard(&pb.ResponseBatch{})
		if n.sweep(now); ended != want {
			t.Errorf("%d calls had ended after %d ticks, and not %d", ended, ticks+1, want)
		}
	}
}

func TestAReplicaThatIsBehindIsNotChosenBecauseTheOthersAreBusy(t *testing.T) {
	r := newRegion(&cluster{}, pb.East, nil)
	leader, behind, follower := newNode(r, "leader"), newNode(r, "behind"), newNode(r, "follower")
	replicas := []*node{leader, behind, follower}
	r.routes.Store(&routes{nodes: replicas, shards: [][]*node{replicas}})
	behind.heard(&pb.ResponseBatch{Behind: []uint32{0}})
	leader.owed.Store(1000)
	follower.owed.Store(100)
	follower.speed.observe(time.Second)
	for range 100 {
		if r.choose(&call{tenant: "acme"}, answering) == behind {
			t.Fatal("a read went to the replica that is behind")
		}
	}
	leader.noteBehind([]uint32{0})
	follower.noteBehind([]uint32{0})
	if r.choose(&call{tenant: "acme"}, answering) == nil {
		t.Fatal("a read went nowhere, since all replicas are behind")
	}
}

func TestReadsShareABatchAndGoToTheLeaderOnlyIfBothFollowersAreSlow(t *testing.T) {
	r := newRegion(&cluster{}, pb.East, nil)
	leader, a, b := newNode(r, "leader"), newNode(r, "a"), newNode(r, "b")
	// expect takes the shares of the leader, a and b. Zero is exact.
	expect := func(when string, shares ...float64) {
		t.Helper()
		const draws = 10_000
		replicas, chosen := []*node{leader, a, b}, map[*node]float64{}
		for range draws {
			chosen[reader(replicas, 0, nil)]++
		}
		for i, n := range replicas {
			if got := chosen[n] / draws; math.Abs(got-shares[i]) > 0.05 || shares[i] == 0 && got > 0 {
				t.Errorf("%s, %s got %.3f of the reads, and not %.2f", when, n.address, got, shares[i])
			}
		}
	}
	take := func(n *node, ms int64) { n.speed.mean.Store(ms * int64(time.Millisecond)) }
	expect("at rest", 0, 0.5, 0.5)
	a.owed.Store(200)
	expect("while one owes more", 0, 0.02, 0.98)
	a.boarding.Store(true)
	expect("while its batch is about to leave", 0, 1, 0)
	a.boarding.Store(false)
	b.owed.Store(200)
	expect("while both owe more than the leader", 0, 0.5, 0.5)
	take(b, 2)
	expect("while one is slower", 0, 0.9, 0.1)
	take(b, 20)
	expect("while it is far slower", 0, 1, 0)
	take(b, 0)
	a.boarding.Store(true)
	a.owed.Store(2 * batchRequests)
	expect("while the other owes far more", 0, 0, 1)
	a.boarding.Store(false)
	a.owed.Store(0)
	b.owed.Store(0)
	take(a, 21)
	take(b, 21)
	expect("while both are slow", 0.67, 0.17, 0.17)
	leader.hasReads.Store(true)
	expect("once the leader's batch has some", 1, 0, 0)
	leader.hasReads.Store(false)
	leader.heard(&pb.ResponseBatch{BusyWriting: true})
	if leader.busyUntil.Add(int64(time.Hour)) == int64(time.Hour) { // The word must outlast this test.
		t.Error("the leader's word was not noted")
	}
	expect("while the leader is busy writing too", 0, 0.5, 0.5)
	b.noteBehind([]uint32{0})
	expect("while it has only one follower", 0.8, 0.2, 0)
	b.noteBehind(nil)
	take(a, 1000)
	take(b, 1000)
	expect("once both are far behind", 1, 0.01, 0.01)
}

func TestAWriteThatMayHaveBeenAppliedIsNotRetriedUntilItsKeyHasExpired(t *testing.T) {
	c, now, result := &cluster{ctx: t.Context()}, time.Now(), Result{}
	k := &call{
		cluster: c, region: newRegion(c, pb.East, nil), tenant: "acme", traits: traits{writes: true, repeatable: true}, attempts: 1,
		started: now.Add(-59 * time.Minute), deadline: now.Add(time.Hour), expiry: now.Add(time.Hour), done: func(r Result) { result = r },
	}
	if k.refused(pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the key is in doubt")); !result.Err.GetOutcomeUnknown() {
		t.Errorf("the call goes on, or ended with %v", result.Err)
	}
}

func TestAnAmpleBatchDoesNotWaitForItsTime(t *testing.T) {
	n := newNode(newRegion(&cluster{}, pb.East, nil), "a")
	n.due = clock() + time.Hour
	for range ampleRequests - 1 {
		n.queue = append(n.queue, &call{})
	}
	frame := n.nextBatch(nil)
	if frame != nil {
		t.Fatalf("%d reads did not wait for others", ampleRequests-1)
	}
	last := &call{tenant: "acme"}
	n.region.crowd.largest.Store(2 * ampleRequests)
	n.queue = append(n.queue, last)
	n.schedule(last)
	if len(n.wake) == 0 {
		t.Error("the sender was not woken")
	}
	n.due = clock() + time.Hour
	n.askedGaps.reads.Store(int64(2 * wideGap))
	frame = n.nextBatch(nil)
	if frame != nil {
		t.Fatal("it left early for a node that had asked for a wide gap")
	}
	n.askedGaps.reads.Store(0)
	frame = n.nextBatch(nil)
	if frame == nil || len(n.queue) > 0 {
		t.Errorf("%d of %d reads still wait", len(n.queue), ampleRequests)
	}
}

func TestAReadThatIsShedGoesAtOnceToAReplicaThatCopes(t *testing.T) {
	r := newRegion(&cluster{}, pb.East, nil)
	a, b := newNode(r, "a"), newNode(r, "b")
	r.routes.Store(&routes{shards: [][]*node{{a, b}}})
	r.cluster.budget.debt.Store(greatestDebt)
	k := &call{cluster: r.cluster, region: r, node: a, tenant: "acme", attempts: 1, traits: traits{ofRecords: true}}
	expect := func(when string, want bool) {
		t.Helper()
		pause, again := k.plan(pb.Code_CODE_OVERLOADED, k.started)
		if again != want || again && pause > 2*shortestPause {
			t.Errorf("%s: tried again %t, after %v", when, again, pause)
		}
	}
	a.copesUntil.Store(int64(never))
	expect("while no other has served a read", false)
	b.copesUntil.Store(int64(never))
	expect("once one has", true)
	k.attempts = 2
	expect("when it is shed again", false)
	k.attempts = 1
	b.shedsUntil.Store(int64(never))
	expect("while that one sheds too", false)
}

func TestALateAnswerFindsNoLaterCall(t *testing.T) {
	var sent sentCalls
	first, second := &call{}, &call{}
	id := sent.add(first)
	if sent.take(id) != first || sent.take(id) != nil {
		t.Fatal("an answer did not find its call exactly once")
	}
	later := sent.add(second)
	if sent.take(id) != nil || sent.take(0) != nil || sent.take(later+1) != nil || sent.take(later) != second {
		t.Error("an answer found another's call")
	}
}

func TestReadsThatWaitForTheirTokensSendNoOthersToTheLeader(t *testing.T) {
	c := &cluster{ctx: t.Context()}
	r, now := newRegion(c, pb.East, nil), time.Now().Add(time.Second)
	leader, follower := newNode(r, "leader"), newNode(r, "follower")
	for range 2 * slackCalls {
		follower.owed.Add(1)
		follower.sent.add(&call{cluster: c, region: r, tenant: "acme", hasToken: true, deadline: now.Add(time.Hour)})
	}
	follower.sweep(now)
	for range 100 {
		if reader([]*node{leader, follower}, 0, nil) != follower {
			t.Fatal("a read went to the leader")
		}
	}
}
