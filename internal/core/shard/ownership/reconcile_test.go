package ownership

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East takes over and restarts before it has heard from West again. Meanwhile West has raised its epochs.
func TestARestartedSurvivorGivesWayOnlyToAPeerShardThatWentOnWithoutItsTakeover(t *testing.T) {
	const before = FirstTerm
	takeover := before.NextRound(pb.East)
	east := &ShardState{Region: pb.East, Term: uint64(takeover), Waiting: true, Outbox: &Log{EpochBumps: 1}, Inbox: &Log{}}
	for term, want := range map[Term]Verdict{before: Surrender, takeover: Confirm} {
		west := &ShardState{Region: pb.West, Term: uint64(term), Outbox: &Log{EpochBumps: 2}, Inbox: &Log{}}
		if got := east.Reconcile(west, true); got != want {
			t.Errorf("with West in term %v the verdict is %v, and should be %v", term, got, want)
		}
	}
}
