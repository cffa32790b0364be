package api

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestAGatewayGivesUpTheWritesOfACallerThatPipelinedAndHungUp(t *testing.T) {
	const write = plainPut + "Content-Length: 1\r\n\r\n1"
	for _, isLean := range []bool{true, false} {
		forwarded := make(chan (<-chan struct{}), 3)
		_, address := startGateway(t, scriptedUpstream{&script{serve: func(*pb.Request, func(*pb.Response)) {}}, forwarded}, isLean)
		caller := must(net.Dial("tcp", address)).(*net.TCPConn)
		defer caller.Close()
		must(caller.Write([]byte(write)))
		gone := <-forwarded
		must(caller.Write([]byte(write + write)))
		time.Sleep(200 * time.Millisecond) // The server reads on meanwhile, and finds those.
		must(0, caller.CloseWrite())
		select {
		case <-gone:
		case <-time.After(20 * time.Second):
			t.Fatalf("the write is still held (lean: %t)", isLean)
		}
		select {
		case <-forwarded:
			t.Errorf("a further write was started after its caller had hung up (lean: %t)", isLean)
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// The test is the network. It holds a write until its caller has hung up, and then delivers the write first.
func TestAWriteThatTheNetworkHeldDoesNotStartOnceItsCallerHasGone(t *testing.T) {
	knownissue.Stands(t, 2, "the write has started")
	forwarded := make(chan (<-chan struct{}), 1)
	idle := &script{serve: func(*pb.Request, func(*pb.Response)) {}}
	_, address := startGateway(t, scriptedUpstream{idle, forwarded}, true)
	caller, network := net.Pipe()
	go func() {
		_, _ = caller.Write([]byte(plainPut + "Content-Length: 1\r\n\r\n1"))
		_ = caller.Close()
	}()
	held := must(io.ReadAll(network))
	onward := must(net.Dial("tcp", address))
	defer onward.Close()
	must(onward.Write(held))
	select {
	case <-forwarded:
		t.Error("the write has started")
	case <-time.After(20 * time.Second):
	}
}

func TestAGatewayGivesUpTheWritesOfAGoClientThatHungUp(t *testing.T) {
	forwarded := make(chan (<-chan struct{}), 1)
	s, _ := startGateway(t, scriptedUpstream{&script{serve: func(*pb.Request, func(*pb.Response)) {}}, forwarded}, true)
	caller := dialFrames(t, s, tenantToken)
	caller.send(&pb.Request{Id: 1, Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k", Value: []byte("1")}}}}})
	gone := <-forwarded
	must(0, caller.Close())
	select {
	case <-gone:
	case <-time.After(20 * time.Second):
		t.Error("the write is still held")
	}
}

// unreachable is a cluster that answers no question about a token.
type unreachable struct {
	scriptedUpstream
	asked chan context.Context
}

func (u unreachable) Learn(ctx context.Context, _ string, _ auth.Hash) *pb.Error {
	u.asked <- ctx
	<-ctx.Done()
	return errGone
}

func TestAGatewayGivesUpItsQuestionForAConnectionThatItHasClosed(t *testing.T) {
	upstream := unreachable{scriptedUpstream{script: &script{}}, make(chan context.Context)}
	s, _ := start(t, upstream)
	s.config.Upstream = upstream
	dialFrames(t, s, "a guess")
	question := <-upstream.asked
	stranger := s.connections.All()[0]
	must(0, stranger.Close())
	select {
	case <-question.Done():
	case <-time.After(20 * time.Second):
		t.Error("the question is still waiting")
	}
}
