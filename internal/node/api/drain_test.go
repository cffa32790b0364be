package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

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

// stopGateway begins a planned stop, and returns what is closed at its end.
func stopGateway(t *testing.T, s *Server) <-chan struct{} {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.Withdraw(t.Context())
		s.Shutdown(t.Context())
	}()
	t.Cleanup(func() { <-stopped })
	await(func() bool { return s.Unready() != nil })
	return stopped
}

func TestAGatewayThatStopsServesAKeptAliveConnectionOnceMore(t *testing.T) {
	for _, isLean := range []bool{true, false} {
		s, address := startGateway(t, scriptedUpstream{script: countingCommits(new(atomic.Int32))}, isLean)
		caller := must(net.Dial("tcp", address))
		defer caller.Close()
		put := func() *http.Response {
			must(io.WriteString(caller, smallPut))
			answer, err := http.ReadResponse(bufio.NewReader(caller), nil)
			if err != nil {
				t.Fatalf("a write got no answer (lean: %t): %v", isLean, err)
			}
			answer.Body.Close()
			return answer
		}
		put()
		stopped := stopGateway(t, s)
		time.Sleep(100 * time.Millisecond) // so that a stop which does not wait has closed the connection
		if answer := put(); answer.StatusCode != http.StatusOK || !answer.Close {
			t.Errorf("a write got %s, and was told to close: %t (lean: %t)", answer.Status, answer.Close, isLean)
		}
		<-stopped
	}
}

// The caller's write crosses the first GOAWAY. Neither a Go client nor a caller who says nothing may hold that up.
func TestAGatewayThatStopsServesACallThatCrossesItsGoAway(t *testing.T) {
	s, _ := startGateway(t, scriptedUpstream{script: countingCommits(new(atomic.Int32))}, true)
	c, goClient := newRawCaller(t, s), dialFrames(t, s, tenantToken)
	c.settle()
	goClient.send()
	goClient.receive()
	silent := must(net.Dial("tcp", c.conn.RemoteAddr().String()))
	defer silent.Close()
	await(func() bool { return len(s.connections.All()) == 3 })
	stopGateway(t, s)
	c.exchange(1, http2.FrameGoAway)
	c.message(c.begin(pb.Homeport_Commit_FullMethodName), smallCommit(), true)
	must(c.wire.WriteTo(c.conn))
	for {
		switch h := must(c.ReadFrame()).Header(); {
		case h.Type == http2.FrameData:
			return
		case h.Type == http2.FrameHeaders && h.Flags.Has(http2.FlagHeadersEndStream):
			t.Fatal("the write was refused")
		}
	}
}

func TestAGatewayThatStopsEndsALongPollWithAPage(t *testing.T) {
	backend := &script{serve: func(request *pb.Request, reply func(*pb.Response)) {
		if request.Wait() == 0 {
			reply(&pb.Response{Body: &pb.Response_Changes{Changes: &pb.ChangesResponse{Next: "next"}}})
		}
	}}
	s, _ := startGateway(t, scriptedUpstream{script: backend}, true)
	go func() {
		await(func() bool { return backend.submitted.Load() > 0 })
		s.Drain(0)
	}()
	defer s.Shutdown(t.Context())
	answer := serveHTTP(s, httptest.NewRequest(http.MethodGet, "/v1/changes?wait=30s", nil))
	if answer.Code != http.StatusOK {
		t.Errorf("it got %s", answer.Body)
	}
}
