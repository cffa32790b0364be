package storage

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/system/cpucache"
)

const (
	// Chunks start small, since a node may have thousands of replicas that hardly change.
	firstChunkBytes = 256
	chunkBytes      = 1 << 16
	// An item is its link (4), its length (4) and its bytes.
	itemHeader = 8
	noBytes    = 1<<32 - 1
	// usualValueBytes is how much of a value is asked for before its length is known.
	usualValueBytes = 3 * cpucache.LineBytes
)

// ref names an item of an arena by its chunk and offset. Later items have greater refs, and none has zero.
type ref uint32

// arena holds items that each link to one other, and has no pointers among them for the collector to
// follow. A copy of an arena can read the bytes of the items so far, while more are added.
type arena struct {
	chunks [][]byte
	used   int // of the last chunk
}

// add copies b, and tells nil from empty.
func (a *arena) add(link ref, b []byte) ref {
	size, n := itemHeader+len(b), len(a.chunks)
	if n == 0 || a.used+size > len(a.chunks[n-1]) {
		a.chunks, a.used = append(a.chunks, make([]byte, max(size, min(firstChunkBytes<<min(n, 8), chunkBytes)))), 0
	}
	r := ref(len(a.chunks)*chunkBytes + a.used)
	a.used += size

	item, length := a.item(r), uint32(len(b))
	if b == nil {
		length = noBytes
	}
	binary.LittleEndian.PutUint32(item, uint32(link))
	binary.LittleEndian.PutUint32(item[4:], length)
	copy(item[itemHeader:], b)
	return r
}

func (a *arena) item(r ref) []byte { return a.chunks[r/chunkBytes-1][r%chunkBytes:] }

func (a *arena) link(r ref) ref     { return ref(binary.LittleEndian.Uint32(a.item(r))) }
func (a *arena) relink(r, link ref) { binary.LittleEndian.PutUint32(a.item(r), uint32(link)) }

func (a *arena) bytes(r ref) []byte {
	item := a.item(r)
	length := binary.LittleEndian.Uint32(item[4:])
	if length == noBytes {
		return nil
	}
	return item[itemHeader:][:length:length]
}

// want asks the processor for an item's header, and so many bytes after that.
func (a *arena) want(r ref, bytes int) { cpucache.Want(&a.item(r)[0], itemHeader+bytes) }

// wantRoom asks the processor for where the next items will go.
func (a *arena) wantRoom(bytes int) {
	if n := len(a.chunks); n > 0 {
		room := a.chunks[n-1][a.used:]
		cpucache.WantSlice(room[:min(bytes, len(room))])
	}
}
