package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// No operator gives a word. A shard of East's is back on disks from before it moved a tenant to West, and waits to be
// confirmed. The only replica in West that it reaches is a former leader, which was paused before that move.
func TestAReplacedLeaderDoesNotConfirmARestartedPeerShard(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.Synced())
	}
	replaced, _ := c.LeaderOf(West, tenant)
	replaced.Machine.TimerLag = 100 * time.Millisecond // it reads its messages before its timers ring
	replaced.Machine.Pause()
	c.Blocked = func(_, to machine.Peer) bool { return to == replaced.Peer }
	c.Run(3 * time.Second)
	c.Must(East, Move(West, tenant))
	c.AwaitOwner(tenant, West)
	moved := c.EpochOfAWrite(West, tenant)

	// The link is cut, and the paused machine is on East's side of the cut.
	c.Blocked = func(from, to machine.Peer) bool {
		if from == replaced.Peer || to == replaced.Peer {
			return from.Site == to.Site
		}
		return from.Site != to.Site && from.Site != machine.Witness && to.Site != machine.Witness
	}
	for i, n := range machines {
		n.Kill()
		c.StartNode(East, n, old[i])
	}
	c.Run(5 * time.Second)
	replaced.Machine.Resume()

	c.Run(time.Minute)
	// Its writes also wait for an epoch bump, which would hide a confirmation until somebody vouched.
	for s := range machines[0].Core.Replicas {
		if s.ID == pb.ShardOf(tenant, c.Config.Shards) && !s.ShardState().Waiting {
			t.Error("the replaced leader has confirmed East's shard")
		}
	}
	inWest := c.Do(West, Put(tenant, "a", "2", "")).GetCommit().GetEpoch()
	if inEast := c.Do(East, Put(tenant, "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < moved {
		t.Fatalf("a minute later West acknowledged a write under epoch %d, and then East one under epoch %d", inWest, inEast)
	}
}

// No operator gives a word. West's leader has been sent a move, and is slow to commit it. East comes back on disks from
// before that move, and West confirms it from what it has applied so far. Then the link is cut, and the move is committed.
func TestAShardDoesNotConfirmItsPeerWhileItIsStillCommittingThatPeersEntries(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	old := c.Disks(East)
	c.SlowTopic(West, machine.TopicRaft, 1500*time.Millisecond)
	c.Must(East, Move(West, "acme"))
	c.RunUntil(time.Minute, c.Nodes[East][0].HasMoved)
	c.Run(50 * time.Millisecond)
	c.RestartWith(East, old)
	c.Run(2 * time.Second)
	c.Sever()
	c.SlowTopic(West, machine.TopicRaft, time.Millisecond)

	c.Run(time.Minute)
	inWest := c.Do(West, Put("acme", "a", "2", "")).GetCommit().GetEpoch()
	if inEast := c.Do(East, Put("acme", "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < inWest {
		t.Fatalf("a minute later West acknowledged a write under epoch %d, and then East one under epoch %d", inWest, inEast)
	}
}

// The same, but the move is late on the link: it arrives from East's earlier run, after West has confirmed the new one.
func TestAShardTakesNoEntriesFromARunOfItsPeerThatItHasConfirmedTheEndOf(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	old := c.Disks(East)
	c.Must(East, Move(West, "acme"))
	c.RunUntil(time.Minute, c.Nodes[East][0].HasMoved)
	c.SlowTopic(East, machine.TopicMirror, 6*time.Second)
	c.Run(50 * time.Millisecond)
	c.RestartWith(East, old)
	c.Run(5 * time.Second) // the same machine leads again by then
	c.Sever()

	c.Run(time.Minute)
	inWest := c.Do(West, Put("acme", "a", "2", "")).GetCommit().GetEpoch()
	if inEast := c.Do(East, Put("acme", "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < inWest {
		t.Fatalf("a minute later West acknowledged a write under epoch %d, and then East one under epoch %d", inWest, inEast)
	}
}

// No operator does anything. West has taken over, and its directory comes back on disks from before that. The machines of
// one of its shards are out of reach, and still hold the lease that it gave them. East must not write until that has run out.
func TestARestartedDirectoryWaitsOutTheLeasesOfItsOwnNodes(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(West)
	c.Create(tenant, East)
	old := c.Disks(West)
	c.Isolate(East)
	c.AwaitOwner(tenant, West)
	c.EpochOfAWrite(West, tenant)

	apart := func(p machine.Peer) bool {
		return slices.ContainsFunc(machines, func(n *Node) bool { return n.Peer == p })
	}
	c.Blocked = func(from, to machine.Peer) bool { return apart(from) != apart(to) || to.Site == machine.Witness }
	for i, n := range c.Nodes[West] {
		if !apart(n.Peer) {
			n.Kill()
			c.StartNode(West, n, old[i])
		}
	}

	var highest uint64
	for began := c.Now(); c.Now() < began+6*time.Second; c.Run(250 * time.Millisecond) {
		for _, n := range []*Node{c.Nodes[East][0], machines[0]} {
			before, sent := highest, c.Now()-began
			n.Core.Submit("test", []*pb.Request{Put(tenant, "a", "2", "")}, func(r *pb.Response) {
				epoch := r.GetCommit().GetEpoch()
				if highest = max(highest, epoch); epoch != 0 && epoch < before {
					t.Errorf("%s acknowledged a write under epoch %d that was sent at %v, after one under epoch %d had been acknowledged", n.Name, epoch, sent, before)
				}
			})
		}
	}
}

// dieBeforeSendingAgain has West return on disks that lack a write which both regions had. East confirms it, and dies
// before it has sent the write again. It returns the write's token.
func dieBeforeSendingAgain(c *Cluster) (token string) {
	c.Create("acme", East)
	old := c.Disks(West)
	write := Put("acme", "a", "1", "")
	write.GetCommit().Both = true
	token = c.Must(East, write).GetCommit().Token
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.RestartWith(West, old)
	c.Run(3 * time.Second)
	c.Kill(East)
	c.Heal()
	c.Run(30 * time.Second)
	return token
}

func TestAShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	token := dieBeforeSendingAgain(c)
	Equal(c, "that West has taken the tenant", c.Do(West, Put("acme", "b", "1", "")).GetError() == nil, false)
	c.BringBack(East)
	c.Must(West, Get("acme", "a", token))
	Equal(c, "the items in the ledger", len(c.Ledger(West)), 0)
}

func TestAShardThatIsBehindTakesOverOnceItsDisksAreAllThatIsLeft(t *testing.T) {
	c := NewCluster(t)
	dieBeforeSendingAgain(c)
	Equal(c, "that the status names the way out", c.WaitsFor(West, pb.WaitTakeoverHeldBack), true)
	c.Must(West, Vouch("disks"))
	c.EpochOfAWrite(West, "acme")
}

// West's processes restart on proved disks, so all that it lacks is what it never had.
func TestAShardThatOnlyLagsAfterARestartTakesOverByItself(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(time.Second)
	c.Crash(West)
	c.StartRegion(West)
	c.Run(3 * time.Second)
	c.Kill(East)
	c.EpochOfAWrite(West, "acme")
}
