package shard

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// resolveANamesakesWrite has release 0.2.0 let a commit resolve a write of its tenant's namesake.
func resolveANamesakesWrite(t *testing.T, level release.Level) (east, west *lone, balance *pb.Op) {
	east, west = peerShardsAt(t, level)
	balance = &pb.Op{Key: "balance", Value: []byte("0")}
	east.createNewco(&shardpb.Create{Creation: 1})
	east.askNewco("opening", balance)
	west.takeOver()
	west.createNewco(&shardpb.Create{Creation: 3})
	east.rejoin(west)
	exchange(east, west)

	inItsPlace := &pb.CommitRequest{
		Tenant: "newco", Ops: []*pb.Op{{Key: "note", Value: []byte("1")}}, Resolves: []string{west.ledger()[0].Id},
	}
	if err := west.ProposeAsSecondRelease(commitOf(inItsPlace)); err != nil {
		t.Fatal(err)
	}
	west.world.Run(time.Second)
	if item := west.ledger()[0]; item.State != pb.StrandedState_STRANDED_STATE_SUPERSEDED {
		t.Fatalf("a write that release 0.2.0 resolved is now %v", item)
	}
	return east, west, balance
}

func TestAWriteThatTheSecondReleaseResolvedIsNotMadeBesideTheCommit(t *testing.T) {
	_, west, balance := resolveANamesakesWrite(t, release.Newest)
	if answer := west.askNewco("opening", balance); answer.GetError().GetCode() != pb.Code_CODE_CONFLICT {
		t.Errorf("its retry gave %v", answer)
	}
}

// Before an upgrade is finished, a replica makes the retry as release 0.3.0 does.
func TestNorIsItsStrandedRetryReplayed(t *testing.T) {
	east, west, balance := resolveANamesakesWrite(t, release.Identities)
	exchange(east, west)
	if answer := west.askNewco("opening", balance); answer.GetCommit().GetSeq() != 2 {
		t.Fatalf("the retry gave %v", answer)
	}
	strandIn(3, west, east)
	east.ClusterLevel = func() release.Level { return release.Newest }
	retry := east.ledger()[1]
	if answer := east.tryReplay(retry, true); answer.GetError() == nil || retry.Conflict != rules.ConflictGuard {
		t.Errorf("the replay of %v gave %v", retry, answer)
	}
}

func TestAResolvedWriteKeepsNoOtherWriteFromItsKey(t *testing.T) {
	_, west, _ := resolveANamesakesWrite(t, release.Newest)
	if answer := west.askNewco("opening", putOp("balance", "1")); answer.GetCommit().GetSeq() != 2 {
		t.Errorf("a different write under that key gave %v", answer)
	}
}

func TestAResolvedWriteOfADeletedTenantKeepsNoOtherFromItsKey(t *testing.T) {
	_, west, balance := resolveANamesakesWrite(t, release.Newest)
	west.condemn("newco", keyspace.Identity{FirstHome: pb.East, Creation: 1})
	if answer := west.askNewco("opening", balance); answer.GetCommit().GetSeq() != 2 {
		t.Errorf("the other tenant's write under that key gave %v", answer)
	}
}
