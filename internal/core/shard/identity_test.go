package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnUndoneWriteSaysInBothLedgersWhichTenantItWasMadeIn(t *testing.T) {
	east, west := peerShards(t)
	east.write("stranded")
	west.takeOver()
	east.rejoin(west)
	exchange(east, west)
	east.wantAnItemOfAcme()
	west.wantAnItemOfAcme()
}

func TestASalvagedWriteSaysWhichTenantItWasMadeIn(t *testing.T) {
	east, west := peerShards(t)
	east.write("stranded")
	west.takeOver()
	east.beginSalvage(west)
	east.salvageTo(west)
	west.wantAnItemOfAcme()
}

func (l *lone) wantAnItemOfAcme() {
	name, _, _ := ledger.ParseID(l.ledger()[0].Id)
	item := l.source(l.Group.Store()).ItemsNamed([][]byte{name})[0]
	if to := ledger.WrittenTo(item); !to.Known() || to != l.rowOf("acme").Identity() {
		l.t.Errorf("%s says that it was made in %v", l.Region.Name(), to)
	}
}

func unidentifiedWrite(tenant string, epoch uint64) *shardpb.Item {
	e := &shardpb.Entry{Tenant: tenant, Epoch: epoch, Seq: 1, Term: 1 << 60}
	return &shardpb.Item{Write: e, Origin: pb.West, StrandedBy: 1 << 61}
}

func TestAnUnidentifiedWriteIsNoCleanReplayUnderANameThatHadADeletion(t *testing.T) {
	east, _ := peerShards(t)
	east.condemn("acme", keyspace.Identity{FirstHome: pb.West, Creation: 7})
	s, acme := east.source(east.Group.Store()), east.rowOf("acme")
	if s.JudgeTenant(unidentifiedWrite("acme", acme.Epoch), s.WatchOf("acme"), acme) != rules.NoConflict {
		t.Error("a write under the present tenant's own epoch needs force")
	}
	revived := acme.Epoch + 2
	conflict := s.JudgeTenant(unidentifiedWrite("acme", revived), s.WatchOf("acme"), acme)
	if conflict != rules.ConflictTenant {
		t.Errorf("its conflict is %v", conflict)
	}
	s.BeforeThirdRelease = true
	if s.JudgeTenant(unidentifiedWrite("acme", revived), s.WatchOf("acme"), acme) != rules.NoConflict {
		t.Error("a replay that release 0.2.0 made is now refused")
	}
}

func TestADeletionSparesAnUnidentifiedWriteThatMayBeOfAnEarlierTenant(t *testing.T) {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{Home: pb.East, Creation: 1})
	earlier := east.rowOf("newco").Epoch
	west.takeOver()
	east.rejoin(west)
	exchange(east, west)
	west.createNewco(&shardpb.Create{Home: pb.West, Creation: 3})
	west.condemn("newco", west.rowOf("newco").Identity())

	tombstone := west.rowOf("newco")
	doomed := west.source(west.Group.Store()).DoomedUnder("newco", tombstone)
	if doomed(unidentifiedWrite("newco", earlier)) {
		t.Error("a write from before the deleted tenant goes with it")
	}
	if !doomed(unidentifiedWrite("newco", tombstone.Epoch)) {
		t.Error("a write under the deleted tenant's epoch stays")
	}
	old := west.source(west.Group.Store())
	old.BeforeThirdRelease = true
	if !old.DoomedUnder("newco", tombstone)(unidentifiedWrite("newco", earlier)) {
		t.Error("a write that release 0.2.0 erased now stays")
	}
}

func TestALateOrderDeletesATenantThatHasBeenUndoneAndMadeAgain(t *testing.T) {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{Home: pb.East, Creation: 1})
	order := &pb.DeletionStep{Tenant: "newco", FirstHome: pb.East, Creation: 1, FirstEpoch: east.rowOf("newco").FirstEpoch}
	west.takeOver()
	east.rejoin(west)
	exchange(east, west)
	again := &shardpb.Create{Tenant: "newco", Home: pb.East, Creation: 1}
	west.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: again}})
	west.do(&shardpb.Command{Body: &shardpb.Command_Condemn{Condemn: order}})
	row := west.rowOf("newco")
	if !west.source(west.Group.Store()).IsCondemned("newco", row.Identity(), row.OriginalEpoch()) {
		t.Errorf("the tenant is %+v", row)
	}
	exchange(east, west) // Only its owner deletes it.
	east.do(&shardpb.Command{Body: &shardpb.Command_Condemn{Condemn: order}})
	if row := east.rowOf("newco"); !row.Deleted {
		t.Errorf("its owner has %+v", row)
	}
}
