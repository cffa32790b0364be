package shard

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// datedTerm is the term that release 0.1.0 gave a takeover in January 2027.
const datedTerm = 63_707_145

func (l *lone) carryOut(term uint64, takeover *shardpb.Takeover) {
	takeover.Term = uint64(ownership.TermOf(term, l.Region))
	l.do(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: takeover}})
}

func (l *lone) deliverAll(to *lone) { l.deliver(to, l.ShardState().Outbox.End) }

// wideHistory applies commands as release 0.1.0 made them, and returns newco's epoch after each. West ends as
// the owner, with a raise that East has yet to receive.
func wideHistory(t *testing.T, afterEpoch uint64) (east, west *lone, epochs []uint64) {
	east, west = peerShards(t)
	note := func(l *lone) { epochs = append(epochs, l.epochOfNewco()) }
	east.bumpEpochs(1)
	east.createNewco(&shardpb.Create{AfterEpoch: afterEpoch})
	note(east)
	east.deliverAll(west)
	west.bumpEpochs(2)
	west.carryOut(2, &shardpb.Takeover{})
	note(west)
	east.rejoin(west)
	east.carryOut(datedTerm, &shardpb.Takeover{OldRecords: true})
	note(east)
	west.rejoin(east)
	west.carryOut(datedTerm+2, &shardpb.Takeover{})
	note(west)
	east.rejoin(west)
	west.bumpEpochs(3)
	note(west)
	return east, west, epochs
}

// Some replicas may have applied these commands under release 0.1.0, and the others only after the upgrade.
// The epochs are those that this test gave at that release.
func TestCommandsOfTheFirstReleaseGiveTheEpochsThatTheyDid(t *testing.T) {
	_, _, epochs := wideHistory(t, 123_456_789)
	want := []uint64{10000123456791, 20000123456792, 20700902039793, 20700902051794, 30700902051794}
	if !slices.Equal(epochs, want) {
		t.Fatalf("the epochs are %v, want %v", epochs, want)
	}
}
