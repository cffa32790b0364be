package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// equalAdds are the ways in which a disk can bring the nth of some equal adds, which have one date and no key.
var equalAdds = map[string]func(t *testing.T, nth uint64) *shardpb.Item{
	"an entry": func(t *testing.T, nth uint64) *shardpb.Item {
		e := equalAdd(t)
		e.Epoch = 1
		return ledger.PlacedItem(ownership.Position{Origin: pb.East, Incarnation: 9, Offset: 100 + nth}, e)
	},
	"a command": func(t *testing.T, nth uint64) *shardpb.Item {
		e := equalAdd(t)
		e.Incarnation = 100 + nth
		return &shardpb.Item{Write: e, Origin: pb.East, Offset: 200 + nth}
	},
}

func equalAdd(t *testing.T) *shardpb.Entry {
	e := &shardpb.Entry{UnixMs: 7, Fingerprint: 8}
	if err := ledger.TakeCommand(e, &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{addOp("stock", "/n", 1)}}); err != nil {
		t.Fatal(err)
	}
	return e
}

func TestEqualAddsOfOneMillisecondAreEachMadeOnce(t *testing.T) {
	for form, add := range equalAdds {
		t.Run(form, func(t *testing.T) {
			east, west := peerShards(t)
			east.put("stock", `{"n":0}`)
			east.fileRescued(add(t, 0), add(t, 1))
			east.fileRescued(add(t, 1), add(t, 2), add(t, 3))
			east.discard(east.ledger()[3])
			east.forceAll()
			east.wantDocument("stock", `{"n":3}`)

			exchange(east, west)
			east.age(east.ShardState().Outbox.End)
			east.fileRescued(add(t, 0), add(t, 4))
			east.forceAll()
			exchange(east, west)
			west.wantDocument("stock", `{"n":4}`)
		})
	}
}

func TestEqualAddsAreEachMadeOnceThoughTheirReplaysAreStranded(t *testing.T) {
	add := equalAdds["an entry"]
	for delivered := range 3 {
		t.Run(fmt.Sprint(delivered, " delivered"), func(t *testing.T) {
			east, west := peerShards(t)
			east.put("stock", `{"n":0}`)
			east.fileRescued(add(t, 0), add(t, 1), add(t, 2))
			for i, item := range east.ledger() {
				if i == delivered {
					east.deliverAll(west)
				}
				east.resolve(&pb.ResolveRequest{Id: item.Id, Force: true})
			}
			strandIn(2, east, west)
			west.forceAll()
			west.wantDocument("stock", `{"n":3}`)
		})
	}
}

func TestNoReplayClosesAnEqualAddBeforeTheUpgradeIsFinished(t *testing.T) {
	add := equalAdds["an entry"]
	east, _ := peerShardsAt(t, release.Previous)
	east.put("stock", `{"n":0}`)
	east.fileRescued(add(t, 0), add(t, 1))
	east.forceAll()
	if open := east.State().StrandedOpen; open != 2 {
		t.Errorf("%d of the two items are open", open)
	}
}

func TestEqualAddsAreAllFiledBeforeTheUpgradeIsFinished(t *testing.T) {
	knownissue.Expect(t, 2550, "1 of the two adds were filed")
	add := equalAdds["an entry"]
	east, _ := peerShardsAt(t, release.Previous)
	east.fileRescued(add(t, 0))
	east.fileRescued(add(t, 1))
	if filed := len(east.ledger()); filed != 2 {
		t.Errorf("%d of the two adds were filed", filed)
	}
}
