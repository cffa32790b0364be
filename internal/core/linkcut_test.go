package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A gateway holds a write that is refused without link_cut, and refuses it at once otherwise.
func TestARefusalTellsACutFromADeath(t *testing.T) {
	t.Parallel()
	noWitness := func(c *core.Config) { c.Witness = "" }
	for name, configure := range map[string][]func(*core.Config){"a cut": nil, "a cut between two sites": {noWitness}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, configure...)
			c.create("acme", pb.East)
			c.Run(time.Second)
			c.sever()
			c.Run(2 * time.Second)
			refusal := c.expect(pb.Code_CODE_OWNER_UNREACHABLE, pb.West, put("acme", "k", "1", "")).GetError()
			equal(c, "link_cut", refusal.LinkCut, true)
		})
	}
	t.Run("a death", func(t *testing.T) {
		c := newCluster(t)
		c.create("acme", pb.East)
		c.Run(time.Second)
		c.kill(pb.East)
		c.eventually("West takes the write", func() bool {
			refusal := c.do(pb.West, put("acme", "k", "1", "key")).GetError()
			equal(c, "link_cut", refusal.GetLinkCut(), false)
			return refusal == nil
		})
	})
}
