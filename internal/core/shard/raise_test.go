package shard

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var lateDate = time.Date(2049, time.December, 31, 0, 0, 0, 0, time.UTC).UnixMilli()

func (l *lone) wantNewcoAbove(than uint64) (epoch uint64) {
	l.t.Helper()
	epoch = l.epochOfNewco()
	if epoch <= than || epoch >= 1<<53 || ownership.OwnerOf(epoch) != l.Region {
		l.t.Fatalf("the tenant had epoch %d, and now has %d in %s", than, epoch, l.Region.Name())
	}
	return epoch
}

func TestEpochsOfTheFirstReleaseRiseByOneStepForEachGeneration(t *testing.T) {
	for _, afterEpoch := range []uint64{0, importedAt + 7} {
		east, west, _ := wideHistory(t, afterEpoch)
		epoch := west.epochOfNewco()
		for _, count := range []uint64{generation.Next(3), generation.OfRecovery(3, lateDate)} {
			west.bumpEpochs(count)
			epoch = west.wantNewcoAbove(epoch) + generation.Step
			west.bumpEpochs(generation.Next(count))
			west.deliverAll(east)
			if west.epochOfNewco() != epoch || east.epochOfNewco() != epoch {
				t.Fatalf("the epochs are %d and %d, want %d", west.epochOfNewco(), east.epochOfNewco(), epoch)
			}
		}
	}
}

// East lacks West's raise from before the upgrade, and in the second case one from after it too.
func TestATakeoverPassesRaisesThatWereInFlightAtTheUpgrade(t *testing.T) {
	for _, count := range []uint64{3, generation.Next(3)} {
		east, west, _ := wideHistory(t, 0)
		west.bumpEpochs(count)
		east.carryOut(datedTerm+3, &shardpb.Takeover{EpochBumps: count})
		east.bumpEpochs(count)
		epoch := east.wantNewcoAbove(west.epochOfNewco())
		west.rejoin(east)
		if west.epochOfNewco() != epoch || east.ShardState().OutOfEpochs() {
			t.Fatalf("West has epoch %d, and East %d in the state %v", west.epochOfNewco(), epoch, east.ShardState())
		}
	}
}

func TestTheFirstRaisePassesAForgottenTakeoverOfTheFirstRelease(t *testing.T) {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{})
	east.deliverAll(west)
	west.carryOut(25*365*24*60*60, &shardpb.Takeover{OldRecords: true})
	east.bumpEpochs(generation.Next(0))
	east.wantNewcoAbove(west.epochOfNewco())
}

// inGeneration returns two shards that have newco, which East owns.
func inGeneration(t *testing.T, count uint64) (east, west *lone) {
	east, west = peerShards(t)
	east.createNewco(&shardpb.Create{})
	east.bumpEpochs(count)
	west.bumpEpochs(count)
	east.deliverAll(west)
	return east, west
}

// West takes over again and again, and forgets it all. One epoch bump must pass whatever it could write under.
func TestTakeoversCannotPassTheNextGeneration(t *testing.T) {
	count := generation.Next(0)
	east, west := inGeneration(t, count)
	east.bumpEpochs(count + 1)
	for term := uint64(102); !west.ShardState().OutOfEpochs(); term += 101 {
		east.wantNewcoAbove(west.epochOfNewco())
		west.carryOut(term, &shardpb.Takeover{OldRecords: true, EpochBumps: count})
	}
	last := west.epochOfNewco()
	west.carryOut(1_000_000, &shardpb.Takeover{OldRecords: true, EpochBumps: count})
	east.wantNewcoAbove(west.epochOfNewco())

	west.bumpEpochs(count + 1)
	west.wantNewcoAbove(last)
	if west.ShardState().OutOfEpochs() {
		t.Fatal("a new generation did not end the wait")
	}
}

// One entry stands in for twelve million moves there and back.
func TestMovesCannotPassTheNextGeneration(t *testing.T) {
	count := generation.Next(0)
	east, west := inGeneration(t, count)
	raise := &shardpb.Handover{Tenant: "newco", Home: east.Region, Owner: west.Region, WasEpoch: east.epochOfNewco()}
	raise.Epoch = raise.WasEpoch + keyspace.MostRise - 1
	west.receiveEntry(east, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: []*shardpb.Handover{raise}})
	if west.ShardState().OutOfEpochs() {
		t.Fatal("the shard waits too early")
	}
	move := &shardpb.Move{Order: 1, To: east.Region, Tenants: []string{"newco"}}
	west.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: move}})
	if !west.ShardState().OutOfEpochs() {
		t.Fatal("the shard goes on in its generation")
	}
	west.bumpEpochs(count + 1)
	west.carryOut(2, &shardpb.Takeover{EpochBumps: count + 1})
	if epoch := west.epochOfNewco(); epoch != generation.Epochs(count+1)+2 || west.ShardState().OutOfEpochs() {
		t.Fatalf("the next generation does not start afresh: the epoch is %d", epoch)
	}
}

func (l *lone) receiveEntry(from *lone, e *shardpb.Entry) {
	raw, err := e.MarshalVT()
	if err != nil {
		l.t.Fatal(err)
	}
	refusal := l.receive(from.NewBatch(from.ShardState().Outbox.End+1, [][]byte{raw}))
	if refusal != nil {
		l.t.Fatal(refusal)
	}
}

func TestTheDateInATermIsWorthNoEpochs(t *testing.T) {
	count := generation.OfRecovery(0, lateDate)
	_, west := inGeneration(t, 0)
	west.carryOut(2+generation.TermsUntil(lateDate, 2), &shardpb.Takeover{EpochBumps: count})
	if epoch := west.epochOfNewco(); epoch != generation.Epochs(count)+apply.EpochsPerTerm+2 {
		t.Fatalf("the epoch is %d, in generation %d", epoch, count)
	}
}

func TestAStrandedCreationIsMadeAgainWithoutCountingItsGenerationTwice(t *testing.T) {
	for name, again := range map[string]func(*lone){
		"by its client": func(l *lone) { l.createNewco(&shardpb.Create{}) },
		"by a replay": func(l *lone) {
			list := &pb.ListStrandedRequest{Kind: pb.KindCreation}
			creations, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
			l.resolve(&pb.ResolveRequest{Id: creations.GetListStranded().GetItems()[0].Id})
		},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			count := generation.OfRecovery(0, lateDate)
			east.bumpEpochs(count)
			west.bumpEpochs(count)
			east.createNewco(&shardpb.Create{})
			stranded := east.epochOfNewco()
			west.takeOver()
			east.rejoin(west)
			again(west)
			west.wantNewcoAbove(stranded)
		})
	}
}
