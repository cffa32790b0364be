package shard

import (
	"bytes"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

func TestARestoreReplacesOnlyTheStandInOfItsRecord(t *testing.T) {
	east, west := awaitingSeed(t)
	east.salvageTo(west)
	pieces, originals := west.pieces(), map[string][]byte{}
	portable := func(name string) []byte { return east.keys.Portable(east.keys.Record("acme", name)) }
	for _, piece := range pieces {
		for i, key := range piece.Keys {
			if originals[string(key)] = piece.Values[i]; bytes.Equal(key, portable("0")) || bytes.Equal(key, portable("1")) {
				piece.Values[i] = keyspace.StandIn(1, engine.ChecksumOf(piece.Values[i]))
			}
		}
	}
	east.stage(pieces)
	if lost, _, _ := east.StandIns(nil); len(lost) != 2 || !east.State().MayHaveStandIns {
		t.Fatalf("East finds the stand-ins %v, and its state is %v", lost, east.State())
	}

	restore, value := &shardpb.Restore{}, originals[string(portable("0"))]
	for _, name := range []string{"0", "1", "2", "missing"} {
		restore.Keys, restore.Values = append(restore.Keys, portable(name)), append(restore.Values, value)
	}
	east.do(&shardpb.Command{Body: &shardpb.Command_Restore{Restore: restore}})
	stored := func(name string) []byte { return east.source(east.Group.Store()).Get(east.keys.Record("acme", name)) }
	if !bytes.Equal(stored("0"), value) || !keyspace.IsStandIn(stored("1")) || !bytes.Equal(stored("2"), originals[string(portable("2"))]) || stored("missing") != nil {
		t.Fatalf("East has %q, %q, %q and %q", stored("0"), stored("1"), stored("2"), stored("missing"))
	}

	for _, snapshot := range []uint64{pieces[0].Snapshot + 2, pieces[0].Snapshot} {
		east.do(&shardpb.Command{Body: &shardpb.Command_Restore{Restore: &shardpb.Restore{NoneLeftOf: snapshot}}})
		if ended := !east.State().MayHaveStandIns; ended != (snapshot == pieces[0].Snapshot) {
			t.Fatalf("after a pass through snapshot %d, the state is %v", snapshot, east.State())
		}
	}
}
