// Package codec turns messages into bytes, for disks, peers and gRPC. They are ordinary protobuf,
// encoded by generated code instead of reflection.
package codec

import "slices"

// Message is a generated message.
type Message interface{ MarshalVT() ([]byte, error) }

// Encode returns a message's bytes. Generated code fails only on what our messages do not have,
// such as a required field, so there is no error for callers to handle.
func Encode(m Message) []byte {
	b, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return b
}

// SizedMessage is a generated message, as Append needs it.
type SizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Append is Encode into the caller's memory, if that has room.
func Append(b []byte, m SizedMessage) []byte {
	start, size := len(b), m.SizeVT()
	b = slices.Grow(b, size)[:start+size]
	_, err := m.MarshalToSizedBufferVT(b[start:])
	if err != nil {
		panic(err)
	}
	return b
}
