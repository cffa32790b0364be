package gateway

import (
	"context"
	"hash/maphash"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A message of bulkBytes holds up the small ones behind it on a connection.
	bulkBytes = 128 << 10
	// So do the small requests of a flow that has more than bulkRequests under way.
	bulkRequests = 1024
	// For bulkTime after a large answer, more of them are expected.
	bulkTime = time.Second
)

// bulk chooses the requests that go over the gateway's second set of connections.
//
// A connection carries its bytes in order, and the kernel buffers megabytes of them. So while one tenant read pages of
// 4 MiB, every other caller's small put would wait behind several, and likewise behind a flood of small requests. The
// size of an answer is not known beforehand, so it is guessed from the last ones that the same token got for the same
// tenant.
type bulk struct {
	seed    maphash.Seed
	started time.Time
	// flows is by the hash of a token and a tenant. Two that collide only share the slower connections for a while.
	flows [1 << 14]flow
}

// flow is the requests of one token for one tenant.
type flow struct {
	underWay  atomic.Int64
	bulkUntil atomic.Int64
}

func newBulk() *bulk { return &bulk{seed: maphash.MakeSeed(), started: time.Now()} }

// begin counts a request until end is called, and reports whether it is bulk.
func (b *bulk) begin(from *caller, request *pb.Request) (*flow, bool) {
	f := &b.flows[maphash.Comparable(b.seed, [2]string{from.token, request.Tenant()})%uint64(len(b.flows))]
	switch until := f.bulkUntil.Load(); {
	case f.underWay.Add(1) > bulkRequests:
		return f, true
	case request.Writes():
		return f, request.SizeVT() >= bulkBytes
	default:
		return f, request.RecordsAsked() > limits.DefaultPageItems ||
			until != 0 && time.Since(b.started) < time.Duration(until)
	}
}

func (b *bulk) end(f *flow, response *pb.Response) {
	f.underWay.Add(-1)
	if response.SizeVT() >= bulkBytes {
		f.bulkUntil.Store(int64(time.Since(b.started) + bulkTime))
	}
}

// yielding returns connections that go to the back of Go's queue at each read. Answers are received outside any turn,
// and a connection that always has more of them would keep its thread for 10 ms at a time, while a caller's turn takes
// a hundredth of that.
func yielding(dial dialer) dialer {
	return func(ctx context.Context, to pb.Region, address string) (net.Conn, error) {
		conn, err := dial(ctx, to, address)
		if err != nil {
			return nil, err
		}
		return yieldingConn{conn}, nil
	}
}

type yieldingConn struct{ net.Conn }

func (c yieldingConn) Read(p []byte) (int, error) {
	runtime.Gosched()
	return c.Conn.Read(p)
}
