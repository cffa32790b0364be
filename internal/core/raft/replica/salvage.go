package replica

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// An entry holds a whole round's proposals, and damage to one must not cost the others, even if it hits every copy. So:
//
//	A stretch of the log that cannot be read is kept (kept.go), and the rescue searches its bytes for proposals.
//
// The search needs nothing of the record around a proposal, since on the disk each has a label that says all there is to know:
//
//	tag (4) | checksum (4) | group, term, index, place | length, proposal
//
// The tag and the checksum are the label's seal. Both come from the segment's salt, so a tenant cannot forge a proposal inside a
// document, and those left from a file's earlier use are not rescued. The tag is the same throughout a segment, to make the search quick.
//
// A torn write at the end of the log looks like damage, and is treated alike. Its intact proposals are filed only if the group
// has since reported a possible loss, and lacks their entry (rescue.go). Their clients were never told an outcome.

const (
	tagBytes  = 4
	sealBytes = tagBytes + 4
)

// labelled is a proposal as the disk has it.
type labelled struct {
	group GroupID
	entry position
	place uint64
	data  []byte
	// record is all of its bytes, from the seal on.
	record []byte
}

func (d *decoder) labelled() labelled {
	all := d.rest
	d.take(sealBytes)
	p := labelled{group: GroupID(d.number()), entry: position{d.number(), d.number()}, place: d.number(), data: d.bytes()}
	p.record = all[:len(all)-len(d.rest)]
	return p
}

func tagOf(salt uint64) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(salt)) }

func (p labelled) checksum(salt uint64) uint32 {
	return uint32(xxh3.HashSeed(p.record[sealBytes:], salt))
}

func holdsProposals(data []byte) bool { return len(data) > 0 && data[0] == kindProposals }

// appendLabelled appends an entry's data in the form that the disk has it, but for the seals.
func appendLabelled(b []byte, id GroupID, e *raftpb.Entry) []byte {
	if !holdsProposals(e.GetData()) {
		return append(b, e.GetData()...)
	}
	b, place := append(b, kindProposals), uint64(0)
	yieldProposals(e, func(data []byte) bool {
		b = appendNumbers(append(b, make([]byte, sealBytes)...), uint64(id), e.GetTerm(), e.GetIndex(), place)
		b, place = appendBytesField(b, data), place+1
		return true
	})
	return b
}

// labelsIn yields the proposals in an entry's data from the disk, as far as it is well formed.
func labelsIn(data []byte) iter.Seq[labelled] {
	return func(yield func(labelled) bool) {
		if !holdsProposals(data) {
			return
		}
		for d := (decoder{rest: data[1:]}); len(d.rest) > 0; {
			if p := d.labelled(); d.bad || !yield(p) {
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
func (d *decoder) storedEntry() *raftpb.Entry {
	e := d.entry(d.number())
	if stored := e.GetData(); holdsProposals(stored) {
		e.Data = append(make([]byte, 0, len(stored)), kindProposals)
		for p := range labelsIn(stored) {
			e.Data = appendBytesField(e.Data, p.data)
		}
	}
	return e
}

// searchProposals yields the intact proposals among any bytes of a segment, each with its offset in them.
func searchProposals(data []byte, salt uint64) iter.Seq2[int, labelled] {
	return func(yield func(int, labelled) bool) {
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

func openLabelled(data []byte, salt uint64) (p labelled, intact bool) {
	d := decoder{rest: data}
	p = d.labelled()
	return p, !d.bad && binary.LittleEndian.Uint32(p.record[tagBytes:]) == p.checksum(salt)
}

// earlierSegments is how far back the salts of a file's earlier uses are tried. At the full size of a segment, that is 128 GiB of log.
const earlierSegments = 4096

// everyProposal yields a group's intact proposals from all the log's files: also from those that are retired, from damaged
// entries, and from what a file's earlier uses have left beyond its end. It is only for a caller who has a checksum to
// judge them by. Ranging over it blocks.
func (s *logStore) everyProposal(id GroupID) iter.Seq[[]byte] {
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
				if end = offset + len(p.record); p.group == id && !yield(p.data) {
					return
				}
			}
			for rest := data[end:]; len(rest) > sealBytes; rest = rest[1:] {
				if salt, isTag := salts[binary.LittleEndian.Uint32(rest)]; isTag {
					if p, intact := openLabelled(rest, salt); intact && p.group == id && !yield(p.data) {
						return
					}
				}
			}
		}
	}
}

// everyFile yields all that can be read of each of the log's files, retired ones included. It blocks.
func (s *logStore) everyFile(yield func([]byte) bool) {
	numbers, _ := s.list() // the search is made again later
	for _, number := range numbers {
		if data, _, _ := s.readFile(number); !yield(data) {
			return
		}
	}
}

// noteUnreadable keeps some bytes that a start could not read as records, for each group that has a proposal among them.
// They begin where the replay of their segment has come to.
func (r *replay) noteUnreadable(seg *segment, data []byte) {
	for offset, p := range searchProposals(data, seg.salt) {
		var lineage []uint64
		if g := r.groups[p.group]; g != nil {
			lineage = lineageOf(g.head, g.state)
		}
		r.unreadable[p.group] = withUnreadable(r.unreadable[p.group], location{seg.number, seg.size + uint32(offset), uint32(len(p.record))}, lineage)
	}
}

// unread is a gap in a segment of which the disk has refused some sectors, with each group's lineage at that point of the log.
//
// Nothing says whose entries lie there, and the disk may yet return them. So it is kept for every group. If the group turns out to
// have lost entries, the rescue reads the place until the disk has returned all of it.
type unread struct {
	at       location
	lineages map[GroupID][]uint64
}

// noteUnread is given the size of a gap that begins where the replay has come to, and whether the disk returned the whole segment.
func (r *replay) noteUnread(seg *segment, size int, whole bool) {
	if whole || size == 0 {
		return
	}
	u := unread{location{seg.number, seg.size, uint32(size)}, map[GroupID][]uint64{}}
	for id, g := range r.groups {
		u.lineages[id] = g.state.GetLineage()
	}
	r.unread = append(r.unread, u)
}

func (r *replay) unreadOf(id GroupID) (stretches []*replicapb.Kept) {
	for _, u := range r.unread {
		stretches = withUnreadable(stretches, u.at, u.lineages[id])
	}
	return stretches
}

// logOfUnseen returns a log for a group of which the start read no record. All of them may lie where the disk refused to read.
func (s *logStore) logOfUnseen(id GroupID) *raftLog {
	l := newRaftLog(id, s)
	if len(s.unread) > 0 {
		l.setKept(s.unread)
	}
	return l
}

// withUnreadable adds a place to some stretches. A segment needs only one, so a head stays short however much is damaged.
func withUnreadable(stretches []*replicapb.Kept, at location, lineage []uint64) []*replicapb.Kept {
	i := slices.IndexFunc(stretches, func(k *replicapb.Kept) bool {
		return locationAt(k.From).segment == at.segment && lastRestartID(k.Lineage) == lastRestartID(lineage)
	})
	if i < 0 {
		i, stretches = len(stretches), append(stretches, &replicapb.Kept{Reason: unreadable, From: at.position(), Lineage: lineage})
	}
	widen(stretches[i], at)
	return stretches
}

// keepUnreadable must come between reading some fragments and dropping the entries that could not be read.
func (l *raftLog) keepUnreadable(fragments ...*fragment) {
	var stretches []*replicapb.Kept
	for _, f := range fragments {
		for i, e := range f.entries {
			if e == nil {
				stretches = withUnreadable(stretches, f.slots[i].at, lineageOf(l.head, l.state))
			}
		}
	}
	if len(stretches) > 0 {
		l.setKept(slices.Concat(l.head.Kept, stretches))
	}
}

// salvage returns what a stretch has of a group's entries that are not among the known ones, and whether the disk returned
// all of its bytes. A proposal that is lost is left empty, so that the others keep their places. It blocks.
func (s *logStore) salvage(id GroupID, k *replicapb.Kept, known []*fragment) (found []*fragment, whole bool) {
	var entries []position
	proposals := map[position][][]byte{}
	whole = s.readStretch(k, func(data []byte, from location, salt uint64) {
		for _, p := range searchProposals(data[from.offset:], salt) {
			if p.group != id || holdsEntry(known, p.entry) {
				continue
			}
			list := proposals[p.entry]
			if list == nil {
				entries = append(entries, p.entry)
			}
			list = append(list, make([][]byte, max(0, int(p.place)+1-len(list)))...)
			list[p.place], proposals[p.entry] = p.data, list
		}
	})
	for _, at := range entries {
		e := &raftpb.Entry{Term: &at.term, Index: &at.index, Data: []byte{kindProposals}}
		for _, data := range proposals[at] {
			e.Data = appendBytesField(e.Data, data)
		}
		// A term begins with an empty entry, so one with proposals follows another of its term.
		found = withEntry(found, e, at.term, location{})
	}
	return found, whole
}
