package codec

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Frame is a message in its encoded form. The codec passes it through, and owns one that is sent.
type Frame []byte

// Proto is a gRPC codec. Messages without generated methods, such as those of gRPC's reflection
// service, take the usual path.
type Proto struct{}

// Name is that of the standard codec, since the bytes are the same.
func (Proto) Name() string { return "proto" }

// Marshal encodes a message, unless it is a Frame or a mem.Buffer.
func (Proto) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case mem.Buffer:
		return mem.BufferSlice{m}, nil
	case Frame:
		return mem.BufferSlice{mem.SliceBuffer(m)}, nil
	case interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	}:
		pool := mem.DefaultBufferPool()
		data := pool.Get(m.SizeVT())
		if _, err := m.MarshalToSizedBufferVT(*data); err != nil {
			return nil, err
		}
		return mem.BufferSlice{mem.NewBuffer(data, pool)}, nil
	case proto.Message:
		data, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return nil, fmt.Errorf("%T is not a protobuf message", v)
}

// Unmarshal decodes a message. A *Frame is overwritten in place where it has room.
func (Proto) Unmarshal(data mem.BufferSlice, v any) error {
	if frame, ok := v.(*Frame); ok {
		*frame = slices.Grow((*frame)[:0], data.Len())
		for _, piece := range data {
			*frame = append(*frame, piece.ReadOnlyData()...)
		}
		return nil
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	switch m := v.(type) {
	case interface{ UnmarshalVT([]byte) error }:
		return m.UnmarshalVT(whole.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(whole.ReadOnlyData(), m)
	}
	return fmt.Errorf("%T is not a protobuf message", v)
}
