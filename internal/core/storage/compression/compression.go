// Package compression compresses documents one at a time.
//
// A document is packed once, by the leader that accepts it. The Raft log, the link, both logs, the
// records, unsaved changes and the cache then all hold the packed bytes, no compaction compresses them
// again, and a read unpacks only what it returns.
//
// A few hundred bytes of JSON repeat nothing of their own; what they repeat is each other. So small
// documents are coded with a Dictionary that was trained on their like, and large ones with zstd.
//
// Invariants:
//   - Unpack returns exactly the bytes that were packed, whatever they were, with any dictionary.
//   - A dictionary never changes, and is named by the hash of its bytes.
//   - A JSON document is also its own packed form, since none starts with one of our markers.
package compression

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/limits"
)

// The first byte of a packed document, unless it is plain. Its length follows, as a varint.
const (
	markVerbatim   = 0 // then the document, which begins with a marker itself
	markDictionary = 1 // then the dictionary's ID, and the codes
	markZstd       = 2 // then a frame
)

// LargeBytes is the size from which a document is packed without a dictionary.
const LargeBytes = 4 << 10

// ErrMalformed is returned for bytes that this package did not write.
var ErrMalformed = errors.New("a packed document or a dictionary is malformed")

// encoders is how many large documents can be packed at once. Each keeps a few megabytes once it has been used.
const encoders = 4

// Neither constructor can fail with these options.
var (
	zstdEncoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(encoders), zstd.WithWindowSize(limits.RecordBytes))
		return e
	})
	zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
		return d
	})
)

// Pack returns a document's packed form, which may be the document itself. d may be nil.
func Pack(d *Dictionary, document []byte) []byte {
	start := func(mark byte) []byte {
		return binary.AppendUvarint(append(make([]byte, 0, 16+len(document)/2), mark), uint64(len(document)))
	}
	var packed []byte
	switch {
	case len(document) == 0:
	case len(document) >= LargeBytes:
		packed = zstdEncoder().EncodeAll(document, start(markZstd))
	case d != nil:
		packed = d.encode(binary.BigEndian.AppendUint32(start(markDictionary), uint32(d.id)), document)
	}
	switch {
	case packed != nil && len(packed) < len(document):
		return packed
	case isPlain(document):
		return document
	default:
		return append(start(markVerbatim), document...)
	}
}

func isPlain(packed []byte) bool { return len(packed) == 0 || packed[0] > markZstd }

// split returns the length of the document, and what follows it in a packed form that is not plain.
func split(packed []byte) (size int, body []byte) {
	n, width := binary.Uvarint(packed[1:])
	if width <= 0 || n > limits.RecordBytes {
		return 0, nil
	}
	return int(n), packed[1+width:]
}

// Size returns the length of the document.
func Size(packed []byte) int {
	if isPlain(packed) {
		return len(packed)
	}
	size, _ := split(packed)
	return size
}

// Needs returns the dictionary that a document was packed with, or zero if there is none.
func Needs(packed []byte) ID {
	if len(packed) > 0 && packed[0] == markDictionary {
		if _, body := split(packed); len(body) >= 4 {
			return ID(binary.BigEndian.Uint32(body))
		}
	}
	return 0
}

// Unpack appends the document to a buffer, which may be nil. d is the dictionary that it Needs, or nil.
func Unpack(to []byte, d *Dictionary, packed []byte) ([]byte, error) {
	if isPlain(packed) {
		return append(to, packed...), nil
	}
	var longer []byte
	var err error
	size, body := split(packed)
	switch {
	case packed[0] == markVerbatim:
		longer = append(to, body...)
	case packed[0] == markZstd:
		longer, err = zstdDecoder().DecodeAll(body, slices.Grow(to, size)[:len(to):len(to)+size])
	case d != nil && d.id == Needs(packed):
		longer = d.decode(to, body[4:], size)
	}
	if err != nil || size == 0 || len(longer) != len(to)+size {
		return to, ErrMalformed
	}
	return longer, nil
}
