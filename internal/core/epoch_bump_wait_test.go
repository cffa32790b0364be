package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// epochsPerBump is what a cluster's first epoch bump adds to every epoch. Each later one adds generation.Step.
const epochsPerBump = 10_000_000_000_000

// awaitConfirmationWithoutABump runs until West has confirmed a restarted shard of East's, and stops before its epochs are raised.
func (c *cluster) awaitConfirmationWithoutABump(machines []*node) {
	c.Helper()
	for end := c.Now() + time.Minute; c.Now() < end; c.Run(time.Millisecond) {
		for _, n := range machines {
			for s := range n.core.Replicas {
				if a := s.ShardState(); a.Writable() && a.NeedsEpochBump {
					return
				}
			}
		}
	}
	c.Fatalf("never: the shard is confirmed, and needs an epoch bump")
}

// The link is cut between the shard's confirmation and its epoch bump. Its disks are current, so the vouch is true.
func TestAVouchEndsAShardsWaitForAnEpochBump(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": manualFailover, "two sites": twoSites} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, configure)
			tenant, machines := c.tenantApartFromTheDirectory(east)
			c.create(tenant, east)
			c.must(east, vouch("region")) // too early to speak for the restart
			before := c.must(east, put(tenant, "kept", "1", "")).GetCommit()
			c.copyDisksOf(east, machines)()
			c.awaitConfirmationWithoutABump(machines)
			c.cut()
			c.Run(20 * time.Second)
			c.expect(pb.Code_CODE_FENCED, east, put(tenant, "a", "1", ""))
			equal(c, "that the status names the way out", c.hasAlarm(east, "has agreed to raise their epochs"), true)

			c.must(east, vouch("region"))
			equal(c, "the epoch after the vouch", c.epochOfAWrite(east, tenant), before.Epoch)
			c.must(east, get(tenant, "kept", before.Token))

			c.heal()
			c.converge()
			c.Run(10 * time.Second)
			atRest := c.epochOfAWrite(east, tenant)
			equal(c, "that there was one epoch bump at most", atRest <= before.Epoch+epochsPerBump, true)
			c.Run(time.Minute)
			equal(c, "the epoch a minute later", c.epochOfAWrite(east, tenant), atRest)
		})
	}
}

// West dies between the shard's confirmation and its epoch bump. The disks are old, so a vouch for the region would be false.
func TestATakeoverEndsAShardsWaitForAnEpochBump(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.cut()
	putBack := c.copyDisksOf(east, machines)
	lost := c.must(east, put(tenant, "lost", "1", "")).GetCommit()
	putBack()
	c.heal()
	c.awaitConfirmationWithoutABump(machines)
	c.kill(west)
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, tenant) > lost.Epoch, true)
}

// The same, but East has taken over already, and West dies again before it is reinstated.
func TestAnOrderEndsASurvivorsShardsWaitForAnEpochBump(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": func(*core.Config) {}, "two sites": twoSites} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, configure)
			tenant, machines := c.tenantApartFromTheDirectory(east)
			c.create(tenant, west)
			c.kill(west)
			c.must(east, confirmDown(west))
			c.epochOfAWrite(east, tenant)
			putBack := c.copyDisksOf(east, machines)
			lost := c.must(east, put(tenant, "lost", "1", "")).GetCommit()
			putBack()
			c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
			dropped := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return to.Site == machine.East && dropped(from, to) }
			c.start(west)
			c.attend() // West has lost power too.
			c.awaitConfirmationWithoutABump(machines)
			c.Run(5 * time.Second)
			c.kill(west)
			c.heal()
			c.Run(20 * time.Second)
			c.expect(pb.Code_CODE_FENCED, east, put(tenant, "a", "1", ""))

			c.must(east, confirmDown(west))
			after := c.epochOfAWrite(east, tenant)
			equal(c, "that the epoch has risen", after > lost.Epoch, true)

			c.start(west)
			c.converge()
			equal(c, "that the epoch has not fallen", c.epochOfAWrite(west, tenant) >= after, true)
		})
	}
}

// Each of East's takeovers follows a stall, and so adds a margin. Together they must not pass for an epoch bump.
func TestTheMarginsOfManyTakeoversAreNotTakenForAnEpochBump(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.freeze(west)
	for range 46 {
		c.takeOverAfterAStall(east)
	}
	c.thaw(west)
	c.converge()
	c.Run(10 * time.Second)

	c.cut()
	old := c.disks(east)
	first := c.must(east, put("acme", "b", "1", "")).GetCommit()
	c.restartWith(east, old)
	c.heal()
	c.converge()
	if second := c.must(east, put("acme", "c", "2", "")).GetCommit(); second.Epoch == first.Epoch && second.Seq == first.Seq {
		t.Fatalf("two writes were acknowledged with epoch %d and seq %d", first.Epoch, first.Seq)
	}
}

// A shard cannot count on a bump that was proposed before it started: it may have written under that one, and gone back again.
func TestAPowerLossCostsOneEpochBumpAndAShardThatStartsLateAnother(t *testing.T) {
	t.Parallel()
	for bumps, lateBy := range map[uint64]time.Duration{1: 0, 2: 20 * time.Second} {
		t.Run(lateBy.String(), func(t *testing.T) {
			c := newClusterOf(t, 6, manualFailover)
			tenant, machines := c.tenantApartFromTheDirectory(east)
			c.create(tenant, east)
			before := c.epochOfAWrite(east, tenant)
			c.kill(east)
			for _, n := range c.nodes[east] {
				if !slices.Contains(machines, n) {
					c.startNode(east, n, n.disk)
				}
			}
			c.Run(lateBy)
			for _, n := range machines {
				c.startNode(east, n, n.disk)
			}
			c.converge()
			c.Run(30 * time.Second)
			equal(c, "the epoch at rest", c.epochOfAWrite(east, tenant), before+epochsPerBump+(bumps-1)*generation.Step)
		})
	}
}
