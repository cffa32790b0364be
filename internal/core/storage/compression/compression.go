// Package compression compresses documents one at a time.
//
// A document is compressed once, by the leader that accepts it. The Raft log, the link, both logs, the
// records, unsaved changes and the cache then all hold the compressed bytes, no compaction compresses them
// again, and a read decompresses only what it returns.
//
// Large documents are compressed with zstd, each by itself. Small ones are coded with a Dictionary that was trained on
// their own tenant's documents, or stay plain. So what a document becomes depends on no other tenant.
//
// Invariants:
//   - Decompress returns exactly the bytes that were compressed, whatever they were, with any dictionary.
//   - A dictionary never changes. Nothing in a tenant's dictionary decides its name.
//   - A JSON document is also its own compressed form, since none starts with one of our markers.
package compression

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/limits"
)

// The first byte of a compressed document, unless it is plain. Its length follows, as a varint.
const (
	tagVerbatim = 0 // then the document, which begins with a marker itself
	tagZstd     = 2 // then a frame
	tagTenant   = 3 // then the ID of a tenant's dictionary, and the code
)

// LargeBytes is the size from which a document is compressed by itself.
const LargeBytes = 4 << 10

// ErrMalformed is returned for bytes that this package did not write.
var ErrMalformed = errors.New("a packed document or a dictionary is malformed")

// encoders is how many large documents can be compressed at once. Each keeps a few megabytes once it has been used.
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

// Compress returns a document's compressed form, which may be the document itself. d may be nil.
func Compress(d *Dictionary, document []byte) []byte { return CompressIn(nil, d, document) }

// CompressIn is Compress in the caller's memory, if that has room.
func CompressIn(room []byte, d *Dictionary, document []byte) []byte {
	start := func(tag byte) []byte {
		return binary.AppendUvarint(append(slices.Grow(room[:0], 16+len(document)/2), tag), uint64(len(document)))
	}
	var compressed []byte
	switch {
	case len(document) == 0:
	case len(document) >= LargeBytes:
		compressed = zstdEncoder().EncodeAll(document, start(tagZstd))
	case d != nil:
		compressed = d.table.Encode(d.id.appendTo(start(tagTenant)), document)
		if !worthADictionary(len(compressed), len(document)) {
			compressed = nil
		}
	}
	switch {
	case compressed != nil && len(compressed) < len(document):
		return compressed
	case IsPlain(document):
		return document
	default:
		return append(start(tagVerbatim), document...)
	}
}

// IsPlain reports whether some bytes are a document that is its own compressed form.
func IsPlain(compressed []byte) bool { return len(compressed) == 0 || compressed[0] > tagTenant }

// worthADictionary reports whether so much is saved that it is worth depending on one.
func worthADictionary(compressedBytes, plainBytes int) bool { return 5*compressedBytes <= 4*plainBytes }

// split returns the length of the document, and what follows it in a compressed form that is not plain.
func split(compressed []byte) (size int, body []byte) {
	n, width := binary.Uvarint(compressed[1:])
	if width <= 0 || n > limits.RecordBytes {
		return 0, nil
	}
	return int(n), compressed[1+width:]
}

// Size returns the length of the document.
func Size(compressed []byte) int {
	if IsPlain(compressed) {
		return len(compressed)
	}
	size, _ := split(compressed)
	return size
}

// Needs returns the dictionary that a document was compressed with, or zero if there is none.
func Needs(compressed []byte) ID {
	if len(compressed) == 0 || compressed[0] != tagTenant {
		return 0
	}
	_, body := split(compressed)
	return readID(body)
}

// Decompress appends the document to a buffer, which may be nil. d is the dictionary that it Needs, or nil.
func Decompress(to []byte, d *Dictionary, compressed []byte) ([]byte, error) {
	if IsPlain(compressed) {
		return append(to, compressed...), nil
	}
	var longer []byte
	var err error
	size, body := split(compressed)
	switch {
	case compressed[0] == tagVerbatim:
		longer = append(to, body...)
	case compressed[0] == tagZstd:
		longer, err = zstdDecoder().DecodeAll(body, slices.Grow(to, size)[:len(to):len(to)+size])
	case compressed[0] == tagTenant && d != nil && d.id == readID(body):
		longer = d.table.Decode(to, body[idBytes:], size)
	}
	if err != nil || size == 0 || len(longer) != len(to)+size {
		return to, ErrMalformed
	}
	return longer, nil
}

// Header is the start of a compressed document of some size.
func Header(size int) []byte { return binary.AppendUvarint([]byte{tagZstd}, uint64(size)) }
