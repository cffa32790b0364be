package shard

import (
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// strandReplays files a write to a and b as two pieces and a whole, and has a takeover strand the replays of some of those three.
// It returns the survivor, the three items, and the stranded replays.
func strandReplays(t *testing.T, which ...int) (west *lone, items, replays []*pb.StrandedWrite) {
	east, west := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(append(pieces, whole)...)
	east.deliver(west, east.ShardState().Outbox.End)
	items = east.ledger()
	for _, i := range which {
		east.resolve(&pb.ResolveRequest{Id: items[i].Id, Force: true})
	}
	west.takeOver()
	east.rejoin(west)
	return west, items, west.ledger()[len(items):]
}

func (l *lone) wantDocument(key, want string) {
	l.t.Helper()
	if got, _ := l.Read(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme", Key: key}}}); string(got.GetGet().GetValue()) != want {
		l.t.Errorf("%s is %v, want %s", key, got, want)
	}
}

func TestTheStrandedReplayOfAWholeLeavesOutItsForcedPieces(t *testing.T) {
	west, items, replays := strandReplays(t, 2)
	west.resolve(&pb.ResolveRequest{Id: items[0].Id, Force: true})
	west.put("a", "2")
	west.resolve(&pb.ResolveRequest{Id: replays[0].Id, Force: true})
	west.wantDocument("a", "2")
	if west.wantDocument("b", "1"); west.State().StrandedOpen != 0 {
		t.Errorf("the ledger is %v", west.ledger())
	}
}

// The whole's replay had left out a piece, whose replay was stranded with it.
func TestTheStrandedReplayOfPartOfAWholeDoesNotCloseTheRest(t *testing.T) {
	west, items, replays := strandReplays(t, 0, 2)
	if answer := west.do(resolveCommand(&pb.ResolveRequest{Id: replays[1].Id, Force: true})); answer.GetError().GetCode() != pb.Code_CODE_PRECONDITION_FAILED {
		t.Fatalf("the replay of b alone was answered %v", answer)
	}
	west.resolve(&pb.ResolveRequest{Id: items[2].Id, Force: true})
	west.wantDocument("a", "1")
	west.wantDocument("b", "1")
}

func TestTheStrandedReplayOfAPieceIsClosedWithItsWhole(t *testing.T) {
	west, items, _ := strandReplays(t, 0)
	if west.resolve(&pb.ResolveRequest{Id: items[2].Id, Force: true}); west.State().StrandedOpen != 0 {
		t.Errorf("the ledger is %v", west.ledger())
	}
}

func TestAStrandedRetryDoesNotWriteAForcedPieceAgain(t *testing.T) {
	east, west := peerShards(t)
	request, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(append(pieces, whole)...)
	east.deliver(west, east.ShardState().Outbox.End)
	east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}})
	west.takeOver()
	east.rejoin(west)
	items := west.ledger()
	west.resolve(&pb.ResolveRequest{Id: items[0].Id, Force: true})
	west.put("a", "2")
	if answer := west.do(resolveCommand(&pb.ResolveRequest{Id: items[3].Id, Force: true})); !strings.Contains(answer.GetError().GetDetail(), items[2].Id) {
		t.Errorf("the answer is no refusal that names the whole: %v", answer)
	}
	west.resolve(&pb.ResolveRequest{Id: items[2].Id, Force: true})
	west.wantDocument("a", "2")
	if west.wantDocument("b", "1"); west.State().StrandedOpen != 0 {
		t.Errorf("the ledger is %v", west.ledger())
	}
}

// A write with no idempotency key is rescued, whole and in part, before the rejoin files it once more.
func TestAWriteThatWasRescuedAndThenStrandedDoesNotWriteAForcedPieceAgain(t *testing.T) {
	east, west := peerShards(t)
	request, _, _ := aWriteAndItsPieces(t)
	request.IdempotencyKey = nil
	east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}})
	at := east.ShardState().Position(pb.East, east.ShardState().Outbox.End)
	salvage, _ := east.ReadSalvage(pb.East, at.Offset, nil, nil)
	w := salvage.Entries[0]
	piece := ledger.PlacedItem(at, &shardpb.Entry{Tenant: w.Tenant, Epoch: w.Epoch, Ops: []*pb.Op{w.Ops[0].CloneVT()}, Fingerprint: 1, Incomplete: true})
	piece.Offset = piece.Write.Fingerprint
	west.takeOver()
	west.fileRescued(piece, ledger.PlacedItem(at, w))
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id, Force: true})
	west.put("a", "2")
	east.rejoin(west)
	items := west.ledger()
	if len(items) != 3 {
		t.Fatalf("the ledger is %v", items)
	}
	for _, item := range items { // The stranded one is first.
		west.do(resolveCommand(&pb.ResolveRequest{Id: item.Id, Force: true}))
	}
	west.wantDocument("a", "2")
	if west.wantDocument("b", "1"); west.State().StrandedOpen != 0 {
		t.Errorf("the ledger is %v", west.ledger())
	}
}

// The whole is closed with no write of its own, before the stranded retry reaches the ledger or after.
func TestAStrandedRetryDoesNotWriteAForcedPieceAgainOnceTheWholeIsClosed(t *testing.T) {
	for _, how := range []string{"superseded after the rejoin", "superseded", "discarded"} {
		t.Run(how, func(t *testing.T) {
			east, west := peerShards(t)
			request, pieces, whole := aWriteAndItsPieces(t)
			east.fileRescued(append(pieces, whole)...)
			east.deliver(west, east.ShardState().Outbox.End)
			east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}})
			west.takeOver()
			late := how != "superseded after the rejoin"
			if !late {
				east.rejoin(west)
			}
			items := west.ledger()
			if west.resolve(&pb.ResolveRequest{Id: items[0].Id, Force: true}); how != "discarded" {
				west.resolve(&pb.ResolveRequest{Id: items[1].Id, Force: true})
			}
			west.put("a", "2")
			if west.resolve(&pb.ResolveRequest{Id: items[2].Id, Force: how != "discarded", Discard: how == "discarded"}); late {
				east.rejoin(west)
			} else if west.State().StrandedOpen != 0 {
				t.Errorf("the whole's replay has left the ledger as %v", west.ledger())
			}
			retry := west.ledger()[3].Id
			answer := west.do(resolveCommand(&pb.ResolveRequest{Id: retry, Force: true}))
			if west.wantDocument("a", "2"); !late {
				return
			}
			if answer.GetError().GetCode() != pb.Code_CODE_PRECONDITION_FAILED {
				t.Fatalf("the retry's replay was answered %v", answer)
			}
			west.resolve(&pb.ResolveRequest{Id: retry, Discard: true})
		})
	}
}

// The retry was lost as well, and a disk has brought it back from another place in the log.
func TestARescuedRetryDoesNotWriteAForcedPieceAgain(t *testing.T) {
	east, _ := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	retry := whole.Write.CloneVT()
	retry.UnixMs++
	east.fileRescued(append(pieces, whole, ledger.PlacedItem(ownership.Position{Origin: pb.East, Incarnation: 10, Offset: 200}, retry))...)
	items := east.ledger()
	if len(items) != 4 {
		t.Fatalf("the ledger is %v", items)
	}
	east.resolve(&pb.ResolveRequest{Id: items[0].Id, Force: true})
	east.put("a", "2")
	east.do(resolveCommand(&pb.ResolveRequest{Id: items[3].Id, Force: true}))
	east.resolve(&pb.ResolveRequest{Id: items[2].Id, Force: true})
	east.wantDocument("a", "2")
	if east.wantDocument("b", "1"); east.State().StrandedOpen != 0 {
		t.Errorf("the ledger is %v", east.ledger())
	}
}
