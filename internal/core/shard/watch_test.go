package shard

import (
	"fmt"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (l *lone) ledger() []*pb.StrandedWrite {
	response, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	return response.GetListStranded().GetItems()
}

func (l *lone) discard(item *pb.StrandedWrite) {
	l.resolve(&pb.ResolveRequest{Id: item.Id, Discard: true})
}

func (l *lone) resolve(request *pb.ResolveRequest) {
	if e := l.do(&shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Request: request}}}).GetError(); e != nil {
		l.t.Fatal(e)
	}
}

// kept counts the keys that watches account for.
func (l *lone) kept() (n int) {
	src := l.source(l.Group.Store())
	for _, t := range []schema.Table{schema.Watches, schema.Watched} {
		start, end := src.Table(t)
		src.Scan(start, end, func(_, _ []byte) bool { n++; return true })
	}
	return n
}

func bothSay(t *testing.T, east, west *lone, want ...pb.StrandedConflict) {
	t.Helper()
	for _, l := range []*lone{east, west} {
		var got []pb.StrandedConflict
		for _, item := range l.ledger() {
			got = append(got, item.Conflict)
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s lists the conflicts %v, want %v", l.Region.Name(), got, want)
		}
	}
}

// wantVerdicts is about what has happened to the records of open items, which a conflict that force cannot pass hides.
func (l *lone) wantVerdicts(want ...pb.StrandedConflict) {
	l.t.Helper()
	var got []pb.StrandedConflict
	for _, listed := range l.ledger() {
		name, _, _ := ledger.ParseID(listed.Id)
		l.Look(func(r *reads.Reading) { got = append(got, r.Judge(r.PeekItem(name), r).Conflict) })
	}
	if !slices.Equal(got, want) {
		l.t.Fatalf("%s has the verdicts %v, want %v", l.Region.Name(), got, want)
	}
}

func TestNothingIsKeptWithoutATakeoverOrAfterItsItemsAreClosed(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "")
	east.deliver(west, east.ShardState().Outbox.End)
	if east.kept()+west.kept() > 0 {
		t.Fatal("a delete left something behind, though there has been no takeover")
	}
	east.put("a", "1")
	west.takeOver()
	west.put("a", "")
	west.age(0)
	east.rejoin(west)
	bothSay(t, east, west, rules.ConflictWritten)

	west.discard(west.ledger()[0])
	west.deliver(east, west.ShardState().Outbox.End)
	for _, l := range []*lone{east, west} {
		l.age(l.ShardState().Outbox.End)
		if l.kept() > 0 || l.state.Watching {
			t.Errorf("%s still keeps %d keys", l.Region.Name(), l.kept())
		}
	}
}

func TestTombstonesOutliveADiscardThatIsStranded(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	east.put("b", "1")
	west.takeOver()
	west.put("a", "")
	east.rejoin(west)
	delivered := west.ShardState().Outbox.End

	for _, item := range west.ledger() {
		west.discard(item)
	}
	west.put("b", "") // it is undone, and so is its tombstone
	west.age(delivered)
	east.takeOverIn(3)
	// Once East has filed the discards it makes them again. Until then the items are open in both regions.
	west.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: east.ShardState().CloneVT(), Echo: west.ShardState().Incarnation}}})
	west.do(UndoStep(0))
	east.deliver(west, east.ShardState().Outbox.End)
	bothSay(t, east, east, rules.ConflictWritten, rules.NoConflict)
	west.wantVerdicts(rules.ConflictWritten, rules.NoConflict, rules.NoConflict)
	bothSay(t, west, west, rules.ConflictGuard, rules.ConflictGuard, rules.NoConflict) // West knows of the discards, and replays neither.
}

func TestTooManyDeletesLeaveAnAbsentRecordInDoubt(t *testing.T) {
	east, west := peerShards(t)
	east.put("present", "1")
	east.deliver(west, east.ShardState().Outbox.End)
	east.put("present", "2")
	east.put("absent", "1")
	west.takeOver()
	for i := range rules.MostTombstones/limits.CommitOps + 5 {
		commit := &pb.CommitRequest{Tenant: "acme"}
		for j := range limits.CommitOps {
			commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint(i, "-", j)})
		}
		west.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}})
	}
	east.rejoin(west)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictUnknown)
	if kept := east.kept(); kept > rules.MostTombstones+2 { // and the watches of acme and of the uncreated tenants
		t.Errorf("%d keys are kept", kept)
	}
}

func TestABranchOfTwoEpochsReplaysInOrder(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "")
	east.takeOverIn(3) // as if it had been deposed in term 2, so acme gets a new epoch
	east.put("a", "1")
	west.takeOverIn(4)
	east.rejoin(west)
	items := west.ledger()
	if items[0].Epoch == items[1].Epoch {
		t.Fatalf("the writes are of one epoch: %v", items)
	}
	west.resolve(&pb.ResolveRequest{Id: items[0].Id})
	west.resolve(&pb.ResolveRequest{Id: items[1].Id})
}

// East's second write is of a term that is later than West's first takeover, but knows nothing of that.
func TestABranchIsJudgedFromItsFirstWrite(t *testing.T) {
	east, west := peerShards(t)
	east.put("b", "1")
	west.takeOver()
	west.put("a", "")
	east.takeOver()
	east.put("a", "1")
	west.takeOverIn(3)
	east.rejoin(west)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictWritten)
}

func TestARivalIsInDoubtOnlyIfTheWinnerWroteUnwatched(t *testing.T) {
	for writes, want := range []pb.StrandedConflict{rules.NoConflict, rules.ConflictUnknown} {
		east, west := peerShards(t)
		west.takeOver()
		west.put("a", "1")
		east.putAll(writes, func(int) (string, string) { return "a", "" })
		east.takeOver()
		west.rejoin(east)
		bothSay(t, east, west, want)
	}
}

// East undid its delete before it took over and put the record, so the put does not build on the delete.
func TestASalvageKeepsTwoBranchesApart(t *testing.T) {
	east, west := peerShards(t)
	remove := &shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{
		Tenant: "acme", IdempotencyKey: new("once"), Ops: []*pb.Op{{Key: "a"}},
	}}}
	east.do(remove)
	west.takeOver()
	east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: west.ShardState().CloneVT()}}})
	east.do(UndoStep(0))
	east.takeOverIn(3)
	east.put("b", "1")
	east.put("a", "1")
	west.do(remove)
	west.takeOverIn(4)
	east.beginSalvage(west)
	east.salvageTo(west)
	if put := west.ledger()[2]; put.Conflict == rules.NoConflict {
		t.Fatalf("a replay would undo the retried delete: %v", put)
	}
}

// East's second write builds on its first, and so knows nothing of West's delete, whichever term files it.
func TestATakeoverAmidASalvageLeavesABranchWhole(t *testing.T) {
	east, west := peerShards(t)
	east.put("b", "1")
	west.takeOver()
	west.put("a", "")
	east.takeOverIn(3)
	east.put("a", "1")
	west.takeOverIn(4)
	east.beginSalvage(west)
	firstPiece, _ := east.ReadSalvage(east.Region, east.State().Common+1, nil, nil)
	west.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: firstPiece}})
	if filed := len(west.ledger()); filed != 1 {
		t.Fatalf("the first piece filed %d writes, want 1", filed)
	}
	west.takeOverIn(5)
	east.beginSalvage(west)
	east.salvageTo(west)
	if put := west.ledger()[1]; put.Conflict != rules.ConflictWritten {
		t.Fatalf("a replay would undo the delete: %v", put)
	}
}

// Only a salvage knows that it continues a branch. A rejoin would file East's second write under its own term, and
// so as a branch that began after West's delete. So once part of a salvage is filed, no rejoin may finish it.
func TestAnAbandonedSalvageIsNeverFinishedByARejoin(t *testing.T) {
	east, west := peerShards(t)
	east.put("b", "1")
	west.takeOver()
	west.put("a", "")
	east.beginSalvage(west)
	east.salvageTo(west)
	east.giveUpReseed()
	east.put("a", "1")
	west.takeOverIn(4)

	east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: west.ShardState().CloneVT(), Echo: east.ShardState().Incarnation}}})
	if east.ShardState().AwaitsSeed() {
		east.salvageTo(west)
		east.stage(west.pieces())
	}
	east.rejoin(west)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictWritten)
}

// West files East's writes and dies before East hears that they were retried, so East must match them itself.
func TestEarlierTermsAreMatchedWithTheirRetriesInBoundedSteps(t *testing.T) {
	const writes, perStep = 10, 3
	east, west := peerShards(t)
	for i := range writes {
		east.write(fmt.Sprint(i))
	}
	west.takeOver()
	for i := range writes {
		west.write(fmt.Sprint(i))
	}
	east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: west.ShardState().CloneVT()}}})
	east.do(UndoStep(0))
	west.deliver(east, west.ShardState().Outbox.End)
	east.deliver(west, east.ShardState().Outbox.End)
	east.takeOverIn(3)
	west.rejoin(east)

	generation := east.State().IdempotencyGeneration
	for open := uint64(writes); open > 0; open -= min(open, perStep) {
		if got := east.State().StrandedOpen; got != open {
			t.Fatalf("%d items are open, want %d", got, open)
		}
		east.do(east.Tick(&shardpb.Tick{Term: east.ShardState().Term, ElapsedMs: uint64(cache.GenerationAge.Milliseconds())}))
		east.do(MatchStep(perStep))
	}
	if state := east.State(); state.StrandedOpen > 0 || state.MatchFrom != nil || state.IdempotencyGeneration != generation {
		t.Fatalf("it ended with %d open, at %q, and its idempotency records aged by %d", state.StrandedOpen, state.MatchFrom, state.IdempotencyGeneration-generation)
	}
}

func TestWatchesThatEndTogetherSpareAnOpenOneBetweenThem(t *testing.T) {
	east, west := peerShards(t)
	neighbours := []string{"a", "acm", "acme-2", "zenith"}
	for _, name := range neighbours {
		east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: name, Home: pb.East}}})
	}
	east.deliver(west, east.ShardState().Outbox.End)
	east.put("a", "1")
	west.takeOver()
	for _, name := range append(neighbours, "acme") {
		west.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: name, Ops: []*pb.Op{{Key: "a"}}}}})
	}
	east.rejoin(west)
	west.deliver(east, west.ShardState().Outbox.End)
	for _, l := range []*lone{east, west} {
		if l.age(l.ShardState().Outbox.End); l.kept() != 2 {
			t.Errorf("%s keeps %d keys, and not just the watch and the tombstone of acme", l.Region.Name(), l.kept())
		}
	}
	bothSay(t, east, west, rules.ConflictWritten)
}

// The rescued write has no seq, so nothing says that it came before the stranded one.
func TestTheRetryOfARescuedWriteDoesNotPassForThatOfAnEarlierOne(t *testing.T) {
	east, west := peerShards(t)
	commit := &pb.CommitRequest{
		Tenant: "acme", IdempotencyKey: new("later"), Ops: []*pb.Op{{Key: "a", Value: []byte("2")}},
	}
	rescued := &shardpb.Item{Origin: pb.East, Offset: 1, Write: &shardpb.Entry{
		Tenant: commit.Tenant, IdempotencyKey: commit.GetIdempotencyKey(), Ops: commit.CloneVT().Ops, Fingerprint: keyspace.Fingerprint(commit.Ops),
	}}
	east.put("a", "1")
	west.takeOver()
	east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{rescued}}}})
	east.rejoin(west)
	west.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}})
	west.deliver(east, west.ShardState().Outbox.End)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictWritten)
}

// The rescued write has the epoch in which it was filed, which does not say when it was made.
func TestTheReplayOfARescuedWriteDoesNotPassForThatOfAnEarlierBranch(t *testing.T) {
	east, west := peerShards(t)
	ops := []*pb.Op{{Key: "a", Value: []byte("2")}}
	rescued := &shardpb.Item{Origin: pb.East, Offset: 1, FirstHome: pb.East, Write: &shardpb.Entry{Tenant: "acme", Ops: ops, Fingerprint: keyspace.Fingerprint(ops)}}
	east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{rescued}}}})
	west.takeOver()
	east.rejoin(west)
	west.put("a", "1")
	east.takeOverIn(3)
	east.resolve(&pb.ResolveRequest{Id: east.ledger()[0].Id, Force: true})
	west.rejoin(east)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictWritten)
}

// West undoes its write for East's takeover, and takes over again before that takeover's entry reaches it. East's
// later writes build on its first, which survives, and not on West's, which left the tenant's order before that.
func TestABranchIsNotJudgedFromWhereAnOlderOneForked(t *testing.T) {
	east, west := peerShards(t)
	west.takeOver()
	west.put("b", "1")
	east.put("a", "1")
	survives := east.ShardState().Outbox.End
	east.takeOver()
	east.put("a", "2")
	east.put("a", "3")
	east.put("c", "1")
	west.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: east.ShardState().CloneVT()}}})
	west.do(UndoStep(0))
	east.deliver(west, survives)
	west.takeOverIn(4)
	east.rejoin(west)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictEarlier, rules.NoConflict, rules.ConflictUnknown)
}

// Both of East's writes are older than West's, so it does not matter which of them an operator has left on top.
func TestALaterBranchFollowsReplaysThatWereForcedOutOfOrder(t *testing.T) {
	for written, want := range map[bool]pb.StrandedConflict{false: rules.NoConflict, true: rules.ConflictWritten} {
		east, west := peerShards(t)
		east.put("a", "1")
		east.put("a", "2")
		west.takeOver()
		east.rejoin(west)
		west.put("a", "3")
		east.takeOverIn(3)
		west.rejoin(east)
		if written {
			east.put("a", "4")
		}
		items := east.ledger()
		east.resolve(&pb.ResolveRequest{Id: items[1].Id, Force: true})
		east.resolve(&pb.ResolveRequest{Id: items[0].Id, Force: true})
		east.deliver(west, east.ShardState().Outbox.End)
		bothSay(t, east, west, rules.NoConflict, rules.NoConflict, want)
	}
}

// West is not the owner as it files the item, and East, which is, never hears of it.
func TestARetryClosesAnItemThatIsRescuedJustBeforeATakeover(t *testing.T) {
	east, west := peerShards(t)
	east.write("once")
	east.deliver(west, east.ShardState().Outbox.End)
	ops := []*pb.Op{{Key: "a", Value: []byte("1")}}
	rescued := &shardpb.Item{Origin: pb.West, Offset: 1, Write: &shardpb.Entry{Tenant: "acme", IdempotencyKey: "once", Ops: ops, Fingerprint: keyspace.Fingerprint(ops)}}
	west.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{rescued}}}})
	west.takeOver()
	for east.rejoin(west); west.State().MatchFrom != nil; {
		west.do(MatchStep(0))
	}
	if state := west.ledger()[0].State; state != ledger.Superseded {
		t.Fatalf("the retry is in force, and the item is %s", state.Name())
	}
}
