package simulation

import (
	"log/slog"
	"testing"

	"tidewell.dev/homeport/test/knownissue"
)

func TestARuinedReplicaFilesNothingThatNoLossExplains(t *testing.T) {
	knownissue.Expect(t, 420, "no listed loss can have taken it")
	if err := Run(1045000199, slog.DiscardHandler).Err; err != nil {
		t.Fatal(err)
	}
}
