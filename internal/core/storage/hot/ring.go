package hot

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

const (
	// An entry is its era (8), its room and the lengths of its key, its unpacked value and its stored value (2 each),
	// and then those three. A stored value that is the same as the unpacked one is left out.
	headerBytes = 16
	// Entries start at multiples of alignment.
	alignment      = 16
	mostChunkBytes = 256 << 10
)

// sharesBytes reports whether the value's two forms are the same.
func (v Value) sharesBytes() bool { return bytes.Equal(v.Stored, v.Unpacked) }

// bytes is how much of an entry the value takes.
func (v Value) bytes() int {
	if v.sharesBytes() {
		return len(v.Unpacked)
	}
	return len(v.Unpacked) + len(v.Stored)
}

// entry is the bytes of a ring from the start of an entry on.
type entry []byte

func (e entry) number(at int) int { return int(binary.LittleEndian.Uint16(e[at:])) }

// room is how many bytes are the entry's, whether or not it uses them all.
func (e entry) room() int { return e.number(8) }

// value is empty unless the entry is of this key.
func (e entry) value(key Key) (v Value) {
	keyEnd := headerBytes + e.number(10)
	if binary.LittleEndian.Uint64(e) != key.Era || !bytes.Equal(e[headerBytes:keyEnd], key.Bytes) {
		return v
	}
	unpackedBytes, storedBytes := e.number(12), e.number(14)
	if unpackedBytes > 0 {
		v.Unpacked = e[keyEnd:][:unpackedBytes]
	}
	v.Stored = v.Unpacked
	if storedBytes > 0 {
		v.Stored = e[keyEnd+unpackedBytes:][:storedBytes]
	}
	return v
}

// write takes a value that lies elsewhere, and leaves the entry's room as it is.
func (e entry) write(key Key, v Value) {
	if v.sharesBytes() {
		v.Stored = nil
	}
	binary.LittleEndian.PutUint64(e, key.Era)
	binary.LittleEndian.PutUint16(e[10:], uint16(len(key.Bytes)))
	binary.LittleEndian.PutUint16(e[12:], uint16(len(v.Unpacked)))
	binary.LittleEndian.PutUint16(e[14:], uint16(len(v.Stored)))
	at := headerBytes + copy(e[headerBytes:], key.Bytes)
	at += copy(e[at:], v.Unpacked)
	copy(e[at:], v.Stored)
}

// ring holds the entries that were appended last. A position counts all the bytes that it has ever taken.
// It changes only under its stripe's lock. A hint reads the atomic fields without that.
type ring struct {
	// chunks are made as they are reached, and no entry lies in two. A ring with none only counts its entries.
	chunks     []atomic.Pointer[byte]
	chunkShift int
	size       uint64
	end        atomic.Uint64
}

// allocate gives the ring at least two chunks, each of which has room for any entry.
func (r *ring) allocate(bytes int) {
	r.chunkShift = bits.Len(uint(min(max(bytes/2, alignment), mostChunkBytes))) - 1
	r.chunks = make([]atomic.Pointer[byte], max(bytes>>r.chunkShift, 1))
	r.size = uint64(len(r.chunks)) << r.chunkShift
}

func (r *ring) chunkBytes() int { return 1 << r.chunkShift }

// age says how far an entry is on its way to being overwritten: it is whole up to an age of one.
func (r *ring) age(position uint64) float64 { return float64(r.end.Load()-position) / float64(r.size) }

// fresh reports whether a good part of the ring has never been written.
func (r *ring) fresh() bool { return r.end.Load() < r.size/4*3 }

// nearEnd reports whether an entry has gone three quarters of its way.
func (r *ring) nearEnd(position uint64) bool { return r.end.Load()-position > r.size/4*3 }

func (r *ring) chunkOf(position uint64) *atomic.Pointer[byte] {
	return &r.chunks[position>>r.chunkShift%uint64(len(r.chunks))]
}

// from returns the rest of the chunk in which a position lies, which must have been reached.
func (r *ring) from(position uint64) []byte {
	return unsafe.Slice(r.chunkOf(position).Load(), r.chunkBytes())[position&uint64(r.chunkBytes()-1):]
}

// at returns nil unless the entry at a position is still whole.
func (r *ring) at(position uint64) entry {
	if r.chunks == nil || r.end.Load()-position > r.size {
		return nil
	}
	return r.from(position)
}

// reserve makes room for an entry of so many bytes, and changes none of them yet.
func (r *ring) reserve(bytes int) (position uint64, room int) {
	position, room = r.end.Load(), (bytes+alignment-1)&^(alignment-1)
	if r.chunks != nil {
		if left := r.chunkBytes() - int(position&uint64(r.chunkBytes()-1)); left < room {
			position += uint64(left)
		}
		if chunk := r.chunkOf(position); chunk.Load() == nil {
			chunk.Store(unsafe.SliceData(make([]byte, r.chunkBytes())))
		}
	}
	r.end.Store(position + uint64(room))
	return position, room
}

// append takes a value that lies elsewhere.
func (r *ring) append(key Key, v Value) (position uint64) {
	position, room := r.reserve(headerBytes + len(key.Bytes) + v.bytes())
	if e := r.at(position); e != nil {
		binary.LittleEndian.PutUint16(e[8:], uint16(room))
		e.write(key, v)
	}
	return position
}

// appendCopy takes an entry that may lie in this ring, even where the copy will.
func (r *ring) appendCopy(e entry) (position uint64) {
	position, room := r.reserve(e.room())
	copy(r.from(position), e[:room])
	return position
}
