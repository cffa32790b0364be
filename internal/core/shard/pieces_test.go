package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// The salvage could read only the first of a write's two records. A returning disk has both, and not the entry.
func TestARecordIsFiledIfTheIncompleteItemOfItsWriteLacksIt(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	at := east.ShardState().Position(pb.East, east.ShardState().Outbox.End)
	west.takeOver()
	east.beginSalvage(west)
	salvage, _ := east.ReadSalvage(pb.East, at.Offset, nil, nil)
	e := salvage.Entries[0]
	ops := []*pb.Op{e.Ops[0], {Key: "b", Value: e.Ops[0].Value}}
	e.Undo, e.Incomplete, salvage.Incomplete = nil, true, true
	west.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: salvage}})
	for i, want := range []bool{true, false} {
		record := ledger.PlacedItem(at, &shardpb.Entry{Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: ops[i : i+1], Incomplete: true})
		var has bool
		if !west.Look(func(r *reads.Reading) { has = r.Has(record) }) || has != want {
			t.Fatalf("that the ledger has %q is %v", ops[i].Key, has)
		}
	}
}

func TestAWholeWriteIsNotMadeAgainAfterItsPieceWasEmptied(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	salvage, _ := east.ReadSalvage(pb.East, east.ShardState().Outbox.End, nil, nil)
	whole := salvage.Entries[0]
	whole.Seq = 0
	piece := &shardpb.Entry{Tenant: whole.Tenant, Ops: whole.Ops, Fingerprint: 7, Incomplete: true}
	fileAndForce := func(e *shardpb.Entry, offset uint64) {
		item := ledger.PlacedItem(ownership.Position{Origin: pb.East, Incarnation: 9, Offset: 100}, e.CloneVT())
		item.Offset, item.FirstHome = offset, pb.East
		east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{item}}}})
		for _, listed := range east.ledger() {
			east.resolve(&pb.ResolveRequest{Id: listed.Id, Force: true})
		}
		east.deliver(west, east.ShardState().Outbox.End)
	}
	fileAndForce(piece, 7)
	east.waitAndEmpty(25, west.ShardState().Inbox.End)
	east.waitAndEmpty(25, west.ShardState().Inbox.End)
	fileAndForce(whole, 9)
	if items := east.ledger(); !items[0].Emptied || items[1].State != ledger.Superseded {
		t.Fatalf("the ledger is %v", items)
	}
}

// A disk with neither an index nor a summary cannot name the incarnations of its entries. This one's record has been overwritten since.
func TestAnEntryWithNoIncarnationIsNotFiledIfTheLogHasItsRequestThere(t *testing.T) {
	east, _ := peerShards(t)
	east.put("a", "1")
	offset := east.ShardState().Outbox.End
	salvage, _ := east.ReadSalvage(pb.East, offset, nil, nil)
	east.put("a", "2")
	for at, want := range map[uint64]bool{offset: true, offset + 1: false, offset + 2: false} {
		var has bool
		found := ledger.PlacedItem(ownership.Position{Origin: pb.East, Offset: at}, salvage.Entries[0])
		if !east.Look(func(r *reads.Reading) { has = r.Has(found) }) || has != want {
			t.Fatalf("that the shard has the write at offset %d is %v", at, has)
		}
	}
}

// The same disk has lost the entry too, so the item is made up from a record.
func TestARecordWithNoIncarnationIsNotFiledIfTheLogHasItsWriteThere(t *testing.T) {
	east, _ := peerShards(t)
	east.put("a", "1")
	offset := east.ShardState().Outbox.End
	east.put("a", "2")
	for name, change := range map[string]func(*shardpb.Item){
		"nothing":      func(*shardpb.Item) {},
		"its offset":   func(item *shardpb.Item) { item.LogOffset++ },
		"its tenant":   func(item *shardpb.Item) { item.Write.Tenant += "x" },
		"its epoch":    func(item *shardpb.Item) { item.Write.Epoch++ },
		"its seq":      func(item *shardpb.Item) { item.Write.Seq++ },
		"its document": func(item *shardpb.Item) { item.Write.Ops[0].Value = []byte("3") },
	} {
		salvage, _ := east.ReadSalvage(pb.East, offset, nil, nil)
		e, has := salvage.Entries[0], false
		found := ledger.PlacedItem(ownership.Position{Origin: pb.East, Offset: offset}, &shardpb.Entry{Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: e.Ops, Incomplete: true})
		if change(found); !east.Look(func(r *reads.Reading) { has = r.Has(found) }) || has != (name == "nothing") {
			t.Errorf("with %s changed, that the shard has the write is %v", name, has)
		}
	}
}

// aWriteAndItsPieces returns the items that two disks bring of one write to a and b: one for each record, and the whole.
func aWriteAndItsPieces(t *testing.T) (request *pb.CommitRequest, pieces []*shardpb.Item, whole *shardpb.Item) {
	request = &pb.CommitRequest{
		Tenant: "acme", IdempotencyKey: new("key"), Ops: []*pb.Op{{Key: "a", Value: []byte("1")}, {Key: "b", Value: []byte("1")}},
	}
	lost, _ := peerShards(t)
	lost.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request.CloneVT()}})
	salvage, _ := lost.ReadSalvage(pb.East, lost.ShardState().Outbox.End, nil, nil)
	w, at := salvage.Entries[0], ownership.Position{Origin: pb.East, Incarnation: 9, Offset: 100}
	for i, op := range w.Ops {
		piece := ledger.PlacedItem(at, &shardpb.Entry{Tenant: w.Tenant, Epoch: w.Epoch, Ops: []*pb.Op{op.CloneVT()}, Fingerprint: uint64(1 + i), Incomplete: true})
		piece.Offset, pieces = piece.Write.Fingerprint, append(pieces, piece)
	}
	return request, pieces, ledger.PlacedItem(at, w)
}

func (l *lone) fileRescued(items ...*shardpb.Item) {
	for _, item := range items {
		item.FirstHome = pb.East
	}
	l.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: items}}})
}

func TestThePiecesOfAWriteAreClosedWhenItIsMadeAgain(t *testing.T) {
	for _, how := range []string{"a replay", "a retry", "a retry before the whole is filed", "a retry after the whole is discarded"} {
		t.Run(how, func(t *testing.T) {
			east, west := peerShards(t)
			request, pieces, whole := aWriteAndItsPieces(t)
			retry := &shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}}
			if east.fileRescued(pieces...); how == "a retry before the whole is filed" {
				east.do(retry)
			}
			east.fileRescued(whole)
			switch how {
			case "a replay":
				east.resolve(&pb.ResolveRequest{Id: east.ledger()[2].Id, Force: true})
			case "a retry":
				east.do(retry)
			case "a retry after the whole is discarded":
				east.discard(east.ledger()[2])
				east.do(retry)
			}
			east.deliver(west, east.ShardState().Outbox.End)
			if here, there := east.State().StrandedOpen, west.State().StrandedOpen; here != 0 || there != 0 {
				t.Fatalf("%d and %d items are open, though their write is in force", here, there)
			}
		})
	}
}

func TestThePiecesOfAWriteAreOpenAgainIfItsRetryIsStranded(t *testing.T) {
	east, west := peerShards(t)
	request, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(append(pieces, whole)...)
	east.deliver(west, east.ShardState().Outbox.End)
	east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request.CloneVT()}})
	west.takeOver()
	east.rejoin(west)
	if here, there := east.State().StrandedOpen, west.State().StrandedOpen; here != 4 || there != 4 {
		t.Fatalf("%d and %d items are open, want the pieces, the whole and its retry", here, there)
	}
	if west.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}}); west.State().StrandedOpen != 0 {
		t.Fatalf("after a second retry the ledger is %v", west.ledger())
	}
}

// An operator may want some of the records, and the whole may be a command that nobody should force.
func TestThePiecesOfAWriteOutliveTheDiscardOfTheWhole(t *testing.T) {
	east, _ := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(append(pieces, whole)...)
	if east.discard(east.ledger()[2]); east.State().StrandedOpen != 2 {
		t.Fatalf("the ledger is %v", east.ledger())
	}
}

// A third disk has an older command, whose place is only the last that it may have had.
func TestAnOldCommandIsNotForcedOverThePieceOfALaterEntry(t *testing.T) {
	east, _ := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	command := ledger.PlacedItem(ownership.Position{Origin: pb.East, Incarnation: 9, Offset: 200}, &shardpb.Entry{Tenant: "acme", Ops: []*pb.Op{{Key: "a"}}, Fingerprint: 3})
	command.MayBeInForce = true
	east.fileRescued(append(pieces, whole, command)...)
	for i, item := range east.ledger() {
		if code := east.forceInOrder(item); (code == pb.Code_CODE_PRECONDITION_FAILED) != (i == 3) {
			t.Fatalf("item %d was answered %v", i, code)
		}
	}
}

// Only the owner closes an item. West files one whose retry it has, and takes over before East has heard of the item.
func TestTheDiscardOfAWriteThatIsInForceSaysSo(t *testing.T) {
	east, west := peerShards(t)
	request, _, whole := aWriteAndItsPieces(t)
	east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}})
	east.deliver(west, east.ShardState().Outbox.End)
	west.fileRescued(whole)
	west.takeOver()
	item := west.ledger()[0]
	if answer := west.do(resolveCommand(&pb.ResolveRequest{Id: item.Id, Discard: true})).GetResolved(); item.State != ledger.Open || answer.GetState() != ledger.Superseded {
		t.Fatalf("the discard of %v was answered %v", item, answer)
	}
}

// retryOverAForcedPiece forces some pieces, has a client overwrite the first one's record, and returns the retry of their write.
func (l *lone) retryOverAForcedPiece(request *pb.CommitRequest, forced int) (retry func() *pb.Response) {
	for _, piece := range l.ledger()[:forced] {
		l.resolve(&pb.ResolveRequest{Id: piece.Id, Force: true})
	}
	l.put("a", "2")
	return func() *pb.Response {
		l.t.Helper()
		answer := l.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request.CloneVT()}})
		if got, _ := l.Read(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme", Key: "a"}}}); string(got.GetGet().GetValue()) != "2" {
			l.t.Fatalf("the retry undid a later write, and left %v", got)
		}
		return answer
	}
}

func TestARetryDoesNotWriteTheRecordOfAForcedPieceAgain(t *testing.T) {
	for name, story := range map[string]struct {
		forced   int
		discard  bool
		answered bool // once the operator has decided on the whole
	}{"the rest is replayed": {1, false, true}, "the rest is discarded": {1, true, false}, "nothing is left": {2, false, false}} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			request, pieces, whole := aWriteAndItsPieces(t)
			east.fileRescued(append(pieces, whole)...)
			retry := east.retryOverAForcedPiece(request, story.forced)
			if e := retry().GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE {
				t.Fatalf("the retry was answered %v", e)
			}
			east.resolve(&pb.ResolveRequest{Id: east.ledger()[2].Id, Force: !story.discard, Discard: story.discard})
			if answer := retry(); (answer.GetCommit() != nil) != story.answered {
				t.Fatalf("after the operator's decision it was answered %v", answer)
			}
			east.deliver(west, east.ShardState().Outbox.End)
			for range 2 * cache.LiveGenerations {
				east.waitAndEmpty(1, east.ShardState().Outbox.End)
			}
			if e := east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}}).GetError(); e != nil {
				t.Fatalf("hours later, a new use of the key was answered %v", e)
			}
		})
	}
}

func TestAWholeWriteIsClosedOnceAllItsPiecesAreForced(t *testing.T) {
	east, _ := peerShards(t)
	request, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(append(pieces, whole)...)
	if east.retryOverAForcedPiece(request, len(pieces)); east.ledger()[2].State == ledger.Open {
		t.Fatal("the whole is still open")
	}
}

func TestAWholeWriteStaysOpenBehindAnEarlierWriteToItsRecord(t *testing.T) {
	east, _ := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	at := ownership.Position{Origin: pb.East, Incarnation: 9, Offset: 99}
	earlier := ledger.PlacedItem(at, &shardpb.Entry{Tenant: "acme", Epoch: 1, Ops: []*pb.Op{{Key: "a"}}, Fingerprint: 3})
	east.fileRescued(pieces...)
	east.bumpEpochs(1)
	east.fileRescued(earlier, whole)
	for _, item := range east.ledger() {
		east.resolve(&pb.ResolveRequest{Id: item.Id, Force: true})
	}
	east.wantDocument("a", "1")
}

// Its disk may have earlier writes still to file, so nothing can close it but an operator.
func TestTheReplayOfAWholeThatCameAfterItsPiecesWereForcedWritesNothing(t *testing.T) {
	east, _ := peerShards(t)
	request, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(pieces...)
	retry := east.retryOverAForcedPiece(request, len(pieces))
	east.fileRescued(whole)
	east.resolve(&pb.ResolveRequest{Id: east.ledger()[2].Id, Force: true})
	if state := east.ledger()[2].State; state != ledger.Superseded {
		t.Fatalf("the whole is %v", state)
	}
	retry()
}

func TestAWholeThatCameAfterItsPiecesWereForcedIsClosed(t *testing.T) {
	knownissue.Expect(t, 171, "the whole is STRANDED_STATE_OPEN")
	east, _ := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(pieces...)
	east.forceAll()
	east.fileRescued(whole)
	if state := east.ledger()[2].State; state != ledger.Superseded {
		t.Errorf("the whole is %v", state)
	}
}

// Damage can leave a rescued write without its log's incarnation, by which it finds the takeover's item of that write.
func TestTheReplayOfARescuedWriteWithNoIncarnationClosesItsStrandedItem(t *testing.T) {
	knownissue.Expect(t, 154, "1 of its two items are open")
	east, west := peerShards(t)
	east.put("a", "1")
	end := east.ShardState().Outbox.End
	salvage, _ := east.ReadSalvage(pb.East, end, nil, nil)
	west.takeOver()
	west.fileRescued(ledger.PlacedItem(ownership.Position{Origin: pb.East, Offset: end}, salvage.Entries[0]))
	rescued := west.ledger()[0]
	east.rejoin(west)
	west.resolve(&pb.ResolveRequest{Id: rescued.Id, Force: true})
	west.wantDocument("a", "1")
	if open := west.State().StrandedOpen; open != 0 {
		t.Errorf("%d of its two items are open", open)
	}
}

// Its log must make the entries that it made then, since the other region has those.
func TestAReplayThatAnEarlierReleaseProposedClosesNoWhole(t *testing.T) {
	east, _ := peerShards(t)
	_, pieces, whole := aWriteAndItsPieces(t)
	east.fileRescued(append(pieces, whole)...)
	end := east.ShardState().Outbox.End
	for _, piece := range east.ledger()[:2] {
		east.apply(replica.Entry{Data: codec.Encode(resolveCommand(&pb.ResolveRequest{Id: piece.Id, Force: true}))})
	}
	if made := east.ShardState().Outbox.End - end; made != 2 {
		t.Fatalf("two replays made %d entries", made)
	}
}
