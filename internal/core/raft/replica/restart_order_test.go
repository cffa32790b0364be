package replica

import (
	"testing"
	"time"
)

// A leader is elected with its predecessor's Restart in its log, and proposes its own. If it led between the two, it
// would take an operator's word for a history that it had already ended (bug 390). The state machine checks that.
func TestALeaderAppliesItsOwnRestartBeforeItLeads(t *testing.T) {
	twice := false
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3, 1)
		c.start(c.nodes...)
		c.settle()
		c.kill(c.nodes...)
		for _, n := range c.nodes {
			n.syncTime = 20 * time.Millisecond
		}
		c.start(c.nodes...)
		log := c.node("b").lists[0].group.log
		end := log.last().index
		logged := func() bool { return len(log.restarts) > 0 && log.restarts[len(log.restarts)-1].index > end }
		if !c.RunUntil(10*time.Second, logged) {
			t.Fatal("no Restart was proposed")
		}
		c.isolate(c.node("a"))
		c.write(1)
		c.heal()
		c.settle()
		twice = twice || len(c.restarts(0)) == 3
	}
	if !twice {
		t.Error("no power loss brought two Restarts")
	}
}
