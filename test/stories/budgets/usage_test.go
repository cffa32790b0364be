package budgets

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine/sim"
	. "tidewell.dev/homeport/test/stories"
)

func TestAWriterIsChargedTheTimeThatItsWritesTookToApply(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	leader, _ := c.LeaderOf(East, "acme")
	var spent time.Duration // Time passes between any two readings of the leader's clock.
	leader.Machine.Processor = &sim.Processor{Spent: func() time.Duration { spent += 10 * time.Microsecond; return spent }}
	for range 100 {
		c.DoAt(leader, Put("acme", "a", "1", ""))
	}
	Equal(c, "that an idle tenant has used less", leader.Core.Usage().Less(quota.AccountOf("test", "idle"), quota.AccountOf("test", "acme")), true)
}
