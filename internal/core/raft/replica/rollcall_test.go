package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// b and c have gone on without a, so they ignore it as a possible rival. It is no longer a voter either, so nobody
// writes to it. Only its own roll calls can tell it that it has been replaced.
func TestALeaderThatIsRemovedWhileItSleepsStepsDown(t *testing.T) {
	c := running(t, 4, 1)
	a, b, third := c.node("a"), c.node("b"), c.node("c")
	machine.Every(a.m, tick, a.host.CallRoll)
	c.Run(time.Second)
	c.isolate(a)
	a.m.Pause()
	c.killProcess(b, third)
	c.start(b, third)
	c.place(0, "b", "c", "d")
	c.await("the move", 30*time.Second, func() bool { return b.lists[0].group.replicator.settled() })
	c.heal()
	a.m.Resume()
	c.settle()
}
