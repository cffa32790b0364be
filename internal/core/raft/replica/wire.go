package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// envelope is one item of a batch: a report, or else a Raft message with its sender's standing.
//
// A batch is the receiver's boot followed by envelopes. Raft's messages are encoded by hand, since
// this is the hottest path: it takes one small allocation a message, and entries are not copied.
type envelope struct {
	group  GroupID
	report *replicapb.Report

	message            *raftpb.Message
	recoveryGeneration uint64
	suspectedLoss      suspectedLoss
	sound              bool
	wantsSnapshot      bool   // it is held
	restartID          uint64 // of the last Restart that it has applied
}

const (
	flagReport = 1 << iota
	flagReject
	flagSound
	flagWhole
	flagLossy
	flagWantsSnapshot
	flagPresumed
	flagWide // of a Restart: its whole nonce is its restart ID
	flagPartial

	// flagPartialRestart is flagPartial in a Restart, whose flags are one byte.
	flagPartialRestart = flagReport
)

// travels reports whether messages of a type pass between nodes.
func travels(t raftpb.MessageType) bool {
	switch t {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}

func appendEnvelope(b []byte, e envelope) []byte {
	if e.report != nil {
		return appendBytesField(appendNumbers(b, uint64(e.group), flagReport), codec.Encode(e.report))
	}
	m := e.message
	flags := flagIf(m.GetReject(), flagReject) | flagIf(e.sound, flagSound) | flagIf(e.suspectedLoss.whole, flagWhole) | flagIf(e.suspectedLoss.lossy, flagLossy)
	flags |= flagIf(e.wantsSnapshot, flagWantsSnapshot) | flagIf(e.suspectedLoss.presumed, flagPresumed)
	flags |= flagIf(e.suspectedLoss.partial, flagPartial)
	b = appendNumbers(b, uint64(e.group), flags, e.recoveryGeneration, e.restartID, e.suspectedLoss.term, uint64(m.GetType()),
		m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), uint64(len(m.Entries)))
	b = appendBytesField(b, m.Context)
	for _, entry := range m.Entries {
		b = appendEntry(b, entry)
	}
	return b
}

// envelope puts its message, if it has one, in m.
func (d *decoder) envelope(m *raftpb.Message) envelope {
	e := envelope{group: GroupID(d.number())}
	flags := d.number()
	if flags&flagReport != 0 {
		e.report = &replicapb.Report{}
		d.require(e.report.UnmarshalVT(d.bytes()) == nil)
		return e
	}
	e.recoveryGeneration, e.restartID, e.sound = d.number(), d.number(), flags&flagSound != 0
	e.wantsSnapshot = flags&flagWantsSnapshot != 0
	e.suspectedLoss = suspectedLoss{term: d.number(), whole: flags&flagWhole != 0, lossy: flags&flagLossy != 0}
	e.suspectedLoss.presumed = flags&flagPresumed != 0
	e.suspectedLoss.partial = flags&flagPartial != 0

	// Raft keeps no message that travels, but its answers may point to these.
	v := &struct {
		kind                               raftpb.MessageType
		reject                             bool
		term, logTerm, index, commit, hint uint64
	}{
		kind: raftpb.MessageType(d.number()), reject: flags&flagReject != 0,
		term: d.number(), logTerm: d.number(), index: d.number(), commit: d.number(), hint: d.number(),
	}
	*m = raftpb.Message{
		Type: &v.kind, Reject: &v.reject,
		Term: &v.term, LogTerm: &v.logTerm, Index: &v.index, Commit: &v.commit, RejectHint: &v.hint,
	}
	count := d.number()
	m.Context = d.bytes()
	d.require(travels(v.kind) && v.term != 0)
	if v.kind == raftpb.MsgHeartbeat || v.kind == raftpb.MsgHeartbeatResp {
		d.require(len(m.Context) == 0 || len(m.Context) == 8) // Raft reads a uint64 there, without looking at its length.
	}
	for i := uint64(1); i <= count && !d.bad; i++ {
		m.Entries = append(m.Entries, d.entry(v.index+i))
	}
	e.message = m
	return e
}

// appendEntry leaves out the index, which follows from the entry's place.
func appendEntry(b []byte, e *raftpb.Entry) []byte {
	return appendBytesField(appendNumbers(b, e.GetTerm(), uint64(e.GetType())), e.GetData())
}

func (d *decoder) entry(index uint64) *raftpb.Entry {
	v := &struct {
		raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}{index: index, term: d.number(), kind: raftpb.EntryType(d.number())}
	v.Index, v.Term, v.Type, v.Data = &v.index, &v.term, &v.kind, d.bytes()
	return &v.Entry
}

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendBytesField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// decoder reads fields off a buffer. After the first that is malformed it is bad, and empty.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) require(ok bool) bool {
	if !ok {
		d.rest, d.bad = nil, true
	}
	return ok
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if !d.require(size > 0) {
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) fixed() uint64 {
	if b := d.take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

func (d *decoder) bytes() []byte { return d.take(d.number()) }

func (d *decoder) take(n uint64) []byte {
	if n == 0 || !d.require(n <= uint64(len(d.rest))) {
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}
