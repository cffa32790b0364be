package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A successor that has been told to campaign will, however late it hears. Whatever the leader proposed meanwhile would have an unknown outcome.
func TestASuccessorGetsItsWholeTimeHoweverLongTheLeaderTookToFinish(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	g, whole := a.lists[0].group, time.Duration(handOverTime)*tick
	for _, n := range c.nodes {
		n.syncTime = whole * 3 / 5
	}
	c.drop(func(to string, topic machine.Topic, _ []byte) bool { return to == "b" && topic == machine.TopicRaft })
	if err := a.lists[0].propose(); err != nil {
		t.Fatal(err)
	}
	last := g.log.last().index
	g.beginHandOver(a.host.peer("b"))
	c.await("the proposal", whole, func() bool { return g.log.head.Commit > last })
	c.Run(whole * 4 / 5)
	if g.lead == nil || a.lists[0].propose() == nil {
		t.Fatalf("a should still lead, and take no proposal while b may be about to campaign\n%s", c)
	}
}
