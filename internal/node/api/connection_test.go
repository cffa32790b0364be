package api

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestDataIsCountedHoweverItsFramesArrive(t *testing.T) {
	wire := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(wire, nil)
	_ = framer.WriteSettings()
	_ = framer.WriteData(1, false, make([]byte, 1000))
	_ = framer.WriteData(1, false, nil)
	_ = framer.WriteData(1, false, make([]byte, 7))
	_ = framer.WritePing(false, [8]byte{})
	_ = framer.WriteData(3, true, make([]byte, 70_000))
	for size := 1; size < 100; size++ {
		c, data, crumbs := &grpcConnection{toSkip: len(http2.ClientPreface)}, 0, 0
		for piece := range slices.Chunk(wire.Bytes(), size) {
			more, moreCrumbs := c.dataIn(piece)
			data, crumbs = data+more, crumbs+moreCrumbs
		}
		if data != 71_007 || crumbs != 1 {
			t.Errorf("in pieces of %d, %d bytes and %d crumbs were counted", size, data, crumbs)
		}
	}
}

// A count that crept up would in the end have a healthy connection closed.
func TestABusyConnectionEndsUpHoldingNothing(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record(make([]byte, 100_000)) }))
	homeport, ctx := pb.NewHomeportClient(dial(t, s)), bearing(t, tenantToken)
	stream := must(homeport.Exchange(ctx))
	for range 100 {
		must(homeport.Get(ctx, &pb.GetRequest{Tenant: "acme", Key: "k"}))
		for _, requests := range [][]*pb.Request{{get(1, "acme")}, {get(2, "rival")}, nil} {
			_ = stream.Send(&pb.RequestBatch{Requests: requests})
			must(stream.Recv())
		}
	}
	await(func() bool {
		return s.connections.held.Load() == grpcConnectionBytes+grpcCallBytes && s.memory.Held() == 0
	})
}

func TestTheCredentialThatHoldsMostLosesConnections(t *testing.T) {
	table := newConnections(8 << 20)
	socket := must(net.Listen("tcp", "127.0.0.1:0"))
	defer socket.Close()
	accept := func(user string, held int) *connection {
		caller := must(net.Dial("tcp", socket.Addr().String()))
		t.Cleanup(func() { caller.Close() })
		c := must(table.listen(socket, 1<<10).Accept()).(*connection)
		c.usedBy(user)
		c.hold(held)
		return c
	}
	operator, importer, firstOfMany := accept("operator", 0), accept("importer", 2<<20), accept("hog", 256<<10)
	for range 40 {
		accept("hog", 256<<10)
	}
	if operator.closed || importer.closed || !firstOfMany.closed || table.held.Load() > table.limit {
		t.Errorf("closed: the operator's %v, the importer's %v, the hog's %v; %d bytes are held", operator.closed, importer.closed, firstOfMany.closed, table.held.Load())
	}
}

func TestStrangersFromOneAddressDoNotCrowdOutOneFromAnother(t *testing.T) {
	table := newConnections(8 << 20)
	open := func(address string) *connection {
		near, _ := net.Pipe()
		table.opened++
		c := &connection{Conn: near, table: table, number: table.opened, address: netip.MustParseAddr(address)}
		table.all[c] = struct{}{}
		c.hold(grpcConnectionBytes)
		return c
	}
	slowOperator, firstOfMany := open("192.0.2.1"), open("192.0.2.2")
	for range 100 {
		open("192.0.2.2")
	}
	if slowOperator.closed || !firstOfMany.closed {
		t.Errorf("closed: the operator's %v, the flood's first %v", slowOperator.closed, firstOfMany.closed)
	}
}

func TestAMessageHalfSentIsChargedWhateverTheSizeOfItsFrames(t *testing.T) {
	const sent, unrelatedBytes = 500_000, 256 << 10
	for _, frameBytes := range []int{4, crumbBytes, 1025, 4097} {
		s, _ := start(t, &script{})
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go s.ServeGRPCOn(listener)
		caller := must(net.Dial("tcp", listener.Addr().String()))
		defer caller.Close()
		framer := beginCommit(caller)
		await(func() bool { return s.connections.held.Load() == grpcConnectionBytes+grpcCallBytes })
		before := liveBytes()
		for piece := range slices.Chunk(append(binary.BigEndian.AppendUint32([]byte{0}, 2*sent), make([]byte, sent)...), frameBytes) {
			must(0, framer.WriteData(1, false, piece))
		}
		must(0, framer.WritePing(false, [8]byte{}))
		for must(framer.ReadFrame()).Header().Type != http2.FramePing {
		}
		if took, charged := liveBytes()-before, s.connections.held.Load(); took > charged*3/2+unrelatedBytes {
			t.Errorf("in frames of %d it took %d bytes, and was charged for %d", frameBytes, took, charged)
		}
	}
}

// beginCommit sends the headers of a call on stream 1.
func beginCommit(conn net.Conn) *http2.Framer {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", pb.Homeport_Commit_FullMethodName},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + tenantToken}, {"host", "h"}} {
		must(0, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	must(conn.Write([]byte(http2.ClientPreface)))
	framer := http2.NewFramer(conn, conn)
	must(0, framer.WriteSettings())
	must(0, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
	return framer
}

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A flood goes on growing while the table chooses whom to close, and those who grew wait for their own turn at it.
func TestNoBystanderIsClosedForWhatAFloodTookDuringAnEviction(t *testing.T) {
	table := newConnections(8 << 20)
	open := func(user string) *connection {
		near, _ := net.Pipe()
		c := &connection{Conn: near, table: table, user: user}
		table.all[c] = struct{}{}
		c.hold(httpConnectionBytes)
		return c
	}
	operator, hog := open("operator"), open("hog")
	var evicting sync.WaitGroup
	operator.mu.Lock()
	evicting.Go(func() { hog.hold(8 << 20) })
	await(func() bool {
		stacks := make([]byte, 1<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*connections).users"))
	})
	table.held.Add(8 << 20)
	operator.mu.Unlock()
	evicting.Wait()
	if operator.closed || !hog.closed {
		t.Errorf("closed: the operator's %v, the hog's %v", operator.closed, hog.closed)
	}
}
