package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/system/quiet"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAGatewayRefusesWhatHasQueuedForTooLong(t *testing.T) {
	s, address := startGateway(t, scriptedUpstream{script: answering(func(*pb.Request) *pb.Response {
		return record([]byte("1"))
	})}, true)
	ask := func() int {
		url := "http://" + address + "/v1/tenants/acme/records/k"
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		request.Header.Set("Authorization", "Bearer "+tenantToken)
		answer := must(http.DefaultClient.Do(request))
		answer.Body.Close()
		return answer.StatusCode
	}
	ask()
	// Each of these turns has an account that has used nothing, and so goes ahead of the caller's.
	busyUntil := time.Now().Add(quota.BurstTimeout + time.Second)
	for i := range 64 * runtime.GOMAXPROCS(0) {
		go func() {
			for j := 0; time.Now().Before(busyUntil); j++ {
				turn := s.gate.NewTurn(nil)
				turn.Begin(gate.Serving, quota.AccountOf(fmt.Sprint(i, j), ""))
				time.Sleep(15 * time.Millisecond)
				turn.End()
			}
		}()
	}
	for time.Now().Before(busyUntil) {
		began := time.Now()
		status := ask()
		if waited := time.Since(began); waited > quota.BurstTimeout && status == http.StatusOK {
			t.Fatalf("a read was served after queueing for %v", waited)
		} else if status == http.StatusTooManyRequests {
			return
		}
	}
	t.Skip("the machine was too busy to keep the queue standing")
}

// queueFor is longer than any request may queue.
const queueFor = quota.BurstTimeout + 100*time.Millisecond

// Nothing is read until the requests are old, as in a process that gets no processor.
func TestAGatewayCountsTheTimeThatARequestLayInItsSocket(t *testing.T) {
	t.Parallel()
	var commits atomic.Int32
	s, _ := startGateway(t, scriptedUpstream{script: countingCommits(&commits)}, true)
	var starved sync.RWMutex
	dial := func(serve func(net.Listener) error) net.Conn {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go serve(quiet.Listener{Listener: listener, Yield: func() {
			starved.RLock()
			defer starved.RUnlock()
		}})
		caller := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { caller.Close() })
		return caller
	}
	stock, goClient, unary := dial(s.ServeHTTPOn), framesCaller{dial(s.ServeGRPCOn)}, newRawCaller(t, s)
	unary.conn = dial(s.ServeGRPCOn)
	unary.Framer = http2.NewFramer(&unary.wire, unary.conn)
	must(goClient.Write(append([]byte(frames.Preface), frames.Wrap([]byte("Bearer "+tenantToken), false)...)))
	sendWrites := func() {
		must(io.WriteString(stock, smallPut))
		goClient.send(&pb.Request{Id: 1, Body: &pb.Request_Commit{Commit: smallCommit()}})
		unary.message(unary.begin(pb.Homeport_Commit_FullMethodName), smallCommit(), true)
		must(unary.wire.WriteTo(unary.conn))
	}
	sendWrites() // so that each connection has shown its token
	must(0, must(http.ReadResponse(bufio.NewReader(stock), nil)).Body.Close())
	goClient.answers(t, 1)
	unary.exchange(2, http2.FrameHeaders)
	commits.Store(0)

	time.Sleep(200 * time.Millisecond) // The server finishes with those.
	starved.Lock()
	sendWrites()
	time.Sleep(queueFor)
	starved.Unlock()
	answer := must(http.ReadResponse(bufio.NewReader(stock), nil))
	answer.Body.Close()
	code := goClient.answers(t, 1)[1].GetError().GetCode()
	unary.exchange(1, http2.FrameHeaders)
	if answer.StatusCode != http.StatusTooManyRequests || code != pb.Code_CODE_OVERLOADED || commits.Load() > 0 {
		t.Errorf("HTTP got %s, the Go client got %v, and %d writes were made", answer.Status, code, commits.Load())
	}
}

func TestAGatewayRefusesNoNewConnectionForItsWaitAmongStrangers(t *testing.T) {
	t.Parallel()
	s, _ := startGateway(t, scriptedUpstream{script: countingCommits(new(atomic.Int32))}, true)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	other, caller := must(net.Dial("tcp", listener.Addr().String())), must(net.Dial("tcp", listener.Addr().String()))
	defer other.Close()
	defer caller.Close()
	must(io.WriteString(caller, smallPut))
	time.Sleep(queueFor)
	go s.ServeHTTPOn(listener)
	answer := must(http.ReadResponse(bufio.NewReader(caller), nil))
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		t.Errorf("its first request got %s", answer.Status)
	}
}

// slowToLearn is a cluster that is slow to say whose a token is, and to answer its first request.
type slowToLearn struct{ scriptedUpstream }

func (u slowToLearn) Learn(context.Context, string, auth.Hash) *pb.Error {
	time.Sleep(queueFor)
	u.revoked.Store(false)
	return nil
}

func TestAGatewayRefusesNothingForTheTimeThatItsNodesTook(t *testing.T) {
	t.Parallel()
	var slow sync.Once
	backend := answering(func(*pb.Request) *pb.Response {
		slow.Do(func() { time.Sleep(queueFor) })
		return record([]byte("1"))
	})
	backend.revoked.Store(true) // so that the gateway must ask
	s, address := startGateway(t, scriptedUpstream{script: backend}, true)
	s.config.Upstream = slowToLearn{scriptedUpstream{script: backend}}
	caller := must(net.Dial("tcp", address))
	defer caller.Close()
	must(io.WriteString(caller, strings.Repeat(plainGet+"\r\n", 2)))
	answers := bufio.NewReader(caller)
	for _, which := range []string{"waited for its token", "was sent behind a slow one"} {
		answer := must(http.ReadResponse(answers, nil))
		answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			t.Errorf("the request that %s got %s", which, answer.Status)
		}
	}
}
