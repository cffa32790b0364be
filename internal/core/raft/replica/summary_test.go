package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
)

// Retiring segments saves the summary too, but a quiet node may not do that for days.
func TestACheckpointPutsItsSummaryInTheLog(t *testing.T) {
	c := running(t, 3, 1)
	c.write(1)
	c.settle()
	a := c.node("a")
	a.m.Post(func() {
		g := a.lists[0].group
		g.applied.Summary = []byte("trimmed")
		g.checkpointer.seal()
	})
	c.Run(time.Second)
	_, logs, err := openLogStore(a.copyOfDisk(), "/data/"+folder.Log, a.host.logs.SegmentBytes, rand.Uint64, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if got := logs[0].state.GetSummary(); string(got) != "trimmed" {
		t.Fatalf("after a power loss, the log alone would give the summary %q", got)
	}
}
