package frames

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
)

// FuzzRead demands that the frames of a stream, wrapped again, are its bytes, and that room is made only as they arrive.
func FuzzRead(f *testing.F) {
	f.Add(append(Wrap([]byte("batch"), false), Wrap(nil, true)...))
	f.Add([]byte("\x00\x0f\xff\xffshort"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		from := iotest.HalfReader(bytes.NewReader(sent))
		var frame []byte
		for rest := sent; ; {
			isError, err := Read(from, &frame, 1<<20)
			if cap(frame) > 4*(len(sent)+firstRoom) {
				t.Fatalf("%d bytes took %d of room", len(sent), cap(frame))
			}
			if errors.Is(err, io.EOF) != (len(rest) == 0) {
				t.Fatalf("with %x left: %v", rest, err)
			}
			if err != nil {
				return
			}
			var isNext bool
			if rest, isNext = bytes.CutPrefix(rest, Wrap(frame, isError)); !isNext {
				t.Fatalf("%x was read as %x", rest, frame)
			}
		}
	})
}
