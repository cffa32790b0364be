package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func manualFailover(config *core.Config) { config.ManualFailover = true }

func (c *cluster) isolate(region pb.Region) {
	c.Blocked = func(from, to machine.Peer) bool {
		return (from.Site.Region() == region) != (to.Site.Region() == region)
	}
}

func (c *cluster) slowDisks(region pb.Region) {
	for _, n := range c.nodes[region] {
		n.machine.Slowness = 50 * time.Millisecond
	}
}

// stream keeps writes to a tenant in flight at its shard's leader, and shows each answer as it is given.
func (c *cluster) stream(region pb.Region, tenant string, d time.Duration, answered func(leader *node, r *pb.Response)) {
	leader, _ := c.leaderOf(region, tenant)
	for end := c.Now() + d; c.Now() < end; c.Run(2 * time.Millisecond) {
		leader.core.Submit("test", []*pb.Request{put(tenant, "a", "1", "")}, func(r *pb.Response) { answered(leader, r) })
	}
	c.Run(2 * time.Second)
}

func TestARegionWithoutALeaseAppliesNothing(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.isolate(east)
	c.Run(6 * time.Second)
	equal(c, "outcome unknown", c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "1", "")).GetError().OutcomeUnknown, false)
	equal(c, "unconfirmed", c.expect(pb.Code_CODE_NOT_FOUND, east, get("acme", "a", "")).Unconfirmed, true)
}

func TestAWriteThatOutlastsTheLeaseIsNotAcknowledged(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.isolate(east)
	c.Run(3 * time.Second)
	c.slowDisks(east)
	withheld := false
	c.stream(east, "acme", 3*time.Second, func(leader *node, r *pb.Response) {
		if r.GetCommit() != nil && !leader.core.Vitals().HoldsLease {
			t.Fatalf("%s has no lease, and answered %v", leader.name, r)
		}
		withheld = withheld || r.GetError().GetCode() == pb.Code_CODE_FENCED && r.GetError().OutcomeUnknown
	})
	equal(c, "that a write was in flight as the lease ended", withheld, true)
}

func TestWritesInFlightBehindAMoveGoToTheNewOwner(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.slowDisks(east)
	c.submit(east, move(west, "acme"))
	var acknowledged uint64
	c.stream(east, "acme", time.Second, func(_ *node, r *pb.Response) {
		if r.GetCommit() != nil {
			acknowledged++
		}
	})
	c.converge()
	equal(c, "the owner", c.tenant(west, "acme").Owner, west)
	equal(c, "seq", c.tenant(west, "acme").Seq, acknowledged)
}

func TestAGrantThatArrivesLateDoesNotLastLonger(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Lease = lease.Longest })
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site != to.Site && to.Site == machine.East {
			return 1500 * time.Millisecond
		}
		return usual(from, to)
	}
	c.Run(5 * time.Second)
	holds := func(n *node) bool { return n.core.Vitals().HoldsLease }
	equal(c, "that late grants give a lease", slices.ContainsFunc(c.nodes[east], holds), true)
	c.isolate(east)
	c.Run(5 * time.Second)
	equal(c, "that it outlasts the last ask by a lease", slices.ContainsFunc(c.nodes[east], holds), false)
}

// While the lease was out the region may have been taken over, and both directories may have forgotten that since.
// So the next lease says nothing of a write that was proposed under the last. This one waits for West meanwhile.
func TestAWriteIsNotAcknowledgedUnderALaterLease(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	leader, _ := c.leaderOf(east, "acme")
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Run(2500 * time.Millisecond)
	c.isolate(east)
	write := put("acme", "a", "1", "")
	write.GetCommit().Both = true
	var answer *pb.Response
	leader.core.Submit("test", []*pb.Request{write}, func(r *pb.Response) { answer = r.CloneVT() })
	c.RunUntil(time.Second, func() bool { return !leader.core.Vitals().HoldsLease })
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.RunUntil(time.Second, func() bool { return leader.core.Vitals().HoldsLease })
	equal(c, "the lapses", leader.core.Vitals().LeaseLapses, 1)
	equal(c, "the answer so far", answer, nil)
	c.heal()
	c.Run(3 * time.Second)
	equal(c, "the answer", answer.GetError().GetCode(), pb.Code_CODE_FENCED)
	equal(c, "outcome unknown", answer.GetError().GetOutcomeUnknown(), true)
}
