package client

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestARoomTakesWhatItsNodeHasToSpareButEmptiesAsFastAsItFilled(t *testing.T) {
	r := newRegion(&cluster{}, pb.West, nil)
	leader := newNode(r, "leader")
	r.routes.Store(&routes{nodes: []*node{leader}, shards: [][]*node{{leader}}})
	rooms, room, opened := &waitingRooms{}, &waitingRoom{}, time.Now()
	for age := range 4000 { // One came each millisecond, and scouting has reversed them.
		room.calls = append(room.calls, &call{
			region: r, tenant: "acme", traits: traits{writes: true},
			started: opened.Add(-time.Duration(age) * time.Millisecond), expiry: opened.Add(time.Minute),
		})
	}
	expect := func(owed int32, after time.Duration, want int) {
		t.Helper()
		leader.owed.Store(owed)
		if left := len(rooms.hear(room, true, opened.Add(after))); left != want {
			t.Errorf("%d calls left after %v for a node that owed %d answers, and not %d", left, after, owed, want)
		}
	}
	expect(releaseWindow, 0, 1)
	expect(releaseWindow, 100*time.Millisecond, 100)
	expect(releaseWindow-10, 100*time.Millisecond, 10)
	room.calls[0].expiry = opened.Add(shortOfTime)
	expect(releaseWindow, 100*time.Millisecond, 1)
	expect(overdueWindow-5, time.Second, 5)
}

func TestAWaitingCallEndsWithItsRefusalBeforeItsDeadline(t *testing.T) {
	c := &cluster{ctx: t.Context()}
	now := time.Now()
	var ended Result
	k := &call{
		cluster: c, traits: traits{writes: true}, earlier: pb.Errorf(pb.Code_CODE_FENCED, "no lease"),
		expiry: now.Add(tick - time.Millisecond), done: func(r Result) { ended = r },
	}
	rooms := &waitingRooms{rooms: map[waitReason]*waitingRoom{{}: {calls: []*call{k}}}}
	rooms.sweep(now)
	if ended.Err.GetCode() != pb.Code_CODE_FENCED || ended.Err.OutcomeUnknown {
		t.Errorf("the last sweep before its deadline left it with %v", ended.Err)
	}
}
