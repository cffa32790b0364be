package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func initRequest() *pb.Request { return &pb.Request{Body: &pb.Request_Init{Init: &pb.InitRequest{}}} }

// initialize does as `homeport init`, but does not wait for writes.
func (c *cluster) initialize() {
	c.Helper()
	c.eventually("the cluster is founded", func() bool { return c.doAt(c.nodes[east][0], initRequest()).GetInit() != nil })
}

// initializeSoon lets no time pass. It repeats the order at West's first node until the cluster is founded, or that dies.
func (c *cluster) initializeSoon() {
	process, node := c.nodes[west][0].machine, c.nodes[west][0].core
	var try func()
	try = func() {
		if process.Dead() {
			return
		}
		node.Submit("test", []*pb.Request{initRequest()}, func(r *pb.Response) {
			if r.GetError() != nil {
				c.After(100*time.Millisecond, try)
			}
		})
	}
	try()
}

func (c *cluster) wipeBothRegions() {
	c.kill(west)
	c.restartWith(east, nil)
	c.restartWith(west, nil)
}

func (c *cluster) staysUnfounded() {
	c.Helper()
	c.Run(30 * time.Second)
	for _, region := range []pb.Region{east, west} {
		equal(c, "that the status names the wait", c.waitsFor(region, pb.WaitNotFounded), true)
		equal(c, "that a tenant is created", c.do(region, creation("acme", region)).GetError() == nil, false)
	}
}

func inBothSettings(t *testing.T, story func(*cluster)) {
	t.Parallel()
	for sites, configure := range map[string]func(*core.Config){"a witness": func(*core.Config) {}, "two sites": twoSites} {
		t.Run(sites, func(t *testing.T) { story(newCluster(t, configure)) })
	}
}

func TestEmptyDisksFoundAClusterOnlyOnAnOrder(t *testing.T) {
	inBothSettings(t, func(c *cluster) {
		c.wipeBothRegions()
		c.staysUnfounded()
		c.expect(pb.Code_CODE_CONFLICT, east, vouch("region"))
		c.expect(pb.Code_CODE_CONFLICT, east, vouch("recovery"))
		c.must(east, vouch("disks"))
		order := failover(west)
		order.GetFailover().ConfirmDown, order.GetFailover().WitnessStopped = true, true
		c.expect(pb.Code_CODE_CONFLICT, east, order)
		c.staysUnfounded()

		equal(c, "that it was founded", c.must(west, initRequest()).GetInit().GetFounded(), true)
		c.converge()
		c.create("acme", east)
		equal(c, "that it was founded again", c.must(east, initRequest()).GetInit().GetFounded(), false)
		c.must(east, put("acme", "x", "1", ""))
	})
}

func TestNodesThatWereStartedWithoutTheirDisksLoseNothing(t *testing.T) {
	inBothSettings(t, func(c *cluster) {
		c.create("acme", east)
		c.must(east, put("acme", "x", "1", ""))
		eastern, western := c.disks(east), c.disks(west)
		c.wipeBothRegions()
		c.staysUnfounded()
		c.kill(west)
		c.restartWith(east, eastern)
		c.restartWith(west, western)
		c.recover()
		equal(c, "the record", string(c.must(east, get("acme", "x", "")).GetGet().GetValue()), "1")
	})
}

func TestAClusterIsFoundedOnlyWithEveryFounder(t *testing.T) {
	inBothSettings(t, func(c *cluster) {
		c.wipeBothRegions()
		c.nodes[west][2].kill()
		c.Run(10 * time.Second)
		c.expect(pb.Code_CODE_UNAVAILABLE, east, initRequest())
		c.expect(pb.Code_CODE_UNAVAILABLE, west, initRequest())
		c.restartNode(west, c.nodes[west][2])
		c.staysUnfounded() // an order that was refused is not kept

		c.nodes[west][1].kill()
		c.Run(10 * time.Second)
		c.expect(pb.Code_CODE_UNAVAILABLE, east, initRequest())
		c.restartWith(west, c.disks(west))
		c.cut()
		c.expect(pb.Code_CODE_UNAVAILABLE, east, initRequest())
		c.heal()
		c.restartWith(east, c.disks(east))
		c.initialize()
		c.converge()
		c.create("acme", west)
	})
}

func TestInitDoesNotRecoverACluster(t *testing.T) {
	inBothSettings(t, func(c *cluster) {
		c.create("acme", east)
		c.cut()
		c.restartWith(east, c.disks(east))
		c.restartWith(west, nil)
		c.Run(10 * time.Second)
		equal(c, "that it was founded", c.must(east, initRequest()).GetInit().GetFounded(), false)
		c.expect(pb.Code_CODE_UNAVAILABLE, west, initRequest())
		c.Run(10 * time.Second)
		equal(c, "that East writes", c.do(east, put("acme", "x", "1", "")).GetError() == nil, false)
		c.heal()
		for range 50 {
			equal(c, "that it was founded", c.do(west, initRequest()).GetInit().GetFounded(), false)
			c.Run(100 * time.Millisecond)
		}
		c.recover()
		c.must(east, put("acme", "x", "1", ""))
	})
}
