package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
)

// East runs for a moment with calendars that are ahead, so its disks take high IDs. The witness hears of those only once
// East is back on older disks, under lower IDs. Its next restart is on proved disks, and must need no operator.
func TestALateWordOfALostDiskDoesNotStopATakeover(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", west)
	old, usual, began := c.disks(east), c.Delay, c.nodes[east][0].machine.Wall().Add(-c.Now())
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == machine.East && to.Site == machine.Witness {
			return 20 * time.Second
		}
		return usual(from, to)
	}
	c.calendar = began.Add(100 * time.Hour)
	c.restartWith(east, c.disks(east))
	c.Run(500 * time.Millisecond)
	c.heal()
	c.Delay, c.calendar = usual, began
	c.restartWith(east, old)
	c.Run(30 * time.Second)
	c.converge()

	c.kill(west)
	c.crash(east)
	c.start(east)
	c.awaitOwner("acme", east)
	c.insist(east, put("acme", "a", "1", ""), "")
}
