package process

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// frame is a message on the wire: a byte of topic, four of length (big-endian), and the body.
type frame struct {
	topic machine.Topic
	body  []byte
	// borrowed says that the body lasts only until its sender's call returns. Most frames have left by then.
	borrowed bool
}

// kept returns the frame with a body that lasts.
func (f frame) kept() frame {
	if f.borrowed {
		return frame{topic: f.topic, body: bytes.Clone(f.body)}
	}
	return f
}

const frameHeaderBytes = 5

// weight is the memory that a frame holds while it is queued, so that empty ones are bounded too.
func (f frame) weight() int { return len(f.body) + 64 }

// writeFrame leaves any error for Flush to return.
func writeFrame(w *bufio.Writer, f frame) {
	header := append(w.AvailableBuffer(), byte(f.topic))
	_, _ = w.Write(binary.BigEndian.AppendUint32(header, uint32(len(f.body))))
	_, _ = w.Write(f.body)
}

// readFrame calls arriving for each of the notices that precede the frame.
func readFrame(r *bufio.Reader, arriving func()) (frame, error) {
	header, err := r.Peek(frameHeaderBytes)
	if err != nil {
		return frame{}, err
	}
	topic, length := machine.Topic(header[0]), binary.BigEndian.Uint32(header[1:])
	if length > limits.MessageBytes {
		return frame{}, refusef("a message of %d bytes is over the limit of %d", length, limits.MessageBytes)
	}
	_, _ = r.Discard(frameHeaderBytes)
	f := frame{topic: topic, body: make([]byte, length)}
	rest := f.body
	for range topic.Notices(len(f.body)) {
		if _, err := io.ReadFull(r, rest[:machine.ArrivingBytes]); err != nil {
			return frame{}, err
		}
		rest = rest[machine.ArrivingBytes:]
		arriving()
	}
	_, err = io.ReadFull(r, rest)
	return f, err
}
