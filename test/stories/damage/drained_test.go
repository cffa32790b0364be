package damage

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// drainBesideALostEntry destroys a document that only the logs have, since its record was overwritten, and drains a node.
func drainBesideALostEntry(t *testing.T, retention time.Duration) (c *Cluster, givenUp func() bool) {
	c = NewClusterOf(t, 4, func(config *core.Config) { config.Shards, config.LogRetention = 1, retention })
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.Must(East, Put("acme", "a", "2", ""))
	c.Checkpoint()
	for _, n := range slices.Concat(NodesHolding(c, East, 0), NodesHolding(c, West, 0)) {
		c.Spoil(n, "a")
	}
	c.SpoilLogs("a", East, West)
	c.RestartInTurn(West)
	c.RestartInTurn(East)
	drained := NodesHolding(c, East, 0)[0]
	drain := &pb.ChangeNodeRequest{Name: drained.Name, Change: "drain"}
	c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	return c, func() bool { return !slices.Contains(NodesHolding(c, East, 0), drained) }
}

func TestADrainDoesNotWaitForALostEntry(t *testing.T) {
	knownissue.Expect(t, 1212, "has given up its replica is false")
	c, givenUp := drainBesideALostEntry(t, time.Hour)
	Equal(c, "that the drained node has given up its replica", c.RunUntil(20*time.Second, givenUp), true)
}

func TestADrainEndsOnceALostEntryIsTrimmed(t *testing.T) {
	c, givenUp := drainBesideALostEntry(t, 80*time.Second)
	c.Eventually("the entry is found to be lost", func() bool { return c.HasAlarm(East, "damage_unrepaired") })
	Equal(c, "that the drained node has given up its replica", c.RunUntil(2*time.Minute, givenUp), true)
}
