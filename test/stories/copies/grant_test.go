package copies

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// twinShard is East's shard, running twice under the same names and addresses. The two sets never reach each other.
type twinShard struct {
	ShardApart
	originals, copies []*Node
	// originalsReach and copiesReach are the other nodes that each set reaches.
	originalsReach, copiesReach []*Node
}

// newTwinShard starts the copies out of everybody's reach, and cuts the originals off from West, so that no re-seed
// need follow. The originals have rebooted since, and so are on the later disks.
func newTwinShard(t *testing.T, configure ...func(*core.Config)) *twinShard {
	c := &twinShard{ShardApart: NewShardApart(t, configure...)}
	c.UseRightCalendar()
	c.originals, c.originalsReach = c.Machines[East], c.Seats()
	c.copies = c.ReplaceAtTheSameAddressesOn((*Node).Synced, c.originals, &c.originalsReach)
	runsOn := func(nodes []*Node, m *sim.Machine) bool {
		return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Machine == m })
	}
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(route(from, to), func(m *sim.Machine) bool {
			return runsOn(c.copies, from) != runsOn(c.copies, m) && !runsOn(c.copiesReach, from) && !runsOn(c.copiesReach, m)
		})
	}
	for _, n := range c.originals {
		c.Run(5 * time.Second)
		c.Vacate(n.Peer)
		c.RestartNode(East, n)
	}
	c.Run(10 * time.Second)
	return c
}

func (c *twinShard) others() []*Node { return slices.Concat(c.Seats(), c.Nodes[West]) }

// rebootCopies puts them on later disks than the originals, so that the directory prefers them.
func (c *twinShard) rebootCopies() {
	for _, n := range c.copies {
		c.Vacate(n.Peer)
	}
	c.PowerCycle(c.copies)
	c.Run(5 * time.Second)
}

// demandHandOver writes through both sets. The copies must come to write, above all the originals' epochs and after all their writes.
func (c *twinShard) demandHandOver() {
	c.Helper()
	var originalsEpoch, copiesEpoch uint64
	late := 0
	for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(50 * time.Millisecond) {
		c.originals[0].Core.Submit("test", []*pb.Request{Put(c.TenantName, "x", "1", "")}, func(r *pb.Response) {
			originalsEpoch = max(originalsEpoch, r.GetCommit().GetEpoch())
			if r.GetCommit() != nil && copiesEpoch != 0 {
				late++
			}
		})
		c.copies[0].Core.Submit("test", []*pb.Request{Put(c.TenantName, "y", "1", "")}, func(r *pb.Response) {
			if copiesEpoch == 0 {
				copiesEpoch = r.GetCommit().GetEpoch()
			}
		})
	}
	if originalsEpoch == 0 || copiesEpoch <= originalsEpoch {
		c.Fatalf("the originals wrote under epoch %d, and the copies then under %d", originalsEpoch, copiesEpoch)
	}
	Equal(c.Cluster, "the writes that the originals acknowledged after the copies' first", late, 0)
}

func TestANewHistoryWaitsOutItsPredecessorsGrant(t *testing.T) {
	for _, leaderDies := range []bool{false, true} {
		t.Run(fmt.Sprint("the directory's leader dies meanwhile: ", leaderDies), func(t *testing.T) {
			WithSeeds(t, 3, func(t *testing.T) {
				c := newTwinShard(t)
				c.rebootCopies()
				c.copiesReach = c.others()
				if leaderDies {
					c.After(700*time.Millisecond, c.DirectoryLeader().Kill)
				}
				c.demandHandOver()
			})
		})
	}
}

// The bump is proposed after the copies opened, but the originals still hold the grant, and write under it.
func TestANewHistoryPassesAnEpochBumpThatItsPredecessorUsed(t *testing.T) {
	c := newTwinShard(t)
	c.rebootCopies()
	before := c.DoAt(c.originals[0], Put(c.TenantName, "x", "1", "")).GetCommit().GetEpoch()
	c.WantEpochBump()
	c.Eventually("the originals write under the bump", func() bool {
		return c.DoAt(c.originals[0], Put(c.TenantName, "x", "1", "")).GetCommit().GetEpoch() > before
	})
	c.copiesReach = c.others()
	c.demandHandOver()
}

// Any node may pass the new count on to the originals.
func TestAHistoryThatIsBeingWaitedOutUsesNoNewEpochBump(t *testing.T) {
	c := newTwinShard(t)
	c.rebootCopies()
	c.copiesReach = c.others()
	c.After(time.Second, c.WantEpochBump)
	c.After(2*time.Second, func() {
		standing := c.DirectoryLeader().Core.Vitals().Standing
		term := &leasepb.FailoverTerm{Term: standing.Term, EpochBumps: standing.EpochBumps}
		c.AskForShare(c.ShardLeader(), &leasepb.ShareAsk{FailoverTerm: term})
	})
	c.demandHandOver()
}

// The copies were open when the word was given, but the originals wrote after it.
func TestAWordDoesNotCoverAHistoryThatWasNotYetThePresentOne(t *testing.T) {
	c := newTwinShard(t, ManualFailover)
	c.rebootCopies()
	c.Cut()
	c.Must(East, Vouch("region"))
	last := c.DoAt(c.originals[0], Put(c.TenantName, "x", "1", "")).GetCommit()
	Equal(c.Cluster, "that the originals wrote", last != nil, true)
	c.originalsReach, c.copiesReach = nil, c.others()
	c.Run(20 * time.Second)
	Equal(c.Cluster, "the copies' write", c.DoAt(c.copies[0], Put(c.TenantName, "y", "1", "")).GetCommit(), nil)

	c.Heal()
	Equal(c.Cluster, "that the epoch has risen", c.EpochOfAWrite(East, c.TenantName) > last.Epoch, true)
}

// Only the originals reach West. If they acknowledged its entry, a takeover by the copies would strand that.
func TestARetiredHistoryDoesNotStandForItsRegionInAWriteToBoth(t *testing.T) {
	c := newTwinShard(t)
	c.originalsReach = c.others()
	c.Converge()
	c.Must(East, Move(West, c.TenantName))
	c.AwaitOwner(c.TenantName, West)
	c.rebootCopies()
	c.originalsReach, c.copiesReach = c.Nodes[West], c.Seats()
	c.Run(10 * time.Second)
	both := Put(c.TenantName, "x", "1", "key")
	both.GetCommit().Both = true
	Equal(c.Cluster, "that both regions are said to have it", c.Do(West, both).GetCommit() != nil, false)

	c.copiesReach = c.others()
	c.Eventually("both regions have it", func() bool { return c.Do(West, both).GetCommit() != nil })
}

// The shard loses power twice. The claim of the history between arrives in a cut, where a further history would wait for an operator.
func TestAClaimThatWasHeldUpRetiresNoLaterHistory(t *testing.T) {
	c := NewShardApart(t, ManualFailover)
	var late []byte
	var held bool
	isNew := func(claim *leasepb.Claim) bool { return claim.Kind == leasepb.Claim_NEW }
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, message []byte) {
		var e leasepb.Envelope
		held = topic == machine.TopicLease && e.UnmarshalVT(message) == nil &&
			slices.ContainsFunc(e.GetShareAsk().GetGrants().GetClaims(), isNew)
		if held {
			late = bytes.Clone(message)
		}
	}
	c.Blocked = func(machine.Peer, machine.Peer) bool { return held }
	c.PowerCycle(c.Machines[East])
	c.Run(10 * time.Second)
	sender := c.ShardLeader()
	c.PowerCycle(Without(c.Machines[East], []*Node{sender}))
	c.Sent = nil
	held = false
	c.Converge()

	c.Cut()
	sender.Machine.Send(c.DirectoryLeader().Peer, machine.TopicLease, late)
	c.Run(20 * time.Second)
	c.Must(East, Put(c.TenantName, "x", "1", ""))
}

// The copies write in a cut, on a word. Then the directory goes back to disks that know only the originals, whose processes restart.
func TestAShardThatRestartedUnderADirectoryWithAnOldPageListsALoss(t *testing.T) {
	c := NewShardApart(t, ManualFailover)
	seats := c.Seats()
	var old []*memfs.FS
	for _, n := range seats {
		old = append(old, n.Synced())
	}
	c.Cut()
	var moveBack []func()
	for _, n := range c.Machines[East] {
		moveBack = append(moveBack, c.MoveAway(East, n))
	}
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	forgotten := c.EpochOfAWrite(East, c.TenantName)

	c.Kill(East)
	for i, n := range seats {
		c.StartNode(East, n, old[i])
		moveBack[i]()
	}
	c.Heal()
	Equal(c.Cluster, "that the epoch has risen", c.EpochOfAWrite(East, c.TenantName) > forgotten, true)
	ofShard := func(l *pb.Loss) bool { return l.Window.Log == pb.LogName(East, c.Shard) }
	Equal(c.Cluster, "that the shard lists a possible loss", slices.ContainsFunc(c.Losses(East), ofShard), true)
}

// No disk is restored, so the standing word is true. But it says nothing of what ran on other machines.
func TestAStandingWordDoesNotCoverTheMachinesOfARetiredHistory(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover, func(config *core.Config) { config.VouchAfter = time.Minute })
	tenant, former, seats := outliveSuccessors(c, 3)
	c.Nodes[East] = slices.Concat(seats, former)
	c.Sever()
	for _, n := range former {
		n.Kill()
	}
	c.Run(10 * time.Second)
	for _, n := range former {
		c.StartNode(East, n, n.Disk)
	}
	demandNothingOf(c, tenant, former, 30*time.Second)

	c.Heal()
	c.Converge()
	c.Must(East, Put(tenant, "y", "1", ""))
	Equal(c, "the successors' write", string(c.Must(East, Get(tenant, "x", "")).GetGet().GetValue()), `"new"`)
}

func TestAGrantOutlastsTheDeathOfTheDirectorysLeader(t *testing.T) {
	c := NewShardApart(t)
	c.DirectoryLeader().Kill()
	c.DemandEveryWrite(10 * time.Second)
}

func TestAGrantReachesANodeThatIsCutOffFromTheDirectorysLeader(t *testing.T) {
	c := NewShardApart(t)
	pair := []*Node{c.DirectoryLeader(), c.ShardLeader()}
	c.Blocked = func(from, to machine.Peer) bool { return from != to && IsAt(pair, from) && IsAt(pair, to) }
	c.DemandEveryWrite(10 * time.Second)
}
