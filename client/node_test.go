package client

import (
	"context"
	"maps"
	"slices"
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
			started: now, deadline: now.Add(time.Hour), done: func(Result) { left = true },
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

func TestReadsShareABatchAndGoToTheLeaderOnlyIfBothFollowersAreFarBehind(t *testing.T) {
	r := newRegion(&cluster{}, pb.East, nil)
	leader, a, b := newNode(r, "leader"), newNode(r, "a"), newNode(r, "b")
	expect := func(when string, want ...string) {
		t.Helper()
		const draws = 10_000
		chosen := map[string]int{}
		for range draws {
			chosen[reader([]*node{leader, a, b}, 0, nil).address]++
		}
		if chosen["leader"] > 0 {
			chosen["leader"] = draws
		}
		maps.DeleteFunc(chosen, func(_ string, times int) bool { return times < draws/20 })
		if got := slices.Sorted(maps.Keys(chosen)); !slices.Equal(got, want) {
			t.Errorf("%s, nearly all reads went to %v, and not %v", when, got, want)
		}
	}
	expect("at rest", "a", "b")
	a.owed.Store(200)
	expect("while one owes more", "b")
	a.boarding.Store(true)
	expect("while its batch is about to leave", "a")
	a.boarding.Store(false)
	b.owed.Store(200)
	expect("while both owe more than the leader", "a", "b")
	b.speed.mean.Store(int64(5 * time.Millisecond))
	expect("while one is slower", "a")
	a.boarding.Store(true)
	a.owed.Store(2 * batchRequests)
	expect("while the other owes far more", "b")
	b.speed.mean.Store(int64(time.Second))
	expect("while both are far behind", "leader")
	leader.heard(&pb.ResponseBatch{BusyWriting: true})
	if leader.busyUntil.Add(int64(time.Hour)) == int64(time.Hour) { // The word must outlast this test.
		t.Error("the leader's word was not noted")
	}
	expect("while the leader is busy writing too", "b")
	a.speed.mean.Store(int64(time.Second))
	for range ticksToSwamp {
		a.reviewSpeed()
		b.reviewSpeed()
	}
	expect("once both have long been slow", "leader")
	a.slowTicks.Store(0)
	b.noteBehind([]uint32{0})
	expect("while it has only one follower", "leader")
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
