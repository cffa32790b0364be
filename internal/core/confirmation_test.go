package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No operator gives a word. A shard of East's is back on disks from before it moved a tenant to West, and waits to be
// confirmed. The only replica in West that it reaches is a former leader, which was paused before that move.
func TestAReplacedLeaderDoesNotConfirmARestartedPeerShard(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.synced())
	}
	replaced, _ := c.leaderOf(west, tenant)
	replaced.machine.TimerLag = 100 * time.Millisecond // it reads its messages before its timers ring
	replaced.machine.Pause()
	c.Blocked = func(_, to machine.Peer) bool { return to == replaced.peer }
	c.Run(3 * time.Second)
	c.must(east, move(west, tenant))
	c.awaitOwner(tenant, west)
	moved := c.epochOfAWrite(west, tenant)

	// The link is cut, and the paused machine is on East's side of the cut.
	c.Blocked = func(from, to machine.Peer) bool {
		if from == replaced.peer || to == replaced.peer {
			return from.Site == to.Site
		}
		return from.Site != to.Site && from.Site != machine.Witness && to.Site != machine.Witness
	}
	for i, n := range machines {
		n.kill()
		c.startNode(east, n, old[i])
	}
	c.Run(5 * time.Second)
	replaced.machine.Resume()

	c.Run(time.Minute)
	// Its writes also wait for an epoch bump, which would hide a confirmation until somebody vouched.
	for s := range machines[0].core.Replicas {
		if s.ID == pb.ShardOf(tenant, c.config.Shards) && !s.ShardState().Waiting {
			t.Error("the replaced leader has confirmed East's shard")
		}
	}
	inWest := c.do(west, put(tenant, "a", "2", "")).GetCommit().GetEpoch()
	if inEast := c.do(east, put(tenant, "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < moved {
		t.Fatalf("a minute later West acknowledged a write under epoch %d, and then East one under epoch %d", inWest, inEast)
	}
}

// No operator gives a word. West's leader has been sent a move, and is slow to commit it. East comes back on disks from
// before that move, and West confirms it from what it has applied so far. Then the link is cut, and the move is committed.
func TestAShardDoesNotConfirmItsPeerWhileItIsStillCommittingThatPeersEntries(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	old := c.disks(east)
	c.slowTopic(west, machine.TopicRaft, 1500*time.Millisecond)
	c.must(east, move(west, "acme"))
	c.RunUntil(time.Minute, c.nodes[east][0].hasMoved)
	c.Run(50 * time.Millisecond)
	c.restartWith(east, old)
	c.Run(2 * time.Second)
	c.sever()
	c.slowTopic(west, machine.TopicRaft, time.Millisecond)

	c.Run(time.Minute)
	inWest := c.do(west, put("acme", "a", "2", "")).GetCommit().GetEpoch()
	if inEast := c.do(east, put("acme", "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < inWest {
		t.Fatalf("a minute later West acknowledged a write under epoch %d, and then East one under epoch %d", inWest, inEast)
	}
}

// The same, but the move is late on the link: it arrives from East's earlier run, after West has confirmed the new one.
func TestAShardTakesNoEntriesFromARunOfItsPeerThatItHasConfirmedTheEndOf(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	old := c.disks(east)
	c.must(east, move(west, "acme"))
	c.RunUntil(time.Minute, c.nodes[east][0].hasMoved)
	c.slowTopic(east, machine.TopicMirror, 6*time.Second)
	c.Run(50 * time.Millisecond)
	c.restartWith(east, old)
	c.Run(5 * time.Second) // the same machine leads again by then
	c.sever()

	c.Run(time.Minute)
	inWest := c.do(west, put("acme", "a", "2", "")).GetCommit().GetEpoch()
	if inEast := c.do(east, put("acme", "a", "3", "")).GetCommit().GetEpoch(); inEast != 0 && inEast < inWest {
		t.Fatalf("a minute later West acknowledged a write under epoch %d, and then East one under epoch %d", inWest, inEast)
	}
}

// No operator does anything. West has taken over, and its directory comes back on disks from before that. The machines of
// one of its shards are out of reach, and still hold the lease that it gave them. East must not write until that has run out.
func TestARestartedDirectoryWaitsOutTheLeasesOfItsOwnNodes(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(west)
	c.create(tenant, east)
	old := c.disks(west)
	c.isolate(east)
	c.awaitOwner(tenant, west)
	c.epochOfAWrite(west, tenant)

	apart := func(p machine.Peer) bool {
		return slices.ContainsFunc(machines, func(n *node) bool { return n.peer == p })
	}
	c.Blocked = func(from, to machine.Peer) bool { return apart(from) != apart(to) || to.Site == machine.Witness }
	for i, n := range c.nodes[west] {
		if !apart(n.peer) {
			n.kill()
			c.startNode(west, n, old[i])
		}
	}

	var highest uint64
	for began := c.Now(); c.Now() < began+6*time.Second; c.Run(250 * time.Millisecond) {
		for _, n := range []*node{c.nodes[east][0], machines[0]} {
			before, sent := highest, c.Now()-began
			n.core.Submit("test", []*pb.Request{put(tenant, "a", "2", "")}, func(r *pb.Response) {
				epoch := r.GetCommit().GetEpoch()
				if highest = max(highest, epoch); epoch != 0 && epoch < before {
					t.Errorf("%s acknowledged a write under epoch %d that was sent at %v, after one under epoch %d had been acknowledged", n.name, epoch, sent, before)
				}
			})
		}
	}
}

// dieBeforeSendingAgain has West return on disks that lack a write which both regions had. East confirms it, and dies
// before it has sent the write again. It returns the write's token.
func (c *cluster) dieBeforeSendingAgain() (token string) {
	c.create("acme", east)
	old := c.disks(west)
	write := put("acme", "a", "1", "")
	write.GetCommit().Both = true
	token = c.must(east, write).GetCommit().Token
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.restartWith(west, old)
	c.Run(3 * time.Second)
	c.kill(east)
	c.heal()
	c.Run(30 * time.Second)
	return token
}

func TestAShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad(t *testing.T) {
	c := newCluster(t)
	c.attend()
	token := c.dieBeforeSendingAgain()
	equal(c, "that West has taken the tenant", c.do(west, put("acme", "b", "1", "")).GetError() == nil, false)
	c.bringBack(east)
	c.must(west, get("acme", "a", token))
	equal(c, "the items in the ledger", len(c.ledger(west)), 0)
}

func TestAShardThatIsBehindTakesOverOnceItsDisksAreAllThatIsLeft(t *testing.T) {
	c := newCluster(t)
	c.dieBeforeSendingAgain()
	equal(c, "that the status names the way out", c.waitsFor(west, pb.WaitTakeoverHeldBack), true)
	c.must(west, vouch("disks"))
	c.epochOfAWrite(west, "acme")
}

// West's processes restart on proved disks, so all that it lacks is what it never had.
func TestAShardThatOnlyLagsAfterARestartTakesOverByItself(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.must(east, put("acme", "a", "1", ""))
	c.Run(time.Second)
	c.crash(west)
	c.start(west)
	c.Run(3 * time.Second)
	c.kill(east)
	c.epochOfAWrite(west, "acme")
}
