package ownership

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East takes over and restarts before it has heard from West again. Meanwhile West has raised its epochs.
func TestARestartedSurvivorGivesWayOnlyToAPeerShardThatWentOnWithoutItsTakeover(t *testing.T) {
	const before = FirstTerm
	takeover := before.NextRound(pb.East)
	takenOverBy := func(incarnation uint64) *Log {
		return &Log{End: 1, Spans: []*Span{{First: 1, Incarnation: incarnation, Term: uint64(takeover)}}}
	}
	east := &ShardState{Region: pb.East, Term: uint64(takeover), Waiting: true, Outbox: takenOverBy(1), Inbox: &Log{}}
	for name, c := range map[string]struct {
		term       Term
		forkOffset uint64
		inbox      *Log
		want       Verdict
	}{
		"never rejoined":                               {before, 0, &Log{}, Surrender},
		"rejoined this takeover":                       {takeover, 0, takenOverBy(1), Confirm},
		"rejoined another of the same term":            {takeover, 1, takenOverBy(2), Surrender},
		"rejoined one whose entry it has not received": {takeover, 1, &Log{}, Surrender},
	} {
		west := &ShardState{Region: pb.West, Term: uint64(c.term), ForkOffset: c.forkOffset, Outbox: &Log{EpochBumps: 2}, Inbox: c.inbox}
		if got := verdictOf(east, west, true); got != c.want {
			t.Errorf("if West has %s, East's verdict is %v, and should be %v", name, got, c.want)
		}
		if got := verdictOf(west, east, true); got != CarryOn {
			t.Errorf("if West has %s, its own verdict is %v, and it should carry on", name, got)
		}
	}
}

// West has halted while it is behind. East has come back on old disks too, and lacks entries of West's that West may have trimmed.
func TestAHaltedShardDoesNotGiveWayToOneThatLacksWhatItHasTrimmed(t *testing.T) {
	log := func(end, trimmed uint64) *Log {
		return &Log{End: end, Trimmed: trimmed, Spans: []*Span{{First: 1, Incarnation: 1, Term: uint64(FirstTerm)}}}
	}
	for trimmed, givesWay := range map[uint64]bool{5: true, 6: false} {
		west := &ShardState{Region: pb.West, Term: uint64(FirstTerm), Halted: true, MayHaveShown: 20, Outbox: log(10, trimmed), Inbox: log(10, 0)}
		east := &ShardState{Region: pb.East, Term: uint64(FirstTerm), Waiting: true, Outbox: log(20, 0), Inbox: log(5, 0)}
		if got := verdictOf(west, east, true); (got == Surrender) != givesWay {
			t.Errorf("East has 5 of West's entries, and West has trimmed %d: West's verdict is %v", trimmed, got)
		}
	}
}

// East has taken over without some entries that West had, and nobody has vouched for its disks. West may have trimmed them.
func TestASurvivorGivesWayToTheOnlyCopyOfTrimmedEntries(t *testing.T) {
	for name, c := range map[string]struct {
		outboxTrimmed, inboxTrimmed uint64
		east, west                  Verdict
	}{
		"only what East has":     {1, 1, CarryOn, Reseed},
		"a write of its own":     {2, 1, Surrender, CarryOn},
		"a write that East made": {1, 2, Surrender, CarryOn},
	} {
		east, west := sound(pb.East, entries{1}, entries{2}), sound(pb.West, entries{2, 2}, entries{1, 1})
		east.Term, east.ForkOffset = uint64(TermOf(2, pb.East)), 1
		west.Outbox.Trimmed, west.Inbox.Trimmed = c.outboxTrimmed, c.inboxTrimmed
		if e, w := verdictOf(east, west, true), verdictOf(west, east, true); e != c.east || w != c.west {
			t.Errorf("West has trimmed %s: the verdicts are %v and %v, and should be %v and %v", name, e, w, c.east, c.west)
		}
	}
}

func verdictOf(a, b *ShardState, fresh bool) Verdict { return Side{ShardState: a}.Reconcile(b, fresh) }

// East has taken over, has trimmed writes that West lacks, and has missed an epoch bump.
func TestACommandOfTheSecondReleaseKeepsItsVerdict(t *testing.T) {
	east, west := sound(pb.East, entries{1, 1}, entries{2}), sound(pb.West, entries{2}, entries{1})
	east.Term, east.ForkOffset = uint64(TermOf(2, pb.East)), 1
	east.Waiting, east.Outbox.Trimmed = true, 2
	west.Outbox.EpochBumps = 1
	for old, want := range map[bool]Verdict{true: Surrender, false: Confirm} {
		if got := (Side{ShardState: east, BeforeThirdRelease: old}).Reconcile(west, true); got != want {
			t.Errorf("before the third release: %v; the verdict is %v, and should be %v", old, got, want)
		}
	}
}
