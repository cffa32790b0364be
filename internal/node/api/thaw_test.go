package api

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// freeze leaves the server as it is just after a freeze of any length, and keeps it so.
func freeze(s *Server) {
	s.thaw.Thawed(clock.Now().Add(time.Hour))
}

func countingCommits(commits *atomic.Int32) *script {
	return answering(func(*pb.Request) *pb.Response {
		commits.Add(1)
		return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{}}}
	})
}

const smallPut = "PUT /v1/tenants/acme/records/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + tenantToken + "\r\nContent-Length: 1\r\n\r\n1"

func smallCommit() *pb.CommitRequest {
	return &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k", Value: []byte("1")}}}
}

// commit makes a unary call, and waits until it is answered or the connection is closed.
func (c *rawCaller) commit() {
	c.message(c.begin(pb.Homeport_Commit_FullMethodName), smallCommit(), true)
	_, _ = c.wire.WriteTo(c.conn)
	for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
		if h := frame.Header(); h.Type == http2.FrameHeaders && h.Flags.Has(http2.FlagHeadersEndStream) {
			return
		}
	}
}

// The end of a call that was given up can lie behind any number of others, so no wait would be long enough to see it.
func TestNoWriteIsTakenFromAConnectionOfGRPCThatWasOpenInAFreeze(t *testing.T) {
	var commits atomic.Int32
	s, _ := start(t, countingCommits(&commits))
	c := newRawCaller(t, s)
	c.settle()
	freeze(s)
	if c.commit(); commits.Load() != 0 {
		t.Error("a write was made that may have waited through the freeze")
	}
	for _, err := c.ReadFrame(); err == nil; _, err = c.ReadFrame() { // The connection is closed, so its caller opens another.
	}
	if _, err := pb.NewHomeportClient(dial(t, s)).Commit(bearing(t, tenantToken), smallCommit()); err != nil {
		t.Errorf("a write on a new connection got %v", err)
	}
}

func TestAConnectionThatWasAcceptedAfterAFreezeMustFirstShowThatItIsAlive(t *testing.T) {
	var commits atomic.Int32
	s, _ := start(t, countingCommits(&commits))
	freeze(s)
	c := newRawCaller(t, s)
	if c.commit(); commits.Load() != 0 {
		t.Error("a write was made that may have waited to be accepted")
	}
	must(0, c.WriteSettingsAck())
	if c.commit(); commits.Load() != 1 {
		t.Error("a write that was sent after the thaw was not made")
	}
}

func TestNoWriteIsTakenAfterAFreezeIfOthersHideItsCallersHangUp(t *testing.T) {
	var commits atomic.Int32
	s, _ := start(t, countingCommits(&commits))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must(conn.Write([]byte(strings.Repeat(smallPut, 200))))
	freeze(s)
	go s.ServeHTTPOn(listener)
	if _, _ = conn.Read(make([]byte, 1)); commits.Load() != 0 {
		t.Error("a write was made whose caller may have hung up")
	}
}

// holdingUpstream keeps each request, and gives out what it was told of freezes.
type holdingUpstream struct {
	scriptedUpstream
	held chan func() bool
}

func (u holdingUpstream) Forward(_ <-chan struct{}, frozen func() bool, _ string, _ []*pb.Request, _ func(*pb.Response)) {
	u.held <- frozen
}

func TestAWriteThatAGatewayHoldsLapsesInAFreeze(t *testing.T) {
	s, _ := start(t, &script{})
	upstream := holdingUpstream{held: make(chan func() bool, 1)}
	s.config.Upstream = upstream
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeHTTPOn(listener)
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must(conn.Write([]byte(smallPut)))
	frozen := <-upstream.held
	if freeze(s); !frozen() {
		t.Error("the write may still be sent")
	}
}
