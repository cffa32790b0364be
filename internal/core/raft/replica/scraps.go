package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// An entry's record has the same body in every replica's log, and independent damage hits different bytes of it. So a replica
// that cannot fill a gap sends the bodies of its damaged records, and the asker combines them with its own (remains.go).
//
// Only the asker's own checksum judges the result. What passes is therefore a record that this disk once held, and
// it is used only if it has the index and the term that the first entry after the gap is known to follow.

// mostScraps bounds the damaged records that a start keeps, since every pair of one size is tried.
const mostScraps = 8

// scrap is the bytes between an intact record of the log and the next, or the end of the segment.
type scrap struct {
	record []byte
	salt   uint64
}

// body blanks the seals of the proposals (salvage.go), since they alone differ from one disk to another.
func (s scrap) body() []byte {
	pieces := bytes.Split(slices.Clone(s.record[recordHeader:]), tagOf(s.salt))
	for _, afterTag := range pieces[1:] {
		clear(afterTag[:min(len(afterTag), sealBytes-tagBytes)])
	}
	return bytes.Join(pieces, make([]byte, tagBytes))
}

// matches reports whether a body is the one that was written here. It does not rely on the record's length, which may be what is damaged.
func (s scrap) matches(body []byte) bool {
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	record := slices.Concat(s.record[:8], length, body)
	d := decoder{rest: record[recordHeader:]}
	_, _ = d.number(), d.number() // the kind and the group
	sealLabels(d.entry(d.number()).GetData(), s.salt)
	return openRecord(record, s.salt) != nil
}

// keepScrap keeps the first few, up to a reply's worth.
func (r *replay) keepScrap(record []byte, salt uint64) {
	size := len(record)
	for _, s := range r.scraps {
		size += len(s.record)
	}
	if len(record) > recordHeader && len(r.scraps) < mostScraps && size <= repairBytes {
		r.scraps = append(r.scraps, scrap{slices.Clone(record), salt})
	}
}

// combineScraps tries to make the entry before a fragment from this log's scraps and those that other replicas have sent.
func (lm *logMender) combineScraps(from string, f *fragment) {
	s, own, want := &lm.gapSearch, lm.log.scraps, position{f.termBefore, f.first - 1}
	var found *fragment
	others := s.scraps
	s.busy = true
	lm.host.offLoop(func() error { found = entryAmong(own, others, lm.id, want); return nil }, func(error) {
		if s.busy = false; found != nil && !lm.eraser.erasing && slices.Contains(lm.log.fragments, f) {
			lm.logger().Info("put a damaged entry together from its copies", "index", want.index)
			lm.extendFragment(from, f, found)
		}
	})
}

// entryAmong returns a fragment of the one entry, or nil.
func entryAmong(own []scrap, others [][]byte, id GroupID, want position) *fragment {
	for _, s := range own {
		body := s.body()
		replicas := slices.DeleteFunc(append([][]byte{body}, others...), func(b []byte) bool { return len(b) != len(body) })
		d := decoder{rest: combine(replicas, s.matches)}
		kind, group, e, termBefore := d.number(), GroupID(d.number()), d.storedEntry(), d.number()
		if !d.bad && kind == recordEntry && group == id && want == (position{e.GetTerm(), e.GetIndex()}) {
			return &fragment{want.index, []slot{{want.term, location{size: uint32(len(body))}}}, []*raftpb.Entry{e}, termBefore}
		}
	}
	return nil
}
