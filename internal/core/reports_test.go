package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// vouch returns a word. One for a region or its disks also says that no former machine runs, or they would not be current.
func vouch(what string) *pb.Request {
	word := &pb.VouchRequest{For: what, AcceptRisk: true, FormerMachinesOff: what == "region" || what == "disks"}
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: word}}
}

func TestAVouchThatCannotBeRecordedNamesAWayOut(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct {
		survivors int
		out       func(c *cluster, survivor *node, lost []*node)
	}{
		"vouch for two disks": {2, func(c *cluster, survivor *node, _ []*node) { c.doAt(survivor, vouch("disks")) }},
		"start two empty nodes": {1, func(c *cluster, _ *node, lost []*node) {
			for _, n := range lost {
				c.startNode(east, n, memfs.NewCrashable())
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			token := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
			c.Run(time.Second)
			c.kill(east)
			c.kill(west)
			for _, n := range c.nodes[east][:way.survivors] {
				c.startNode(east, n, n.disk)
			}
			c.Run(5 * time.Second)
			survivor := c.nodes[east][0]
			equal(c, "the refusal", c.doAt(survivor, vouch("region")).GetError().GetCode(), pb.Code_CODE_CONFLICT)

			way.out(c, survivor, c.nodes[east][way.survivors:])
			c.eventually("the vouch is taken", func() bool { return c.doAt(survivor, vouch("region")).GetDone() != nil })
			c.eventually("east has its records", func() bool { return c.doAt(survivor, get("acme", "a", token)).GetGet() != nil })
			c.eventually("east writes", func() bool { return c.doAt(survivor, put("acme", "a", "2", "")).GetCommit() != nil })
		})
	}
}

func TestARegionIsServingUntilItLosesMostOfItsMachines(t *testing.T) {
	c := newCluster(t, twoSites, func(config *core.Config) { config.Shards = 1 })
	leader, others := c.leaderOf(east, "acme")
	state := func() string {
		return c.doAt(others[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().State
	}
	leader.machine.Pause()
	for range 10 {
		equal(c, "the state, with one machine lost", state(), "serving")
		c.Run(100 * time.Millisecond)
	}
	others[1].machine.Pause()
	c.Run(time.Second)
	equal(c, "the state, with two machines lost", state(), "fenced")
}

// Each node's share of the lease ends at a slightly different time.
func TestNoNodeSaysFencedWhileAnotherHoldsTheLease(t *testing.T) {
	c := newCluster(t)
	c.isolate(east)
	holds := func(n *node) bool { return n.core.Vitals().HoldsLease }
	for i := 0; slices.ContainsFunc(c.nodes[east], holds); i++ {
		if i == 100_000 {
			t.Fatal("the lease never ends")
		}
		for _, n := range c.nodes[east] {
			if !holds(n) && c.doAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().State == "fenced" {
				equal(c, "that a node holds the lease of a fenced region", slices.ContainsFunc(c.nodes[east], holds), false)
			}
		}
		c.Run(100 * time.Microsecond)
	}
	equal(c, "the state", c.status(east).State, "fenced")
}

// A region whose lease has lapsed raises the epochs of its own tenants too.
func TestATakeoverCountsOnlyTheTenantsThatItTook(t *testing.T) {
	c := newCluster(t)
	c.create("ours", east)
	c.create("theirs", west)
	c.isolate(east)
	c.kill(west)
	c.witness.Kill()
	c.Run(10 * time.Second)
	c.done(east, c.begin(east, confirmWitnessStoppedToo(west)), 1)
	equal(c, "the epoch of its own tenant", c.tenant(east, "ours").Epoch, 11_003)
	equal(c, "tenants taken", c.takeovers(east)[0].Tenants, 1)
}
