package shard

import (
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func alikeOps() (ops []*pb.Op, documents [][]byte) {
	for n := range 64 {
		document := fmt.Appendf(nil, `{"purchase_order_number":%d,"fulfilment_status":"awaiting_payment_from_buyer"}`, n)
		ops, documents = append(ops, &pb.Op{Key: fmt.Sprint(n), Value: document}), append(documents, document)
	}
	return ops, documents
}

// The commit was compressed before a re-seed took its dictionary away.
func TestACommitIsRefusedIfItsDictionaryIsMissing(t *testing.T) {
	east, _ := peerShards(t)
	ops, documents := alikeOps()
	ops[0].Value = compression.Compress(compression.New(1, documents), documents[0])
	p := east.Compress(&pb.CommitRequest{Tenant: "acme"})
	p.encoded = codec.Encode(commitOf(&pb.CommitRequest{Tenant: "acme", Ops: ops[:1]}))
	var refusal *pb.Error
	east.ProposeCommit(p, func(r Result) { refusal = r.Response.GetError() })
	east.write("next")
	if refusal.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a document that nobody can read was answered with %v", refusal)
	}
}

func TestAnEntryHaltsTheShardIfItsDictionaryIsMissing(t *testing.T) {
	east, west := peerShards(t)
	ops, _ := alikeOps()
	east.do(commitOf(&pb.CommitRequest{Tenant: "acme", Ops: ops}))
	batch := east.ReadBatch(west.ShardState().Inbox.End+1, 1<<20)
	batch.InboxKey = west.ShardState().InboxKey
	last := keyspace.LooseEntry(batch.Entries[len(batch.Entries)-1])
	last.Dictionaries = nil
	batch.Entries[len(batch.Entries)-1] = codec.Encode(last)
	if west.receive(batch) == nil || !strings.Contains(west.State().Alarm, "dictionary") {
		t.Errorf("the shard took documents that it cannot read; its alarm is %q", west.State().Alarm)
	}
}

func TestALoosenedWriteIsKnownForTheCompressedOne(t *testing.T) {
	east, _ := peerShards(t)
	ops, documents := alikeOps()
	east.do(commitOf(&pb.CommitRequest{Tenant: "acme", Ops: ops}))
	east.Look(func(r *reads.Reading) {
		piece := []*pb.Op{{Key: "1", Value: keyspace.ParseRecord(r.Get(r.Record("acme", "1"))).Compressed}}
		other := []*pb.Op{{Key: "1", Value: documents[2]}}
		if !apply.NeedsDictionary(piece) || !r.HasPuts("acme", ops, piece) || r.HasPuts("acme", other, piece) {
			t.Error("a record must be compressed, and be a piece of its own write alone")
		}
	})
}
