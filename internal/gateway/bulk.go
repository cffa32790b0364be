package gateway

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A message of bulkBytes holds up the small ones behind it on a connection.
	bulkBytes = 128 << 10
	// For bulkTime after such an answer, more of them are expected.
	bulkTime = time.Second
)

// bulk chooses the requests that go over the gateway's second set of connections.
//
// A connection carries its bytes in order, and the kernel buffers megabytes of them. So while one tenant read pages of
// 4 MiB, every other caller's small put would wait behind several. The size of an answer is not known beforehand,
// so it is guessed from the last ones that the same token got for the same tenant.
type bulk struct {
	seed    maphash.Seed
	started time.Time
	// until is by the hash of a token and a tenant. Two that collide only share the slower connections for a while.
	until [1 << 14]atomic.Int64
}

func newBulk() *bulk { return &bulk{seed: maphash.MakeSeed(), started: time.Now()} }

func (b *bulk) payerOf(from *caller, request *pb.Request) *atomic.Int64 {
	return &b.until[maphash.Comparable(b.seed, [2]string{from.token, request.Tenant()})%uint64(len(b.until))]
}

func (b *bulk) expected(payer *atomic.Int64, request *pb.Request) bool {
	if request.Writes() {
		return request.SizeVT() >= bulkBytes
	}
	until := payer.Load()
	return request.GetList().GetLimit() > limits.DefaultPageItems || until != 0 && time.Since(b.started) < time.Duration(until)
}

func (b *bulk) observe(payer *atomic.Int64, response *pb.Response) {
	if response.SizeVT() >= bulkBytes {
		payer.Store(int64(time.Since(b.started) + bulkTime))
	}
}
