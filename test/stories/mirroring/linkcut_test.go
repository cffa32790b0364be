package mirroring

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A gateway holds a write that is refused without link_cut, and refuses it at once otherwise.
func TestARefusalTellsACutFromADeath(t *testing.T) {
	t.Parallel()
	noWitness := func(c *core.Config) { c.Witness = "" }
	for name, configure := range map[string][]func(*core.Config){"a cut": nil, "a cut between two sites": {noWitness}} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, configure...)
			c.Create("acme", pb.East)
			c.Run(time.Second)
			c.Sever()
			c.Run(2 * time.Second)
			refusal := c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, pb.West, Put("acme", "k", "1", "")).GetError()
			Equal(c, "link_cut", refusal.LinkCut, true)
		})
	}
	t.Run("a death", func(t *testing.T) {
		c := NewCluster(t)
		c.Create("acme", pb.East)
		c.Run(time.Second)
		c.Kill(pb.East)
		c.Eventually("West takes the write", func() bool {
			refusal := c.Do(pb.West, Put("acme", "k", "1", "key")).GetError()
			Equal(c, "link_cut", refusal.GetLinkCut(), false)
			return refusal == nil
		})
	})
}
