package shard

import (
	"bytes"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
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

// setItemAside does that for the ledger's first item, and returns what would bring it back.
func (l *lone) setItemAside() *shardpb.Restore { return l.setItemAsideAt(0) }

func (l *lone) setItemAsideAt(i int) *shardpb.Restore {
	listed, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: pb.KindAny}}})
	name, _, _ := ledger.ParseID(listed.GetListStranded().GetItems()[i].Id)
	key, value := l.keys.Portable(l.keys.Item(name)), bytes.Clone(l.source(l.Group.Store()).Get(l.keys.Item(name)))
	l.do(&shardpb.Command{Body: &shardpb.Command_SetAside{SetAside: &shardpb.SetAside{Items: []*shardpb.LostValue{apply.LostValue(key, engine.ChecksumOf(value))}}}})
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
	east.source(east.Group.Store()).Load(east.keys.Local(found.Keys[0]), item)
	if state := east.State(); item.State != ledger.Discarded || state.StrandedOpen != 0 || state.ItemsSetAside || state.MayHaveStandIns {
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
	for range 2 * cache.LiveGenerations {
		west.deliver(east, west.ShardState().Outbox.End)
		west.do(west.Tick(&shardpb.Tick{Term: west.ShardState().Term, ElapsedMs: uint64(cache.GenerationAge.Milliseconds()), Delivered: west.ShardState().Outbox.End}))
	}
	west.restore(found)
	if got := west.do(replay).GetResolved().GetState(); got != ledger.Superseded || west.write("next") != seq+1 {
		t.Fatalf("the item is %v, and the write was made again", got)
	}
}

// withAStrandedTenant returns a survivor whose ledger has East's creation of "newco", which is set aside, and a write to that tenant.
func withAStrandedTenant(t *testing.T) (west *lone, write *pb.StrandedWrite) {
	east, west := peerShards(t)
	east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "newco", Home: pb.East}}})
	east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: "newco", Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}}})
	west.takeOver()
	east.rejoin(west)
	write = west.ledger()[0]
	west.setItemAside()
	return west, write
}

// Only the creation says that the write was to another tenant of that name.
func TestNoWriteEntersAnothersTenantWhileItsCreationIsSetAside(t *testing.T) {
	west, write := withAStrandedTenant(t)
	west.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "newco", Home: pb.West}}})
	theirs := resolveCommand(&pb.ResolveRequest{Id: write.Id, Discard: true})
	theirs.Scope = &pb.TenantScope{FirstHome: pb.West}
	for _, command := range []*shardpb.Command{resolveCommand(&pb.ResolveRequest{Id: write.Id}), resolveCommand(&pb.ResolveRequest{Id: write.Id, Force: true}), theirs} {
		if response := west.do(command); response.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("%v was answered with %v", command, response)
		}
	}
	west.discard(write)
}

func TestATenantIsCreatedAboveTheEpochOfACreationThatIsSetAside(t *testing.T) {
	const imported = 1 << 60
	east, west := peerShards(t)
	east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "newco", Home: pb.East, AfterEpoch: imported}}})
	west.takeOver()
	east.rejoin(west)
	west.setItemAside()
	west.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "newco", Home: pb.East}}})
	if epoch := keyspace.ParseRow(west.source(west.Group.Store()).Get(west.keys.Named(schema.Tenants, "newco"))).Epoch; epoch <= imported {
		t.Fatalf("the new tenant has epoch %d", epoch)
	}
}

// A takeover strands the entry that filed the item, so the rejoin files it once more.
func TestARescuedItemThatIsSetAsideIsNotFiledAgain(t *testing.T) {
	east, west := peerShards(t)
	rescued := &shardpb.Item{Origin: pb.East, Offset: 1, Write: &shardpb.Entry{Tenant: "acme", Fingerprint: 1, Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}}
	east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{rescued}}}})
	found := east.setItemAside()
	west.takeOver()
	east.rejoin(west)
	east.restore(found)
	if here, there := east.State().StrandedOpen, west.State().StrandedOpen; here != 1 || there != 1 {
		t.Fatalf("East counts %d open items, and West %d", here, there)
	}
}
