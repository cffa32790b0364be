package copies

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// writeOnASuccessor has two voters acknowledge a write in a cut, one of them on a new machine, while the third is down. Both die.
// start starts all three together, and none on a disk that has the write. moveOther says what becomes of the second voter.
func writeOnASuccessor(t *testing.T, moveOther func(*Cluster, *Node) (start func())) (c *Cluster, start func(), first *pb.CommitResponse) {
	c = NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
	c.RebootWitnessOnItsDisk()
	c.Run(10 * time.Second)
	c.Create("acme", East)
	other, moved, third := c.Nodes[East][0], c.Nodes[East][1], c.Nodes[East][2]
	c.Cut()
	third.Crash()
	moveBack, startOther := c.MoveAway(East, moved), moveOther(c, other)
	for _, what := range []string{"disks", "region"} {
		c.Run(10 * time.Second)
		c.Eventually("the word is taken", func() bool { return c.DoAt(other, Vouch(what)).GetError() == nil })
	}
	c.Eventually("a write is acknowledged", func() bool {
		first = c.DoAt(other, Put("acme", "x", "1", "once")).GetCommit()
		return first != nil
	})

	other.Kill()
	moved.Kill()
	return c, func() {
		moveBack()
		startOther()
		c.StartNode(East, third, third.Disk)
	}, first
}

func writeOnTwoSuccessors(t *testing.T) (c *Cluster, start func(), first *pb.CommitResponse) {
	return writeOnASuccessor(t, func(c *Cluster, n *Node) func() { return c.MoveAway(East, n) })
}

func writeOnAFormerMachine(t *testing.T, moveOther func(*Cluster, *Node) (start func())) {
	c, start, first := writeOnASuccessor(t, moveOther)
	start()
	c.Run(20 * time.Second)
	c.Heal()
	if epoch := c.EpochOfAWrite(East, "acme"); epoch <= first.Epoch {
		t.Fatalf("epoch %d, seq %d was acknowledged, and then a write under epoch %d without it", first.Epoch, first.Seq, epoch)
	}
	c.Eventually("a possible loss is listed", func() bool { return len(c.Losses(West)) > 0 })
}

func TestAnEmptyDiskDoesNotSpeakForAFormerMachine(t *testing.T) {
	writeOnAFormerMachine(t, func(c *Cluster, n *Node) func() {
		return func() { c.StartNode(East, n, memfs.NewCrashable()) }
	})
}

func TestTwoFormerMachinesDoNotPassForCurrent(t *testing.T) {
	writeOnAFormerMachine(t, func(c *Cluster, n *Node) func() { return c.MoveAway(East, n) })
}

// The cut ends as the former machines start, so West could confirm them before a slow witness has answered.
func TestTwoFormerMachinesWaitForTheWitness(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == machine.Witness {
			return 900 * time.Millisecond
		}
		return usual(from, to)
	}
	c.Heal()
	start()
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > first.Epoch, true)
}

// They have gone on by the time that the witness answers. Once the loss is listed, it is not listed again at the next restart.
func TestTwoFormerMachinesThatHearTheWitnessLateListALoss(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.Witness && to.Site == machine.East }
	start()
	c.Run(20 * time.Second)
	history := c.Status(East).Shards[0].History
	c.Heal()
	c.Run(10 * time.Second)
	c.Converge()
	Equal(c, "that the shard has begun a history", c.Status(East).Shards[0].History != history, true)
	Equal(c, "that a possible loss is listed", len(c.Losses(West)) > 0, true)
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > first.Epoch, true)

	listed := len(c.Losses(East))
	c.Crash(East)
	c.StartRegion(East)
	c.Converge()
	Equal(c, "the losses", len(c.Losses(East)), listed)
}

// The two have told the witness of their return, and end before they have a quorum. They must be disputed again.
func TestTwoFormerMachinesThatRestartBeforeTheyListALossStillListIt(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != machine.Witness && to.Site != machine.Witness }
	start()
	c.Run(5 * time.Second)
	c.Crash(East)
	c.Heal()
	c.StartRegion(East)
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > first.Epoch, true)
	c.Eventually("a possible loss is listed", func() bool { return len(c.Losses(West)) > 0 })
}

// The vouch lets both nodes raise their disks' IDs. Each then meets the other anew, as if it had been started since the vouch.
func TestOneVouchEndsTheWaitOfMachinesThatTheWitnessHasDisputed(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	moved := c.Nodes[East][:2]
	toFormer := []func(){c.MoveAway(East, moved[0]), c.MoveAway(East, moved[1])}
	c.Run(20 * time.Second)
	c.Cut()
	for _, n := range c.Nodes[East] {
		n.Crash()
	}
	for _, start := range toFormer {
		start()
	}
	c.Run(6 * time.Second)
	c.Eventually("the shard has begun a history", func() bool { return c.WaitsFor(East, pb.WaitShardUnconfirmed) })
	vouches := 0
	for written := false; !written && vouches < 3; vouches++ {
		Equal(c, "the refusal of the word", c.DoAt(moved[0], Vouch("region")).GetError(), nil)
		c.Run(25 * time.Second)
		written = c.DoAt(moved[0], Put("acme", "x", "1", "")).GetCommit() != nil
	}
	Equal(c, "the number of vouches that East needed", vouches, 1)
}

// The later machines' folders are still proved, and lack what the former ones have acknowledged since.
func TestTwoMachinesThatWereLeftForFormerOnesDoNotPassForCurrent(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
	leaveLaterMachinesForFormerOnes(c, "acme", c.Nodes[East][:2], c.Nodes[East][2:])
}

// Each of the two also has a replica of a shard whose other voters are down, and which can therefore list no loss.
func TestTwoMachinesThatWereLeftForFormerOnesDoNotPassForCurrentThoughOtherShardsWereDown(t *testing.T) {
	c := NewClusterOf(t, 5, ManualFailover, func(c *core.Config) { c.Shards = 8 })
	moved, tenant := NodesHolding(c, East, replica.DirectoryGroup)[:2], "a"
	for !HasReplicaOf(moved[0], pb.ShardOf(tenant, 8)) || !HasReplicaOf(moved[1], pb.ShardOf(tenant, 8)) {
		if tenant += "a"; len(tenant) > 50 {
			c.Fatal("the two share no shard")
		}
	}
	leaveLaterMachinesForFormerOnes(c, tenant, moved, slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return slices.Contains(moved, n) }))
}

// leaveLaterMachinesForFormerOnes has two moved nodes write on their former machines while the others are down, and then return to the later ones.
func leaveLaterMachinesForFormerOnes(c *Cluster, tenant string, moved, others []*Node) {
	c.Create(tenant, East)
	var toFormer, toLater []func()
	for _, n := range moved {
		toFormer = append(toFormer, c.MoveAway(East, n))
	}
	c.Run(20 * time.Second)
	c.Cut()
	for _, n := range others {
		n.Crash()
	}
	for _, n := range moved {
		n.Crash()
		disk, memory := n.Synced(), n.Watermark
		toLater = append(toLater, func() {
			n.Watermark = memory
			c.StartNode(East, n, disk)
		})
	}
	for _, start := range toFormer {
		start()
	}
	var first *pb.CommitResponse
	c.Eventually("a write is acknowledged", func() bool {
		c.DoAt(moved[0], Vouch("region"))
		c.Run(5 * time.Second)
		first = c.DoAt(moved[0], Put(tenant, "x", "1", "once")).GetCommit()
		return first != nil
	})

	for _, n := range moved {
		n.Kill()
	}
	for _, start := range toLater {
		start()
	}
	for _, n := range others {
		c.StartNode(East, n, n.Disk)
	}
	c.Run(20 * time.Second)
	c.Heal()
	if epoch := c.EpochOfAWrite(East, tenant); epoch <= first.Epoch {
		c.Fatalf("epoch %d, seq %d was acknowledged, and then a write under epoch %d without it", first.Epoch, first.Seq, epoch)
	}
	c.Eventually("a possible loss is listed", func() bool { return len(c.Losses(West)) > 0 })
}

// Every process that heard the other machines has ended. All is as after a restart of East's three processes and of the witness.
func TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasRestarted(t *testing.T) {
	writeOnAFormerMachine(t, func(c *Cluster, n *Node) func() {
		moveBack := c.MoveAway(East, n)
		return func() {
			c.RebootWitnessOnItsDisk()
			c.Attend() // The new boot cannot tell that the successors have stopped.
			moveBack()
		}
	})
}

// With no file, the new boot cannot tell the former machines from the present ones.
func TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasLostItsFile(t *testing.T) {
	writeOnAFormerMachine(t, func(c *Cluster, n *Node) func() {
		moveBack := c.MoveAway(East, n)
		return func() {
			c.BootWitnessAgain()
			c.Attend()
			moveBack()
		}
	})
}

func TestTwoFormerMachinesListALossThoughTheWitnessHasLostItsFile(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	c.BootWitnessAgain()
	start()
	c.Run(20 * time.Second)
	c.Heal()
	c.EpochOfAWrite(East, "acme")
	c.Converge()
	Equal(c, "that a possible loss is listed", len(c.Losses(West)) > 0, true)
	c.Expect(pb.Code_CODE_LOST, East, Get("acme", "x", first.Token))
}

func TestARestartBesideADeadMachineNeedsNoOperator(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Nodes[East][0].Kill()
	c.Run(10 * time.Second)
	before := c.EpochOfAWrite(East, "acme")
	restarted := c.Nodes[East][1]
	restarted.Crash()
	c.Run(time.Second)
	c.StartNode(East, restarted, restarted.Disk)
	c.Run(10 * time.Second)
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), before)
	Equal(c, "the losses", len(c.Losses(East)), 0)
	Equal(c, "the takeovers", len(c.Takeovers(West)), 0)
}

// Each node stops as soon as the last is ready. The link is cut, so a possible loss would stop the writes.
func TestRestartsInTurnOnReadinessCostNothing(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	before := c.EpochOfAWrite(East, "acme")
	c.Cut()
	reboot, restart := (*Node).Kill, (*Node).Crash
	for _, round := range [][]func(*Node){{reboot, reboot, reboot}, {restart, reboot, restart}, {reboot, restart, reboot}} {
		for i, n := range c.Nodes[East] {
			round[i](n)
			c.Run(time.Duration(2*i) * time.Second)
			c.StartNode(East, n, n.Disk)
			Equal(c, "that it is ready", c.RunUntil(time.Minute, n.Core.Ready), true)
		}
	}
	Equal(c, "the epoch in the cut", c.EpochOfAWrite(East, "acme"), before)
	c.Reunite()
	Equal(c, "the epoch afterwards", c.EpochOfAWrite(East, "acme"), before)
	Equal(c, "the losses", len(c.Losses(East)), 0)
}

// restartApart stops two of East's processes, on machines that stay up, and starts them 5 s apart.
func restartApart(c *Cluster, restarted []*Node) {
	for _, n := range restarted {
		n.Crash()
	}
	for _, n := range restarted {
		c.StartNode(East, n, n.Disk)
		c.Run(5 * time.Second)
	}
}

// No machine stops, but the first process that returns cannot know that the second will.
func TestProcessesThatRestartSecondsApartInACutNeedNoOperator(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	restartApart(c, c.Nodes[East][:2])
	c.EpochOfAWrite(East, "acme")
	Equal(c, "the losses", len(c.Losses(East)), 0)
}

func TestProcessesThatRestartSecondsApartWithTheLinkUpListNoLoss(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	restartApart(c, c.Nodes[East][:2])
	c.EpochOfAWrite(East, "acme")
	Equal(c, "the losses", len(c.Losses(East)), 0)
}

func TestProcessesThatRestartSecondsApartBetweenTwoSitesListNoLoss(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	restartApart(c, c.Nodes[East][:2])
	c.EpochOfAWrite(East, "acme")
	Equal(c, "the losses", len(c.Losses(East)), 0)
}

// The second process returns in the end, so nothing need be suspected.
func TestAFailoverThatIsNotCarriedOutEndsNoWaitForAMachine(t *testing.T) {
	for name, order := range map[string]*pb.FailoverRequest{"a dry run": {From: West, DryRun: true}, "a refusal": {From: East}} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", East)
			c.Cut()
			first, second := c.Nodes[East][0], c.Nodes[East][1]
			first.Crash()
			second.Crash()
			c.StartNode(East, first, first.Disk)
			c.Run(5 * time.Second)
			c.DoAt(c.Nodes[East][2], &pb.Request{Body: &pb.Request_Failover{Failover: order}})
			c.Run(5 * time.Second)
			c.StartNode(East, second, second.Disk)
			c.EpochOfAWrite(East, "acme")
			Equal(c, "the losses", len(c.Losses(East)), 0)
		})
	}
}

// The directory has a leader, and records the word before the shard has acted on it.
func TestOneVouchEndsTheWaitOfAShardForADeadMachine(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint("the replica that stays up: ", i), func(t *testing.T) {
			c := NewClusterOf(t, 6, ManualFailover)
			seats := NodesHolding(c, East, replica.DirectoryGroup)
			tenant := TenantApartFrom(c, East, seats)
			c.Create(tenant, East)
			c.Cut()
			holders := NodesHolding(c, East, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))
			dead, restarted := holders[(i+1)%3], holders[(i+2)%3]
			dead.Kill()
			restarted.Crash()
			c.StartNode(East, restarted, restarted.Disk)
			c.Run(10 * time.Second)
			Equal(c, "the refusal of the word", c.DoAt(seats[0], Vouch("region")).GetError(), nil)
			c.Eventually("east writes", func() bool { return c.DoAt(seats[0], Put(tenant, "x", "1", "")).GetCommit() != nil })
		})
	}
}

func TestARestartBesideADeadMachineInACutNeedsNoOperator(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	c.Nodes[East][0].Kill()
	restartApart(c, c.Nodes[East][1:2])
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), 1)
	Equal(c, "the losses", len(c.Losses(East)), 0)
}

// With no witness, nothing can tell the directory whether it has had a successor.
func TestTheWaitForADeadMachineInACutEnds(t *testing.T) {
	word := func(c *Cluster, what string) {
		Equal(c, "the refusal of the word", c.DoAt(c.Nodes[East][2], Vouch(what)).GetError(), nil)
	}
	for name, end := range map[string]func(*Cluster){
		"on a recovery after the cut": func(c *Cluster) {
			c.Heal()
			c.Recover()
		},
		"on a word for the region": func(c *Cluster) { word(c, "region") },
		"on a word for the disks, and then the region": func(c *Cluster) {
			word(c, "disks")
			c.Run(5 * time.Second)
			word(c, "region")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			c.Cut()
			c.Nodes[East][0].Kill()
			restarted := c.Nodes[East][1]
			restarted.Crash()
			c.StartNode(East, restarted, restarted.Disk)
			c.Run(time.Minute)
			status := c.DoAt(restarted, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
			if alarms := strings.Join(status.GetAlarms(), "\n"); !strings.Contains(alarms, pb.WaitVotersMissing) {
				t.Fatalf("the status names no word: %s", alarms)
			}
			end(c)
			c.EpochOfAWrite(East, "acme")
			c.Eventually("a possible loss is listed", func() bool { return len(c.Losses(East)) > 0 })
		})
	}
}

func TestProcessesOfASurvivorThatRestartSecondsApartNeedNoOperator(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"beside the directory": 3, "apart from the directory": 6} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, nodes)
			tenant, machines := "acme", c.Nodes[East]
			if nodes > 3 {
				tenant, machines = c.TenantApartFromTheDirectory(East)
			}
			c.Create(tenant, East)
			c.Kill(West)
			c.Eventually("East has taken over", func() bool { return len(c.Takeovers(East)) > 0 })
			c.Run(10 * time.Second)
			restartApart(c, machines[:2])
			c.EpochOfAWrite(East, tenant)
			Equal(c, "the losses", len(c.Losses(East)), 0)
		})
	}
}
