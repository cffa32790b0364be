package wal

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// An entry holds a whole round's proposals, and damage to one must not cost the others, even if it hits every copy. So:
//
//	A stretch of the log that cannot be read is kept (replica/kept.go), and the rescue searches its bytes for proposals.
//
// The search needs nothing of the record around a proposal, since on the disk each has a label that says all there is
// to know:
//
//	tag (4) | checksum (4) | group, term, index, place | length, proposal
//
// The tag and the checksum are the label's seal. Both come from the segment's salt, so a tenant cannot forge a proposal
// inside a document, and those left from a file's earlier use are not rescued. The tag is the same throughout a
// segment, to make the search quick.
//
// A torn write at the end of the log looks like damage, and is treated alike. Its intact proposals are filed only if
// the group has since reported a possible loss, and lacks their entry (replica/rescue.go). Their clients were never
// told an outcome.

const (
	tagBytes  = 4
	sealBytes = tagBytes + 4
)

// Labelled is a proposal as the disk has it.
type Labelled struct {
	group       GroupID
	term, Index uint64 // of its entry
	Place       uint64
	Data        []byte
	// record is all of its bytes, from the seal on.
	record []byte
}

func decodeLabelled(d *codec.Decoder) Labelled {
	all := d.Rest
	d.Take(sealBytes)
	p := Labelled{group: GroupID(d.Number()), term: d.Number(), Index: d.Number(), Place: d.Number()}
	p.Data = d.Bytes()
	p.record = all[:len(all)-len(d.Rest)]
	return p
}

func tagOf(salt uint64) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(salt)) }

func (p Labelled) checksum(salt uint64) uint32 {
	return uint32(xxh3.HashSeed(p.record[sealBytes:], salt))
}

// appendLabelled appends an entry's data in the form that the disk has it, but for the seals.
func appendLabelled(b []byte, id GroupID, e *raftpb.Entry) []byte {
	if !HoldsProposals(e.GetData()) {
		return append(b, e.GetData()...)
	}
	b, place := append(b, KindProposals), uint64(0)
	YieldProposals(e, func(data []byte) bool {
		b = codec.AppendNumbers(append(b, make([]byte, sealBytes)...), uint64(id), e.GetTerm(), e.GetIndex(), place)
		b, place = codec.AppendBytes(b, data), place+1
		return true
	})
	return b
}

// labelsIn yields the proposals in an entry's data from the disk, as far as it is well formed.
func labelsIn(data []byte) iter.Seq[Labelled] {
	return func(yield func(Labelled) bool) {
		if !HoldsProposals(data) {
			return
		}
		for d := (codec.Decoder{Rest: data[1:]}); len(d.Rest) > 0; {
			if p := decodeLabelled(&d); d.Bad || !yield(p) {
				return
			}
		}
	}
}

// sealLabels fills in the seals of an entry's data.
func sealLabels(data []byte, salt uint64) {
	for p := range labelsIn(data) {
		copy(p.record, tagOf(salt))
		binary.LittleEndian.PutUint32(p.record[tagBytes:], p.checksum(salt))
	}
}

// storedEntry reads an entry's index and the entry from its record, and takes the labels out.
func storedEntry(d *codec.Decoder) *raftpb.Entry {
	e := DecodeEntry(d, d.Number())
	if stored := e.GetData(); HoldsProposals(stored) {
		e.Data = append(make([]byte, 0, len(stored)), KindProposals)
		for p := range labelsIn(stored) {
			e.Data = codec.AppendBytes(e.Data, p.Data)
		}
	}
	return e
}

// searchProposals yields the intact proposals among any bytes of a segment, each with its offset in them.
func searchProposals(data []byte, salt uint64) iter.Seq2[int, Labelled] {
	return func(yield func(int, Labelled) bool) {
		for offset := 0; ; offset++ {
			skip := bytes.Index(data[offset:], tagOf(salt))
			if skip < 0 {
				return
			}
			offset += skip
			if p, intact := openLabelled(data[offset:], salt); intact && !yield(offset, p) {
				return
			}
		}
	}
}

func openLabelled(data []byte, salt uint64) (p Labelled, intact bool) {
	d := codec.Decoder{Rest: data}
	p = decodeLabelled(&d)
	return p, !d.Bad && binary.LittleEndian.Uint32(p.record[tagBytes:]) == p.checksum(salt)
}

// Proposals yields a group's intact proposals from all the log's files, but none from a file's earlier uses.
// Ranging over it blocks.
func (s Files) Proposals(id GroupID) iter.Seq[Labelled] {
	return func(yield func(Labelled) bool) {
		numbers, _ := s.list() // what cannot be listed is not found
		for _, number := range numbers {
			data, salt, _ := s.readFile(number)
			for _, p := range searchProposals(data, salt) {
				if p.group == id && !yield(p) {
					return
				}
			}
		}
	}
}

// earlierSegments is how far back the salts of a file's earlier uses are tried. At the full size of a segment, that is
// 128 GiB of log.
const earlierSegments = 4096

// EveryProposal yields a group's intact proposals from all the log's files: also from those that are retired, from
// damaged entries, and from what a file's earlier uses have left beyond its end. It is only for a caller who has a
// checksum to judge them by. Ranging over it blocks.
func (s Files) EveryProposal(id GroupID) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		numbers, _ := s.list() // the search is made again later
		salts, next := map[uint32]uint64{}, uint32(0)
		for _, number := range numbers {
			for next = max(next, number-min(number, earlierSegments)); next < number; next++ {
				salt := saltOf(s.secret, next)
				salts[uint32(salt)] = salt
			}
			data, salt, _ := s.readFile(number)
			end := 0
			for offset, p := range searchProposals(data, salt) {
				end = offset + len(p.record)
				if p.group == id && !yield(p.Data) {
					return
				}
			}
			for rest := data[end:]; len(rest) > sealBytes; rest = rest[1:] {
				if salt, isTag := salts[binary.LittleEndian.Uint32(rest)]; isTag {
					if p, intact := openLabelled(rest, salt); intact && p.group == id && !yield(p.Data) {
						return
					}
				}
			}
		}
	}
}

// Salvage returns what a stretch has of a group's entries that are not among the known ones, and whether the disk
// returned all of its bytes. A proposal that is lost is left empty, so that the others keep their places. It blocks.
func (s Files) Salvage(id GroupID, k *replicapb.Kept, known []*Fragment) (found []*Fragment, whole bool) {
	type position struct{ term, index uint64 }
	var entries []position
	proposals := map[position][][]byte{}
	whole = s.readStretch(k, func(data []byte, from Location, salt uint64) {
		for _, p := range searchProposals(data[from.Offset:], salt) {
			if p.group != id || holdsEntry(known, p.term, p.Index) {
				continue
			}
			entry := position{p.term, p.Index}
			list := proposals[entry]
			if list == nil {
				entries = append(entries, entry)
			}
			list = append(list, make([][]byte, max(0, int(p.Place)+1-len(list)))...)
			list[p.Place], proposals[entry] = p.Data, list
		}
	})
	for _, at := range entries {
		e := &raftpb.Entry{Term: &at.term, Index: &at.index, Data: []byte{KindProposals}}
		for _, data := range proposals[at] {
			e.Data = codec.AppendBytes(e.Data, data)
		}
		// A term begins with an empty entry, so one with proposals follows another of its term.
		found = withEntry(found, e, at.term, Location{})
	}
	return found, whole
}
