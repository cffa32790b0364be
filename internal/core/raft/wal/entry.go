package wal

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
)

// GroupID names one of the Raft groups that share the log.
type GroupID uint32

// KindProposals is the first byte of the data of an entry that holds proposals, each as a length and its bytes.
// The log looks into no other kind.
const KindProposals = 1

// AppendEntry leaves out the index, which follows from the entry's place.
func AppendEntry(b []byte, e *raftpb.Entry) []byte {
	return codec.AppendBytes(codec.AppendNumbers(b, e.GetTerm(), uint64(e.GetType())), e.GetData())
}

// DecodeEntry reads what AppendEntry wrote, without copying its data.
func DecodeEntry(d *codec.Decoder, index uint64) *raftpb.Entry {
	v := &struct {
		raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}{index: index, term: d.Number(), kind: raftpb.EntryType(d.Number())}
	v.Index, v.Term = &v.index, &v.term
	v.Type, v.Data = &v.kind, d.Bytes()
	return &v.Entry
}

// HoldsProposals reports whether an entry's data is of KindProposals.
func HoldsProposals(data []byte) bool { return len(data) > 0 && data[0] == KindProposals }

// YieldProposals yields each of an entry's, and reports whether yield wants more.
func YieldProposals(e *raftpb.Entry, yield func([]byte) bool) (more bool) {
	if data := e.GetData(); HoldsProposals(data) {
		for d := (codec.Decoder{Rest: data[1:]}); len(d.Rest) > 0; {
			if !yield(d.Bytes()) {
				return false
			}
		}
	}
	return true
}
