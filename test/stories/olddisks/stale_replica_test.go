package olddisks

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories one machine of a region stays up but misses some entries, and the other two then come back on empty
// disks, as docs/runbooks/disk-lost.md says to do. The group has forgotten as much as if all three were on old disks.

// leaveBehind cuts one node off from all others.
func leaveBehind(c *Cluster, n *Node) {
	c.Blocked = func(from, to machine.Peer) bool { return from == n.Peer || to == n.Peer }
	c.Run(2 * time.Second)
}

// No operator gives a word. East forgets that it has moved acme to West, and the link is cut.
func TestAShardThatGoesOnFromAStaleReplicaDoesNotWriteATenantThatItGaveAway(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": func(*core.Config) {}, "two sites": TwoSites} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, configure)
			c.Create("acme", East)
			leaveBehind(c, c.Nodes[East][2])
			c.DoAt(c.Nodes[East][0], Move(West, "acme"))
			c.AwaitOwner("acme", West)
			moved := c.EpochOfAWrite(West, "acme")

			c.Sever()
			c.ReplaceDisks(East, c.Nodes[East][:2])
			for range 3 {
				c.Run(20 * time.Second)
				inWest := c.Do(West, Put("acme", "a", "2", "")).GetCommit().GetEpoch()
				if inEast := c.Do(East, Put("acme", "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < moved {
					t.Errorf("at %v West acknowledged a write to acme under epoch %d, and then East one under epoch %d", c.Now().Round(time.Second), inWest, inEast)
				}
			}
		})
	}
}

// The word is true. West forgets its takeover, so every epoch must be raised past those that it used.
func TestNoEpochFallsThoughADirectoryGoesOnFromAStaleReplica(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.Create("acme", East)
	c.Crash(East)
	leaveBehind(c, c.Nodes[West][2])
	c.DoAt(c.Nodes[West][0], ConfirmDown(East))
	c.Run(8 * time.Second)
	taken := c.DoAt(c.Nodes[West][0], Put("acme", "a", "1", "")).GetCommit().GetEpoch()
	Equal(c, "the epoch after the takeover", taken, 2)

	c.Heal()
	c.ReplaceDisks(West, c.Nodes[West][:2])
	c.Run(10 * time.Second)
	c.StartRegion(East)
	c.Converge()
	if epoch := c.EpochOfAWrite(East, "acme"); epoch < taken {
		t.Fatalf("acme was written under epoch %d, and then under %d", taken, epoch)
	}
}

// The revocation was acknowledged, and West has it too. East forgets it, and the link is cut.
func TestADirectoryThatGoesOnFromAStaleReplicaHonoursNoRevokedSecret(t *testing.T) {
	c := WithCredentials(t, 3)
	leaveBehind(c, c.Nodes[East][2])
	Equal(c, "the revocation's error", c.DoAt(c.Nodes[East][0], RevokeCredential("stolen")).GetError(), nil)
	c.Run(3 * time.Second)
	c.ExpectVerdict(c.Nodes[West], "stolen", "unauthenticated")

	c.Sever()
	c.ReplaceDisks(East, c.Nodes[East][:2])
	c.WatchCredentials(c.Nodes[East], time.Minute)
}

// withEachMachineLast tells a story of a shard whose region has lost power in a cut, with its machines in each rotation.
// The first of the placement comes to lead, and only the leader's replica decides whether a vouch counts.
func withEachMachineLast(t *testing.T, story func(c *Cluster, tenant string, machines []*Node)) {
	t.Parallel()
	for i := range 3 {
		t.Run(strconv.Itoa(i), func(t *testing.T) {
			c, tenant, machines := afterAPowerLossInACut(t)
			story(c, tenant, slices.Concat(machines[i:], machines[:i]))
		})
	}
}

// The replica that stays up was open when the operator vouched, but the word was about disks that are now gone.
func TestAnEarlierVouchDoesNotCoverAShardThatGoesOnFromAStaleReplica(t *testing.T) {
	withEachMachineLast(t, func(c *Cluster, tenant string, machines []*Node) {
		c.Must(East, Vouch("region"))
		c.EpochOfAWrite(East, tenant)
		c.Run(time.Second)

		cut, stale := c.Blocked, machines[2].Peer
		c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || from == stale || to == stale }
		c.Run(3 * time.Second)
		c.Must(East, Put(tenant, "b", "1", ""))
		c.Blocked = cut
		c.ReplaceDisks(East, machines[:2])
		c.Run(20 * time.Second)
		c.Expect(pb.Code_CODE_FENCED, East, Get(tenant, "b", ""))

		c.Must(East, Vouch("region"))
		c.EpochOfAWrite(East, tenant)
	})
}

// The same, but the replica was out of touch from when it opened until the others had lost their disks, so it saw no restart.
func TestAnEarlierVouchDoesNotCoverAStaleReplicaThatWasNeverInTouch(t *testing.T) {
	withEachMachineLast(t, func(c *Cluster, tenant string, machines []*Node) {

		cut, stale := c.Blocked, machines[2]
		c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || from == stale.Peer || to == stale.Peer }
		c.RestartNode(East, stale)
		c.Run(10 * time.Second)
		Equal(c, "the vouch's error", c.DoAt(machines[0], Vouch("region")).GetError(), nil)
		c.Run(5 * time.Second)
		Equal(c, "the write's error", c.DoAt(machines[0], Put(tenant, "b", "1", "")).GetError(), nil)
		c.ReplaceDisks(East, machines[:2])
		c.Blocked = cut
		c.Run(20 * time.Second)
		c.Expect(pb.Code_CODE_FENCED, East, Get(tenant, "b", ""))

		c.Must(East, Vouch("region"))
		c.EpochOfAWrite(East, tenant)
	})
}
