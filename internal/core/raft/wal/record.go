package wal

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
)

// Kinds of record.
const (
	recordStart = 1 // opens a segment; it holds the secret, and says where the log ended before it
	recordEntry = 2 // replaces any entries from its index on, unless it is the one already there
	recordHead  = 3 // also drops the entries up to its base
	recordClear = 4 // drops all the group's entries
	recordErase = 5 // drops the group
	// recordRetired has, in place of a group, the number of the last segment that is no longer needed.
	recordRetired = 6
	recordKept    = 7 // an entry that is no part of the log; see replica/kept.go
	recordPadding = 8 // zeros, or the end of a write; see torn.go
)

// Location is where a record is.
type Location struct{ Segment, Offset, Size uint32 }

// Position returns one number that orders locations, as heads and the watermark store them.
func (l Location) Position() uint64 { return uint64(l.Segment)<<32 | uint64(l.Offset) }

func locationAt(position uint64) Location {
	return Location{Segment: uint32(position >> 32), Offset: uint32(position)}
}

// openRecord returns the body of the record that data starts with, or nil if there is none intact.
func openRecord(data []byte, seed uint64) []byte {
	if len(data) < RecordHeader {
		return nil
	}
	end := RecordHeader + int(binary.LittleEndian.Uint32(data[8:]))
	if end == RecordHeader || end > len(data) || binary.LittleEndian.Uint64(data) != xxh3.HashSeed(data[8:end], seed) {
		return nil
	}
	return data[RecordHeader:end]
}

const (
	// SectorBytes is the least that a disk fails to read.
	SectorBytes = 4 << 10
	// Past a bad record, only short ones are looked for, and at the end of the log only so far: what lies past the end
	// of a recycled segment was chosen by tenants, and each try costs a checksum. A head follows every append, and is
	// short.
	shortRecordBytes = 2 << 10
	searchBytes      = 4 << 20
)

// intactRecords yields the bodies of a segment's records from a place on, but for its first. It skips any damage.
func intactRecords(data []byte, at Location, salt uint64) iter.Seq2[Location, []byte] {
	return func(yield func(Location, []byte) bool) {
		for at.Size = 1; at.Size > 0; at.Offset += at.Size {
			body := openRecord(data[at.Offset:], salt)
			at.Size = uint32(RecordHeader + len(body))
			if body == nil {
				at.Size = uint32(nextIntact(data[at.Offset:], salt, searchBytes))
			} else if !yield(at, body) {
				return
			}
		}
	}
}

// nextIntact returns the offset of the first intact record after the bad one that data starts with, or zero.
func nextIntact(data []byte, salt uint64, reach int) int {
	if len(data) < RecordHeader {
		return 0
	}
	// Unless it is the length that is damaged, this finds a record of any size.
	claimed := min(len(data), RecordHeader+int(binary.LittleEndian.Uint32(data[8:])))
	for offset := 1; offset < min(len(data), reach); offset++ {
		if offset == claimed && openRecord(data[offset:], salt) != nil ||
			openRecord(data[offset:min(len(data), offset+shortRecordBytes)], salt) != nil {
			return offset
		}
	}
	return 0
}
