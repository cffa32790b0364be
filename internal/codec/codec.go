// Package codec turns messages into bytes, for disks, peers and gRPC. They are ordinary protobuf,
// encoded by generated code instead of reflection.
package codec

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
