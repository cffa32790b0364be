package api

import (
	"slices"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// parcel is a ResponseBatch that is encoded as its answers come, while their bytes are still in the
// processor's cache, and so that the backend may use their memory again.
type parcel struct {
	encoded *[]byte
	answers int
	size    int // as the answers were counted
}

const responsesField = 1 // of a ResponseBatch

func newParcel() parcel { return parcel{encoded: parcelBuffers.Get(0)} }

func (p *parcel) add(response *pb.Response, counted int) {
	size := response.SizeVT()
	b := protowire.AppendVarint(protowire.AppendTag(*p.encoded, responsesField, protowire.BytesType), uint64(size))
	b = slices.Grow(b, size)[:len(b)+size]
	_, _ = response.MarshalToSizedBufferVT(b) // It writes backward from the end, and cannot fail.
	*p.encoded, p.answers, p.size = b, p.answers+1, p.size+counted
}

// buffer hands the bytes over to gRPC, which puts them back once they are sent.
func (p *parcel) buffer() mem.Buffer { return mem.NewBuffer(p.encoded, &parcelBuffers) }

// bufferPool is a mem.BufferPool that, unlike gRPC's, does not clear what will be overwritten.
type bufferPool struct{ free sync.Pool }

var parcelBuffers bufferPool

func (p *bufferPool) Get(length int) *[]byte {
	b, ok := p.free.Get().(*[]byte)
	if !ok {
		b = new(make([]byte, 0, smallAnswer))
	}
	*b = slices.Grow((*b)[:0], length)[:length]
	return b
}

func (p *bufferPool) Put(b *[]byte) {
	if cap(*b) <= socketBufferBytes {
		p.free.Put(b)
	}
}
