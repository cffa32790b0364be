package segments

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/core/engine"
)

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// segment is a file of values and blocks, each followed by its checksum, as one version sees it. It has
// no keys and no framing of its own: only the index says what is where.
type segment struct {
	file       vfs.File
	size, live int64
	// made is in seconds since 1970.
	made int64
	// sum is of the whole file, for scrub.go.
	sum uint32
}

// checksum also covers where the bytes belong, so that it fails if a disk returns some other place's.
func checksum(space engine.SpaceID, at location, data []byte) uint32 {
	place := (at.segment<<16|uint64(space))*0x9e3779b97f4a7c15 + uint64(at.offset)<<32
	return crc32.Update(uint32(place>>32), castagnoli, data)
}

// read returns what lies at a location, in the buffer if that is large enough.
func (v *version) read(at location, buffer []byte) ([]byte, error) {
	if cap(buffer) < at.stored() {
		buffer = make([]byte, at.stored())
	}
	buffer = buffer[:at.stored()]
	if err := v.readAt(at, buffer); err != nil {
		return nil, err
	}
	return v.verify(at, buffer)
}

// readAt fills the buffer from a location on.
func (v *version) readAt(at location, buffer []byte) error {
	file := v.segments[at.segment].file
	if file == nil {
		return v.damaged(at.segment, errors.New("the index points into it, but the manifest does not list it"))
	}
	n, err := file.ReadAt(buffer, int64(at.offset))
	switch {
	case n == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return v.damaged(at.segment, fmt.Errorf("it ends before byte %d", int(at.offset)+len(buffer)))
	}
	return err
}

// verify takes the bytes from a location on, and returns what lies there.
func (v *version) verify(at location, stored []byte) ([]byte, error) {
	data := stored[:at.size]
	if checksum(v.space.id, at, data) != binary.LittleEndian.Uint32(stored[at.size:]) {
		return nil, v.damaged(at.segment, fmt.Errorf("the %d bytes at %d fail their checksum", at.size, at.offset))
	}
	return data, nil
}

// How much is read ahead in a segment: little at first, and twice as much each time that it proves of use.
const (
	firstWindowBytes = 2 << 10
	mostWindowBytes  = 32 << 10
)

// windows read ahead for whoever goes through keys in order. Neighbouring keys' values may lie in many
// segments, but within each they are in the order of their keys.
type windows [64]window

type window struct {
	segment uint64
	offset  int
	data    []byte
}

// read returns a value that lasts until the next read.
func (ws *windows) read(v *version, at location) ([]byte, error) {
	w := &ws[at.segment%uint64(len(ws))]
	into, same := int(at.offset)-w.offset, w.segment == at.segment
	if same && into >= 0 && into+at.stored() <= len(w.data) {
		return v.verify(at, w.data[into:])
	}
	if at.stored() > mostWindowBytes {
		return v.read(at, nil)
	}
	size := firstWindowBytes
	if same && into >= 0 && into < 2*len(w.data) {
		size = min(2*len(w.data), mostWindowBytes)
	}
	size = max(at.stored(), min(size, int(v.segments[at.segment].size)-int(at.offset)))
	*w = window{offset: int(at.offset), data: slices.Grow(w.data[:0], size)[:size]}
	if err := v.readAt(at, w.data); err != nil {
		return nil, err
	}
	w.segment = at.segment
	return v.verify(at, w.data)
}

// reset readies the windows for another space.
func (ws *windows) reset() {
	for i := range ws {
		ws[i].segment = 0
	}
}

// damaged reports a segment as damaged, and returns an error that says so. A reader of an older version may
// find damage that a snapshot has since healed, and the replica must not be erased again for that.
func (v *version) damaged(segment uint64, what error) error {
	s, path := v.space, v.space.segmentPath(segment)
	err := fmt.Errorf("%w: %s: %w", engine.ErrDamaged, path, what)
	if current := s.current.Load(); current == v || current.segments[segment].file != nil {
		s.store.noteDamage(engine.Damage{File: path, Keys: s.id.Span(), Err: err})
	}
	return err
}
