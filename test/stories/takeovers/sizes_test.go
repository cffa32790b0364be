package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// Leases, reports, surveys and lag probes all change their ways with size. See journal/details/thresholds.md.
func TestATakeoverAndASlowRejoinAtTheLargestSizes(t *testing.T) {
	for name, size := range map[string]struct{ nodes, shards int }{
		"many shards on a node": {3, 170},
		"many nodes":            {132, 44},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, size.nodes, func(c *core.Config) { c.Shards, c.MemoryBytes = size.shards, 64<<20 })
			c.Create("acme", East)
			c.Freeze(East)
			c.AwaitOwner("acme", West)
			c.Must(West, Put("acme", "a", "1", ""))
			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			c.Thaw(East)
			c.Run(limits.LongestLease + time.Second)
			c.Reunite()
			Equal(c, "the record", string(c.Must(East, Get("acme", "a", "")).GetGet().Value), "1")
		})
	}
}
