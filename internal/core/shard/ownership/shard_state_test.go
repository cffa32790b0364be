package ownership

import (
	"testing"

	"pgregory.net/rapid"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func sound(region pb.Region, outbox, inbox entries) *ShardState {
	return &ShardState{Region: region, Term: uint64(FirstTerm), Outbox: outbox.log(), Inbox: inbox.log()}
}

// Any replica answers for a token, however far it lags, so only NotYet may ever be taken back.
func TestALaggingReplicaNeverMisjudgesAToken(t *testing.T) {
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
					t.Fatalf("entry %d of %v has fate %d at a replica with %v of %v", i+1, issued, fate, is[:applied], is)
				}
			}
		}
	})
}

func TestATokenPastTheForkOffsetIsStrandedFromTheTakeoverOn(t *testing.T) {
	survivor := sound(pb.West, nil, entries{1, 1})
	kept, past := Position{pb.East, 1, 2, FirstTerm, TokenKey{}}, Position{pb.East, 1, 3, FirstTerm, TokenKey{}}
	if survivor.Fate(past) != NotYet {
		t.Error("a token that is on its way is refused")
	}
	survivor.Term, survivor.ForkOffset = uint64(TermOf(2, pb.West)), 2
	if survivor.Fate(kept) != Served || survivor.Fate(past) != Stranded {
		t.Errorf("the fates on either side of the fork offset are %d and %d", survivor.Fate(kept), survivor.Fate(past))
	}
}

func TestReconcile(t *testing.T) {
	takeOver := func(west *ShardState) { west.Term, west.ForkOffset = uint64(TermOf(2, pb.West)), west.Inbox.End }
	surrender := func(a *ShardState) { a.Phase, a.SurrenderedTo = Phase_PHASE_SURRENDERED, uint64(FirstTerm) }
	for name, c := range map[string]struct {
		change func(east, west *ShardState)
		stale  bool
		want   Verdict
	}{
		"a peer shard that lags":              {func(_, _ *ShardState) {}, false, CarryOn},
		"a restart":                           {func(e, _ *ShardState) { e.Waiting = true }, false, Confirm},
		"a word from before a restart":        {func(e, _ *ShardState) { e.Waiting = true }, true, CarryOn},
		"old disks":                           {func(e, _ *ShardState) { e.Waiting, e.Outbox.End = true, 1 }, false, Surrender},
		"old disks, written on":               {func(e, _ *ShardState) { e.Outbox = entries{1, 3, 3}.log() }, false, Surrender},
		"behind the peer shard's trimmed log": {func(_, w *ShardState) { w.Outbox.End, w.Outbox.Trimmed = 5, 4 }, false, Surrender},
		"a takeover":                          {func(_, w *ShardState) { takeOver(w) }, false, Rejoin},
		"a cut below the undo floor":          {func(e, w *ShardState) { takeOver(w); e.UndoFloor = 3 }, false, Reseed},
		"a takeover of a halted shard":        {func(e, w *ShardState) { takeOver(w); e.Halted = true }, false, Reseed},
		"a takeover during an undo":           {func(e, w *ShardState) { takeOver(w); e.Phase = Phase_PHASE_UNDOING }, false, CarryOn},
		"a surrender":                         {func(_, w *ShardState) { surrender(w) }, false, TakeOver},
		"a surrender to a hollow shard":       {func(e, w *ShardState) { surrender(w); e.Hollow = true }, false, Surrender},
		"a surrender to a shard that is being re-seeded, and has less": {func(e, w *ShardState) {
			surrender(w)
			e.Phase, w.Outbox.End = Phase_PHASE_SEEDING, 9
		}, false, Surrender},
		"a surrender already answered": {func(e, w *ShardState) { surrender(w); e.Term = uint64(FirstTerm.NextRound(pb.East)) }, false, CarryOn},
	} {
		east, west := sound(pb.East, entries{1, 1, 1}, entries{2}), sound(pb.West, entries{2, 2}, entries{1, 1})
		c.change(east, west)
		if got := verdictOf(east, west, !c.stale); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, got, c.want)
		}
	}
}

func TestOfTwoThatSurrenderExactlyOneTakesOver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var peerShards [2]*ShardState
		for i, region := range []pb.Region{pb.East, pb.West} {
			peerShards[i] = sound(region, entries{}.grow(t, 0), entries{}.grow(t, 0))
			peerShards[i].Phase, peerShards[i].SurrenderedTo = Phase_PHASE_SURRENDERED, uint64(FirstTerm)
		}
		peerShards[rapid.IntRange(0, 1).Draw(t, "which")].Hollow = rapid.Bool().Draw(t, "hollow")
		east, west := verdictOf(peerShards[0], peerShards[1], true) == TakeOver, verdictOf(peerShards[1], peerShards[0], true) == TakeOver
		if east == west || east && peerShards[0].Hollow || west && peerShards[1].Hollow {
			t.Fatalf("east takes over: %v, west: %v\n%v", east, west, peerShards)
		}
	})
}
