package shard

import (
	"bytes"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// withAStrandedWrite returns two shards whose ledger has East's write under the idempotency key "k".
func withAStrandedWrite(t *testing.T) (east, west *lone) {
	east, west = peerShards(t)
	east.write("k")
	west.takeOver()
	east.rejoin(west)
	west.deliver(east, west.ShardState().Outbox.End)
	return east, west
}

// setItemAside does that for the ledger's only item, and returns what would bring it back.
func (l *lone) setItemAside() *shardpb.Restore {
	name, _, _ := parseItemID(l.ledger()[0].Id)
	key, value := l.keys.portable(l.keys.item(name)), bytes.Clone(l.source(l.group.Store()).get(l.keys.item(name)))
	l.do(&shardpb.Command{Body: &shardpb.Command_SetAside{SetAside: &shardpb.SetAside{Items: []*shardpb.LostValue{lostValue(key, engine.ChecksumOf(value))}}}})
	return &shardpb.Restore{Keys: [][]byte{key}, Values: [][]byte{value}}
}

func TestAnItemThatWasSetAsideIsGivenWhatWasDecidedMeanwhile(t *testing.T) {
	east, west := withAStrandedWrite(t)
	found := east.setItemAside()
	west.discard(west.ledger()[0])
	west.deliver(east, west.ShardState().Outbox.End)
	east.restore(&shardpb.Restore{NoneLeftOf: east.State().Snapshot}) // from a pass that began before
	east.restore(found)
	item := &shardpb.Item{}
	east.source(east.group.Store()).load(east.keys.local(found.Keys[0]), item)
	if state := east.State(); item.State != discarded || state.StrandedOpen != 0 || state.ItemsSetAside || state.MayHaveStandIns {
		t.Fatalf("East's item is %v, and its state is %v", item.State, state)
	}
}

func TestAWriteIsNotMadeTwiceThoughItsRetryCameWhileItsItemWasSetAside(t *testing.T) {
	east, west := withAStrandedWrite(t)
	id, found := west.ledger()[0].Id, west.setItemAside()
	replay := resolveCommand(&pb.ResolveRequest{Id: id, Force: true})
	if got := west.do(replay).GetError().GetCode(); got != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("the replay of an item that is set aside was answered with %v", got)
	}
	seq := west.write("k")
	for range 2 * liveGenerations {
		west.deliver(east, west.ShardState().Outbox.End)
		west.do(west.Tick(&shardpb.Tick{Term: west.ShardState().Term, ElapsedMs: uint64(generationAge.Milliseconds()), Delivered: west.ShardState().Outbox.End}, 1))
	}
	west.restore(found)
	if got := west.do(replay).GetResolved().GetState(); got != superseded || west.write("next") != seq+1 {
		t.Fatalf("the item is %v, and the write was made again", got)
	}
}
