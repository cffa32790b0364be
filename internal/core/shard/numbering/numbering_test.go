package numbering

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// shiftAfter returns the shift of a tenant that was created at epoch 1, and has had these epochs since.
func shiftAfter(n *shardpb.Numbers, changes ...*pb.EpochChange) uint64 {
	row := &keyspace.Row{FirstEpoch: 1, Epoch: changes[len(changes)-1].Epoch}
	logs := ownership.NewShardState(pb.East)
	logs.Term++
	CatchUp(n, row, logs, func() []*pb.EpochChange { return changes }, true)
	return n.Shift
}

func by(cause string, epoch uint64) *pb.EpochChange {
	return &pb.EpochChange{Cause: cause, Epoch: epoch}
}

func TestAShiftDoesNotDependOnWhenNumbersWereTaken(t *testing.T) {
	history := []*pb.EpochChange{by("creation", 1), by("move", 2), by("takeover", 3), by("move", 4),
		by("raise", 4+generation.Epochs(1)), by("takeover", 11005+generation.Epochs(1)), by("move", 11006+generation.Epochs(1)),
		// This raise is to an epoch that is worth less.
		by("raise", 6+generation.Epochs(3)), by("takeover", 7+generation.Epochs(3)), by("raise", 7+generation.Epochs(4))}
	often := &shardpb.Numbers{}
	for i, change := range history {
		before := often.Shift
		shift := shiftAfter(often, history[:i+1]...)
		if once := shiftAfter(&shardpb.Numbers{}, history[:i+1]...); once != shift {
			t.Errorf("at epoch %d the shift is %d or %d", change.Epoch, shift, once)
		}
		if breaks := i > 0 && change.Cause != "move"; breaks != (shift > before+limits.UnreplicatedNumbers) || !breaks && shift != before {
			t.Errorf("a %s took the shift from %d to %d", change.Cause, before, shift)
		}
	}
}

func TestAnEpochBumpPassesEightForgottenEpochs(t *testing.T) {
	forgotten := shiftAfter(&shardpb.Numbers{}, by("takeover", 9)) + limits.UnreplicatedNumbers
	if bumped := shiftAfter(&shardpb.Numbers{}, by("raise", 1+generation.Step)); bumped <= forgotten {
		t.Errorf("the bump goes on at %d, and %d may have been given", bumped, forgotten)
	}
}

// Only the first bump of a cluster is worth more than one generation.
func TestALaterEpochBumpPassesTenForgottenEpochs(t *testing.T) {
	knownissue.Expect(t, 2704, `after \d+ numbers it gives the forgotten history's first`)
	first := by("raise", 1+generation.Epochs(1))
	forgotten := shiftAfter(&shardpb.Numbers{}, first, by("takeover", first.Epoch+10))
	bumped := shiftAfter(&shardpb.Numbers{}, first, by("raise", first.Epoch+generation.Step))
	if bumped <= forgotten {
		t.Errorf("after %d numbers it gives the forgotten history's first", forgotten-bumped)
	}
}

func TestTheHighestEpochLeavesRoomForNumbers(t *testing.T) {
	last := generation.Epochs(generation.OfDate(time.Date(2049, 12, 31, 0, 0, 0, 0, time.UTC).UnixMilli()))
	if shift := shiftAfter(&shardpb.Numbers{}, by("raise", last+generation.Step)); shift > limits.HighestNumber-1e14 {
		t.Errorf("the shift is %d", shift)
	}
}

// Writes never stop, so the last is never known to have arrived.
func TestDeliveryIsNeverOverstatedAndLagsByTwoRoundTrips(t *testing.T) {
	const roundTrip = 50 // in writes
	r, n := rand.New(rand.NewPCG(1, 2)), &shardpb.Numbers{LastOrigin: pb.West, LastOffset: 1 << 40}
	givenBy := []uint64{0}
	for offset := uint64(1); offset < 5000; offset++ {
		delivered := offset - min(offset, roundTrip)
		NoteDelivery(n, pb.East, delivered)
		if least := givenBy[delivered-min(delivered, roundTrip)]; n.Delivered > givenBy[delivered] || n.Delivered < least {
			t.Fatalf("at %d it counts %d as delivered, and %d are", offset, n.Delivered, givenBy[delivered])
		}
		n.Given += 1 + r.Uint64N(5)
		n.LastOrigin, n.LastOffset = pb.East, offset
		givenBy = append(givenBy, n.Given)
	}
}

func TestARestorePassesARecoveryThatFollowedItsBackup(t *testing.T) {
	taken := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	recovered := generation.Epochs(generation.OfRecovery(0, taken.Add(time.Hour).UnixMilli()))
	given := shiftAfter(&shardpb.Numbers{}, by("takeover", 5+recovered)) + limits.UnreplicatedNumbers
	first := AfterRestore(42, taken.UnixMilli(), taken.Add(time.Hour+time.Minute).UnixMilli())
	second := AfterRestore(2*first, taken.UnixMilli(), taken.UnixMilli())
	if first <= given || second <= 2*first {
		t.Errorf("%d was given, and restores go on at %d and %d", given, first, second)
	}
}

// Bug 1761.
func TestARestorePassesOneOfAMomentBefore(t *testing.T) {
	taken := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	for now := taken; now < taken+12_000; now += 7 {
		first := AfterRestore(42, taken, now)
		if ofSame, ofLater := AfterRestore(42, taken, now+1), AfterRestore(43, now, now+1); min(ofSame, ofLater) <= first+limits.CommitOps {
			t.Fatalf("after %d ms a restore goes on at %d, and the next at %d or %d", now-taken, first, ofSame, ofLater)
		}
	}
}

func TestRivalsThatAreRaisedToLesserEpochsPart(t *testing.T) {
	shift := func(last *pb.EpochChange) int64 {
		n, first := &shardpb.Numbers{}, by("takeover", 11005+generation.Epochs(1))
		shiftAfter(n, first)
		return int64(shiftAfter(n, first, last))
	}
	shifts := []int64{shift(by("takeover", 11006+generation.Epochs(1))),
		shift(by("raise", 6+generation.Epochs(3))), shift(by("raise", 7+generation.Epochs(3)))}
	for i := range shifts[1:] {
		if shifts[i+1]-shifts[i] <= limits.UnreplicatedNumbers {
			t.Errorf("the shifts are %d", shifts)
		}
	}
}

// wantASecondRestoreToPass takes the generation that a restored tenant's cluster reaches just after its backup.
func wantASecondRestoreToPass(t *testing.T, reached func(unixMs int64) uint64) {
	const hour = 3_600_000
	restored := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	saved := AfterRestore(42, restored, restored)
	given := shiftAfter(&shardpb.Numbers{Shift: saved}, by("raise", 1+generation.Epochs(reached(restored+hour))))
	if second := AfterRestore(saved, restored+hour, restored+2*hour); second <= given {
		t.Errorf("%d was given, and a second restore goes back to %d", given, second)
	}
}

func TestASecondRestorePassesTheFirstEpochBump(t *testing.T) {
	wantASecondRestoreToPass(t, func(int64) uint64 { return generation.Next(0) })
}

func TestASecondRestorePassesTheFirstRecovery(t *testing.T) {
	knownissue.Expect(t, 2573, "a second restore goes back")
	wantASecondRestoreToPass(t, func(unixMs int64) uint64 { return generation.OfRecovery(0, unixMs) })
}
