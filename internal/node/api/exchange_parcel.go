package api

import (
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/system/clock"
)

// parcel is a message on its way out. A ResponseBatch is encoded as its answers come, while their bytes
// are still in the processor's cache, and so that the backend may use their memory again.
type parcel struct {
	memory  *[]byte
	encoded []byte // in that memory, behind room for a frame's header
	body    []byte // encoded without that room
	answers int
	changes int // how many of those are to changes
	// held is what the answers' quota accounts are charged in heldIn, until the parcel is handed over.
	held   []quota.Holding
	heldIn *quota.Memory
	// heldElsewhere has what the answers hold in any other memory, and not their responses.
	heldElsewhere []answer
	// unpaid is what the connection is charged: at first for the answers that are not in held, and then for it all.
	unpaid int
	// uncharged is how much of those answers is yet to be charged for, which is done a few at a time.
	uncharged int
	to        holder
}

// holder is a connection, or one of its calls.
type holder interface{ Hold(bytes int) }

var spareParcels = sync.Pool{New: func() any { return new(parcel) }}

func newParcel(to *conn.Connection) *parcel {
	p := spareParcels.Get().(*parcel)
	p.to, p.memory = to, takeBuffer(smallAnswer)
	p.encoded = (*p.memory)[:frames.HeaderBytes]
	return p
}

// The fields of a ResponseBatch.
const (
	responsesField = 1
	readGapField   = 2
	behindField    = 3
	clockField     = 4
	regionField    = 5
	writeGapField  = 6
	busyField      = 7
	clusterField   = 8
	levelField     = 9
	gatewayField   = 10
	noNodesField   = 11
	tracesField    = 20
)

func (p *parcel) advise(readGap, writeGap time.Duration, behind []uint32) *parcel {
	p.addNumber(readGapField, uint64(readGap.Microseconds()))
	p.addNumber(writeGapField, uint64(writeGap.Microseconds()))
	p.encoded = protowire.AppendFixed64(protowire.AppendTag(p.encoded, clockField, protowire.Fixed64Type), uint64(clock.Now()))
	for _, shard := range behind {
		p.addNumber(behindField, uint64(shard))
	}
	return p
}

func (p *parcel) from(server *Config) *parcel {
	p.addNumber(regionField, uint64(server.Region))
	p.addNumber(levelField, uint64(release.Newest))
	p.addNumber(tracesField, 1)
	if server.Upstream != nil {
		p.addNumber(gatewayField, 1)
	}
	if server.Cluster != nil {
		p.encoded = protowire.AppendTag(p.encoded, clusterField, protowire.BytesType)
		p.encoded = protowire.AppendString(p.encoded, server.Cluster())
	}
	return p
}

func (p *parcel) addNumber(field protowire.Number, number uint64) {
	p.encoded = protowire.AppendTag(p.encoded, field, protowire.VarintType)
	p.encoded = protowire.AppendVarint(p.encoded, number)
}

// grow makes room for so many more bytes.
func (p *parcel) grow(bytes int) {
	if needed := len(p.encoded) + bytes; needed > cap(p.encoded) {
		outgrown := p.memory
		p.memory = takeBuffer(needed)
		p.encoded = append((*p.memory)[:0], p.encoded...)
		returnBuffer(outgrown)
	}
}

func (p *parcel) add(a answer) {
	p.grow(protowire.SizeTag(responsesField) + protowire.SizeBytes(a.size))
	p.encoded = protowire.AppendVarint(protowire.AppendTag(p.encoded, responsesField, protowire.BytesType), uint64(a.size))
	p.encode(a.Response, a.size)
	p.answers++
	if a.toWrite {
		p.changes++
	}
	switch {
	case a.held.Bytes > 0 && (p.heldIn == nil || p.heldIn == a.memory):
		p.held = append(p.held, a.held)
		p.heldIn = a.memory
	case a.held.Bytes > 0:
		p.heldElsewhere = append(p.heldElsewhere, answer{held: a.held, memory: a.memory})
	default:
		a.release()
		p.uncharged += a.size
		if p.uncharged >= smallAnswer {
			p.charge(p.uncharged)
			p.uncharged = 0
		}
	}
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (p *parcel) encode(m encodable, size int) {
	p.grow(size)
	p.encoded = p.encoded[:len(p.encoded)+size]
	_, _ = m.MarshalToSizedBufferVT(p.encoded) // It writes backward from the end, and cannot fail.
}

func (p *parcel) charge(bytes int) {
	p.unpaid += bytes
	p.to.Hold(bytes)
}

// handOver readies the parcel for its wire, which calls Put once it is sent, or never if the connection closes
// first. So from here on the connection is charged for it, and not its quota accounts.
func (p *parcel) handOver() *parcel {
	p.charge(cap(p.encoded))
	if p.heldIn != nil {
		p.heldIn.Release(p.held...)
	}
	for _, a := range p.heldElsewhere {
		a.release()
	}
	return p
}

// buffer returns the message for gRPC, which has a header of its own. gRPC does not call Put if the call ends first, so the charge moves to the call.
func (p *parcel) buffer(call *grpcCall) mem.Buffer {
	p.to.Hold(-p.unpaid)
	p.to = call
	p.to.Hold(p.unpaid)
	p.body = p.encoded[frames.HeaderBytes:]
	return mem.NewBuffer(&p.body, p)
}

// Put is part of mem.BufferPool.
func (p *parcel) Put(*[]byte) {
	p.to.Hold(-p.unpaid)
	returnBuffer(p.memory)
	*p = parcel{held: p.held[:0]}
	spareParcels.Put(p)
}

// Get is part of mem.BufferPool, and is not used for a buffer that was given to mem.NewBuffer.
func (*parcel) Get(length int) *[]byte { return new(make([]byte, length)) }
