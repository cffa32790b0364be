package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func FuzzEnvelope(f *testing.F) {
	f.Add(appendEnvelope(nil, envelope{group: 7, report: &replicapb.Report{Nonce: 1, Placement: []string{"a"}}}))
	f.Add(appendEnvelope(nil, envelope{group: 7, recoveryGeneration: 1, suspectedLoss: suspectedLoss{3, true, true, true, true}, message: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Entries: []*raftpb.Entry{membershipEntry(position{1, foundingIndex}, []string{"a"}), {Data: []byte{1, 1, 'x'}}},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := decoder{rest: data}
		e := d.envelope(&raftpb.Message{})
		if d.bad {
			return
		}
		for _, entry := range e.message.GetEntries() {
			(&applyJob{applied: &replicapb.Applied{}}).take(entry, func(Entry) bool { return true })
		}
		once := appendEnvelope(nil, e)
		d = decoder{rest: once}
		if twice := appendEnvelope(nil, d.envelope(&raftpb.Message{})); d.bad || len(d.rest) != 0 || !bytes.Equal(once, twice) {
			t.Fatalf("%x came back as %x", once, twice)
		}
	})
}

// FuzzReplay gives each record a good checksum, so as to reach what lies behind it.
func FuzzReplay(f *testing.F) {
	f.Add([]byte{6, recordEntry, 1, 1, 1, 0, 0, 4, recordHead, 1, 8, 1, 2, recordClear, 1, 2, recordErase, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		fs, quiet := memfs.New(), slog.New(slog.DiscardHandler)
		s, _, err := openLogStore(fs, "/", 64, rand.Uint64, quiet)
		if err != nil {
			t.Fatal(err)
		}
		for d := (decoder{rest: data}); len(d.rest) > 0; {
			body := decoder{rest: d.bytes()}
			s.record(body.number(), GroupID(body.number()), func(b []byte) []byte { return append(b, body.rest...) })
		}
		write, _ := s.seal()
		if err := write(); err != nil {
			t.Fatal(err)
		}
		_, logs, err := openLogStore(fs, "/", 64, rand.Uint64, quiet)
		if err != nil && !errors.Is(err, errSenseless) {
			t.Fatal(err)
		}
		for _, l := range logs {
			l.alignWith(&replicapb.Applied{})
			l.load(&replicapb.Applied{}, l.readAtStart(0))
		}
	})
}

func TestAHeartbeatWhoseContextRaftCannotReadIsRefused(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp} {
		for length := range 10 {
			message := &raftpb.Message{Type: &kind, Term: new(uint64(1)), Context: make([]byte, length)}
			d := decoder{rest: appendEnvelope(nil, envelope{message: message})}
			d.envelope(&raftpb.Message{})
			if d.bad == (length == 0 || length == 8) {
				t.Errorf("%v with a context of %d bytes: refused is %v", kind, length, d.bad)
			}
		}
	}
}
