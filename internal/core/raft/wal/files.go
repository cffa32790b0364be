package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/vfs"
)

// Files reads the log's files by their names. It is safe from any goroutine, since it does not know the list of
// segments, which belongs to the loop.
type Files struct {
	fs     vfs.FS
	dir    string
	secret uint64
}

// Secret returns the number that the salts come from. It must never leave this disk.
func (s Files) Secret() uint64 { return s.secret }

func (s Files) Path(number uint32) string {
	return filepath.Join(s.dir, fmt.Sprintf("%010d.log", number))
}

func (s Files) list() (numbers []uint32, err error) {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, "%d.log", &number); err == nil && filepath.Join(s.dir, name) == s.Path(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// readFile returns a segment's bytes and its salt, and whether the disk returned all that there is. It blocks.
func (s Files) readFile(number uint32) (data []byte, salt uint64, whole bool) {
	file, err := s.fs.Open(s.Path(number))
	if err != nil {
		return nil, 0, errors.Is(err, fs.ErrNotExist)
	}
	defer func() { _ = file.Close() }()
	start := cmp.Or(readStart(file, number), &segmentStart{secret: s.secret})
	data, whole, _ = readSectors(file) // an error leaves it empty, and not whole
	return data, saltOf(start.secret, number), whole
}

// segmentStart is what a segment's first record says.
type segmentStart struct {
	before Location // where the log ended
	secret uint64
	tornAt uint64 // see Findings.verdictOn
}

func readStart(file vfs.File, number uint32) *segmentStart {
	data := make([]byte, 64)
	n, _ := file.ReadAt(data, 0) // the checksum says whether that was enough
	d := codec.Decoder{Rest: openRecord(data[:n], uint64(number))}
	kind, _ := d.Number(), d.Number()
	sizeBefore, secret := d.Number(), d.Number()
	back, tornAt := d.Number(), d.Number()
	if d.Bad || kind != recordStart {
		return nil
	}
	return &segmentStart{Location{Segment: number - uint32(back), Offset: uint32(sizeBefore)}, secret, tornAt}
}

// readSectors returns zeros for the sectors that the disk fails to read, and reports whether there were none.
func readSectors(file vfs.File) (data []byte, whole bool, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, false, err
	}
	data, whole = make([]byte, info.Size()), true
	if n, _ := file.ReadAt(data, 0); n < len(data) {
		for offset := 0; offset < len(data); offset += SectorBytes {
			sector := data[offset:min(len(data), offset+SectorBytes)]
			if n, _ := file.ReadAt(sector, int64(offset)); n < len(sector) {
				clear(sector)
				whole = false
			}
		}
	}
	return data, whole, nil
}

// EveryFile yields all that can be read of each of the log's files, retired ones included. It blocks.
func (s Files) EveryFile(yield func([]byte) bool) {
	numbers, _ := s.list() // the search is made again later
	for _, number := range numbers {
		if data, _, _ := s.readFile(number); !yield(data) {
			return
		}
	}
}

// Purged reports whether the files up to a segment's are gone. It blocks.
func (s Files) Purged(through uint32) (bool, error) {
	names, err := s.fs.List(s.dir)
	last := filepath.Base(s.Path(through))
	isLeft := func(name string) bool { return filepath.Ext(name) == filepath.Ext(last) && name <= last }
	return err == nil && !slices.ContainsFunc(names, isLeft), err
}
