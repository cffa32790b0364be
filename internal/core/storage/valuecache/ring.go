package valuecache

import (
	"bytes"
	"encoding/binary"
)

// An entry is its era (8), the lengths of its key and its value (2 each), and then those.
const headerBytes = 12

// ring holds the entries that were appended last. A position counts all the bytes that it has ever taken.
type ring struct {
	// chunks are made as they are reached, and no entry lies in two. A ring with none only counts its entries.
	chunks     [][]byte
	chunkBytes uint64
	size, end  uint64
}

const mostChunkBytes = 128 << 10

func newRing(bytes int) ring {
	chunks := bytes/mostChunkBytes + 1
	each := uint64(bytes / chunks)
	return ring{chunks: make([][]byte, chunks), chunkBytes: each, size: each * uint64(chunks)}
}

// age says how far an entry is on its way to being overwritten: it is whole up to an age of one.
func (r *ring) age(position uint64) float64 { return float64(r.end-position) / float64(r.size) }

// from returns the rest of the chunk in which a position lies.
func (r *ring) from(position uint64) []byte {
	chunk := &r.chunks[position%r.size/r.chunkBytes]
	if *chunk == nil {
		*chunk = make([]byte, r.chunkBytes)
	}
	return (*chunk)[position%r.chunkBytes:]
}

// append may be given a value that lies in the ring, even where the new entry will.
func (r *ring) append(key Key, value []byte) (position uint64) {
	size := headerBytes + len(key.Bytes) + len(value)
	if r.chunks == nil {
		r.end += uint64(size)
		return r.end
	}
	if left := len(r.from(r.end)); left < size {
		r.end += uint64(left)
	}
	position = r.end
	r.end += uint64(size)

	entry := r.from(position)
	copy(entry[headerBytes+len(key.Bytes):], value)
	copy(entry[headerBytes:], key.Bytes)
	binary.LittleEndian.PutUint64(entry, key.Era)
	binary.LittleEndian.PutUint16(entry[8:], uint16(len(key.Bytes)))
	binary.LittleEndian.PutUint16(entry[10:], uint16(len(value)))
	return position
}

// value returns nil unless the entry at a position is still whole, and is of this key.
func (r *ring) value(position uint64, key Key) []byte {
	if r.chunks == nil || r.end-position > r.size {
		return nil
	}
	entry := r.from(position)
	keyEnd := headerBytes + int(binary.LittleEndian.Uint16(entry[8:]))
	if binary.LittleEndian.Uint64(entry) != key.Era || !bytes.Equal(entry[headerBytes:keyEnd], key.Bytes) {
		return nil
	}
	return entry[keyEnd:][:binary.LittleEndian.Uint16(entry[10:])]
}
