// Package frames is the protocol between the Go client and a node: the batches of an Exchange on a connection of
// their own, with no HTTP/2 around them. That lets one goroutine read a batch, serve it and write its answers.
//
// A client sends the preface, and then a frame with its Authorization header. Every later frame, either way, is a
// batch. A node's last frame may be an Error instead, which says why the stream ends.
//
// A gateway sends the word Gateway in place of that header, and each of its requests has its own caller's token.
package frames

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// Protocol is the protocol's name in a TLS handshake.
	Protocol = "homeport/1"
	// Preface begins a connection. It differs from HTTP/2's in the first byte.
	Preface = Protocol + "\n"
	// Gateway opens a stream that many callers share. A token that the gateway has seen accepted may follow it, after a space.
	Gateway = "Gateway"
	// AllAnswered is the detail of a last frame which says that every request that the node took has been answered. No other
	// request of the stream will ever be applied. Clients compare these words, so they must not change.
	AllAnswered = "this node is stopping, and did not take the request; try another"
	// SmallBytes is the most that a frame of such a stream may take before the stream has carried a valid token.
	SmallBytes = 64 << 10
	// HeaderBytes precede each frame. They are its length, big-endian, with the top bit set for an Error.
	HeaderBytes = 4

	errorBit = 1 << 31
	// firstRoom is made for a frame before any of it has come. Nobody is charged for it.
	firstRoom = 4 << 10
)

// Seal fills in the header of a frame that was built behind HeaderBytes of room.
func Seal(frame []byte, isError bool) []byte {
	header := uint32(len(frame) - HeaderBytes)
	if isError {
		header |= errorBit
	}
	binary.BigEndian.PutUint32(frame, header)
	return frame
}

// Wrap returns a frame with a copy of a message in it.
func Wrap(message []byte, isError bool) []byte {
	return Seal(append(make([]byte, HeaderBytes, HeaderBytes+len(message)), message...), isError)
}

// Length returns the length that a frame's header announces.
func Length(header []byte) int { return int(binary.BigEndian.Uint32(header) &^ errorBit) }

// TooLongError is returned for a frame that is longer than its reader allows.
type TooLongError struct{ Most int }

func (e TooLongError) Error() string { return fmt.Sprintf("a frame may take %d bytes", e.Most) }

// Read replaces f with the next frame, in place if it has room. It makes more room only as the bytes arrive, so a
// sender who announces 8 MiB and sends none holds next to nothing. It returns io.EOF only between frames.
func Read(from io.Reader, f *[]byte, most int) (isError bool, err error) {
	*f = slices.Grow((*f)[:0], HeaderBytes)
	if _, err := io.ReadFull(from, (*f)[:HeaderBytes]); err != nil {
		return false, err
	}
	header := binary.BigEndian.Uint32((*f)[:HeaderBytes])
	size := int(header &^ errorBit)
	if size > most {
		return false, TooLongError{most}
	}
	for have := 0; have < size; have = len(*f) {
		more := min(size-have, max(have, firstRoom))
		*f = slices.Grow(*f, more)[:have+more]
		if _, err := io.ReadFull(from, (*f)[have:]); errors.Is(err, io.EOF) {
			return false, io.ErrUnexpectedEOF
		} else if err != nil {
			return false, err
		}
	}
	return header&errorBit != 0, nil
}
