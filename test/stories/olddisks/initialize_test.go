package olddisks

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func wipeBothRegions(c *Cluster) {
	c.Kill(West)
	c.RestartWith(East, nil)
	c.RestartWith(West, nil)
}

func staysUnfounded(c *Cluster) {
	c.Helper()
	c.Run(30 * time.Second)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "that the status names the wait", c.WaitsFor(region, pb.WaitNotFounded), true)
		Equal(c, "that a tenant is created", c.Do(region, Creation("acme", region)).GetError() == nil, false)
	}
}

func inBothSettings(t *testing.T, story func(*Cluster)) {
	t.Parallel()
	for sites, configure := range map[string]func(*core.Config){"a witness": func(*core.Config) {}, "two sites": TwoSites} {
		t.Run(sites, func(t *testing.T) { story(NewCluster(t, configure)) })
	}
}

func TestEmptyDisksFoundAClusterOnlyOnAnOrder(t *testing.T) {
	inBothSettings(t, func(c *Cluster) {
		wipeBothRegions(c)
		staysUnfounded(c)
		c.Expect(pb.Code_CODE_CONFLICT, East, Vouch("region"))
		c.Expect(pb.Code_CODE_CONFLICT, East, Vouch("recovery"))
		c.Must(East, Vouch("disks"))
		order := Failover(West)
		order.GetFailover().ConfirmDown, order.GetFailover().WitnessStopped = true, true
		c.Expect(pb.Code_CODE_CONFLICT, East, order)
		staysUnfounded(c)

		Equal(c, "that it was founded", c.Must(West, InitRequest()).GetInit().GetFounded(), true)
		c.Converge()
		c.Create("acme", East)
		Equal(c, "that it was founded again", c.Must(East, InitRequest()).GetInit().GetFounded(), false)
		c.Must(East, Put("acme", "x", "1", ""))
	})
}

func TestNodesThatWereStartedWithoutTheirDisksLoseNothing(t *testing.T) {
	inBothSettings(t, func(c *Cluster) {
		c.Create("acme", East)
		c.Must(East, Put("acme", "x", "1", ""))
		eastern, western := c.Disks(East), c.Disks(West)
		wipeBothRegions(c)
		staysUnfounded(c)
		c.Kill(West)
		c.RestartWith(East, eastern)
		c.RestartWith(West, western)
		c.Recover()
		Equal(c, "the record", string(c.Must(East, Get("acme", "x", "")).GetGet().GetValue()), "1")
	})
}

func TestAClusterIsFoundedOnlyWithEveryFounder(t *testing.T) {
	inBothSettings(t, func(c *Cluster) {
		wipeBothRegions(c)
		c.Nodes[West][2].Kill()
		c.Run(10 * time.Second)
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, InitRequest())
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, InitRequest())
		c.RestartNode(West, c.Nodes[West][2])
		staysUnfounded(c) // an order that was refused is not kept

		c.Nodes[West][1].Kill()
		c.Run(10 * time.Second)
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, InitRequest())
		c.RestartWith(West, c.Disks(West))
		c.Cut()
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, InitRequest())
		c.Heal()
		c.RestartWith(East, c.Disks(East))
		c.Initialize()
		c.Converge()
		c.Create("acme", West)
	})
}

func TestInitDoesNotRecoverACluster(t *testing.T) {
	inBothSettings(t, func(c *Cluster) {
		c.Create("acme", East)
		c.Cut()
		c.RestartWith(East, c.Disks(East))
		c.RestartWith(West, nil)
		c.Run(10 * time.Second)
		Equal(c, "that it was founded", c.Must(East, InitRequest()).GetInit().GetFounded(), false)
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, InitRequest())
		c.Run(10 * time.Second)
		Equal(c, "that East writes", c.Do(East, Put("acme", "x", "1", "")).GetError() == nil, false)
		c.Heal()
		for range 50 {
			Equal(c, "that it was founded", c.Do(West, InitRequest()).GetInit().GetFounded(), false)
			c.Run(100 * time.Millisecond)
		}
		c.Recover()
		c.Must(East, Put("acme", "x", "1", ""))
	})
}

// Bug 1053.
func TestARegionOnEmptyDisksNamesTheFounderThatItWaitsFor(t *testing.T) {
	inBothSettings(t, func(c *Cluster) {
		c.Create("acme", East)
		c.RestartWith(East, nil)
		missing := c.Nodes[East][0]
		missing.Kill()
		c.Run(10 * time.Second)
		Equal(c, "that the status names the wait", c.WaitsFor(East, pb.WaitFoundersMissing), true)
		Equal(c, "that it names the founder", c.HasAlarm(East, "missing of "+missing.Name+", on"), true)
		Equal(c, "that it blames the link", c.HasAlarm(East, "link_down"), false)

		c.RestartNode(East, missing)
		c.Recover()
		c.Converge()
		Equal(c, "that the wait is still listed", c.WaitsFor(East, pb.WaitFoundersMissing), false)
		c.Must(East, Put("acme", "x", "1", ""))
	})
}

// Bug 1211.
func TestANodeWithNoSeatNamesOnlyTheFounderThatIsMissing(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	for _, place := range []int{1, 4} {
		c.RestartWith(East, nil)
		missing := c.Nodes[East][place]
		missing.Kill()
		c.Run(10 * time.Second)
		status := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
		for _, n := range Without(c.Nodes[East], []*Node{missing}) {
			if said := c.DoAt(n, status).String(); !strings.Contains(said, "missing of "+missing.Name+", on") {
				t.Errorf("without %s, %s says %s", missing.Name, n.Name, said)
			}
		}
	}
}
