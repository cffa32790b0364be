package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

func FuzzEnvelope(f *testing.F) {
	f.Add(appendEnvelope(nil, envelope{group: 7, report: &replicapb.Report{Nonce: 1, Placement: []string{"a"}}}))
	f.Add(appendEnvelope(nil, envelope{group: 7, recoveryGeneration: 1, suspectedLoss: suspectedLoss{3, true, true, true}, message: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Entries: []*raftpb.Entry{membershipEntry(position{1, foundingIndex}, []string{"a"}), {Data: []byte{1, 1, 'x'}}},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := codec.Decoder{Rest: data}
		e := decodeEnvelope(&d, &raftpb.Message{})
		if d.Bad {
			return
		}
		for _, entry := range e.message.GetEntries() {
			(&applyJob{applied: &replicapb.Applied{}}).take(entry, func(Entry) bool { return true })
		}
		once := appendEnvelope(nil, e)
		d = codec.Decoder{Rest: once}
		if twice := appendEnvelope(nil, decodeEnvelope(&d, &raftpb.Message{})); d.Bad || len(d.Rest) != 0 || !bytes.Equal(once, twice) {
			t.Fatalf("%x came back as %x", once, twice)
		}
	})
}

func TestAHeartbeatWhoseContextRaftCannotReadIsRefused(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp} {
		for length := range 10 {
			message := &raftpb.Message{Type: &kind, Term: new(uint64(1)), Context: make([]byte, length)}
			d := codec.Decoder{Rest: appendEnvelope(nil, envelope{message: message})}
			decodeEnvelope(&d, &raftpb.Message{})
			if d.Bad == (length == 0 || length == 8) {
				t.Errorf("%v with a context of %d bytes: refused is %v", kind, length, d.Bad)
			}
		}
	}
}
