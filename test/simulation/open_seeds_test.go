package simulation

import (
	"log/slog"
	"testing"

	"tidewell.dev/homeport/test/knownissue"
)

// These bugs have no story yet. A change of timing can make a seed pass, and that is no fix: write the story then.

func TestTwoSitesComeToRestAfterFullDisks(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, 273, "rest after the faults")
	runSeed(t, 71081000109)
}

func runSeed(t *testing.T, seed uint64) { judge(t, seed, Run(seed, slog.DiscardHandler)) }
