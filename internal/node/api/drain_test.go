package api

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAStopWaitsAsLongAsALargeWriteMayTake(t *testing.T) {
	for _, size := range []int{1, limits.RecordBytes} {
		s, _ := start(t, &script{})
		commit := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k", Value: []byte(strings.Repeat("1", size))}}}
		request := &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
		if _, refusal := s.admit(&pb.Credential{Role: auth.Admin}, request, size); refusal != nil {
			t.Fatal(refusal)
		}
		wait := s.Drain(time.Second)
		if size == 1 && wait != time.Second || size > 1 && wait < limits.WriteWait+limits.TimeForSize(size) {
			t.Errorf("after a write of %d bytes, a stop waits for %v", size, wait)
		}
	}
}

func TestAStopAnswersALongPoll(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	node, ended := pb.NewHomeportClient(dial(t, s)), make(chan error, 1)
	go func() {
		_, err := node.ReadChanges(bearing(t, adminToken), &pb.ChangesRequest{WaitMs: 30_000})
		ended <- err
	}()
	reply := <-held
	defer reply(record([]byte("1")))
	s.Drain(0)
	select {
	case err := <-ended:
		if codeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("it got %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("it got no answer")
	}
}
