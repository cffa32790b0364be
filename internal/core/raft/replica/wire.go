package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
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
	wantsSnapshot      bool   // the log is of no use to it
	restartID          uint64 // of the last Restart that it has applied, or that precedes its append
	anchor             anchor // of the entry that its append follows; see false_match.go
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

	// flagListed says that a Restart lists its loss, if it is Lossy. Only envelopes use that bit otherwise.
	flagListed = flagReport
	// flagAnchored says that an envelope has an anchor. Only Restarts use that bit otherwise.
	flagAnchored = flagWide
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
		return codec.AppendBytes(codec.AppendNumbers(b, uint64(e.group), flagReport), codec.Encode(e.report))
	}
	m := e.message
	flags := flagIf(m.GetReject(), flagReject) | flagIf(e.sound, flagSound) | flagIf(e.suspectedLoss.whole, flagWhole) | flagIf(e.suspectedLoss.lossy, flagLossy)
	flags |= flagIf(e.wantsSnapshot, flagWantsSnapshot) | flagIf(e.suspectedLoss.presumed, flagPresumed)
	flags |= flagIf(e.anchor.index != 0, flagAnchored)
	b = codec.AppendNumbers(b, uint64(e.group), flags, e.recoveryGeneration, e.restartID, e.suspectedLoss.term, uint64(m.GetType()),
		m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), uint64(len(m.Entries)))
	b = codec.AppendBytes(b, m.Context)
	if flags&flagAnchored != 0 {
		b = codec.AppendNumbers(b, e.anchor.index, e.anchor.terms)
	}
	for _, entry := range m.Entries {
		b = wal.AppendEntry(b, entry)
	}
	return b
}

// decodeEnvelope puts its message, if it has one, in m.
func decodeEnvelope(d *codec.Decoder, m *raftpb.Message) envelope {
	e := envelope{group: GroupID(d.Number())}
	flags := d.Number()
	if flags&flagReport != 0 {
		e.report = &replicapb.Report{}
		d.Require(e.report.UnmarshalVT(d.Bytes()) == nil)
		return e
	}
	e.recoveryGeneration, e.restartID, e.sound = d.Number(), d.Number(), flags&flagSound != 0
	e.wantsSnapshot = flags&flagWantsSnapshot != 0
	e.suspectedLoss = suspectedLoss{term: d.Number(), whole: flags&flagWhole != 0, lossy: flags&flagLossy != 0}
	e.suspectedLoss.presumed = flags&flagPresumed != 0

	// Raft keeps no message that travels, but its answers may point to these.
	v := &struct {
		kind                               raftpb.MessageType
		reject                             bool
		term, logTerm, index, commit, hint uint64
	}{
		kind: raftpb.MessageType(d.Number()), reject: flags&flagReject != 0,
		term: d.Number(), logTerm: d.Number(), index: d.Number(), commit: d.Number(), hint: d.Number(),
	}
	*m = raftpb.Message{
		Type: &v.kind, Reject: &v.reject,
		Term: &v.term, LogTerm: &v.logTerm, Index: &v.index, Commit: &v.commit, RejectHint: &v.hint,
	}
	count := d.Number()
	m.Context = d.Bytes()
	if flags&flagAnchored != 0 {
		e.anchor = anchor{d.Number(), d.Number()}
	}
	d.Require(travels(v.kind) && v.term != 0)
	if v.kind == raftpb.MsgHeartbeat || v.kind == raftpb.MsgHeartbeatResp {
		d.Require(len(m.Context) == 0 || len(m.Context) == 8) // Raft reads a uint64 there, without looking at its length.
	}
	for i := uint64(1); i <= count && !d.Bad; i++ {
		m.Entries = append(m.Entries, wal.DecodeEntry(d, v.index+i))
	}
	e.message = m
	return e
}

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}
