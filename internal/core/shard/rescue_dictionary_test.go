package shard

import (
	"os"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An earlier version left a Raft log in which each region has a dictionary of the same ID.
func TestARescuedWriteIsReadWithItsOwnRegionsDictionary(t *testing.T) {
	document := func(sku string) string { return `"` + strings.Repeat("sku-0"+sku, 51) + `"` }
	write := func(sku string) (stored []byte, ops []*pb.Op) {
		stored, err := os.ReadFile("../testdata/dictionaries/sku-" + sku)
		if err != nil {
			t.Fatal(err)
		}
		d, _ := compression.Parse(stored)
		return stored, []*pb.Op{{Key: sku, Value: compression.Compress(d, []byte(document(sku)))}}
	}
	ours, ourOps := write("10929")
	theirs, theirOps := write("66427")
	entry := codec.Encode(&shardpb.Entry{Tenant: "in-west", Ops: theirOps, Dictionaries: [][]byte{theirs}})
	proposals := []replica.Proposal{
		{Order: 1, Data: codec.Encode(&shardpb.Command{Body: &shardpb.Command_Dictionary{Dictionary: ours}})},
		{Order: 2, Data: codec.Encode(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: "in-east", Ops: ourOps}}})},
		{Order: 3, Data: codec.Encode(&shardpb.Command{Body: &shardpb.Command_Batch{Batch: &shardpb.Batch{Origin: pb.West, First: 1, Entries: [][]byte{entry}}}})},
	}
	rescued := 0
	err := (&Shard{region: pb.East}).Extract(proposals, func(_ int, _ uint32, encoded []byte) {
		var item shardpb.Item
		if err := item.UnmarshalVT(encoded); err != nil {
			t.Fatal(err)
		}
		op := item.Write.Ops[0]
		if got, err := compression.Decompress(nil, nil, op.Value); err != nil || string(got) != document(op.Key) {
			t.Errorf("the write of %s was rescued as %.40s (%v)", item.Write.Tenant, got, err)
		}
		rescued++
	})
	if err != nil || rescued != 2 {
		t.Errorf("%d writes were rescued (%v)", rescued, err)
	}
}
