package ownership

import (
	"testing"

	"pgregory.net/rapid"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func sound(region pb.Region, outbox, inbox entries) *Account {
	return &Account{Region: region, Term: uint64(FirstTerm), Outbox: outbox.log(), Inbox: inbox.log()}
}

// Any copy answers for a token, however far it lags, so only NotYet may ever be taken back.
func TestALaggingCopyNeverMisjudgesAToken(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		was, is := forks(t)
		applied := rapid.IntRange(0, len(is)).Draw(t, "applied")
		lagging := sound(pb.West, nil, is[:applied])
		for _, issued := range []entries{was, is} {
			for i, incarnation := range issued {
				survives := i < len(is) && is[i] == incarnation
				var allowed bool
				fate := lagging.Fate(Position{pb.East, incarnation, uint64(i + 1), FirstTerm, TokenKey{}})
				switch fate {
				case Served:
					allowed = survives && i < applied
				case NotYet:
					allowed = i >= applied
				case Lost:
					allowed = !survives
				}
				if !allowed {
					t.Fatalf("entry %d of %v has fate %d at a copy with %v of %v", i+1, issued, fate, is[:applied], is)
				}
			}
		}
	})
}

func TestATokenPastTheCutIsStrandedFromTheTakeoverOn(t *testing.T) {
	ruler := sound(pb.West, nil, entries{1, 1})
	kept, past := Position{pb.East, 1, 2, FirstTerm, TokenKey{}}, Position{pb.East, 1, 3, FirstTerm, TokenKey{}}
	if ruler.Fate(past) != NotYet {
		t.Error("a token that is on its way is refused")
	}
	ruler.Term, ruler.Cut = uint64(TermOf(2, pb.West)), 2
	if ruler.Fate(kept) != Served || ruler.Fate(past) != Stranded {
		t.Errorf("the fates on either side of the cut are %d and %d", ruler.Fate(kept), ruler.Fate(past))
	}
}

func TestMeet(t *testing.T) {
	takeOver := func(west *Account) { west.Term, west.Cut = uint64(TermOf(2, pb.West)), west.Inbox.End }
	surrender := func(a *Account) { a.Phase, a.SurrenderedTo = Phase_PHASE_SURRENDERED, uint64(FirstTerm) }
	for name, c := range map[string]struct {
		change func(east, west *Account)
		stale  bool
		want   Verdict
	}{
		"a twin that lags":              {func(_, _ *Account) {}, false, CarryOn},
		"a restart":                     {func(e, _ *Account) { e.Waiting = true }, false, Confirm},
		"a word from before a restart":  {func(e, _ *Account) { e.Waiting = true }, true, CarryOn},
		"old disks":                     {func(e, _ *Account) { e.Waiting, e.Outbox.End = true, 1 }, false, Surrender},
		"old disks, written on":         {func(e, _ *Account) { e.Outbox = entries{1, 3, 3}.log() }, false, Surrender},
		"behind the twin's trimmed log": {func(_, w *Account) { w.Outbox.End, w.Outbox.Trimmed = 5, 4 }, false, Surrender},
		"a takeover":                    {func(_, w *Account) { takeOver(w) }, false, Rejoin},
		"a cut below the undo floor":    {func(e, w *Account) { takeOver(w); e.UndoFloor = 3 }, false, Reseed},
		"a takeover of a halted shard":  {func(e, w *Account) { takeOver(w); e.Halted = true }, false, Reseed},
		"a takeover during an undo":     {func(e, w *Account) { takeOver(w); e.Phase = Phase_PHASE_UNDOING }, false, CarryOn},
		"a surrender":                   {func(_, w *Account) { surrender(w) }, false, TakeOver},
		"a surrender to a hollow shard": {func(e, w *Account) { surrender(w); e.Hollow = true }, false, Surrender},
		"a surrender to a shard that is being re-seeded, and has less": {func(e, w *Account) {
			surrender(w)
			e.Phase, w.Outbox.End = Phase_PHASE_SEEDING, 9
		}, false, Surrender},
		"a surrender already answered": {func(e, w *Account) { surrender(w); e.Term = uint64(FirstTerm.NextRound(pb.East)) }, false, CarryOn},
	} {
		east, west := sound(pb.East, entries{1, 1, 1}, entries{2}), sound(pb.West, entries{2, 2}, entries{1, 1})
		c.change(east, west)
		if got := east.Meet(west, !c.stale); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, got, c.want)
		}
	}
}

func TestOfTwoThatSurrenderExactlyOneTakesOver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var twins [2]*Account
		for i, region := range []pb.Region{pb.East, pb.West} {
			twins[i] = sound(region, entries{}.grow(t, 0), entries{}.grow(t, 0))
			twins[i].Phase, twins[i].SurrenderedTo = Phase_PHASE_SURRENDERED, uint64(FirstTerm)
		}
		twins[rapid.IntRange(0, 1).Draw(t, "which")].Hollow = rapid.Bool().Draw(t, "hollow")
		east, west := twins[0].Meet(twins[1], true) == TakeOver, twins[1].Meet(twins[0], true) == TakeOver
		if east == west || east && twins[0].Hollow || west && twins[1].Hollow {
			t.Fatalf("east takes over: %v, west: %v\n%v", east, west, twins)
		}
	})
}
