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

func (s scrap) body() []byte { return s.record[recordHeader:] }

// matches reports whether a body is the one that was written here. It does not rely on the record's length, which may be what is damaged.
func (s scrap) matches(body []byte) bool {
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	return openRecord(slices.Concat(s.record[:8], length, body), s.salt) != nil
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
func (g *Group) combineScraps(from string, f *fragment) {
	s, own, want := &g.gapSearch, g.log.scraps, position{f.termBefore, f.first - 1}
	var found *fragment
	others := s.scraps
	s.busy = true
	g.host.offLoop(func() error { found = entryAmong(own, others, g.id, want); return nil }, func(error) {
		if s.busy = false; found != nil && !g.erasing && slices.Contains(g.log.fragments, f) {
			g.logger().Info("put a damaged entry together from its copies", "index", want.index)
			g.extendFragment(from, f, found)
		}
	})
}

// entryAmong returns a fragment of the one entry, or nil.
func entryAmong(own []scrap, others [][]byte, id GroupID, want position) *fragment {
	for _, s := range own {
		copies := slices.DeleteFunc(append([][]byte{s.body()}, others...), func(b []byte) bool { return len(b) != len(s.body()) })
		d := decoder{rest: combine(copies, s.matches)}
		kind, group, e, termBefore := d.number(), GroupID(d.number()), d.entry(d.number()), d.number()
		if !d.bad && kind == recordEntry && group == id && want == (position{e.GetTerm(), e.GetIndex()}) {
			return &fragment{want.index, []slot{{want.term, location{size: uint32(len(s.body()))}}}, []*raftpb.Entry{e}, termBefore}
		}
	}
	return nil
}

// keepIntactProposals keeps what can be saved of the entry before a fragment that is given up. An entry holds a whole round's
// proposals, and each has a checksum of its own, so that damage to one does not cost the others. What is left is no entry
// of any log, and is only for the ledger.
func (l *raftLog) keepIntactProposals(f *fragment) {
	for _, s := range l.scraps {
		d := decoder{rest: s.body()}
		kind, group, index, term, _, _ := d.number(), GroupID(d.number()), d.number(), d.number(), d.number(), d.number()
		d.take(1) // this, the entry's type and its length may be what is damaged
		if kind != recordEntry || group != l.id || (position{term, index}) != (position{f.termBefore, f.first - 1}) {
			continue
		}
		data := []byte{kindProposals}
		for len(d.rest) > 0 {
			framed := d.rest
			proposal := d.proposal()
			if framed = framed[:len(framed)-len(d.rest)]; bytes.Equal(framed, appendProposal(nil, len(proposal), proposal)) {
				data = append(data, framed...)
			}
		}
		if len(data) > 1 {
			at := l.store.writeEntryAs(recordPartial, l.id, &raftpb.Entry{Term: &term, Index: &index, Data: data}, 0)
			l.keep(overtaken, &fragment{slots: []slot{{term, at}}})
		}
	}
}
