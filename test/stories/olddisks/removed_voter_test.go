package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func votersKnownTo(n *Node, shard uint32) []string {
	for _, r := range n.Core.Vitals().Replicas {
		if r.ID == replica.GroupID(shard) {
			return r.Voters
		}
	}
	return nil
}

const onAnOldDisk, onItsOwnDisk = true, false

// interruptARemoval drains a node of one of East's shards. The leader, that node and one other commit its removal. The
// leader then dies, and the other reboots. If its disk is old, only the removed node is left with the entry.
func interruptARemoval(t *testing.T, diskIsOld bool) (c ShardApart, leader, removed *Node) {
	c = WithAShardApart(NewClusterOf(t, 6, TwoSites))
	c.Must(East, Put(c.TenantName, "kept", "1", ""))
	c.Converge()
	voters, leader := c.Machines[East], c.ShardLeader()
	followers := Without(voters, []*Node{leader})
	removed, stays := followers[0], followers[1]
	await := func(n *Node, count int) {
		c.Helper()
		knows := func() bool { return len(votersKnownTo(n, c.Shard)) == count }
		Equal(c.Cluster, "that "+n.Name+" has the next membership", c.RunUntil(time.Minute, knows), true)
	}
	drain := &pb.ChangeNodeRequest{Name: removed.Name, Change: "drain"}
	c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	await(leader, 4)
	added := Without(NodesHolding(c.Cluster, East, replica.GroupID(c.Shard)), voters)[0]
	for _, n := range []*Node{removed, stays, added} {
		await(n, 4)
	}
	disk := stays.Synced()
	c.Blocked = func(_, to machine.Peer) bool { return to == added.Peer }
	await(leader, 3)
	stays.Kill()
	await(removed, 3)
	leader.Kill()
	c.Run(100 * time.Millisecond)
	if !diskIsOld {
		disk = stays.Disk
	}
	c.PutBack(stays, disk)
	c.Heal()
	return c, leader, removed
}

func demandOneRecover(c ShardApart) {
	c.Helper()
	c.Run(10 * time.Second)
	if _, err := c.RunRecover(0); err != nil {
		c.Fatalf("%v; East lists %v", err, c.Status(East).Waits)
	}
	c.EpochOfAWrite(East, c.TenantName)
	c.Must(East, Get(c.TenantName, "kept", ""))
}

func TestAWordSparesTheLeaderThoughOnlyARemovedVoterHasItsRemoval(t *testing.T) {
	knownissue.Expect(t, 1081, "not writable after two minutes.*node_needed")
	c, _, _ := interruptARemoval(t, onAnOldDisk)
	demandOneRecover(c)
}

// Two voters of four run, so no word helps.
func TestRecoverGoesOnThoughOnlyARemovedVoterHasItsRemoval(t *testing.T) {
	c, leader, _ := interruptARemoval(t, onAnOldDisk)
	c.Run(10 * time.Second)
	Equal(c.Cluster, "that the status lists the wait", c.WaitsFor(East, pb.WaitNodeNeeded), true)
	c.RecoverByStarting(leader)
	c.EpochOfAWrite(East, c.TenantName)
	c.Must(East, Get(c.TenantName, "kept", ""))
}

// A word that cannot help must not keep the leader's return from helping.
func TestAWordInVainDoesNotShutARemovedVoterOut(t *testing.T) {
	c, leader, _ := interruptARemoval(t, onAnOldDisk)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Run(10 * time.Second)
	c.StartNode(East, leader, memfs.NewCrashable())
	demandOneRecover(c)
}

// The two that run cannot know of the removal, so they ask for a word first.
func TestRecoverAsksForANodeOnceItsWordHasNotHelped(t *testing.T) {
	c, leader, removed := interruptARemoval(t, onAnOldDisk)
	removed.Kill()
	c.Run(10 * time.Second)
	c.RecoverByStarting(leader, removed)
	c.EpochOfAWrite(East, c.TenantName)
	c.Must(East, Get(c.TenantName, "kept", ""))
}

// Two of the three new voters run, but they still count four.
func TestRecoverGoesOnWithoutTheLeaderAndARemovedVoter(t *testing.T) {
	c, _, removed := interruptARemoval(t, onItsOwnDisk)
	removed.Kill()
	demandOneRecover(c)
}

func TestRecoverGoesOnIfARemovedVoterCanTellOfTheCommit(t *testing.T) {
	c, _, _ := interruptARemoval(t, onItsOwnDisk)
	demandOneRecover(c)
}

func TestTheLeaderOnAnEmptyDiskMakesUpForARemovedVoter(t *testing.T) {
	t.Run("which runs", func(t *testing.T) {
		c, leader, _ := interruptARemoval(t, onAnOldDisk)
		c.StartNode(East, leader, memfs.NewCrashable())
		demandOneRecover(c)
	})
	t.Run("which is down", func(t *testing.T) {
		c, leader, removed := interruptARemoval(t, onItsOwnDisk)
		removed.Kill()
		c.StartNode(East, leader, memfs.NewCrashable())
		demandOneRecover(c)
	})
}
