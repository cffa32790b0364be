package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// b forgets its leader and hears from it within one turn, so Raft reports no change. b cannot campaign, as a learner cannot.
func TestAReplicaThatHearsItsLeaderJustAfterForgettingItStillVotes(t *testing.T) {
	c := running(t, 3, 1)
	a, g := c.node("a"), c.node("b").lists[0].group
	if c.leader(0) != a.lists[0] {
		t.Fatal("a was to lead")
	}
	c.isolate(a)
	g.elector.forgetLeader()
	g.receive(g.host.peer("a"), envelope{message: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(g.term())}})
	c.kill(a)
	c.await("c to be elected", 10*time.Second, func() bool {
		g.elector.campaignAt = g.host.now + second
		return c.leader(0) != nil
	})
}
