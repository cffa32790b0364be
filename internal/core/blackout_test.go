package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// blackout stops every node just after each region has acknowledged a write that has yet to cross the link.
// All but East's first node come back. It returns reads of those writes.
func (c *cluster) blackout(stop func(*node)) (reads []*pb.Request) {
	c.create("acme", east)
	c.create("zenith", west)
	c.Run(time.Second)
	c.sever()
	for i, tenant := range []string{"acme", "zenith"} {
		reads = append(reads, get(tenant, "a", c.must([]pb.Region{east, west}[i], put(tenant, "a", "1", "")).GetCommit().Token))
	}
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			stop(n)
		}
	}
	c.heal()
	c.Run(10 * time.Second)
	c.start(west)
	for _, n := range c.nodes[east][1:] {
		c.startNode(east, n, n.disk)
	}
	return reads
}

func (c *cluster) servesAgain(reads []*pb.Request) {
	c.Helper()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		for _, read := range reads {
			c.must(region, read)
		}
		c.must(region, put("acme", "a", "2", ""))
		c.must(region, put("zenith", "a", "2", ""))
	}
}

func TestEveryProcessRestartsButOne(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := newClusterOf(t, nodes)
			c.servesAgain(c.blackout((*node).crash))
			equal(c, "the losses", len(c.losses(west)), 0)
		})
	}
}

func TestAPowerLossWithAMachineMissingEndsByItselfOnAStandingWord(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.VouchAfter = 30 * time.Second })
	c.servesAgain(c.blackout((*node).kill))
	equal(c, "the alarm", c.hasAlarm(east, "may have been lost"), true)
}

// East's other disks may be old, and the missing machine then has the only copy of its last write.
func TestAPowerLossWithAMachineMissingWaitsForAWordAndAsksForIt(t *testing.T) {
	c := newCluster(t)
	reads := c.blackout((*node).kill)
	c.Run(10 * time.Minute)
	equal(c, "that East answers", c.do(east, reads[0]).GetError() == nil, false)
	equal(c, "that East names the node and the command", c.hasAlarm(east, "east-0") && c.hasAlarm(east, "`homeport vouch disks --region east`"), true)
	equal(c, "that East blames the witness", c.hasAlarm(east, "witness"), false)
	c.must(east, vouch("disks"))
	c.servesAgain(reads)
}
