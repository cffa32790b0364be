package replica

import (
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

func TestAReplicaThatCouldSendNothingReportsNoLineage(t *testing.T) {
	g := running(t, 1, 1).leader(0).group
	g.log.slots = nil
	g.log.head.BaseIndex = 0
	if len(g.verifier.report().Lineage) == 0 {
		t.Fatal("it reports no lineage though its state is sound")
	}
	g.holder.held = &engine.Damage{Cause: engine.ErrChecksum}
	if lineage := g.verifier.report().Lineage; len(lineage) > 0 {
		t.Fatalf("it has no entry and no state, and reports the lineage %v", lineage)
	}
}
