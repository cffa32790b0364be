package segments

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A manifest is a version: the number of segments; each one's number, size, live bytes, date, checksum and whether it
// is mirrored; a block that maps the pages' bounds to the rest of what a page is; and a checksum. An empty space has
// none.
//
// It is kept in two files. A crash may leave them different, and then either will do: the change that was under way had
// not been reported as done, and had deleted no segment. But a disk that loses a write leaves them different too, and
// then only the newer will do.

const (
	manifestName  = "MANIFEST-%d"
	segmentName   = "%d-%d.seg"
	mirrorSuffix  = ".mirror"
	checksumBytes = 4
)

func (s *Space) manifestPath() string {
	return filepath.Join(s.store.dir, fmt.Sprintf(manifestName, s.id))
}

func (s *Space) manifestPaths() []string {
	return []string{s.manifestPath(), s.manifestPath() + mirrorSuffix}
}

func (s *Space) segmentPaths(number uint64, mirrored bool) []string {
	if path := s.segmentPath(number); mirrored {
		return []string{path, path + mirrorSuffix}
	}
	return []string{s.segmentPath(number)}
}

func (s *Space) segmentPath(number uint64) string {
	return filepath.Join(s.store.dir, fmt.Sprintf(segmentName, s.id, number))
}

// stageManifest does all that takes room, and changes nothing that the next start would find.
func (s *Space) stageManifest(v *version) error {
	if v.empty() {
		return nil
	}
	// A power loss could otherwise keep the manifest's new name and lose the new segments' names.
	if err := durable.SyncFolder(s.store.fs, s.store.dir); err != nil {
		return err
	}
	manifest := v.encode()
	for _, path := range s.manifestPaths() {
		s.store.written.Add(uint64(len(manifest)))
		if err := durable.Stage(s.store.fs, path, manifest); err != nil {
			return err
		}
	}
	return nil
}

// switchManifest makes a version that has been staged the one that the next start will find.
func (s *Space) switchManifest(v *version) error {
	files := s.store.fs
	if !v.empty() {
		return durable.Switch(files, s.manifestPaths()...)
	}
	if err := s.store.remove(s.manifestPaths()); err != nil {
		return err
	}
	return durable.SyncFolder(files, s.store.dir)
}

func (v *version) encode() []byte {
	b := v.appendSegments(make([]byte, 0, 16*len(v.segments)+48*len(v.pages)))
	pages := blockWriter{entries: b[len(b):]}
	var described []byte
	for _, p := range v.pages {
		described = p.appendTo(described[:0])
		pages.add(p.low, described)
	}
	b = append(b, pages.finish()...)
	return binary.LittleEndian.AppendUint32(b, v.space.manifestChecksum(b))
}

func (v *version) appendSegments(b []byte) []byte {
	b = appendNumbers(b, uint64(len(v.segments)))
	for _, number := range slices.Sorted(maps.Keys(v.segments)) {
		s := v.segments[number]
		b = appendNumbers(b, number, uint64(s.size), uint64(s.live), uint64(s.made), uint64(s.sum), numberOf(s.mirrored))
	}
	return b
}

func (n *numbers) segments() map[uint64]segment {
	segments := map[uint64]segment{}
	for range n.next() {
		number := n.next()
		segments[number] = segment{
			size: int64(n.next()), live: int64(n.next()), made: int64(n.next()), sum: uint32(n.next()), mirrored: n.flag(),
		}
	}
	return segments
}

// manifestChecksum also fails for another space's manifest.
func (s *Space) manifestChecksum(b []byte) uint32 { return crc32.Update(uint32(s.id), castagnoli, b) }

func (p page) appendTo(b []byte) []byte {
	b = appendNumbers(p.base.at.appendTo(b), numberOf(p.locates))
	if p.delta != nil {
		b = appendNumbers(p.delta.at.appendTo(b), uint64(p.spent))
	}
	return b
}

func decodePage(low []byte, n numbers) page {
	p := page{low: bytes.Clone(low), base: &handle{at: n.location()}, locates: n.flag()}
	if len(n) > 0 {
		p.delta, p.spent = &handle{at: n.location()}, uint32(n.next())
	}
	return p
}

// readManifest returns the version that is in one of the two files, with its segments not yet opened.
func (s *Space) readManifest(path string) (*version, error) {
	b, err := durable.ReadFile(s.store.fs, path)
	end := len(b) - checksumBytes
	if err == nil && (end <= 0 || s.manifestChecksum(b[:end]) != binary.LittleEndian.Uint32(b[end:])) {
		err = engine.ErrChecksum
	}
	if err != nil {
		return nil, &engine.Damage{File: path, Cause: err}
	}
	n := numbers(b[:end])
	v := &version{space: s, segments: n.segments()}
	var pages cursor
	for pages.seek(block(n), nil); pages.valid; pages.next() {
		v.pages = append(v.pages, decodePage(pages.key, numbers(pages.payload)))
	}
	v.complete()
	return v, nil
}

// load makes the version that is on disk the current one. It is given the names in the store's folder, and returns the
// manifests that do not hold that version.
func (s *Space) load(names []string) (wrong []string) {
	paths := s.manifestPaths()
	first, firstErr := s.readManifest(paths[0])
	second, secondErr := s.readManifest(paths[1])
	for _, err := range []error{firstErr, secondErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.store.log.Error("a manifest of the store is damaged", "group", s.id, "error", err)
		}
	}
	v := cmp.Or(first, second)
	if first != nil && second != nil && second.newerThan(first) {
		v, first = second, nil
	}
	if v == nil {
		v = s.readFooters(names)
	}
	if v == nil {
		s.damage.index = &engine.Damage{
			File: paths[0],
			Cause: fmt.Errorf("neither it nor its mirror can be read: %w",
				errors.Join(causeOf(firstErr), causeOf(secondErr))),
		}
		s.current.Load().unreadable = s.damage.index
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(v.segments)) {
		s.lastSegment.Store(number)
		var err error
		seg := v.segments[number]
		seg.file, err = s.openSegment(number)
		if err != nil {
			seg.file = unopened{s.store.fs, s.segmentPath(number)}
		}
		v.segments[number] = seg
	}
	s.unchecked.Store(s.lastSegment.Load())
	s.readBackThrough.Store(s.lastSegment.Load())
	s.current.Store(v)
	switch {
	case first == nil && second == nil:
		s.store.log.Error("neither manifest can be read; they are made again from the segments", "group", s.id)
		return paths
	case first == nil:
		return paths[:1]
	case second == nil || !bytes.Equal(first.encode(), second.encode()):
		return paths[1:]
	}
	return nil
}

func causeOf(err error) error {
	d, _ := errors.AsType[*engine.Damage](err)
	return d.Cause
}

// newerThan orders the versions in two manifests. Segments are numbered as they are written, and a change that wrote
// none only deleted some.
func (v *version) newerThan(other *version) bool {
	return cmp.Or(cmp.Compare(v.lastOnDisk(), other.lastOnDisk()), cmp.Compare(len(other.segments), len(v.segments))) > 0
}

// lastOnDisk returns the highest number of a segment of the version that has not been deleted.
func (v *version) lastOnDisk() uint64 {
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(v.segments))) {
		if _, err := v.space.store.fs.Stat(v.space.segmentPath(number)); !errors.Is(err, fs.ErrNotExist) {
			return number
		}
	}
	return 0
}

// rewrite makes a manifest hold the current version. If there is no room for that it removes the file, until the next
// change, since it may name segments that are about to be removed. But if neither can be read they stay, to show that
// the space exists.
func (s *Space) rewrite(manifest string) error {
	files := s.store.fs
	if durable.Stage(files, manifest, s.current.Load().encode()) == nil {
		return durable.Switch(files, manifest)
	}
	if !slices.ContainsFunc(s.manifestPaths(), s.readable) {
		return nil
	}
	return errors.Join(s.store.remove([]string{manifest}), durable.SyncFolder(files, s.store.dir))
}

func (s *Space) readable(manifest string) bool {
	_, err := s.readManifest(manifest)
	return err == nil
}

func (v *version) closeFiles() (err error) {
	for _, s := range v.segments {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}
