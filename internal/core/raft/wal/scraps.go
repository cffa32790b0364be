package wal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/codec"
)

// An entry's record has the same body in every replica's log, and independent damage hits different bytes of it. So a
// replica that cannot fill a gap sends the bodies of its damaged records, and the asker combines them with its own
// (replica/repair/combine.go).
//
// Only the asker's own checksum judges the result. What passes is therefore a record that this disk once held, and
// it is used only if it has the index and the term that the first entry after the gap is known to follow.

// MostScraps bounds the damaged records that a start keeps, since every pair of one size is tried.
const MostScraps = 8

// mostScrapBytes is what one reply to another replica may carry.
const mostScrapBytes = 1 << 20

// Scrap is the bytes between an intact record of the log and the next, or the end of the segment.
type Scrap struct {
	record []byte
	salt   uint64
}

// Body blanks the seals of the proposals (labels.go), since they alone differ from one disk to another.
func (s Scrap) Body() []byte {
	pieces := bytes.Split(slices.Clone(s.record[RecordHeader:]), tagOf(s.salt))
	for _, afterTag := range pieces[1:] {
		clear(afterTag[:min(len(afterTag), sealBytes-tagBytes)])
	}
	return bytes.Join(pieces, make([]byte, tagBytes))
}

// Matches reports whether a body is the one that was written here. It does not rely on the record's length, which may
// be what is damaged.
func (s Scrap) Matches(body []byte) bool {
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	record := slices.Concat(s.record[:8], length, body)
	d := codec.Decoder{Rest: record[RecordHeader:]}
	_, _ = d.Number(), d.Number() // the kind and the group
	sealLabels(DecodeEntry(&d, d.Number()).GetData(), s.salt)
	return openRecord(record, s.salt) != nil
}

// keepScrap keeps the first few, up to a reply's worth.
func (r *replay) keepScrap(record []byte, salt uint64) {
	size := len(record)
	for _, s := range r.scraps {
		size += len(s.record)
	}
	if len(record) > RecordHeader && len(r.scraps) < MostScraps && size <= mostScrapBytes {
		r.scraps = append(r.scraps, Scrap{slices.Clone(record), salt})
	}
}

// EntryIn returns a fragment of the one entry in a record's body, or nil if that is no entry of the group.
func EntryIn(body []byte, id GroupID) *Fragment {
	d := codec.Decoder{Rest: body}
	kind, group := d.Number(), GroupID(d.Number())
	e, termBefore := storedEntry(&d), d.Number()
	if d.Bad || kind != recordEntry || group != id {
		return nil
	}
	return withEntry(nil, e, termBefore, Location{Size: uint32(len(body))})[0]
}
