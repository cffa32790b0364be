package shard

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (l *lone) forceInOrder(item *pb.StrandedWrite) pb.Code {
	return l.do(resolveCommand(&pb.ResolveRequest{Id: item.Id, Force: true, InOrder: true})).GetError().GetCode()
}

func TestAReplayInOrderDoesNotUndoThatOfALaterItem(t *testing.T) {
	for name, last := range map[string]string{"a put": "3", "a delete": ""} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			east.put("a", "1")
			east.put("a", "2")
			east.put("a", last)
			west.takeOver()
			west.put("a", "0")
			east.rejoin(west)
			items := west.ledger()
			if first, third := west.forceInOrder(items[0]), west.forceInOrder(items[2]); first != 0 || third != 0 {
				t.Fatalf("replays in order were answered %v and %v", first, third)
			}
			if code := west.forceInOrder(items[1]); code != pb.Code_CODE_PRECONDITION_FAILED {
				t.Fatalf("the replay of the item that was left behind was answered %v", code)
			}
			west.resolve(&pb.ResolveRequest{Id: items[1].Id, Force: true})
		})
	}
}

func (l *lone) wantInOrder(item *pb.StrandedWrite, want pb.Code) {
	l.t.Helper()
	if code := l.forceInOrder(item); code != want {
		l.t.Fatalf("the replay was answered %v, want %v", code, want)
	}
}

func (l *lone) pay() { l.ask("payment", &pb.Op{Key: "order", Value: []byte(`"paid"`)}) }

func TestAReplayInOrderWaitsUntilALaterWritesRetryIsFiled(t *testing.T) {
	east, west := peerShards(t)
	east.put("order", `"placed"`)
	placedAt := east.ShardState().Outbox.End
	east.pay()
	west.takeOver()
	west.pay()
	east.undoFor(west)
	east.deliver(west, placedAt)
	placed := west.ledger()[0]
	west.wantInOrder(placed, pb.Code_CODE_UNAVAILABLE)
	east.deliverAll(west)
	west.matchAll()
	west.wantInOrder(placed, pb.Code_CODE_PRECONDITION_FAILED)
	west.mustHold("order", `"paid"`)
}

// The retry has no item of its own, and that of its first attempt is open until the new owner has matched the two.
func TestAReplayInOrderWaitsUntilALaterWritesRetryIsMatched(t *testing.T) {
	east, west := peerShards(t)
	east.put("order", `"placed"`)
	east.pay()
	west.takeOver()
	west.pay()
	east.undoFor(west)
	east.takeOverIn(3)
	west.rejoin(east)
	placed := east.ledger()[0]
	east.wantInOrder(placed, pb.Code_CODE_UNAVAILABLE)
	east.matchAll()
	east.wantInOrder(placed, pb.Code_CODE_PRECONDITION_FAILED)
	east.mustHold("order", `"paid"`)
}

// The stranded replay of a=1 has a later epoch than a=2, and is the older write.
func TestAStrandedReplayHasThePlaceOfItsOriginalInTheOrder(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	east.put("a", "2")
	west.takeOver()
	east.rejoin(west)
	items := west.ledger()
	west.wantInOrder(items[0], pb.Code_CODE_UNSPECIFIED)
	east.takeOver()
	east.wantInOrder(items[1], pb.Code_CODE_UNAVAILABLE)
	east.resolve(&pb.ResolveRequest{Id: items[1].Id, Force: true})
	west.rejoin(east)
	items = east.ledger()
	if len(items) != 3 {
		t.Fatalf("the ledger has %d items, want both writes and the stranded replay", len(items))
	}
	for _, older := range []*pb.StrandedWrite{items[0], items[2]} {
		if code := east.forceInOrder(older); code != pb.Code_CODE_PRECONDITION_FAILED {
			t.Fatalf("a=1 of epoch %d was answered %v", older.Epoch, code)
		}
	}
}

func TestAReplayAndItsRepeatGiveTheTokenOfTheNewWrite(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	west.takeOver()
	east.rejoin(west)
	item := west.ledger()[0]
	for range 2 {
		made := west.do(resolveCommand(&pb.ResolveRequest{Id: item.Id})).GetResolved().GetMade()
		read := &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
			Tenant: item.Tenant, Key: "a", After: pb.NilIfEmpty(made.GetToken()),
		}}}
		if here, _ := west.Read(read); string(here.GetGet().GetValue()) != "1" {
			t.Fatalf("the owner answers %v", here)
		}
		if there, _ := east.Read(read); there.GetError().GetCode() != pb.Code_CODE_NOT_CAUGHT_UP {
			t.Fatalf("the region that lacks the replay answers %v", there)
		}
		west.put("b", "2")
	}
}

// A disk returns with a write of East's, and with a later one that West made after a move, at a lower offset of its own log.
func TestRescuedItemsAreForcedInTheOrderInWhichTheyWereWritten(t *testing.T) {
	for name, deletes := range map[string]bool{"a put": false, "a delete": true} {
		t.Run(name, func(t *testing.T) {
			east, _ := peerShards(t)
			east.put("a", "1")
			salvage, _ := east.ReadSalvage(pb.East, east.ShardState().Outbox.End, nil, nil)
			w := salvage.Entries[0]
			earlier := ledger.PlacedItem(ownership.Position{Origin: pb.East, Incarnation: 9, Offset: 54}, &shardpb.Entry{Tenant: w.Tenant, Epoch: 1, Ops: w.Ops, Fingerprint: 7})
			op := w.Ops[0].CloneVT()
			if deletes {
				op.Value = nil
			}
			later := ledger.PlacedItem(ownership.Position{Origin: pb.West, Incarnation: 8, Offset: 2}, &shardpb.Entry{Tenant: w.Tenant, Epoch: 2, Ops: []*pb.Op{op}, Fingerprint: 8})
			earlier.FirstHome, later.FirstHome = pb.East, pb.East
			east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{earlier, later}}}})
			items := east.ledger()
			if first, second := east.forceInOrder(items[0]), east.forceInOrder(items[1]); first != 0 || second != pb.Code_CODE_PRECONDITION_FAILED {
				t.Fatalf("the later write, which is listed first, was answered %v, and then the earlier %v", first, second)
			}
		})
	}
}

// A client puts a record and deletes it. Both are lost, and it repeats the delete. No takeover's watch is left when a disk brings them back.
func TestAReplayInOrderDoesNotUndoARetriedDelete(t *testing.T) {
	for name, c := range map[string]struct {
		putAt uint64
		want  pb.Code
	}{"the put came first": {53, pb.Code_CODE_PRECONDITION_FAILED}, "the put came last": {55, 0}} {
		t.Run(name, func(t *testing.T) {
			east, _ := peerShards(t)
			east.put("a", "1")
			last := func() *shardpb.Entry {
				salvage, _ := east.ReadSalvage(pb.East, east.ShardState().Outbox.End, nil, nil)
				return salvage.Entries[0]
			}
			w := last()
			east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{
				Tenant: w.Tenant, Ops: []*pb.Op{{Key: "a"}}, IdempotencyKey: new("k"),
			}}})
			retry := last()
			lost := func(offset uint64, e *shardpb.Entry) *shardpb.Item {
				e.Tenant, e.Epoch = w.Tenant, 1
				item := ledger.PlacedItem(ownership.Position{Origin: pb.East, Incarnation: 9, Offset: offset}, e)
				item.FirstHome = pb.East
				return item
			}
			items := []*shardpb.Item{lost(c.putAt, &shardpb.Entry{Ops: w.Ops, Fingerprint: 7}), lost(54, &shardpb.Entry{Ops: retry.Ops, IdempotencyKey: "k", Fingerprint: retry.Fingerprint})}
			east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: items}}})
			left := slices.DeleteFunc(east.ledger(), func(item *pb.StrandedWrite) bool { return item.State != ledger.Open })
			if len(left) != 1 {
				t.Fatalf("%d items are open, want only the put", len(left))
			}
			if code := east.forceInOrder(left[0]); code != c.want {
				t.Fatalf("the put was answered %v", code)
			}
		})
	}
}

// A lost delete and a command of a Raft log do not say which epoch they were written under. That of their filing may be any later one, or none.
func TestAnItemWithNoEpochIsNotOrderedByThatOfItsFiling(t *testing.T) {
	filed := func(epoch uint64, item *shardpb.Item) *shardpb.Item {
		item.Write.Tenant, item.Write.Epoch = "acme", epoch
		return item
	}
	placed := func(origin pb.Region, incarnation, offset, epoch uint64) *shardpb.Item {
		return filed(100, ledger.PlacedItem(ownership.Position{Origin: origin, Incarnation: incarnation, Offset: offset}, &shardpb.Entry{Epoch: epoch}))
	}
	command := func(epoch, order uint64) *shardpb.Item {
		return filed(epoch, &shardpb.Item{Origin: pb.East, Write: &shardpb.Entry{Incarnation: order}})
	}
	stranded := func(incarnation, offset, epoch uint64) *shardpb.Item {
		return &shardpb.Item{Origin: pb.East, Offset: offset, StrandedBy: 2, Write: &shardpb.Entry{Tenant: "acme", Epoch: epoch, Seq: 1, Incarnation: incarnation}}
	}
	lostDelete := placed(pb.East, 7, 50, 0)
	lostDelete.Write.Ops, lostDelete.Write.Incomplete = []*pb.Op{{Key: "a"}}, true
	at := func(unixMs int64, item *shardpb.Item) *shardpb.Item {
		item.Write.UnixMs = unixMs
		return item
	}
	laterHistorys := filed(4*epochsPerBump+1, placed(pb.East, 9, 3, 2*epochsPerBump+1))
	trimmedCommand := placed(pb.East, 7, 50, 0)
	trimmedCommand.MayBeInForce = true
	record := placed(pb.East, 7, 40, 1)
	record.Write.Incomplete = true
	lateDelete := filed(4*epochsPerBump+1, lostDelete.CloneVT())
	for name, c := range map[string]struct {
		first, second *shardpb.Item
		known         bool
	}{
		"a put, and its lost delete":          {placed(pb.East, 7, 40, 1), lostDelete, true},
		"a lost delete, and a put after it":   {lostDelete, placed(pb.East, 7, 60, 1), true},
		"a stranded put, and its lost delete": {stranded(7, 40, 1), lostDelete, true},
		"two commands":                        {command(100, 1000), command(100, 1001), true},
		"two puts of one incarnation":         {placed(pb.East, 7, 40, 1), placed(pb.East, 7, 60, 1), true},
		"two puts of different epochs":        {placed(pb.East, 7, 40, 1), laterHistorys, true},

		"two puts of one epoch, which may be of two histories":                       {placed(pb.East, 6, 40, 1), placed(pb.East, 7, 60, 1), false},
		"two commands of two histories":                                              {at(1, command(100, 1001)), at(2, command(100, 1000)), false},
		"a put at a lower offset of another incarnation, and a lost delete":          {placed(pb.East, 6, 40, 1), lostDelete, false},
		"a put at a higher offset of a lost history, and the next one's lost delete": {placed(pb.East, 6, 60, 1), lostDelete, false},
		"a put to an imported tenant, and a lost delete in the other log":            {placed(pb.West, 6, 60, epochsPerBump+1), lateDelete, false},
		"a lost delete, and a put under the epoch of its filing":                     {lostDelete, placed(pb.East, 9, 3, 100), false},
		"a lost delete, and a put of a later history that was lost too":              {lateDelete, laterHistorys, false},
		"a record, and a command filed with no tenant":                               {placed(pb.East, 6, 40, 1), command(0, 1000), false},
		"a put, and a command from some place up to a later one":                     {placed(pb.East, 7, 40, 1), trimmedCommand, false},
		"a record, and such a command":                                               {record, trimmedCommand, false},
		"a lost delete, and a put in the other log":                                  {lostDelete, placed(pb.West, 8, 60, 2), false},
		"a lost delete, and a put stranded after the loss":                           {lostDelete, stranded(9, 3, 99), false},
	} {
		if rules.ComesNoLater(c.first, c.second) != c.known || rules.ComesNoLater(c.second, c.first) {
			t.Errorf("%s: the first may be overwritten: %v, and the second: %v", name, rules.ComesNoLater(c.first, c.second), rules.ComesNoLater(c.second, c.first))
		}
	}
}

func TestACreationIsForcedOnItsNamesakeOnlyAlone(t *testing.T) {
	east, west := peerShards(t)
	write := strandNewco(east, west)
	west.createNewco(&shardpb.Create{Creation: 3})
	page, _ := west.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: pb.KindCreation}}})
	creation := page.GetListStranded().GetItems()[0]
	for _, item := range []*pb.StrandedWrite{creation, write} {
		if code := west.forceInOrder(item); code != pb.Code_CODE_PRECONDITION_FAILED {
			t.Fatalf("the %s was answered %v", item.Kind, code)
		}
	}
	west.resolve(&pb.ResolveRequest{Id: creation.Id, Force: true})
	west.matchAll()
	if code := west.forceInOrder(write); code != 0 {
		t.Fatalf("once the creation was forced, the write was answered %v", code)
	}
}
