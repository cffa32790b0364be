package replica

import (
	"testing"
	"time"
)

// After a restart Raft hands over many entries in one request, and a job may end among them. Before it campaigns, Raft
// reads all that it takes to be unapplied, and panics if it cannot.
func TestAReplicaCampaignsBetweenTwoJobsOfOneRequest(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.memory = 1 << 30
	c.start(c.nodes...)
	c.settle()
	c.write(12)
	c.kill(c.nodes...)

	c.ballast = make([]byte, mostJobBytes)
	c.start(c.nodes...)
	for _, n := range c.nodes {
		n.m.ComputeTime = 20 * time.Millisecond
	}
	c.settle()
	c.write(1)
}
