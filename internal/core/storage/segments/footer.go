package segments

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/storage/durable"
)

// A space whose segments are whole does not depend on its manifests. Each mirrored segment ends in a footer, which
// describes the pages whose newest block lies in it, and so lasts as long as they do. The footer of the last that a
// change writes also has the version's root: its segments, those that the change emptied, and where each page's newest
// block lies. Without the root, a page that has since been dropped could not be told from one that is in force, and its
// keys would come back.
//
// A footer is the length of the root, the root, a block that maps the pages' bounds to the rest of what a page is, the
// length of all that, and a checksum. It lies beyond the segment's size, so it is not garbage that a compaction would
// try to win back. Only a start that has no manifest reads it.

const footerEndBytes = 4 + checksumBytes

// newest returns where the block lies that was last written for a page.
func (p page) newest() blockPlace {
	at := p.base.at
	if p.delta != nil {
		at = p.delta.at
	}
	return blockPlace{at.segment, at.offset}
}

type blockPlace struct {
	segment uint64
	offset  uint32
}

// footer returns the end of one of the draft's segments.
func (d *draft) footer(segment uint64, withRoot bool) []byte {
	v := d.next
	var root, described []byte
	if withRoot {
		root = appendNumbers(appendNumbers(v.appendSegments(nil), uint64(len(d.emptied))), d.emptied...)
	}
	var pages blockWriter
	for _, p := range v.pages {
		at := p.newest()
		if withRoot {
			root = appendNumbers(root, at.segment, uint64(at.offset))
		}
		if at.segment == segment {
			described = p.appendTo(described[:0])
			pages.add(p.low, described)
		}
	}
	b := slices.Concat(appendNumbers(nil, uint64(len(root))), root, pages.finish())
	b = binary.LittleEndian.AppendUint32(b, uint32(len(b)))
	return binary.LittleEndian.AppendUint32(b, v.space.footerChecksum(segment, b))
}

// footerChecksum also fails for another segment's footer.
func (s *Space) footerChecksum(segment uint64, b []byte) uint32 {
	return s.manifestChecksum(b) ^ uint32(segment)
}

// readFooter returns nothing unless the segment or its mirror has a whole footer.
func (s *Space) readFooter(segment uint64) (root numbers, pages block) {
	for _, path := range s.segmentPaths(segment, true) {
		data, _ := durable.ReadFile(s.store.fs, path) // what cannot be read is not had
		end := len(data) - footerEndBytes
		if end <= 0 {
			continue
		}
		start, sumAt := end-int(binary.LittleEndian.Uint32(data[end:])), len(data)-checksumBytes
		if 0 <= start && start < end &&
			s.footerChecksum(segment, data[start:sumAt]) == binary.LittleEndian.Uint32(data[sumAt:]) {
			n := numbers(bytes.Clone(data[start:end]))
			rootBytes := n.next()
			return n[:rootBytes], block(n[rootBytes:])
		}
	}
	return nil, nil
}

// readFooters returns the version that the space's files hold, with its segments not yet opened, or nil if that cannot
// be told.
//
// The root must name exactly the segments that are on the disk, but for those that its change emptied, which a power
// loss may have brought back. Any other may be of a later change whose own root is damaged, or of the keys that a
// snapshot was about to replace. To go on without it would be to delete it on a guess.
func (s *Space) readFooters(names []string) *version {
	last, root := s.newestRoot(names)
	if root == nil {
		return nil
	}
	v, onDisk := &version{space: s, segments: root.segments()}, s.segmentsAmong(names)
	for range root.next() {
		emptied := root.next()
		onDisk = slices.DeleteFunc(onDisk, func(number uint64) bool { return number == emptied })
	}
	if !slices.Equal(slices.Sorted(maps.Keys(v.segments)), onDisk) {
		return nil
	}
	// While those are still there the change may never have ended, and a power loss may have kept its root without its
	// blocks.
	whole := func(path string) bool { return v.segments[last].matches(unopened{s.store.fs, path}, func() {}) }
	if len(onDisk) < len(s.segmentsAmong(names)) && !slices.ContainsFunc(s.segmentPaths(last, true), whole) {
		return nil
	}
	described := s.describedPages(v)
	for len(root) > 0 {
		p, found := described[blockPlace{root.next(), uint32(root.next())}]
		if !found {
			return nil
		}
		v.pages = append(v.pages, p)
	}
	v.pages[0].low = nil
	v.complete()
	return v
}

// newestRoot passes over a segment that has no mirror. That may be one of values, whose last bytes are a caller's.
func (s *Space) newestRoot(names []string) (segment uint64, root numbers) {
	mirrors := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !strings.HasSuffix(name, mirrorSuffix)
	})
	for _, number := range slices.Backward(s.segmentsAmong(mirrors)) {
		if root, _ := s.readFooter(number); len(root) > 0 {
			return number, root
		}
	}
	return 0, nil
}

// describedPages returns all that the footers of a version's segments describe, whether or not they are still in force.
func (s *Space) describedPages(v *version) map[blockPlace]page {
	described := map[blockPlace]page{}
	for _, number := range slices.Sorted(maps.Keys(v.segments)) {
		if !v.segments[number].mirrored {
			continue
		}
		_, pages := s.readFooter(number)
		var c cursor
		for c.seek(pages, nil); c.valid; c.next() {
			p := decodePage(c.key, numbers(c.payload))
			described[p.newest()] = p
		}
	}
	return described
}
