package shard

import (
	"fmt"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// awaitingSeed returns a West that has taken over and written, and an East that holds a stranded write
// of "a" and has been told that West's log is gone.
func awaitingSeed(t *testing.T) (east, west *lone) {
	east, west = peerShards(t)
	east.put("a", `"stranded"`)
	west.takeOver()
	west.write("once")
	west.putAll(20, func(i int) (string, string) { return fmt.Sprint(i), "1" })
	east.beginSalvage(west)
	return east, west
}

// beginSalvage tells a shard that the survivor's log is gone.
func (l *lone) beginSalvage(survivor *lone) {
	shardState := survivor.ShardState().CloneVT()
	shardState.Outbox.Trimmed = shardState.Outbox.End
	l.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: shardState}}})
	l.requirePhase(ownership.Phase_PHASE_SALVAGING)
}

func (l *lone) requirePhase(want ownership.Phase) {
	l.t.Helper()
	if got := l.ShardState().Phase; got != want {
		l.t.Fatalf("the phase is %v, want %v", got, want)
	}
	staged := 0
	start, end := l.keys.OtherBank().Span()
	l.source(l.Group.Store()).Scan(start, end, func(_, _ []byte) bool { staged++; return true })
	if (staged > 0) != (want == ownership.Phase_PHASE_SEEDING) {
		l.t.Fatalf("the spare bank has %d keys in %v", staged, want)
	}
}

func (l *lone) salvageTo(survivor *lone) {
	for next := l.State().Common + 1; next <= l.ShardState().Outbox.End; {
		salvage, _ := l.ReadSalvage(l.Region, next, nil, nil)
		survivor.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: salvage}})
		next += uint64(len(salvage.Entries))
	}
}

// pieces returns a whole snapshot, a key or two to a piece.
func (l *lone) pieces() (pieces []*shardpb.Seed) {
	snapshot := l.Snapshot(32)
	defer snapshot.Close()
	for len(pieces) == 0 || pieces[len(pieces)-1].State == nil {
		piece, _ := snapshot.Next()
		pieces = append(pieces, piece)
	}
	return pieces
}

func (l *lone) stage(pieces []*shardpb.Seed) {
	for _, piece := range pieces {
		l.do(&shardpb.Command{Body: &shardpb.Command_Seed{Seed: piece}})
	}
}

func allButLast(pieces []*shardpb.Seed) []*shardpb.Seed { return pieces[:len(pieces)-1] }

func (l *lone) giveUpReseed() {
	takeover := &shardpb.Takeover{Term: uint64(ownership.TermOf(3, l.Region)), VouchedIncarnation: 7}
	l.do(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: takeover}})
}

func TestGivingUpAReseedDeletesItsPiecesAndNothingElse(t *testing.T) {
	east, west := awaitingSeed(t)
	east.stage(allButLast(west.pieces()))
	east.requirePhase(ownership.Phase_PHASE_SEEDING)
	east.giveUpReseed()
	east.requirePhase(ownership.Phase_PHASE_SOUND)
	if a, other := east.get("a"), east.get("0"); a != `"stranded"` || other != "" {
		t.Fatalf("East has %q of its own, and %q of West's", a, other)
	}
}

func TestASecondSnapshotKeepsNothingOfTheFirst(t *testing.T) {
	east, west := awaitingSeed(t)
	east.salvageTo(west)
	east.stage(allButLast(west.pieces()))
	west.put("0", "")
	east.stage(west.pieces())
	east.requirePhase(ownership.Phase_PHASE_SOUND)
	if deleted, kept := east.get("0"), east.get("1"); deleted != "" || kept != "1" {
		t.Fatalf("East has %q for a record that West deleted, and %q for one that it kept", deleted, kept)
	}
	if !east.Remembers("acme", "once") {
		t.Fatal("East does not know an idempotency key that came with the snapshot")
	}
}

func TestASnapshotThatLacksTheSalvageReplacesNothing(t *testing.T) {
	east, west := awaitingSeed(t)
	east.stage(west.pieces()) // as if West had filed the salvage, and then gone back to older disks
	east.requirePhase(ownership.Phase_PHASE_SALVAGING)

	east.salvageTo(west)
	east.stage(west.pieces())
	east.requirePhase(ownership.Phase_PHASE_SOUND)
	response, _ := east.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	if len(response.GetListStranded().GetItems()) != 1 {
		t.Fatalf("East's ledger is %v", response)
	}
}

// East is damaged, and counted on West to have an entry. West has gone back to older disks after the re-seed began.
func TestARegionThatHasForgottenWhatItWasCountedOnForReplacesNothing(t *testing.T) {
	east, west := awaitingSeed(t)
	east.salvageTo(west)
	a := east.Work.State.ShardState
	a.Damaged, a.Entrusted = true, &ownership.Entrusted{OutboxOffset: west.ShardState().Inbox.End + 1, OutboxIncarnation: 7}
	east.stage(west.pieces())
	east.requirePhase(ownership.Phase_PHASE_SALVAGING)
	east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: west.ShardState().CloneVT()}}})
	east.requirePhase(ownership.Phase_PHASE_SURRENDERED)
}

// lose takes the first value of a table out of a snapshot, as a sender does that has written it off.
func lose(pieces []*shardpb.Seed, t schema.Table) (key, value []byte) {
	for _, piece := range pieces {
		if i := slices.IndexFunc(piece.Keys, func(key []byte) bool { return keyspace.TableOf(key) == t }); i >= 0 {
			key, value = piece.Keys[i], piece.Values[i]
			piece.Keys[i], piece.Values[i] = new(Snapshot).doWithout(key, &engine.Damage{Checksum: engine.ChecksumOf(value)})
			break
		}
	}
	return key, value
}

func (l *lone) restore(r *shardpb.Restore) {
	l.do(&shardpb.Command{Body: &shardpb.Command_Restore{Restore: r}})
}

func TestTheOldBankIsKeptUntilTheNewOneIsWhole(t *testing.T) {
	for _, lost := range []schema.Table{schema.Records, schema.Ledger, schema.WestLog} {
		east, west := awaitingSeed(t)
		east.salvageTo(west)
		old, pieces := east.keys.Record("acme", "a"), west.pieces()
		key, value := lose(pieces, lost)
		east.stage(pieces)
		if lacking, _, _ := east.StandIns(nil); len(lacking) != 1 || east.source(east.Group.Store()).Get(old) == nil {
			t.Fatalf("without a value of table %c, East seeks %v, and has kept its old bank: %v", lost, lacking, east.State().OldBankKept)
		}
		east.restore(&shardpb.Restore{Keys: [][]byte{key}, Values: [][]byte{value}})
		if lacking, _, seenAll := east.StandIns(nil); len(lacking) > 0 || !seenAll {
			t.Fatalf("with that value, East still seeks %v", lacking)
		}
		east.restore(&shardpb.Restore{NoneLeftOf: east.State().Snapshot})
		east.requirePhase(ownership.Phase_PHASE_SOUND)
	}
}

func TestAnItemThatComesAfterItsReseedIsGivenWhatWasDecidedMeanwhile(t *testing.T) {
	east, west := awaitingSeed(t)
	east.salvageTo(west)
	pieces := west.pieces()
	key, value := lose(pieces, schema.Ledger)
	east.stage(pieces)
	west.discard(west.ledger()[0])
	west.deliver(east, west.ShardState().Outbox.End)
	east.restore(&shardpb.Restore{Keys: [][]byte{key}, Values: [][]byte{value}})
	item := &shardpb.Item{}
	if east.source(east.Group.Store()).Load(east.keys.Local(key), item); item.State != ledger.Discarded || east.State().StrandedOpen != 0 {
		t.Fatalf("East's item is %v, and it counts %d as open", item.State, east.State().StrandedOpen)
	}
}

// This fails if an item gets a field that its resolution sets, and that reopened does not know of.
func TestAClosedItemGivesTheBytesThatItHadWhileOpen(t *testing.T) {
	for _, discard := range []bool{true, false} {
		east, west := awaitingSeed(t)
		east.salvageTo(west)
		key, whileOpen := lose(west.pieces(), schema.Ledger)
		west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id, Discard: discard, Force: !discard})
		if closed := west.source(west.Group.Store()).Get(west.keys.Local(key)); slices.Equal(closed, whileOpen) || !slices.Equal(ledger.Reopened(closed), whileOpen) {
			t.Errorf("the item was %x, is %x, and is reopened as %x", whileOpen, closed, ledger.Reopened(closed))
		}
	}
}

// lackingAnItem returns an East that has been re-seeded without the only item of West's ledger.
func lackingAnItem(t *testing.T) (east, west *lone, key, value []byte) {
	east, west = awaitingSeed(t)
	east.salvageTo(west)
	pieces := west.pieces()
	key, value = lose(pieces, schema.Ledger)
	east.stage(pieces)
	return east, west, key, value
}

// East has only noted the discard when it re-seeds West, which fills the item in as it was while open.
func TestAReseedThatFillsInAnItemKeepsWhatWasDecidedAboutIt(t *testing.T) {
	east, west, key, value := lackingAnItem(t)
	east.deliver(west, east.ShardState().Outbox.End)
	west.discard(west.ledger()[0])
	west.deliver(east, west.ShardState().Outbox.End)
	east.takeOverIn(3)
	west.beginSalvage(east)
	west.salvageTo(east)
	pieces := east.pieces()
	last := pieces[len(pieces)-1]
	last.Keys, last.Values = append(last.Keys, key), append(last.Values, value)
	west.stage(pieces)
	if state := west.ledger()[0].State; state != ledger.Discarded || west.State().StrandedOpen != 0 {
		t.Fatalf("West's item is %v, and it counts %d as open", state, west.State().StrandedOpen)
	}
}

func TestAnItemThatAReseedWentWithoutIsNotSaidToBeUnknown(t *testing.T) {
	east, west, _, _ := lackingAnItem(t)
	east.deliver(west, east.ShardState().Outbox.End)
	east.takeOverIn(3)
	west.rejoin(east)
	discard := &shardpb.Resolve{Request: &pb.ResolveRequest{Id: west.ledger()[0].Id, Discard: true}}
	if e := east.do(&shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: discard}}).GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("its discard was answered with %v", e)
	}
}

// The old bank's outbox was of another branch, and its offsets have been given out again.
func TestTheRunsOfAKeptBankDoNotPassForUnsentWrites(t *testing.T) {
	east, west, _, _ := lackingAnItem(t)
	peer, own := west.ShardState().CloneVT(), east.ShardState().CloneVT()
	peer.Inbox.End--
	own.Outbox.End--
	for bank, want := range map[*keyspace.Keys]bool{&east.keys: true, new(east.keys.OtherBank()): false} {
		unsent := Unsent(0, peer, []*ownership.ShardState{own})
		unsent.See(east.keys.StateKey(), codec.Encode(east.State()))
		if unsent.See(bank.Log(pb.East).Key(own.Outbox.End), nil); unsent.Complete() != want {
			t.Errorf("with a run of the bank that is in use: %v, all is found: %v", want, !want)
		}
	}
}

// West loses its disks after the re-seed has begun, and takes over again. Only East's old inbox tells of its entry.
func TestAReseedListsWhatItsSurvivorHasForgotten(t *testing.T) {
	east, former := peerShards(t)
	east.moveAcme(pb.West)
	east.deliverAll(former)
	former.write("lost")
	former.write("lost too")
	former.deliverAll(east)
	east.age(east.ShardState().Outbox.End)
	former.takeOver()
	east.beginSalvage(former)
	west := startLone(t, pb.West, loneMemoryBytes)
	west.takeOver()
	east.stage(west.pieces())
	var logs []string
	for _, record := range east.State().Losses {
		if record.Loss.Cause == "reseed" {
			logs = append(logs, record.Loss.Window.Log)
		}
	}
	if !slices.Contains(logs, "west.0") {
		t.Fatalf("it lists losses of %q", logs)
	}
}

func TestALogThatIsAbandonedForAReseedIsNotTakenForDelivered(t *testing.T) {
	_, west := peerShards(t)
	west.takeOver()
	west.write("unsent")
	west.do(west.Tick(&shardpb.Tick{Term: west.ShardState().Term, ElapsedMs: 1000, OwedBytes: 2, BudgetBytes: 1}))
	if a := west.ShardState(); a.UndoFloor != a.Outbox.End || west.KnownDelivered() != 0 {
		t.Fatalf("of %d entries it has abandoned %d, and takes %d for delivered", a.Outbox.End, a.UndoFloor, west.KnownDelivered())
	}
}
