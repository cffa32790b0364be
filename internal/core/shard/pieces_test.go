package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The salvage could read only the first of a write's two records. A returning disk has both, and not the entry.
func TestARecordIsFiledIfTheIncompleteItemOfItsWriteLacksIt(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	at := east.ShardState().Position(pb.East, east.ShardState().Outbox.End)
	west.takeOver()
	east.beginSalvage(west)
	salvage, _ := east.ReadSalvage(pb.East, at.Offset, nil, nil)
	e := salvage.Entries[0]
	ops := []*pb.Op{e.Ops[0], {Key: "b", Value: e.Ops[0].Value}}
	e.Undo, e.Incomplete, salvage.Incomplete = nil, true, true
	west.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: salvage}})
	for i, want := range []bool{true, false} {
		record := placedItem(at, &shardpb.Entry{Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: ops[i : i+1], Incomplete: true})
		var has bool
		if !west.look(func(r *reading) { has = r.has(record) }) || has != want {
			t.Fatalf("that the ledger has %q is %v", ops[i].Key, has)
		}
	}
}
