package segments

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A space that has lost both copies of part of its index still has the values that this located, and one of them may be
// the last sound copy. It may have no label, so it is found by a few bytes of another replica's remains of it. The
// checksum alone would not do: some stretch of a few gigabytes has any given one by chance.

const anchorBytes = 8

// anchor is where some bytes lie in the remains of the damage at some place in a list.
type anchor struct{ place, offset int }

// FindUnindexed fills in those of the values that are nil and that some segment has. It reads all the space's segments,
// unless the index is sound, in which case Get finds all that there is.
func (s *Space) FindUnindexed(damage []*engine.Damage, values [][]byte) {
	if known := s.Damage(); len(known) == 0 || known[0].Key != nil {
		return
	}
	anchors := map[uint64][]anchor{}
	var begins [1 << 16]bool // of an anchor, since most bytes are not worth a lookup
	for i, d := range damage {
		if last := len(d.Remains) - anchorBytes; values[i] == nil && last >= 0 {
			for _, offset := range []int{0, last / 2, last} {
				if bytes := binary.LittleEndian.Uint64(d.Remains[offset:]); bytes != 0 {
					anchors[bytes], begins[uint16(bytes)] = append(anchors[bytes], anchor{i, offset}), true
				}
			}
		}
	}
	if len(anchors) == 0 {
		return
	}
	for _, number := range s.segmentsOnDisk() {
		data, _ := durable.ReadFile(s.store.fs, s.segmentPath(number)) // what cannot be read is not had
		for at := 0; at+anchorBytes <= len(data); at++ {
			bytes := binary.LittleEndian.Uint64(data[at:])
			if !begins[uint16(bytes)] {
				continue
			}
			for _, a := range anchors[bytes] {
				start, sum := at-a.offset, damage[a.place].Checksum
				if end := start + int(sum.Size); start >= 0 && end <= len(data) && engine.ChecksumOf(data[start:end]) == sum {
					values[a.place] = slices.Clone(data[start:end])
				}
			}
		}
	}
}

// segmentsOnDisk includes those that only a lost manifest names.
func (s *Space) segmentsOnDisk() []uint64 {
	s.changing.Lock()
	defer s.changing.Unlock()
	return slices.Concat(slices.Sorted(maps.Keys(s.current.Load().segments)), s.strays)
}

// KeepUnindexedIn has Replace move the segments of a lost manifest to a folder, and not delete them.
func (b *Builder) KeepUnindexedIn(dir string) { b.unindexed = dir }

func (s *Space) moveStrays(dir string) error {
	if dir == "" || len(s.strays) == 0 {
		return nil
	}
	files := s.store.fs
	err := errors.Join(durable.MakeFolder(files, filepath.Dir(dir)), durable.MakeFolder(files, dir))
	for _, number := range s.strays {
		path := s.segmentPath(number)
		if moveErr := files.Rename(path, filepath.Join(dir, filepath.Base(path))); !errors.Is(moveErr, fs.ErrNotExist) {
			err = errors.Join(err, moveErr)
		}
	}
	return errors.Join(err, durable.SyncFolder(files, dir))
}
