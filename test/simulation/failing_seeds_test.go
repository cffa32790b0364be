package simulation

import (
	"log/slog"
	"testing"

	"tidewell.dev/homeport/test/knownissue"
)

// These seeds fail for reasons that are not traced. A change of timing can make one pass with its fault still there.

func judgeSeed(t *testing.T, seed uint64) { judge(t, seed, Run(seed, slog.DiscardHandler)) }

func TestAnUpgradeOnFullDisksNeedsNoOperator(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, 2203, "with no operator, did not happen")
	judgeSeed(t, 10132007401466)
}
