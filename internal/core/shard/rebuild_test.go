package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rebuild"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkRebuilt damages a value wherever it says "sound", and expects it back from some proposals.
func checkRebuilt(t *testing.T, l *lone, key, value []byte, commands ...*shardpb.Command) {
	t.Helper()
	var proposals [][]byte
	for _, c := range commands {
		proposals = append(proposals, codec.Encode(c))
	}
	damage := &engine.Damage{Key: key, Checksum: engine.ChecksumOf(value), Remains: bytes.ReplaceAll(value, []byte("sound"), []byte("round"))}
	if got := rebuild.FromProposals(0, l.Group.Store(), []*engine.Damage{damage}, slices.Values(proposals))[0]; !bytes.Equal(got, value) {
		t.Fatalf("rebuilt %q, want %q", got, value)
	}
}

func runOf(e *shardpb.Entry) []byte {
	item := codec.Encode(e)
	return append(binary.AppendUvarint(nil, uint64(len(item))), item...)
}

func firstRunKey(l *lone) []byte {
	return binary.BigEndian.AppendUint64(l.keys.Start(schema.EastLog, 8), 1)
}

func TestADictionaryIsRebuiltFromTheLog(t *testing.T) {
	l := startLone(t, pb.East, loneMemoryBytes)
	dictionary := compression.New(1, [][]byte{[]byte("a sound dictionary, a sound dictionary")}).Bytes()
	adopted := &shardpb.TenantDictionary{Tenant: "acme", Stored: dictionary}
	carrier := &shardpb.Entry{Tenant: "acme", Dictionaries: [][]byte{dictionary}}
	for _, command := range []*shardpb.Command{
		{Body: &shardpb.Command_TenantDictionary{TenantDictionary: adopted}},
		{Body: &shardpb.Command_Batch{Batch: &shardpb.Batch{Entries: [][]byte{codec.Encode(carrier)}}}},
	} {
		checkRebuilt(t, l, l.keys.DictionaryKeys("acme", compression.IDOf(dictionary))[0], dictionary, command)
		checkRebuilt(t, l, firstRunKey(l), runOf(carrier), command)
	}
}

func TestADictionaryIsRebuiltFromItsOtherCopy(t *testing.T) {
	dictionary := compression.New(1, [][]byte{[]byte("a sound dictionary, a sound dictionary")}).Bytes()
	for damaged := range 2 {
		l := startLone(t, pb.East, loneMemoryBytes)
		keys := l.keys.DictionaryKeys("acme", compression.IDOf(dictionary))
		b := l.Group.Store().Batch()
		b.Set(keys[1-damaged], dictionary)
		b.Commit()
		damage := &engine.Damage{Key: keys[damaged], Checksum: engine.ChecksumOf(dictionary), Remains: make([]byte, len(dictionary))}
		if got := rebuild.FromProposals(0, l.Group.Store(), []*engine.Damage{damage}, slices.Values([][]byte{}))[0]; !bytes.Equal(got, dictionary) {
			t.Fatalf("copy %d was rebuilt as %q", damaged, got)
		}
	}
}

// The log has only a later version of the tiny document, which is as few bits away as the damaged ones are from theirs.
func TestAnotherVersionOfATinyDocumentDoesNotSpoilARebuild(t *testing.T) {
	l, long := startLone(t, pb.East, loneMemoryBytes), []byte("sound"+strings.Repeat(".", 100))
	ops := func(tiny string) []*pb.Op {
		return []*pb.Op{{Key: "tiny", Value: []byte(tiny)}, {Key: "a", Value: long}, {Key: "b", Value: long}}
	}
	later := &shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: "shop", Ops: ops(`{"n":41}`)}}}
	checkRebuilt(t, l, firstRunKey(l), runOf(&shardpb.Entry{Tenant: "shop", Ops: ops(`{"n":40}`)}), later)
}

// A rejoin has filed an entry on one replica alone. The others have yet to, so they have only the entry.
func TestAnItemOfTheLedgerIsRebuiltFromItsEntry(t *testing.T) {
	l := startLone(t, pb.East, loneMemoryBytes)
	write := &shardpb.Entry{Tenant: "shop", Ops: []*pb.Op{{Key: "a", Value: []byte("a sound document")}}}
	b := l.Group.Store().Batch()
	b.Set(firstRunKey(l), runOf(write))
	b.Commit()
	checkRebuilt(t, l, l.keys.Item([]byte("name")), codec.Encode(&shardpb.Item{Write: write, Origin: pb.East, Offset: 1}))
}

func TestAValueIsTakenFromTheReseedThatBroughtIt(t *testing.T) {
	l := startLone(t, pb.East, loneMemoryBytes)
	key, value := l.keys.Record("shop", "a"), keyspace.Record{Origin: pb.West, Compressed: []byte("a sound document")}.AppendTo(nil)
	seed := &shardpb.Seed{Keys: [][]byte{l.keys.Portable(key)}, Values: [][]byte{value}}
	checkRebuilt(t, l, key, value, &shardpb.Command{Body: &shardpb.Command_Seed{Seed: seed}})
}

func TestAZeroedRecordIsMadeAgainFromItsWrite(t *testing.T) {
	write := &shardpb.Entry{Tenant: "shop", Epoch: 3, Seq: 7, Ops: []*pb.Op{{Key: "a", Value: []byte("a document")}}}
	value := keyspace.Record{Origin: pb.East, Offset: 1, Epoch: 3, Seq: 7, Compressed: write.Ops[0].Value}.AppendTo(nil)
	for _, source := range []string{"the outbox", "a batch", "a command"} {
		t.Run(source, func(t *testing.T) {
			l, command := startLone(t, pb.East, loneMemoryBytes), &shardpb.Command{}
			b := l.Group.Store().Batch()
			switch source {
			case "the outbox":
				b.Set(firstRunKey(l), runOf(write))
			case "a batch":
				command.Body = &shardpb.Command_Batch{Batch: &shardpb.Batch{Origin: pb.East, First: 1, Entries: [][]byte{codec.Encode(write)}}}
			default:
				b.Set(l.keys.IdempotencyRecord(9, keyspace.HashKey("shop", "older")), keyspace.IdempotencyRecord{}.AppendTo(nil))
				b.Set(l.keys.IdempotencyRecord(11, keyspace.HashKey("shop", "key")), keyspace.IdempotencyRecord{Origin: pb.East, Offset: 1, Epoch: 3, Seq: 7}.AppendTo(nil))
				command.Body = &shardpb.Command_Commit{Commit: &pb.CommitRequest{
					Tenant: "shop", IdempotencyKey: new("key"), Ops: write.Ops,
				}}
			}
			b.Commit()
			damage := &engine.Damage{Key: l.keys.Record("shop", "a"), Checksum: engine.ChecksumOf(value), Remains: make([]byte, len(value))}
			if got := rebuild.FromProposals(0, l.Group.Store(), []*engine.Damage{damage}, slices.Values([][]byte{codec.Encode(command)}))[0]; !bytes.Equal(got, value) {
				t.Fatalf("rebuilt %q, want %q", got, value)
			}
		})
	}
}

// This is seed 1070000001 of 892b8bf3. Only two replicas have a run, and every document is damaged on one of them or the other.
// The records have been overwritten, so nothing but the writes' fingerprints says which copy is right.
func TestARunWhoseTwoCopiesAreDamagedInManyWritesIsRebuilt(t *testing.T) {
	l := startLone(t, pb.East, loneMemoryBytes)
	var value, here, there []byte
	for i := range 40 {
		ops := []*pb.Op{{Key: "a", Value: []byte("sound" + strings.Repeat(string(rune('A'+i)), 100))}}
		sound := runOf(&shardpb.Entry{Tenant: "shop", Ops: ops, Fingerprint: keyspace.Fingerprint(ops)})
		copies := [][]byte{sound, bytes.Replace(sound, []byte("sound"), []byte("round"), 1)}
		value, here, there = append(value, sound...), append(here, copies[i%2]...), append(there, copies[1-i%2]...)
	}
	damage := &engine.Damage{Key: binary.BigEndian.AppendUint64(l.keys.Start(schema.EastLog, 8), 40), Checksum: engine.ChecksumOf(value), Remains: here}
	if got := rebuild.Scavenge(0, l.Group.Store(), []*engine.Damage{damage}, slices.Values([][]byte{there}))[0]; !bytes.Equal(got, value) {
		t.Fatalf("rebuilt %q, want %q", got, value)
	}
}

// withALostRun reads as if one run were damaged.
type withALostRun struct {
	storage.Reader
	key []byte
}

func (w withALostRun) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	var met error
	err := w.Reader.Scan(start, end, func(key, value []byte) bool {
		if bytes.Equal(key, w.key) {
			met = &engine.Damage{Key: w.key, Checksum: engine.ChecksumOf(value), Cause: engine.ErrChecksum}
		}
		return met == nil && visit(key, value)
	})
	return cmp.Or(err, met)
}

// This is seed 1050000246, once a store with the only copy of some writes may be ruined.
func TestAZeroedRecordIsMadeAgainFromACommandAloneThoughItsRunIsLost(t *testing.T) {
	l := startLone(t, pb.East, loneMemoryBytes)
	write := func(seq uint64) []byte {
		return runOf(&shardpb.Entry{Tenant: "shop", Epoch: 3, Seq: seq, Ops: []*pb.Op{{Key: "other", Value: []byte("1")}}})
	}
	b, log := l.Group.Store().Batch(), l.keys.Log(pb.East)
	b.Set(log.Key(100), write(20))
	b.Set(log.Key(110), bytes.Repeat(write(0), 10))
	b.Set(log.Key(111), write(26))
	b.Commit()
	ops := []*pb.Op{{Key: "a", Value: []byte("a document")}}
	value := keyspace.Record{Origin: pb.East, Offset: 104, Epoch: 3, Seq: 22, Compressed: ops[0].Value}.AppendTo(nil)
	command := codec.Encode(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: "shop", Ops: ops}}})
	damage := &engine.Damage{Key: l.keys.Record("shop", "a"), Checksum: engine.ChecksumOf(value), Remains: make([]byte, len(value))}
	if got := rebuild.FromProposals(0, withALostRun{l.Group.Store(), log.Key(110)}, []*engine.Damage{damage}, slices.Values([][]byte{command}))[0]; !bytes.Equal(got, value) {
		t.Fatalf("rebuilt %q, want %q", got, value)
	}
}
