package api

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// framesCaller speaks the frame protocol by hand.
type framesCaller struct{ net.Conn }

func dialFrames(t *testing.T, s *Server, token string) framesCaller {
	return greet(t, s, "Bearer "+token)
}

func greet(t *testing.T, s *Server, hello string) framesCaller {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeGRPCOn(listener)
	c := framesCaller{must(net.Dial("tcp", listener.Addr().String()))}
	t.Cleanup(func() { c.Close() })
	must(c.Write(append([]byte(frames.Preface), frames.Wrap([]byte(hello), false)...)))
	return c
}

func (c framesCaller) send(requests ...*pb.Request) {
	must(c.Write(frames.Wrap(codec.Encode(&pb.RequestBatch{Requests: requests}), false)))
}

// receive returns the next batch, or the refusal that ends the stream.
func (c framesCaller) receive() (*pb.ResponseBatch, *pb.Error) {
	var frame []byte
	batch, refusal := &pb.ResponseBatch{}, &pb.Error{}
	if must(frames.Read(c, &frame, limits.MessageBytes)) {
		return nil, must(refusal, refusal.UnmarshalVT(frame))
	}
	return must(batch, batch.UnmarshalVT(frame)), nil
}

func (c framesCaller) expectEnd(t *testing.T, code pb.Code) {
	t.Helper()
	if batch, refusal := c.receive(); refusal.GetCode() != code {
		t.Errorf("got %v and %v, and not the end of the stream with %v", batch, refusal, code)
	}
}

func TestAStreamOfFramesSaysWhyItEnds(t *testing.T) {
	backend, held := holding()
	s, shutdown := start(t, backend)
	dialFrames(t, s, "a guess").expectEnd(t, pb.Code_CODE_UNAUTHENTICATED)

	c := dialFrames(t, s, adminToken)
	must(c.Write(binary.BigEndian.AppendUint32(nil, limits.BatchBytes+1)))
	c.expectEnd(t, pb.Code_CODE_TOO_LARGE)

	c = dialFrames(t, s, tenantToken)
	c.send(get(1, "acme"))
	reply := <-held
	backend.revoked.Store(true)
	reply(record([]byte("1")))
	c.expectEnd(t, pb.Code_CODE_UNAUTHENTICATED)

	c = dialFrames(t, s, adminToken)
	c.send(get(1, "acme"))
	reply = <-held
	go shutdown()
	<-s.draining.Done()
	reply(record([]byte("1")))
	if batch, _ := c.receive(); len(batch.GetResponses()) != 1 || batch.Responses[0].GetGet() == nil {
		t.Errorf("a request that was under way at a shutdown got %v", batch)
	}
	c.expectEnd(t, pb.Code_CODE_UNAVAILABLE)
}

func TestAFrameIsChargedAsItArrivesAndNoLonger(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	c, request := dialFrames(t, s, adminToken), get(1, "acme")
	request.GetGet().Key = string(make([]byte, 2<<20))
	frame := frames.Wrap(codec.Encode(&pb.RequestBatch{Requests: []*pb.Request{request}}), false)
	must(c.Write(frame[:1<<20]))
	for s.connections.Known.Held() < 2<<20 {
		time.Sleep(time.Millisecond)
	}
	must(c.Write(frame[1<<20:]))
	c.receive()
	for s.connections.Known.Held() != conn.QuietBytes {
		time.Sleep(time.Millisecond)
	}
}

// Each four bytes of zeros are a ping. The neighbour's read is made while all the flood's connections have more to read.
func TestAFloodOfPingsHoldsBackOnlyItsSender(t *testing.T) {
	for flooder, neighbour := range map[string]string{tenantToken: adminToken, adminToken: tenantToken} {
		s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
		for range 4 * runtime.GOMAXPROCS(0) {
			flood := dialFrames(t, s, flooder)
			go io.Copy(io.Discard, flood)
			go io.Copy(flood, zeros{})
		}
		await(func() bool { return s.gate.Waiting(gate.Serving) > 0 })
		c := dialFrames(t, s, neighbour)
		c.send(get(1, "acme"))
		if batch, refusal := c.receive(); len(batch.GetResponses()) != 1 || batch.Responses[0].GetGet() == nil {
			t.Errorf("the neighbour got %v and %v", batch, refusal)
		}
	}
}

// The flood's connections each send a write after every few pings, and the neighbour sends a run of writes, each in a frame
// of its own. If connections merely took turns, the whole flood would be served between any two of the neighbour's.
func TestAFloodOfPingsWaitsWhileItsNeighbourIsServed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	const flooders, writes = 128, 101
	write := func(key string) []byte {
		commit := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: key}}}
		return frames.Wrap(codec.Encode(&pb.RequestBatch{Requests: []*pb.Request{{Body: &pb.Request_Commit{Commit: commit}}}}), false)
	}
	for flooder, neighbour := range map[string]string{tenantToken: adminToken, adminToken: tenantToken} {
		var flooded atomic.Int64
		between := make(chan int64, writes)
		s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
			if request.GetCommit().Ops[0].Key == "flood" {
				flooded.Add(1)
			} else {
				between <- flooded.Swap(0)
			}
			return record(nil)
		}))
		for range flooders {
			flood := dialFrames(t, s, flooder)
			go io.Copy(io.Discard, flood)
			go flood.Write(slices.Repeat(append(make([]byte, 3*frames.HeaderBytes), write("flood")...), 2000))
		}
		await(func() bool { return s.gate.Waiting(gate.Serving) > flooders/2 && flooded.Load() > 20*flooders })
		must(dialFrames(t, s, neighbour).Write(slices.Repeat(write("neighbour"), writes)))
		var overtaken []int64
		for range writes {
			overtaken = append(overtaken, <-between)
		}
		if slices.Sort(overtaken); overtaken[writes/2] > flooders/16 {
			t.Errorf("the flood of the token %q made %d writes for each of its neighbour's", flooder, overtaken[writes/2])
		}
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

func TestATenantPaysForAFrameThatItCutsShort(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	c := dialFrames(t, s, tenantToken)
	c.send(get(1, "acme"))
	c.receive()
	s.config.Usage.Charge(quota.AccountOf("busy", ""), time.Hour) // so that what its hello cost is forgotten
	must(c.Write(frames.Wrap(make([]byte, limits.BatchBytes), false)[:3<<20]))
	must(0, c.Conn.(*net.TCPConn).CloseWrite())
	c.expectEnd(t, pb.Code_CODE_UNAVAILABLE)
	if !s.config.Usage.Less(quota.AccountOf("another", ""), quota.AccountOf("shop", "")) {
		t.Error("3 MiB were received for nothing, and the tenant's next stream would go as early as anybody's")
	}
}

// pausing is a backend whose answers so far are not all that it has, until a test says so.
type pausing struct {
	*script
	ends chan func()
}

func (p pausing) Soon(f func()) { p.ends <- f }

func TestTheAnswersOfOneRoundLeaveTogether(t *testing.T) {
	backend, held := holding()
	ends := make(chan func(), 3)
	s, _ := start(t, pausing{backend, ends})
	c := dialFrames(t, s, adminToken)
	write := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k", Value: []byte("1")}}}}}
	c.send(slices.Repeat([]*pb.Request{write}, 3)...)
	c.send()
	c.receive() // The ping's answer shows that the batch has been dealt with.
	for range 3 {
		(<-held)(&pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{}}})
		time.Sleep(2 * sendGap)
	}
	(<-ends)()
	if batch, _ := c.receive(); len(batch.GetResponses()) != 3 {
		t.Errorf("the first packet had %d answers of 3", len(batch.GetResponses()))
	}
}

func TestTheGapGrowsWithBusyStreamsAndNotWithBatches(t *testing.T) {
	for _, test := range []struct {
		streams, batches int
		gap              time.Duration
		load             float64
	}{
		{streams: 4, batches: 10_000, gap: unitReadGap},
		{streams: 64, batches: busyBatches, gap: 4 * unitReadGap},
		{streams: 4, batches: busyBatches, load: 0.5, gap: 2 * unitReadGap},
		{streams: 4, batches: busyBatches, load: 1, gap: 4 * unitReadGap},
		{streams: 1000, batches: busyBatches, gap: longestGap},
		{streams: 1000, batches: busyBatches - 1, gap: unitReadGap / 2},
	} {
		c, streams := newActiveStreams(unitReadGap), make([]periodCount, test.streams)
		c.slack = func() (int, float64) { return 2, 2 * (1 - test.load) }
		for period := range 2 {
			for i := range test.streams * test.batches {
				c.noteBatch(&streams[i%test.streams], machine.Instant(period)*machine.Instant(activeStreamsPeriod))
			}
		}
		if c.asked() != test.gap {
			t.Errorf("%d streams of %d batches are asked for %v, and not %v", test.streams, test.batches, c.asked(), test.gap)
		}
		soon, later := c.fillMachine(machine.Instant(time.Second)), c.fillMachine(machine.Instant(2*time.Second))
		if soon != (test.load == 1) || later {
			t.Errorf("at a load of %v the machine counts as full: %t, and after a silence: %t", test.load, soon, later)
		}
	}
}

func TestAQuotaAccountsUnfinishedFramesWaitTheirTurn(t *testing.T) {
	for hoarder, neighbour := range map[string]string{tenantToken: adminToken, adminToken: tenantToken} {
		s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
		frame := frames.Wrap(make([]byte, limits.BatchBytes), false)
		for range 2 * s.connections.Known.Limit / limits.BatchBytes {
			go dialFrames(t, s, hoarder).Write(frame[:len(frame)-9])
		}
		for s.connections.Known.Held() < limits.BatchBytes {
			time.Sleep(time.Millisecond)
		}
		c, request := dialFrames(t, s, neighbour), get(1, "acme")
		request.GetGet().Key = string(make([]byte, 2*smallFrameBytes))
		c.send(request)
		if batch, refusal := c.receive(); len(batch.GetResponses()) != 1 {
			t.Errorf("the neighbour's large frame got %v and %v", batch, refusal)
		}
		time.Sleep(500 * time.Millisecond)
		if evicted := s.connections.Evicted(); evicted > 0 {
			t.Errorf("the node read so much from the token %q that it had to close %d connections", hoarder, evicted)
		}
	}
}

func TestAGoClientThatNeverShowsATokenIsClosed(t *testing.T) {
	t.Parallel()
	s, _ := start(t, &script{})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeGRPCOn(listener)
	caller := must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	must(io.WriteString(caller, frames.Preface))
	must(0, caller.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, caller); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection was left open")
	}
}
