package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func commitOf(request *pb.CommitRequest) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_Commit{Commit: request.CloneVT()}}
}

// piecesFromADisk returns a write to a and b, and what a replica that has trimmed its entry sets aside of it.
func piecesFromADisk(t *testing.T) (request *pb.CommitRequest, pieces []*shardpb.Item) {
	request, _, _ = aWriteAndItsPieces(t)
	lost, _ := peerShards(t)
	group := lost.ShardState().CloneVT()
	lost.do(commitOf(request))
	lost.age(lost.ShardState().Outbox.End)
	old := replica.OldKeys{Unindexed: func() bool { return false }}
	a := salvage.NewAudit(*lost.source(lost.Group.Store()).Keyspace(), apply.EveryKind{}, old, group, func(_ uint64, write []byte) {
		if item := (&shardpb.Item{}); item.UnmarshalVT(write) == nil && item.Known == nil {
			pieces = append(pieces, item)
		}
	})
	a.OfLive(lost.ShardState().CloneVT())
	if len(pieces) != 2 || !pieces[0].Write.Incomplete {
		t.Fatalf("the replica set aside %v", pieces)
	}
	return request, pieces
}

// No disk has brought the whole write, so only its idempotency record tells of its key.
func TestARetryIsMatchedWithPiecesThatHaveNoWhole(t *testing.T) {
	for forced := 1; forced <= 2; forced++ {
		east, _ := peerShards(t)
		request, pieces := piecesFromADisk(t)
		east.fileRescued(pieces...)
		if e := east.retryOverAForcedPiece(request, forced)().GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE {
			t.Fatalf("with %d pieces forced, the retry was answered %v", forced, e)
		}
		east.resolve(&pb.ResolveRequest{Id: east.ledger()[1].Id, Force: true})
		for range 2 * cache.LiveGenerations {
			east.waitAndEmpty(1, east.ShardState().Outbox.End)
		}
		if e := east.do(commitOf(request)).GetError(); e != nil {
			t.Fatalf("hours later, a new use of the key was answered %v", e)
		}
	}
}

func TestOnlyTheRetryOfTheirWriteSupersedesPiecesThatHaveNoWhole(t *testing.T) {
	for name, story := range map[string]struct {
		steps string // b: the epoch bump after the loss; f: the filing; r: the same request; o: another under its key
		open  uint64
	}{
		"a retry":                     {"bfr", 0},
		"a retry before the filing":   {"brf", 0},
		"an earlier use of the key":   {"rbf", 2},
		"another write":               {"bfo", 2},
		"another before their filing": {"bof", 2},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			request, pieces := piecesFromADisk(t)
			do := map[rune]func(){
				'b': func() { east.bumpEpochs(1) },
				'f': func() { east.fileRescued(pieces...) },
				'r': func() { east.do(commitOf(request)) },
				'o': func() { east.write(request.GetIdempotencyKey()) },
			}
			for _, step := range story.steps {
				do[step]()
			}
			east.deliver(west, east.ShardState().Outbox.End)
			if here, there := east.State().StrandedOpen, west.State().StrandedOpen; here != story.open || there != here {
				t.Fatalf("%d and %d items are open, want %d", here, there, story.open)
			}
		})
	}
}

func TestBothRegionsLearnTheKeyOfAPieceThatOnlyOneDiskHad(t *testing.T) {
	east, west := peerShards(t)
	_, pieces := piecesFromADisk(t)
	west.fileRescued(pieces[0].CloneVT())
	pieces[0].Write.PieceOf = nil
	east.fileRescued(pieces[0])
	east.deliver(west, east.ShardState().Outbox.End)
	west.deliver(east, west.ShardState().Outbox.End)
	if east.storedLedger() != west.storedLedger() {
		t.Fatal("the ledgers differ")
	}
}

func TestAWriteThatASalvageMakesUpIsGivenItsKey(t *testing.T) {
	east, _ := peerShards(t)
	east.write("key")
	offset := east.ShardState().Outbox.End
	east.age(offset)
	east.Look(func(r *reads.Reading) {
		madeUp := keyspace.LooseEntry(r.LostEntries(pb.East, offset, offset, func(func([]byte) bool) {})[0])
		if h, _ := rules.KeyOfPiece(madeUp); !madeUp.Incomplete || h != keyspace.HashKey("acme", "key") {
			t.Fatalf("the salvage made up %v", madeUp)
		}
	})
}
