package api

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/net/http2"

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
