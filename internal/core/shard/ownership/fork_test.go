package ownership

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East has restarted on former disks, and West has served since a later recovery, unless a case says otherwise.
func TestWhichSideOfAForkGivesWay(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(e, w Side)
		east, west Verdict
	}{
		"nothing else":                {func(_, _ Side) {}, Surrender, CarryOn},
		"East's recovery is later":    {func(e, _ Side) { e.Recovery.UnixMs = 3 }, AwaitChoice, CarryOn},
		"East's recovery has no date": {func(e, _ Side) { e.Recovery.UnixMs = 0 }, AwaitChoice, CarryOn},
		"West has restarted too":      {func(_, w Side) { w.Waiting = true }, AwaitChoice, AwaitChoice},
		"West rests on a vouch":       {func(_, w Side) { w.PresumedCurrent = true }, AwaitChoice, CarryOn},
		"East serves too":             {func(e, _ Side) { e.Waiting = false }, AwaitChoice, AwaitChoice},
		"East stopped for the fork":   {func(e, _ Side) { e.Forked = true }, CarryOn, CarryOn},
		"East is kept":                {func(e, w Side) { e.KeptOver = w.SideName() }, CarryOn, Surrender},
		"East was kept over another":  {func(e, w Side) { e.KeptOver = w.SideName() + 2 }, Surrender, CarryOn},
		"both are kept": {func(e, w Side) {
			e.KeptOver = w.SideName()
			w.KeptOver = e.SideName()
		}, CarryOn, Surrender},
	} {
		east := Side{ShardState: sound(pb.East, entries{1, 3}, entries{2, 4})}
		west := Side{ShardState: sound(pb.West, entries{2, 6}, entries{1, 5})}
		east.Waiting = true
		east.Recovery = &Recovery{Serial: 1, UnixMs: 1}
		west.Recovery = &Recovery{Serial: 1, UnixMs: 2}
		c.change(east, west)
		e, w := east.ReconcileFork(west, true, true), west.ReconcileFork(east, true, true)
		if !east.ForkedFrom(west) || e != c.east || w != c.west {
			t.Errorf("%s: the verdicts are %v and %v, and should be %v and %v", name, e, w, c.east, c.west)
		}
	}
}

func TestATakeoverThatLacksWhatBothRegionsHadNeedsAWord(t *testing.T) {
	for name, c := range map[string]struct {
		delivered      uint64
		gaveUp, forked bool
	}{
		"it lacks only what was never delivered": {1, false, false},
		"it lacks a delivered entry":             {2, false, true},
		"an operator gave that entry up":         {2, true, false},
	} {
		east := Side{ShardState: sound(pb.East, entries{1, 1}, entries{2}), Delivered: c.delivered}
		west := Side{ShardState: sound(pb.West, entries{2, 2}, entries{1}), Delivered: 1}
		west.Term = uint64(TermOf(2, pb.West))
		west.GaveUpPeer = c.gaveUp
		if east.AwaitsChoice(west) != c.forked || west.AwaitsChoice(east) != c.forked {
			t.Errorf("%s: that the two await a choice should be %v", name, c.forked)
		}
	}
}

// West's disks lack an entry that both regions had. What they have trimmed was never delivered, so this is no fork.
func TestASurvivorDoesNotGiveWayToFormerDisksThatAbandonedTheirLog(t *testing.T) {
	east := Side{ShardState: sound(pb.East, entries{1}, entries{2, 4}), Delivered: 1}
	west := Side{ShardState: sound(pb.West, entries{2, 6, 6}, entries{1}), Delivered: 1}
	east.Term = uint64(TermOf(3, pb.East))
	west.Outbox.Trimmed = 3
	if east.ForkedFrom(west) || east.Reconcile(west.ShardState, true) != CarryOn {
		t.Error("East does not carry on")
	}
	if verdict := west.Reconcile(east.ShardState, true); verdict != Reseed {
		t.Errorf("West's verdict is %v, and it should be re-seeded", verdict)
	}
}
