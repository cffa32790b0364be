package conn

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/node/api/gate"
)

func TestAFreshRequestGoesAheadOnceOthersHaveOnlyBeenRefused(t *testing.T) {
	const longAgo Arrival = 0
	table, open := opener()
	table.ShedsLate = true
	table.started = table.started.Add(-time.Hour)
	c := open("192.0.2.1", "shop", 0)
	defer c.Close()
	for refused := range 3 * refusalsPerServed {
		c.noteArrival(1, 1)
		c.goAheadIfDue()
		if ahead := table.gate.Holding(gate.Serving) == 1; ahead != (refused > 0 && refused%refusalsPerServed == 0) {
			t.Errorf("after %d refusals, a fresh request goes ahead: %t", refused, ahead)
		}
		c.Pause()
		if !c.Overdue(longAgo) {
			t.Fatal("a request may queue for an hour")
		}
	}
}
