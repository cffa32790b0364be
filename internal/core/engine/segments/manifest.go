package segments

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/replica/durable"
)

// A manifest is a version: the number of segments; each one's number, size, live bytes, date and checksum; a block that maps
// the pages' bounds to the rest of what a page is; and a checksum. An empty space has none.

const (
	manifestName = "MANIFEST-%d"
	segmentName  = "%d-%d.seg"
)

func (s *space) manifestPath() string {
	return s.store.fs.PathJoin(s.store.dir, fmt.Sprintf(manifestName, s.id))
}

func (s *space) segmentPath(number uint64) string {
	return s.store.fs.PathJoin(s.store.dir, fmt.Sprintf(segmentName, s.id, number))
}

// stageManifest does all that takes room, and changes nothing that the next start would find.
func (s *space) stageManifest(v *version) error {
	if v.empty() {
		return nil
	}
	// A power loss could otherwise keep the manifest's new name and lose the new segments' names.
	if err := durable.SyncFolder(s.store.fs, s.store.dir); err != nil {
		return err
	}
	manifest := v.encode()
	s.store.written.Add(uint64(len(manifest)))
	return durable.Stage(s.store.fs, s.manifestPath(), manifest)
}

// switchManifest makes a version that has been staged the one that the next start will find.
func (s *space) switchManifest(v *version) error {
	files := s.store.fs
	if !v.empty() {
		return durable.Switch(files, s.manifestPath())
	}
	if err := files.Remove(s.manifestPath()); !errors.Is(err, fs.ErrNotExist) && err != nil {
		return err
	}
	return durable.SyncFolder(files, s.store.dir)
}

func (v *version) encode() []byte {
	b := appendNumbers(make([]byte, 0, 16*len(v.segments)+48*len(v.pages)), uint64(len(v.segments)))
	for _, number := range slices.Sorted(maps.Keys(v.segments)) {
		s := v.segments[number]
		b = appendNumbers(b, number, uint64(s.size), uint64(s.live), uint64(s.made), uint64(s.sum))
	}
	pages := blockWriter{entries: b[len(b):]}
	var described []byte
	for _, p := range v.pages {
		described = p.appendTo(described[:0])
		pages.add(p.low, described)
	}
	b = append(b, pages.finish()...)
	return binary.LittleEndian.AppendUint32(b, checksum(v.space.id, location{}, b))
}

func (p page) appendTo(b []byte) []byte {
	var locates uint64
	if p.locates {
		locates = 1
	}
	if b = appendNumbers(p.base.at.appendTo(b), locates); p.delta != nil {
		b = appendNumbers(p.delta.at.appendTo(b), uint64(p.spent))
	}
	return b
}

func decodePage(low []byte, n numbers) page {
	p := page{low: bytes.Clone(low), base: &handle{at: n.location()}, locates: n.next() == 1}
	if len(n) > 0 {
		p.delta, p.spent = &handle{at: n.location()}, uint32(n.next())
	}
	return p
}

// readManifest returns the version that is on disk, with its segments not yet opened.
func (s *space) readManifest() (*version, error) {
	b, err := durable.ReadFile(s.store.fs, s.manifestPath())
	if err != nil {
		return nil, err
	}
	end := len(b) - checksumBytes
	if end <= 0 || checksum(s.id, location{}, b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, fmt.Errorf("%w: %s fails its checksum", engine.ErrDamaged, s.manifestPath())
	}
	v, n := &version{space: s, segments: map[uint64]segment{}}, numbers(b[:end])
	for range n.next() {
		number := n.next()
		v.segments[number] = segment{size: int64(n.next()), live: int64(n.next()), made: int64(n.next()), sum: uint32(n.next())}
	}
	var pages cursor
	for pages.seek(block(n), nil); pages.valid; pages.next() {
		v.pages = append(v.pages, decodePage(pages.key, numbers(pages.payload)))
	}
	v.complete()
	return v, nil
}

// load makes the version that is on disk the current one.
func (s *space) load() error {
	v, err := s.readManifest()
	if err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(v.segments)) {
		s.lastSegment.Store(number)
		seg := v.segments[number]
		if seg.file, err = s.openSegment(number); errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", engine.ErrDamaged, err)
		}
		if err != nil {
			return errors.Join(err, v.closeFiles())
		}
		v.segments[number] = seg
	}
	s.unchecked.Store(s.lastSegment.Load())
	s.current.Store(v)
	return nil
}

func (v *version) closeFiles() (err error) {
	for _, s := range v.segments {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}
