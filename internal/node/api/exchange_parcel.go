package api

import (
	"slices"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/quota"
)

// parcel is a gRPC message on its way out. A ResponseBatch is encoded as its answers come, while their bytes
// are still in the processor's cache, and so that the backend may use their memory again.
type parcel struct {
	encoded []byte
	answers int
	// held is what the answers' payers are charged, until gRPC is given the parcel.
	held []quota.Holding
	// unpaid is what the connection is charged: at first for refusals, which have no payer, and then for it all.
	unpaid int
	to     *connection
}

var spareParcels = sync.Pool{New: func() any { return &parcel{encoded: make([]byte, 0, smallAnswer)} }}

func newParcel(to *connection) *parcel {
	p := spareParcels.Get().(*parcel)
	p.to = to
	return p
}

const responsesField = 1 // of a ResponseBatch

func (p *parcel) add(a answer) {
	p.encoded = protowire.AppendVarint(protowire.AppendTag(p.encoded, responsesField, protowire.BytesType), uint64(a.size))
	p.encode(a.Response, a.size)
	p.answers++
	if a.held.Bytes > 0 {
		p.held = append(p.held, a.held)
	} else {
		p.charge(a.size)
	}
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (p *parcel) encode(m message, size int) {
	p.encoded = slices.Grow(p.encoded, size)[:len(p.encoded)+size]
	_, _ = m.MarshalToSizedBufferVT(p.encoded) // It writes backward from the end, and cannot fail.
}

func (p *parcel) charge(bytes int) {
	p.unpaid += bytes
	p.to.hold(bytes)
}

// handOver returns the bytes for gRPC, which calls Put once they are sent, or never if the connection closes
// first. So from here on the connection is charged for them, and not their payers.
func (p *parcel) handOver(memory *quota.Memory) mem.Buffer {
	p.charge(cap(p.encoded))
	memory.Release(p.held...)
	return mem.NewBuffer(&p.encoded, p)
}

// Put is part of mem.BufferPool.
func (p *parcel) Put(*[]byte) {
	p.to.hold(-p.unpaid)
	if cap(p.encoded) <= socketBufferBytes {
		*p = parcel{encoded: p.encoded[:0], held: p.held[:0]}
		spareParcels.Put(p)
	}
}

// Get is part of mem.BufferPool, and is not used for a buffer that was given to mem.NewBuffer.
func (*parcel) Get(length int) *[]byte { return new(make([]byte, length)) }
