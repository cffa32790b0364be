package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories one machine of a region stays up but misses some entries, and the other two then come back on empty
// disks, as docs/runbooks/disk-lost.md says to do. The group has forgotten as much as if all three were on old disks.

// leaveBehind cuts one node off from all others.
func (c *cluster) leaveBehind(n *node) {
	c.Blocked = func(from, to machine.Peer) bool { return from == n.peer || to == n.peer }
	c.Run(2 * time.Second)
}

// replaceDisks restarts some nodes on empty disks.
func (c *cluster) replaceDisks(region pb.Region, nodes []*node) {
	for _, n := range nodes {
		n.kill()
		c.startNode(region, n, memfs.NewCrashable())
	}
}

// No operator gives a word. East forgets that it has moved acme to West, and the link is cut.
func TestAShardThatGoesOnFromAStaleReplicaDoesNotWriteATenantThatItGaveAway(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": func(*core.Config) {}, "two sites": twoSites} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, configure)
			c.create("acme", east)
			c.leaveBehind(c.nodes[east][2])
			c.doAt(c.nodes[east][0], move(west, "acme"))
			c.awaitOwner("acme", west)
			moved := c.epochOfAWrite(west, "acme")

			c.sever()
			c.replaceDisks(east, c.nodes[east][:2])
			for range 3 {
				c.Run(20 * time.Second)
				inWest := c.do(west, put("acme", "a", "2", "")).GetCommit().GetEpoch()
				if inEast := c.do(east, put("acme", "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < moved {
					t.Errorf("at %v West acknowledged a write to acme under epoch %d, and then East one under epoch %d", c.Now().Round(time.Second), inWest, inEast)
				}
			}
		})
	}
}

// The word is true. West forgets its takeover, so every epoch must be raised past those that it used.
func TestNoEpochFallsThoughADirectoryGoesOnFromAStaleReplica(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.create("acme", east)
	c.crash(east)
	c.leaveBehind(c.nodes[west][2])
	c.doAt(c.nodes[west][0], confirmDown(east))
	c.Run(8 * time.Second)
	taken := c.doAt(c.nodes[west][0], put("acme", "a", "1", "")).GetCommit().GetEpoch()
	equal(c, "the epoch after the takeover", taken, 2)

	c.heal()
	c.replaceDisks(west, c.nodes[west][:2])
	c.Run(10 * time.Second)
	c.start(east)
	c.converge()
	if epoch := c.epochOfAWrite(east, "acme"); epoch < taken {
		t.Fatalf("acme was written under epoch %d, and then under %d", taken, epoch)
	}
}

// The revocation was acknowledged, and West has it too. East forgets it, and the link is cut.
func TestADirectoryThatGoesOnFromAStaleReplicaHonoursNoRevokedSecret(t *testing.T) {
	c := withCredentials(t, 3)
	c.leaveBehind(c.nodes[east][2])
	equal(c, "the revocation's error", c.doAt(c.nodes[east][0], revokeCredential("stolen")).GetError(), nil)
	c.Run(3 * time.Second)
	c.expectVerdict(c.nodes[west], "stolen", "unauthenticated")

	c.sever()
	c.replaceDisks(east, c.nodes[east][:2])
	c.watchCredentials(c.nodes[east], time.Minute)
}

// The replica that stays up was open when the operator vouched, but the word was about disks that are now gone.
func TestAnEarlierVouchDoesNotCoverAShardThatGoesOnFromAStaleReplica(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.Shards = 4 })
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.cut()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, tenant)
	c.Run(time.Second)

	cut, stale := c.Blocked, machines[2].peer
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || from == stale || to == stale }
	c.Run(3 * time.Second)
	c.must(east, put(tenant, "b", "1", ""))
	c.Blocked = cut
	c.replaceDisks(east, machines[:2])
	c.Run(20 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, get(tenant, "b", ""))

	c.must(east, vouch("region"))
	c.epochOfAWrite(east, tenant)
}

// The same, but the replica was out of touch from when it opened until the others had lost their disks, so it saw no restart.
func TestAnEarlierVouchDoesNotCoverAStaleReplicaThatWasNeverInTouch(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.Shards = 4 })
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.cut()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)

	cut, stale := c.Blocked, machines[2]
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || from == stale.peer || to == stale.peer }
	c.restartNode(east, stale)
	c.Run(10 * time.Second)
	equal(c, "the vouch's error", c.doAt(machines[0], vouch("region")).GetError(), nil)
	c.Run(5 * time.Second)
	equal(c, "the write's error", c.doAt(machines[0], put(tenant, "b", "1", "")).GetError(), nil)
	c.replaceDisks(east, machines[:2])
	c.Blocked = cut
	c.Run(20 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, get(tenant, "b", ""))

	c.must(east, vouch("region"))
	c.epochOfAWrite(east, tenant)
}
