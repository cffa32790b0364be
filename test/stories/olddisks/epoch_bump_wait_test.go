package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// awaitConfirmationWithoutABump runs until West has confirmed a restarted shard of East's, and stops before its epochs are raised.
func awaitConfirmationWithoutABump(c *Cluster, machines []*Node) {
	c.Helper()
	for end := c.Now() + time.Minute; c.Now() < end; c.Run(time.Millisecond) {
		for _, n := range machines {
			for s := range n.Core.Replicas {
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
	for name, configure := range map[string]func(*core.Config){"witness": ManualFailover, "two sites": TwoSites} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, configure)
			tenant, machines := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, East)
			c.Must(East, Vouch("region")) // too early to speak for the restart
			before := c.Must(East, Put(tenant, "kept", "1", "")).GetCommit()
			c.CopyDisksOf(East, machines)()
			awaitConfirmationWithoutABump(c, machines)
			c.Cut()
			c.Run(20 * time.Second)
			c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "a", "1", ""))
			Equal(c, "that the status names the way out", c.HasAlarm(East, "has agreed to raise their epochs"), true)

			c.Must(East, Vouch("region"))
			Equal(c, "the epoch after the vouch", c.EpochOfAWrite(East, tenant), before.Epoch)
			c.Must(East, Get(tenant, "kept", before.Token))

			c.Heal()
			c.Converge()
			c.Run(10 * time.Second)
			atRest := c.EpochOfAWrite(East, tenant)
			Equal(c, "that there was one epoch bump at most", atRest <= before.Epoch+EpochsPerBump, true)
			c.Run(time.Minute)
			Equal(c, "the epoch a minute later", c.EpochOfAWrite(East, tenant), atRest)
		})
	}
}

// West dies between the shard's confirmation and its epoch bump. The disks are old, so a vouch for the region would be false.
func TestATakeoverEndsAShardsWaitForAnEpochBump(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Cut()
	putBack := c.CopyDisksOf(East, machines)
	lost := c.Must(East, Put(tenant, "lost", "1", "")).GetCommit()
	putBack()
	c.Heal()
	awaitConfirmationWithoutABump(c, machines)
	c.Kill(West)
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, tenant) > lost.Epoch, true)
}

// The same, but East has taken over already, and West dies again before it is reinstated.
func TestAnOrderEndsASurvivorsShardsWaitForAnEpochBump(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": func(*core.Config) {}, "two sites": TwoSites} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, configure)
			tenant, machines := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, West)
			c.Kill(West)
			c.Must(East, ConfirmDown(West))
			c.EpochOfAWrite(East, tenant)
			putBack := c.CopyDisksOf(East, machines)
			lost := c.Must(East, Put(tenant, "lost", "1", "")).GetCommit()
			putBack()
			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
			dropped := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return to.Site == machine.East && dropped(from, to) }
			c.StartRegion(West)
			c.Attend() // West has lost power too.
			awaitConfirmationWithoutABump(c, machines)
			c.Run(5 * time.Second)
			c.Kill(West)
			c.Heal()
			c.Run(20 * time.Second)
			c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "a", "1", ""))

			c.Must(East, ConfirmDown(West))
			after := c.EpochOfAWrite(East, tenant)
			Equal(c, "that the epoch has risen", after > lost.Epoch, true)

			c.StartRegion(West)
			c.Converge()
			Equal(c, "that the epoch has not fallen", c.EpochOfAWrite(West, tenant) >= after, true)
		})
	}
}

// Each of East's takeovers follows a stall, and so adds a margin. Together they must not pass for an epoch bump.
func TestTheMarginsOfManyTakeoversAreNotTakenForAnEpochBump(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Freeze(West)
	for range 46 {
		c.TakeOverAfterAStall(East)
	}
	c.Thaw(West)
	c.Converge()
	c.Run(10 * time.Second)

	c.Cut()
	old := c.Disks(East)
	first := c.Must(East, Put("acme", "b", "1", "")).GetCommit()
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	if second := c.Must(East, Put("acme", "c", "2", "")).GetCommit(); second.Epoch == first.Epoch && second.Seq == first.Seq {
		t.Fatalf("two writes were acknowledged with epoch %d and seq %d", first.Epoch, first.Seq)
	}
}

// A shard cannot count on a bump that was proposed before it started: it may have written under that one, and gone back again.
func TestAPowerLossCostsOneEpochBumpAndAShardThatStartsLateAnother(t *testing.T) {
	t.Parallel()
	for bumps, lateBy := range map[uint64]time.Duration{1: 0, 2: 20 * time.Second} {
		t.Run(lateBy.String(), func(t *testing.T) {
			c := NewClusterOf(t, 6, ManualFailover)
			tenant, machines := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, East)
			before := c.EpochOfAWrite(East, tenant)
			c.Kill(East)
			for _, n := range c.Nodes[East] {
				if !slices.Contains(machines, n) {
					c.StartNode(East, n, n.Disk)
				}
			}
			c.Run(lateBy)
			for _, n := range machines {
				c.StartNode(East, n, n.Disk)
			}
			c.Converge()
			c.Run(30 * time.Second)
			Equal(c, "the epoch at rest", c.EpochOfAWrite(East, tenant), before+EpochsPerBump+(bumps-1)*generation.Step)
		})
	}
}
