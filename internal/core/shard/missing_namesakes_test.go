package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// outliveKeys lets the keys of the undelivered writes expire.
func (l *lone) outliveKeys() {
	for range 2 * cache.LiveGenerations {
		l.do(l.Tick(&shardpb.Tick{Term: l.ShardState().Term, ElapsedMs: uint64(cache.GenerationAge.Milliseconds()), RetentionMs: 1 << 40}))
	}
}

// West still has the first use of the key. Only the item says that East had used it again.
func TestARetryIsNotAnsweredFromAnOlderUseOfItsKeyWhileItsItemIsMissing(t *testing.T) {
	east, west := peerShards(t)
	older := east.write("k")
	east.deliver(west, east.ShardState().Outbox.End)
	east.outliveKeys()
	if east.write("k") == older {
		t.Fatal("the key has not expired")
	}
	west.takeOver()
	east.rejoin(west)
	found := west.setItemAside()
	if west.write("k") == older {
		t.Fatal("the retry got the answer of the older write")
	}
	west.restore(found)
	if seq := west.write("k"); seq != older+1 {
		t.Fatalf("with the item back, the retry has seq %d", seq)
	}
}

func TestARetryThatWasMadeIsAnsweredAgainWhileItsItemIsMissing(t *testing.T) {
	_, west := withAStrandedWrite(t)
	west.setItemAside()
	if first, again := west.write("k"), west.write("k"); first == 0 || again != first {
		t.Fatalf("the retry has seq %d, and its repeat %d", first, again)
	}
}

// West replays a write, and later takes its key for a new one. Both are stranded, and only the replay says that the new write is no retry.
func TestADecisionClosesNoOtherUseOfItsKeyWhileAnItemIsMissing(t *testing.T) {
	for _, discard := range []bool{true, false} {
		t.Run(fmt.Sprint("discard: ", discard), func(t *testing.T) {
			east, west := withAStrandedWrite(t)
			first := west.ledger()[0]
			west.resolve(&pb.ResolveRequest{Id: first.Id})
			west.outliveKeys()
			west.write("k")
			east.takeOverIn(3)
			west.rejoin(east)
			if len(east.ledger()) != 3 {
				t.Fatalf("the ledger is %v", east.ledger())
			}
			found := east.setItemAsideAt(1)
			east.resolve(&pb.ResolveRequest{Id: first.Id, Discard: discard})
			east.restore(found)
			if items := east.ledger(); items[0].State == ledger.Open || items[2].State != ledger.Open {
				t.Fatalf("the write that was decided on is %v, and the other is %v", items[0].State, items[2].State)
			}
		})
	}
}

// East lacks the first use of a key when West replays it, and then takes over.
func TestAWriteIsNotTakenForMadeByTheReplayOfAMissingItem(t *testing.T) {
	east, west := peerShards(t)
	east.write("k")
	east.outliveKeys()
	east.write("k")
	west.takeOver()
	east.rejoin(west)
	found := east.setItemAside()
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id})
	west.deliver(east, west.ShardState().Outbox.End)
	east.takeOverIn(3)
	west.rejoin(east)
	east.matchAll()
	east.restore(found)
	if state := east.ledger()[1].State; state != ledger.Open {
		t.Fatalf("the second write, which nobody has made again, is %v", state)
	}
}

// No copy of the whole item ever turns up.
func TestAnItemThatOneRegionLacksComesBackWhenTheOtherEmptiesIt(t *testing.T) {
	for _, lostWhileOpen := range []bool{true, false} {
		for _, stranded := range []bool{false, true} {
			t.Run(fmt.Sprint("lost while open: ", lostWhileOpen, ", the emptying is stranded: ", stranded), func(t *testing.T) {
				east, west := withAStrandedWrite(t)
				if lostWhileOpen {
					east.setItemAside()
				}
				west.discard(west.ledger()[0])
				if west.deliver(east, west.ShardState().Outbox.End); !lostWhileOpen {
					east.setItemAside()
				}
				for range 2 {
					west.deliver(east, west.ShardState().Outbox.End)
					delivered := west.ShardState().Outbox.End
					if west.waitAndEmpty(25, delivered); west.ledger()[0].Emptied {
						break
					}
				}
				if stranded {
					east.takeOverIn(3)
					west.rejoin(east)
				}
				missing{owner: west, other: east}.wantTheSameLedgers()
				if state := east.State(); state.StrandedOpen != 0 || state.ItemsSetAside {
					t.Fatalf("East's state is %v", state)
				}
			})
		}
	}
}

// West's replay of an item is stranded, and East discards that while the item itself is missing.
func TestAnItemThatWasMissingWhenItsReplayWasDiscardedIsNotMade(t *testing.T) {
	east, west := withAStrandedWrite(t)
	first := west.ledger()[0]
	west.resolve(&pb.ResolveRequest{Id: first.Id})
	east.takeOverIn(3)
	west.rejoin(east)
	second := east.ledger()[1]
	found := east.setItemAside()
	east.discard(second)
	east.restore(found)
	replay := &shardpb.Resolve{Request: &pb.ResolveRequest{Id: first.Id, Force: true}}
	if e := east.do(&shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: replay}}).GetError(); e.GetCode() != pb.Code_CODE_CONFLICT {
		t.Fatalf("the replay of a write that was discarded is answered with %v", e)
	}
	if east.discard(first); east.State().StrandedOpen != 0 {
		t.Fatal("the item cannot be discarded")
	}
}
