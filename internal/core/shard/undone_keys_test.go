package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (l *lone) decideUnder(key string, maxBytes uint64) {
	request := &pb.SetQuotaRequest{Tenant: "acme", MaxBytes: &maxBytes, IdempotencyKey: pb.NilIfEmpty(key)}
	if e := l.do(&shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: &shardpb.SetQuota{Request: request}}}).GetError(); e != nil {
		l.t.Fatal(e)
	}
}

// cutShort has a deposed region take over before it has sent a stranded entry. The other then rejoins.
func (l *lone) cutShort(survivor *lone, term uint64) {
	l.undoFor(survivor)
	l.takeOverIn(term)
	survivor.rejoin(l)
	l.deliver(survivor, l.ShardState().Outbox.End)
}

func TestAStrandedQuotaKeepsItsKeyThoughItsRejoinIsCutShort(t *testing.T) {
	for name, replace := range map[string]func(east, west *lone){
		"the survivor replaced it": func(_, west *lone) { west.takeOver(); west.decide("acme", 7) },
		"changes without keys replaced it": func(east, west *lone) {
			east.decide("acme", 6)
			east.decide("acme", 7)
			west.takeOver()
		},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			east.decideUnder("A", 100)
			replace(east, west)
			east.undoFor(west)
			east.takeOverIn(3)
			east.decideUnder("A", 100)
			east.wantSettings("acme", 7, pb.East)
			west.takeOverIn(4) // The entry that kept the key is stranded in its turn.
			east.cutShort(west, 5)
			west.takeOverIn(6)
			west.decideUnder("A", 100)
			west.wantSettings("acme", 7, pb.East)
		})
	}
}

func TestARejoinThatIsCutShortRevivesNoExpiredKey(t *testing.T) {
	east, west := peerShards(t)
	east.decideUnder("A", 100)
	west.takeOver()
	west.decide("acme", 7)
	east.rejoin(west)
	west.deliver(east, west.ShardState().Outbox.End)
	east.takeOverIn(3)
	west.rejoin(east)
	east.forgetKeys(west)
	east.put("a", "1")
	west.takeOverIn(4)
	east.cutShort(west, 5)
	east.decideUnder("A", 100)
	east.wantSettings("acme", 100, pb.East)
}

func TestEitherRegionCreatesAStrandedTenantWithItsQuotaThoughItsRejoinIsCutShort(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		t.Run(fmt.Sprint("an earlier quota is kept ", earlier), func(t *testing.T) {
			east, west := peerShards(t)
			term := uint64(2)
			if earlier {
				east.createNewco(&shardpb.Create{Creation: 1})
				east.decide("newco", 50)
				west.takeOver()
				east.rejoin(west)
				west.deliver(east, west.ShardState().Outbox.End)
				east.takeOverIn(3)
				west.rejoin(east)
				term = 4
			}
			east.createNewco(&shardpb.Create{Creation: 1})
			east.decide("newco", 100)
			west.takeOverIn(term)
			east.cutShort(west, term+1)
			west.takeOverIn(term + 2)
			east.rejoin(west)
			west.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "newco", Home: pb.East, Creation: 1}}})
			west.wantSettings("newco", 100, pb.East)
		})
	}
}

// Only the last quota awaits the creation, and its history does not reach the first.
func TestAStrandedTenantReturnsWithTheKeysOfAllItsReplacedQuotas(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		t.Run(fmt.Sprint("cut short ", cutShort), func(t *testing.T) {
			east, west := peerShards(t)
			first := &shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: &shardpb.SetQuota{
				Request: &pb.SetQuotaRequest{Tenant: "newco", MaxBytes: new(uint64(100)), IdempotencyKey: new("A")},
			}}}
			east.createNewco(&shardpb.Create{Creation: 1})
			east.do(first)
			east.decide("newco", 6)
			east.decide("newco", 7)
			if west.takeOver(); cutShort {
				east.cutShort(west, 3)
				west.takeOverIn(4)
			}
			east.rejoin(west)
			west.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "newco", Home: pb.East, Creation: 1}}})
			west.do(first)
			west.wantSettings("newco", 7, pb.East)
		})
	}
}

// West has received the first of two stranded entries. The entry in which it kept the key never leaves it.
func TestAQuotaThatTheSurvivorReceivedKeepsItsKeyThoughItsRejoinIsCutShort(t *testing.T) {
	east, west := peerShards(t)
	east.decideUnder("A", 100)
	sent := east.ShardState().Outbox.End
	east.put("a", "1")
	west.takeOver()
	west.decide("acme", 7)
	east.undoFor(west)
	east.deliver(west, sent)
	if east.waitAndEmpty(0, sent); east.ShardState().UndoFloor != sent {
		t.Fatalf("East does not know what West has: %v", east.ShardState())
	}
	east.takeOverIn(3)
	east.decideUnder("A", 100)
	east.wantSettings("acme", 7, pb.East)
}
