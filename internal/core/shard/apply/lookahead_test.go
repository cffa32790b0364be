package apply

import (
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No answer would show it if the lookahead read the wrong fields.
func TestTheLookaheadSkimsTheRightFields(t *testing.T) {
	ops := []*pb.Op{{Key: "order-1", Value: []byte("{}")}}
	commit := &pb.CommitRequest{Tenant: "acme", Ops: ops, IdempotencyKey: new("once")}
	entry := &shardpb.Entry{UnixMs: 1 << 40, Tenant: "acme", Seq: 7, Ops: ops, IdempotencyKey: "once", Fingerprint: 1}
	batch := &shardpb.Batch{Origin: pb.West, Follows: 1, Entries: [][]byte{codec.Encode(entry)}}
	withCommit := codec.Encode(&shardpb.Command{Id: 1, RestartId: 1, Body: &shardpb.Command_Commit{Commit: commit}})
	withBatch := codec.Encode(&shardpb.Command{Id: 1, RestartId: 1, Body: &shardpb.Command_Batch{Batch: batch}})

	for fields, write := range map[writeFields][]byte{
		commitFields: codec.BytesField(withCommit, commandCommit),
		entryFields:  codec.BytesField(codec.BytesField(withBatch, commandBatch), batchEntries),
	} {
		tenant, key := codec.BytesField(write, fields.tenant), codec.BytesField(write, fields.idempotencyKey)
		record := codec.BytesField(codec.BytesField(write, fields.ops), opKey)
		if string(tenant) != "acme" || string(key) != "once" || string(record) != "order-1" {
			t.Errorf("%+v gave tenant %q, idempotency key %q and record %q", fields, tenant, key, record)
		}
	}
	for end := range withBatch {
		if found := codec.BytesField(withBatch[:end], commandBatch); found != nil && len(found) != batch.SizeVT() {
			t.Errorf("the first %d bytes of a command gave part of its batch", end)
		}
	}
}
