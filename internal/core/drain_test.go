package core_test

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestADrainIsCountedAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	killLeader := func(region pb.Region) func(*cluster) {
		return func(c *cluster) {
			leader, _ := c.leaderOf(region, "acme")
			leader.kill()
		}
	}
	for name, upset := range map[string]func(*cluster){
		"when its leader dies":        killLeader(east),
		"when the twin's leader dies": killLeader(west),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.create("acme", west)
			c.cut()
			for i := range 250 {
				c.must(west, put("acme", fmt.Sprint(i), noise(i, 24<<10), ""))
			}
			for _, n := range c.nodes[west] {
				n.machine.Slowness = 250 * time.Millisecond // so that the backlog is slow to read
			}
			c.heal()
			draining := func() (seconds float64) {
				for _, s := range c.status(east).Shards {
					seconds = max(seconds, s.DrainingSeconds)
				}
				return seconds
			}
			c.eventually("the drain has taken a while", func() bool { return draining() > 5 })
			upset(c)
			c.Run(time.Second)
			c.eventually("the drain goes on", func() bool { return draining() > 0 })
			if spent := draining(); spent < 4 {
				t.Fatalf("it had taken 5 s, and now counts %.1f s", spent)
			}
			c.eventually("the drain ends", func() bool { return draining() == 0 })
		})
	}
}
