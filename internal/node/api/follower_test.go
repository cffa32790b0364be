package api

import (
	"strings"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func changesAfter(id uint64, cursor string) *pb.Request {
	q := &pb.ChangesRequest{Tenant: new("acme"), Cursor: cursor, WaitMs: 5000}
	return &pb.Request{Id: id, Body: &pb.Request_Changes{Changes: q}}
}

// feedOf answers the cursor "backlog" with a page of so many bytes, and keeps any other waiting.
func feedOf(bytes int, pages *atomic.Int64) *script {
	next := strings.Repeat("x", bytes)
	return &script{serve: func(request *pb.Request, reply func(*pb.Response)) {
		if request.GetChanges().GetCursor() == "backlog" {
			reply(&pb.Response{Body: &pb.Response_Changes{Changes: &pb.ChangesResponse{Next: next}}})
			pages.Add(1)
		}
	}}
}

func TestIdleConsumersLeaveRoomForTheLargestPage(t *testing.T) {
	backend := feedOf(limits.PageBytes, &atomic.Int64{})
	s, _ := start(t, backend)
	s.memory = quota.NewMemory(32 << 20)
	idle := changesAfter(0, strings.Repeat("i", 4000))
	weight := quota.Weight(idle, idle.SizeVT())
	consumers := memoryBytes/4/weight - 1 // With one more, they have all of their share.
	caller := dialFrames(t, s, tenantToken)
	for range consumers {
		caller.send(idle)
	}
	await(func() bool { return backend.submitted.Load() == int64(consumers) })
	caller.send(changesAfter(1, "backlog"))
	if refusal := caller.answers(t, 1)[1].GetError(); refusal != nil {
		t.Errorf("beside %d idle consumers, the page got %v", consumers, refusal)
	}
}

func TestAPageThatDoesNotFitIsMadeOnceMoreWhenThereIsRoom(t *testing.T) {
	const consumers = 20
	var pages atomic.Int64
	s, _ := start(t, feedOf(1<<20, &pages))
	unread := quota.Holding{Account: quota.AccountOf("shop", "acme"), Bytes: memoryBytes / 2}
	s.memory.Charge(unread)
	caller := dialFrames(t, s, tenantToken)
	caller.send(changesAfter(0, "backlog"))
	await(func() bool { return pages.Load() == 1 })
	if !s.shortOfRoom.has(unread.Account) {
		t.Fatal("a page for which there is no room does not wait")
	}

	caller.send(changesAfter(1, "backlog"))
	if refusal := caller.answers(t, 1)[1].GetError(); refusal.GetCode() != pb.Code_CODE_OVERLOADED || pages.Load() != 1 {
		t.Fatalf("behind a page that waits for room, a request got %v, and %d pages were made", refusal, pages.Load())
	}

	s.memory.Release(unread)
	for id := range uint64(consumers - 1) {
		caller.send(changesAfter(id+1, "backlog"))
	}
	for id, answer := range caller.answers(t, consumers) {
		if answer.GetChanges() == nil {
			t.Errorf("consumer %d got %v", id, answer.GetError())
		}
	}
	if made := pages.Load(); made > 2*consumers {
		t.Errorf("%d pages were made for %d consumers", made, consumers)
	}
	await(func() bool { return s.memory.Held()+s.followerMemory.Held() == 0 })
}
