package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// cuedConn gives a cue between the client's sending of a write and its arrival.
type cuedConn struct {
	net.Conn
	cue func()
}

func (c cuedConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(write().Tenant())) {
		c.cue()
	}
	return c.Conn.Write(p)
}

// writeOnce makes one attempt at a write, over a cuedConn. The cue's context ends when the client hangs up.
func writeOnce(t *testing.T, east []*actor, cue func(context.Context, net.Conn)) client.Result {
	config := client.Config{East: []string{east[0].address}, Token: adminToken}
	config.Dial = func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return cuedConn{conn, func() { cue(ctx, conn) }}, err
	}
	return send(open(t, config), client.Call{Request: write(), Once: true})
}

func TestAWriteThatAStoppingNodeNeverTookIsNotUnknown(t *testing.T) {
	t.Parallel()
	east := stage(t, echo)
	result := writeOnce(t, east, func(connected context.Context, _ net.Conn) {
		drain(east)
		<-connected.Done()
	})
	if result.Attempts != 1 || result.Err.GetCode() != pb.Code_CODE_UNAVAILABLE || result.Err.OutcomeUnknown {
		t.Errorf("%d attempts were made, and the call ended with %v", result.Attempts, result.Err)
	}
	if taken := seen(east...); len(taken) > 0 {
		t.Errorf("a node took %v", taken)
	}
}

func TestAWriteThatAStoppingNodeTookAndNeverAnsweredIsUnknown(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func([]*actor, net.Conn){
		"the stop runs out of time": func(east []*actor, _ net.Conn) {
			for _, a := range east {
				a.stop()
			}
		},
		"the stream ends for another reason": func(_ []*actor, c net.Conn) { c.(*net.TCPConn).CloseWrite() },
	} {
		taken, carrier := make(chan struct{}), make(chan net.Conn, 1)
		east := stage(t, func(*pb.Request) *pb.Response {
			close(taken)
			return nil
		})
		go func() {
			<-taken
			drain(east)
			end(east, <-carrier)
		}()
		result := writeOnce(t, east, func(_ context.Context, c net.Conn) { carrier <- c })
		if !result.Err.GetOutcomeUnknown() {
			t.Errorf("%s: the call ended with %v", name, result.Err)
		}
	}
}

// The machines that an operator removes are often switched off the next moment, while clients still have connections.
func TestAChangeOfMembersGoesAroundANodeThatHasJustDied(t *testing.T) {
	t.Parallel()
	east := stage(t, func(*pb.Request) *pb.Response { return &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}} })
	var died atomic.Bool
	config := client.Config{East: []string{east[0].address, east[1].address}, Token: adminToken}
	config.Dial = func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return cuedConn{conn, func() {
			if !died.Swap(true) {
				_ = conn.Close()
			}
		}}, err
	}
	removal := &pb.ChangeNodeRequest{Change: "remove", Name: write().Tenant()} // which is the cue
	if err := open(t, config).ChangeNode(t.Context(), removal); err != nil || !died.Load() {
		t.Errorf("the removal gave %v", err)
	}
	if taken := seen(east...); len(taken) != 1 {
		t.Errorf("the nodes took %v", taken)
	}
}
