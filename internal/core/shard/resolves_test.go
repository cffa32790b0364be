package shard

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// repeatAResolvedWrite has release 0.2.0 let a commit resolve a write of its tenant's namesake, and sends that again.
func repeatAResolvedWrite(t *testing.T) *pb.Response {
	east, west := peerShards(t)
	balance := &pb.Op{Key: "balance", Value: []byte("0")}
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
	return west.askNewco("opening", balance)
}

func TestAWriteThatTheSecondReleaseResolvedIsNotMadeBesideTheCommit(t *testing.T) {
	knownissue.Expect(t, 1271, "its retry gave commit")
	if answer := repeatAResolvedWrite(t); answer.GetError().GetCode() != pb.Code_CODE_CONFLICT {
		t.Errorf("its retry gave %v", answer)
	}
}

func TestAResolvedWriteKeepsNoOtherTenantFromItsKey(t *testing.T) {
	if answer := repeatAResolvedWrite(t); answer.GetCommit().GetSeq() != 2 {
		t.Errorf("the other tenant's write under that key gave %v", answer)
	}
}
