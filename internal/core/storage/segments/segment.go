package segments

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

// segment is a file of values and blocks, as one version sees it. It has no keys, no checksums and no framing
// of its own but a footer (footer.go) and the labels of some values (label.go): only the index says what is in force.
type segment struct {
	file       file
	size, live int64
	// made is in seconds since 1970.
	made int64
	// sum is of the whole file, for scrub.go.
	sum uint32
	// mirrored says that a second file has the same bytes.
	mirrored bool
}

// file is a segment that can be read.
type file interface {
	io.ReaderAt
	io.Closer
}

// unopened is a file that is opened for each read: a mirror, or a segment that could not be kept open.
type unopened struct {
	fs   vfs.FS
	path string
}

func (u unopened) ReadAt(buffer []byte, offset int64) (int, error) {
	f, err := u.fs.Open(u.path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.ReadAt(buffer, offset)
}

func (unopened) Close() error { return nil }

// mirror reads a segment's second file, also once that has been deleted.
type mirror struct {
	unopened
	space   *Space
	segment uint64
}

func (s *Space) mirrorOf(segment uint64) mirror {
	return mirror{unopened{s.store.fs, s.segmentPath(segment) + mirrorSuffix}, s, segment}
}

// ReadAt tries the path first, so that a deletion cannot come between the two tries unseen.
func (m mirror) ReadAt(buffer []byte, offset int64) (int, error) {
	n, err := m.unopened.ReadAt(buffer, offset)
	if kept, deleted := m.space.deletedMirrors.Load(m.segment); deleted && n < len(buffer) {
		return kept.(file).ReadAt(buffer, offset)
	}
	return n, err
}

// keepOpen reports whether the file may now be removed. One that cannot be opened was of no use to readers anyway.
func (m mirror) keepOpen() (removable bool) {
	f, err := m.fs.OpenForRandomReads(m.path)
	if err == nil {
		m.space.deletedMirrors.Store(m.segment, f)
	}
	return !errors.Is(err, vfs.ErrNoSpareDescriptor)
}

// errUnlisted is a bug, and no damage: both the index and the manifest have passed their checksums.
var errUnlisted = errors.New("the index points into a segment that the manifest does not list")

// read returns a key's value, or a block if the key is nil, in the buffer if that is large enough.
func (v *version) read(key []byte, at location, buffer []byte) ([]byte, error) {
	seg := v.segments[at.segment]
	if seg.file == nil {
		return nil, fmt.Errorf("%w: %s", errUnlisted, v.space.segmentPath(at.segment))
	}
	if cap(buffer) < int(at.size) {
		buffer = make([]byte, at.size)
	}
	buffer = buffer[:at.size]
	err := readChecked(seg.file, at, buffer)
	if err == nil {
		return buffer, nil
	}
	v.space.noteFailure(at.segment)
	var remains []byte
	if errors.Is(err, engine.ErrChecksum) {
		remains = slices.Clone(buffer)
	}
	if seg.mirrored {
		mirrorErr := readChecked(v.space.mirrorOf(at.segment), at, buffer)
		if mirrorErr == nil {
			return buffer, nil
		}
		if errors.Is(mirrorErr, engine.ErrChecksum) && remains != nil {
			fillZeroedSectors(remains, buffer, int(at.offset))
			if at.holds(remains) {
				return remains, nil
			}
		}
		err = fmt.Errorf("%w, and in its mirror %w", err, mirrorErr)
	}
	return nil, v.damaged(key, at, remains, err)
}

// sectorBytes is the least that a disk loses at once.
const sectorBytes = 512

// fillZeroedSectors copies from the mirror's bytes wherever a sector of the segment's has only zeros. Both start at an
// offset in their files.
func fillZeroedSectors(remains, mirror []byte, offset int) {
	for len(remains) > 0 {
		n := min(len(remains), sectorBytes-offset%sectorBytes)
		if len(bytes.TrimLeft(remains[:n], "\x00")) == 0 {
			copy(remains[:n], mirror)
		}
		remains = remains[n:]
		mirror = mirror[n:]
		offset = offset + n
	}
}

func readChecked(from file, at location, buffer []byte) error {
	if n, err := from.ReadAt(buffer, int64(at.offset)); n < len(buffer) {
		return fmt.Errorf("reading the %d bytes at %d: %w", at.size, at.offset, err)
	}
	if !at.holds(buffer) {
		return fmt.Errorf("the %d bytes at %d: %w", at.size, at.offset, engine.ErrChecksum)
	}
	return nil
}

func (at location) checksum() engine.Checksum { return engine.Checksum{Size: at.size, CRC: at.crc} }
func (at location) holds(data []byte) bool    { return engine.ChecksumOf(data) == at.checksum() }

// How much is read ahead in a segment: little at first, and twice as much each time that it proves of use. The kernel
// reads nothing ahead in these files, so a long scan of cold ones waits for the disk once for each window.
const (
	firstWindowBytes = 2 << 10
	mostWindowBytes  = 256 << 10
	// keptWindowBytes is the most memory that a window keeps for its next reader.
	keptWindowBytes = 32 << 10
)

// windows read ahead for whoever goes through keys in order. Neighbouring keys' values may lie in many
// segments, but within each they are in the order of their keys.
type windows struct {
	all    [64]window
	used   uint64 // a bit for each
	prompt *Prompt
}

type window struct {
	segment uint64
	offset  int
	data    []byte
}

// read returns a key's value, which lasts until the next read. After any failure it reads the value
// by itself, since a bad sector beside it must not cost it.
func (ws *windows) read(v *version, key []byte, at location, backward bool) ([]byte, error) {
	ws.used |= 1 << (at.segment % uint64(len(ws.all)))
	value := ws.of(at).reach(v, at, backward, ws.prompt)
	if value != nil && at.holds(value) {
		return value, nil
	}
	return ws.prompt.read(v, key, at, nil)
}

func (ws *windows) of(at location) *window { return &ws.all[at.segment%uint64(len(ws.all))] }

// cover reports whether what lies at a location has been read already.
func (ws *windows) cover(at location) bool { return ws.of(at).covers(at) }

func (w *window) covers(at location) bool {
	return w.segment == at.segment && w.offset <= int(at.offset) && int(at.offset+at.size) <= w.offset+len(w.data)
}

// reach moves the window over a location if need be, and returns the bytes there unchecked, or nil.
func (w *window) reach(v *version, at location, backward bool, prompt *Prompt) []byte {
	into := int(at.offset) - w.offset
	same := w.segment == at.segment
	length := int(at.size)
	if w.covers(at) {
		return w.data[into : into+length]
	}
	seg := v.segments[at.segment]
	if length > mostWindowBytes || seg.file == nil {
		return nil
	}
	size := firstWindowBytes
	if same && -len(w.data) <= into && into < 2*len(w.data) {
		size = min(2*len(w.data), mostWindowBytes)
	}
	start, end := int(at.offset), int(at.offset)+length
	if backward {
		start = max(0, min(start, end-size))
	} else {
		end = max(end, min(start+size, int(seg.size)))
	}
	*w = window{offset: start, data: slices.Grow(w.data[:0], end-start)[:end-start]}
	if !prompt.readAt(v, seg.file, w.data, int64(start)) {
		return nil
	}
	w.segment = at.segment
	return w.data[int(at.offset)-start:][:length]
}

// reset readies the windows for another space.
func (ws *windows) reset() {
	for ; ws.used != 0; ws.used &= ws.used - 1 {
		w := &ws.all[bits.TrailingZeros64(ws.used)]
		w.segment = 0
		if cap(w.data) > keptWindowBytes {
			w.data = nil
		}
	}
	ws.prompt = nil
}
