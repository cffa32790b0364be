package simulation

import (
	"log/slog"
	"testing"

	"tidewell.dev/homeport/test/knownissue"
)

// These seeds fail for reasons that are not traced. A change of timing can make one pass with its fault still there.

func judgeSeed(t *testing.T, seed uint64) { judge(t, seed, Run(seed, slog.DiscardHandler)) }

func TestBothRegionsGiveAnItemOneConflict(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, 2201, "the ledgers differ")
	judgeSeed(t, 10083018402476)
}

func TestAnItemKeepsANumberThatNothingElseHas(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, 2202, "cannot be replayed for its number")
	judgeSeed(t, 92001400271)
}

func TestAnUpgradeOnFullDisksNeedsNoOperator(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, 2203, "with no operator, did not happen")
	judgeSeed(t, 10132007401466)
}
