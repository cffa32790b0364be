package simulation

import (
	"log/slog"
	"testing"

	"tidewell.dev/homeport/test/knownissue"
)

// These seeds show bugs that are open, and have no story yet. A change to the core may change their course, and hide a bug that is still there.

func TestAnOrderedTakeoverHappensAfterRivalsAndLostDisks(t *testing.T) {
	knownissue.Expect(t, 169, "no node has outwaited the old lease")
	judge(t, 53000341, Run(53000341, slog.DiscardHandler))
}

func TestOnlyALossMakesItemsOfUnknownOutcomeAfterRivals(t *testing.T) {
	knownissue.Expect(t, 170, "an item's outcome is unknown, though no disks were lost")
	judge(t, 1053000453, Run(1053000453, slog.DiscardHandler))
}

func TestOnlyALossMakesItemsOfUnknownOutcomeOnFailingDisks(t *testing.T) {
	knownissue.Expect(t, 170, "an item's outcome is unknown, though no disks were lost")
	judge(t, 1053000732, Run(1053000732, slog.DiscardHandler))
}
