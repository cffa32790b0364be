package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine/sim"
)

func TestAWriterIsChargedTheTimeThatItsWritesTookToApply(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	leader, _ := c.leaderOf(east, "acme")
	var spent time.Duration // Time passes between any two readings of the leader's clock.
	leader.machine.Processor = &sim.Processor{Spent: func() time.Duration { spent += 10 * time.Microsecond; return spent }}
	for range 100 {
		c.doAt(leader, put("acme", "a", "1", ""))
	}
	equal(c, "that an idle tenant has used less", leader.core.Usage().Less(quota.AccountOf("test", "idle"), quota.AccountOf("test", "acme")), true)
}
