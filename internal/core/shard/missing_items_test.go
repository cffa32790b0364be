package shard

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// missing is a pair of shards of which one cannot read a value of the ledger, and owns every tenant.
type missing struct {
	owner, other *lone
	found        *shardpb.Restore
}

// reseededWithout has East re-seeded without the first value of a table, and then take over. West must have been the survivor.
func reseededWithout(lost schema.Table, east, west *lone) missing {
	west.deliver(east, west.ShardState().Outbox.End)
	west.takeOverIn(3)
	east.beginSalvage(west)
	east.salvageTo(west)
	pieces := west.pieces()
	key, value := lose(pieces, lost)
	east.stage(pieces)
	east.deliver(west, east.ShardState().Outbox.End)
	east.takeOverIn(4)
	west.rejoin(east)
	east.matchAll()
	return missing{east, west, &shardpb.Restore{Keys: [][]byte{key}, Values: [][]byte{value}}}
}

func (l *lone) matchAll() {
	for l.State().MatchFrom != nil {
		l.do(MatchStep(0))
	}
}

// eitherWay runs a story once for each way in which the ledger's first item can go missing.
func eitherWay(t *testing.T, story func(t *testing.T, east, west *lone, loseItem func() missing)) {
	t.Run("set aside", func(t *testing.T) {
		east, west := peerShards(t)
		story(t, east, west, func() missing { return missing{west, east, west.setItemAside()} })
	})
	t.Run("re-seeded without", func(t *testing.T) {
		east, west := peerShards(t)
		story(t, east, west, func() missing { return reseededWithout(schema.Ledger, east, west) })
	})
}

func (l *lone) createNewco(create *shardpb.Create) {
	create.Tenant, create.Home = "newco", l.Region
	l.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: create}})
}

// strandNewco returns a write to a tenant whose creation is stranded with it.
func strandNewco(east, west *lone) *pb.StrandedWrite {
	east.createNewco(&shardpb.Create{Creation: 1})
	east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: "newco", Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}}})
	west.takeOver()
	east.rejoin(west)
	return west.ledger()[0]
}

func (l *lone) forgetKeys(peer *lone) {
	for range 2 * cache.LiveGenerations {
		l.deliver(peer, l.ShardState().Outbox.End)
		l.do(l.Tick(&shardpb.Tick{Term: l.ShardState().Term, ElapsedMs: uint64(cache.GenerationAge.Milliseconds()), RetentionMs: 1 << 40, Delivered: l.ShardState().Outbox.End}))
	}
}

func (l *lone) wantUnavailable(command *shardpb.Command) {
	l.t.Helper()
	if response := l.do(command); response.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
		l.t.Errorf("%v was answered with %v", command, response)
	}
}

func (m missing) wantTheSameLedgers() {
	m.owner.t.Helper()
	m.owner.deliver(m.other, m.owner.ShardState().Outbox.End)
	if here, there := m.owner.storedLedger(), m.other.storedLedger(); here != there {
		m.owner.t.Fatalf("the ledgers are\n%.600s\nand\n%.600s", here, there)
	}
}

func (l *lone) storedLedger() string {
	var all bytes.Buffer
	src := l.source(l.Group.Store())
	for _, t := range []schema.Table{schema.Lacking, schema.Ledger, schema.ItemParts} {
		start, end := src.Table(t)
		src.Scan(start, end, func(key, value []byte) bool {
			fmt.Fprintf(&all, "%q: %q\n", src.Portable(key), value)
			return true
		})
	}
	return all.String()
}

func TestAnothersTenantHasNoPartInAWriteWhoseCreationAReseedWentWithout(t *testing.T) {
	east, west := peerShards(t)
	write := strandNewco(east, west)
	reseededWithout(schema.Ledger, east, west)
	east.createNewco(&shardpb.Create{Creation: 3})
	theirs := &pb.TenantScope{FirstHome: pb.East, Creation: 3}
	shown, _ := east.Read(&pb.Request{Scope: theirs, Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
		Tenant: new("newco"),
	}}})
	if shown.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("the new tenant was shown %v", shown)
	}
	if conflict := east.ledger()[0].Conflict; conflict != rules.ConflictUnknown {
		t.Errorf("an admin is shown the conflict %v", conflict)
	}
	discard := resolveCommand(&pb.ResolveRequest{Id: write.Id, Discard: true})
	discard.Scope = theirs
	east.wantUnavailable(resolveCommand(&pb.ResolveRequest{Id: write.Id}))
	east.wantUnavailable(resolveCommand(&pb.ResolveRequest{Id: write.Id, Force: true}))
	east.wantUnavailable(discard)
	east.discard(write)
}

func TestATenantIsCreatedAboveTheEpochOfACreationThatAReseedWentWithout(t *testing.T) {
	const imported = 1 << 60
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{AfterEpoch: imported})
	west.takeOver()
	east.rejoin(west)
	reseededWithout(schema.Ledger, east, west)
	east.createNewco(&shardpb.Create{})
	if epoch := keyspace.ParseRow(east.source(east.Group.Store()).Get(east.keys.Named(schema.Tenants, "newco"))).Epoch; epoch <= imported {
		t.Fatalf("the new tenant has epoch %d", epoch)
	}
}

func rescueOf(offset uint64) *shardpb.Command {
	item := &shardpb.Item{Origin: pb.East, Offset: offset, FirstHome: pb.East, Write: &shardpb.Entry{Tenant: "acme", Fingerprint: 1, Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}}
	return &shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: []*shardpb.Item{item}}}}
}

// West files a rescued item and re-seeds East without it. The entry that filed it then reaches East's ledger once more.
func TestARescuedItemThatAReseedWentWithoutIsNotFiledAgain(t *testing.T) {
	east, west := peerShards(t)
	west.takeOver()
	east.rejoin(west)
	west.deliver(east, west.ShardState().Outbox.End)
	west.takeOverIn(3)
	east.beginSalvage(west)
	east.salvageTo(west)
	west.do(rescueOf(1))
	filed := west.ReadBatch(west.ShardState().Outbox.End, 1<<20).Entries[0]
	pieces := west.pieces()
	lose(pieces, schema.Ledger)
	east.stage(pieces)
	east.takeOverIn(4)
	again := &shardpb.Entry{}
	if err := again.UnmarshalVT(filed); err != nil {
		t.Fatal(err)
	}
	again.Incarnation, again.Term = 99, west.ShardState().Term
	east.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: &shardpb.Salvage{Term: east.ShardState().Term, Origin: pb.West, First: 1, Entries: []*shardpb.Entry{again}}}})
	if n := east.State().StrandedOpen; n != 1 {
		t.Fatalf("East counts %d open items", n)
	}
}

// A second disk brings the same request, long after the first one's was replayed.
func TestARescuedWriteIsNotMadeTwiceWhileItsFirstItemIsMissing(t *testing.T) {
	eitherWay(t, func(t *testing.T, east, west *lone, loseItem func() missing) {
		west.takeOver()
		east.rejoin(west)
		west.do(rescueOf(1))
		west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id, Force: true})
		west.forgetKeys(east)
		m := loseItem()
		m.owner.do(rescueOf(2))
		listed, _ := m.owner.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{State: ledger.Open}}})
		for _, item := range listed.GetListStranded().GetItems() {
			m.owner.wantUnavailable(resolveCommand(&pb.ResolveRequest{Id: item.Id, Force: true}))
		}
	})
}

func TestAWriteIsNotMadeTwiceThoughItsRetryCameWhileAReseedLackedItsItem(t *testing.T) {
	east, west := withAStrandedWrite(t)
	id, m := west.ledger()[0].Id, reseededWithout(schema.Ledger, east, west)
	seq := east.write("k")
	east.forgetKeys(west)
	east.restore(m.found)
	if got := east.do(resolveCommand(&pb.ResolveRequest{Id: id, Force: true})).GetResolved().GetState(); got != ledger.Superseded || east.write("next") != seq+1 {
		t.Fatalf("the item is %v, and the write was made again", got)
	}
}

// East uses a key twice, with its expiry between. Only the first item says that its replay was no retry of the second.
func TestAWriteIsNotTakenForMadeWhileTheOtherUseOfItsKeyIsMissing(t *testing.T) {
	eitherWay(t, func(t *testing.T, east, west *lone, loseItem func() missing) {
		east.write("k")
		for range 2 * cache.LiveGenerations {
			east.do(east.Tick(&shardpb.Tick{Term: east.ShardState().Term, ElapsedMs: uint64(cache.GenerationAge.Milliseconds()), RetentionMs: 1 << 40}))
		}
		east.write("k")
		west.takeOver()
		east.rejoin(west)
		if len(west.ledger()) != 2 {
			t.Fatalf("the ledger is %v", west.ledger())
		}
		west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id})
		m := loseItem()
		m.owner.deliver(m.other, m.owner.ShardState().Outbox.End)
		m.owner.takeOverIn(5)
		m.other.rejoin(m.owner)
		m.owner.matchAll()
		m.owner.restore(m.found)
		if state := m.owner.ledger()[1].State; state != ledger.Open {
			t.Fatalf("the second write, which nobody has made again, is %v", state)
		}
	})
}

// discardedSecret has West discard a stranded write. A large one has its documents apart.
func discardedSecret(east, west *lone, large bool) {
	if large {
		east.putAll(1, func(int) (string, string) { return strings.Repeat("b", 2*apply.LargestWholeItem), "1" })
	} else {
		east.put("a", `"secret"`)
	}
	west.takeOver()
	east.rejoin(west)
	west.discard(west.ledger()[0])
}

func (l *lone) emptyInTime(peer *lone) {
	for range 2 {
		l.deliver(peer, l.ShardState().Outbox.End)
		l.waitAndEmpty(25, l.ShardState().Outbox.End)
	}
	l.deliver(peer, l.ShardState().Outbox.End)
}

func TestAnItemThatWasMissingWhenItsTimeCameIsEmptiedInBothRegions(t *testing.T) {
	for _, byOther := range []bool{false, true} {
		t.Run(fmt.Sprint("the other region empties it: ", byOther), func(t *testing.T) {
			eitherWay(t, func(t *testing.T, east, west *lone, loseItem func() missing) {
				discardedSecret(east, west, false)
				m := loseItem()
				lacking := m.owner
				if byOther {
					m.owner.deliver(m.other, m.owner.ShardState().Outbox.End)
					m.owner, m.other = m.other, m.owner
					m.owner.takeOverIn(5)
					m.other.rejoin(m.owner)
				}
				m.owner.emptyInTime(m.other)
				lacking.restore(m.found)
				m.owner.emptyInTime(m.other)
				if m.wantTheSameLedgers(); east.ledgerHolds() {
					t.Fatal("both regions have kept the document")
				}
			})
		})
	}
}

func TestAPartThatAReseedWentWithoutIsNotBroughtBackToAnEmptiedItem(t *testing.T) {
	east, west := peerShards(t)
	discardedSecret(east, west, true)
	m := reseededWithout(schema.ItemParts, east, west)
	east.emptyInTime(west)
	east.restore(m.found)
	m.wantTheSameLedgers()
}

// The other region discards the item as the owner, and a takeover strands that.
func TestAStrandedDiscardOfAMissingItemIsKept(t *testing.T) {
	eitherWay(t, func(t *testing.T, east, west *lone, loseItem func() missing) {
		east.write("k")
		west.takeOver()
		east.rejoin(west)
		item, m := west.ledger()[0], loseItem()
		m.owner.deliver(m.other, m.owner.ShardState().Outbox.End)
		m.other.takeOverIn(5)
		m.owner.rejoin(m.other)
		m.other.discard(item)
		m.owner.takeOverIn(6)
		m.other.rejoin(m.owner)
		m.owner.restore(m.found)
		if response := m.owner.do(resolveCommand(&pb.ResolveRequest{Id: item.Id})); response.GetError().GetCode() != pb.Code_CODE_CONFLICT {
			t.Errorf("the replay of a write that was discarded was answered with %v", response)
		}
		m.wantTheSameLedgers()
	})
}
