package core_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// moveAway starts a node on a copy of its disk on another machine, and returns a function that starts it on its former one.
func (c *cluster) moveAway(region pb.Region, n *node) (moveBack func()) {
	n.crash()
	disk, memory := n.synced(), n.watermark
	c.restartNode(region, n)
	return func() {
		n.watermark = memory
		c.startNode(region, n, disk)
	}
}

// rebootWitnessOnItsDisk cuts the witness's power, and starts it with a folder, as it is shipped.
func (c *cluster) rebootWitnessOnItsDisk() {
	c.witness.Kill()
	c.witnessDisk = cmp.Or(c.witnessDisk, memfs.NewCrashable()).CrashClone(memfs.Crash{})
	c.witness = c.Start("witness", c.witness.Self().Peer, 0)
	_, err := witness.Open(c.witness, c.witnessDisk, "witness")
	equal(c, "the witness's error", err, nil)
}

// writeOnASuccessor has two voters acknowledge a write in a cut, one of them on a new machine, while the third is down. Both die.
// start starts all three together, and none on a disk that has the write. moveOther says what becomes of the second voter.
func writeOnASuccessor(t *testing.T, moveOther func(*cluster, *node) (start func())) (c *cluster, start func(), first *pb.CommitResponse) {
	c = newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.rebootWitnessOnItsDisk()
	c.Run(10 * time.Second)
	c.create("acme", east)
	other, moved, third := c.nodes[east][0], c.nodes[east][1], c.nodes[east][2]
	c.cut()
	third.crash()
	moveBack, startOther := c.moveAway(east, moved), moveOther(c, other)
	for _, what := range []string{"disks", "region"} {
		c.Run(10 * time.Second)
		c.eventually("the word is taken", func() bool { return c.doAt(other, vouch(what)).GetError() == nil })
	}
	c.eventually("a write is acknowledged", func() bool {
		first = c.doAt(other, put("acme", "x", "1", "once")).GetCommit()
		return first != nil
	})

	other.kill()
	moved.kill()
	return c, func() {
		moveBack()
		startOther()
		c.startNode(east, third, third.disk)
	}, first
}

func writeOnTwoSuccessors(t *testing.T) (c *cluster, start func(), first *pb.CommitResponse) {
	return writeOnASuccessor(t, func(c *cluster, n *node) func() { return c.moveAway(east, n) })
}

func writeOnAFormerMachine(t *testing.T, moveOther func(*cluster, *node) (start func())) {
	c, start, first := writeOnASuccessor(t, moveOther)
	start()
	c.Run(20 * time.Second)
	c.heal()
	if epoch := c.epochOfAWrite(east, "acme"); epoch <= first.Epoch {
		t.Fatalf("epoch %d, seq %d was acknowledged, and then a write under epoch %d without it", first.Epoch, first.Seq, epoch)
	}
	c.eventually("a possible loss is listed", func() bool { return len(c.losses(west)) > 0 })
}

func TestAnEmptyDiskDoesNotSpeakForAFormerMachine(t *testing.T) {
	writeOnAFormerMachine(t, func(c *cluster, n *node) func() {
		return func() { c.startNode(east, n, memfs.NewCrashable()) }
	})
}

func TestTwoFormerMachinesDoNotPassForCurrent(t *testing.T) {
	writeOnAFormerMachine(t, func(c *cluster, n *node) func() { return c.moveAway(east, n) })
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
	c.heal()
	start()
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > first.Epoch, true)
}

// They have gone on by the time that the witness answers. Once the loss is listed, it is not listed again at the next restart.
func TestTwoFormerMachinesThatHearTheWitnessLateListALoss(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.Witness && to.Site == machine.East }
	start()
	c.Run(20 * time.Second)
	history := c.status(east).Shards[0].History
	c.heal()
	c.Run(10 * time.Second)
	c.converge()
	equal(c, "that the shard has begun a history", c.status(east).Shards[0].History != history, true)
	equal(c, "that a possible loss is listed", len(c.losses(west)) > 0, true)
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > first.Epoch, true)

	listed := len(c.losses(east))
	c.crash(east)
	c.start(east)
	c.converge()
	equal(c, "the losses", len(c.losses(east)), listed)
}

// The two have told the witness of their return, and end before they have a quorum. They must be disputed again.
func TestTwoFormerMachinesThatRestartBeforeTheyListALossStillListIt(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != machine.Witness && to.Site != machine.Witness }
	start()
	c.Run(5 * time.Second)
	c.crash(east)
	c.heal()
	c.start(east)
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > first.Epoch, true)
	c.eventually("a possible loss is listed", func() bool { return len(c.losses(west)) > 0 })
}

// The vouch lets both nodes raise their disks' IDs. Each then meets the other anew, as if it had been started since the vouch.
func TestOneVouchEndsTheWaitOfMachinesThatTheWitnessHasDisputed(t *testing.T) {
	c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	moved := c.nodes[east][:2]
	toFormer := []func(){c.moveAway(east, moved[0]), c.moveAway(east, moved[1])}
	c.Run(20 * time.Second)
	c.cut()
	for _, n := range c.nodes[east] {
		n.crash()
	}
	for _, start := range toFormer {
		start()
	}
	c.Run(6 * time.Second)
	vouches := 0
	for written := false; !written && vouches < 3; vouches++ {
		equal(c, "the refusal of the word", c.doAt(moved[0], vouch("region")).GetError(), nil)
		c.Run(25 * time.Second)
		written = c.doAt(moved[0], put("acme", "x", "1", "")).GetCommit() != nil
	}
	equal(c, "the number of vouches that East needed", vouches, 1)
}

// The later machines' folders are still proved, and lack what the former ones have acknowledged since.
func TestTwoMachinesThatWereLeftForFormerOnesDoNotPassForCurrent(t *testing.T) {
	c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.leaveLaterMachinesForFormerOnes("acme", c.nodes[east][:2], c.nodes[east][2:])
}

// Each of the two also has a replica of a shard whose other voters are down, and which can therefore list no loss.
func TestTwoMachinesThatWereLeftForFormerOnesDoNotPassForCurrentThoughOtherShardsWereDown(t *testing.T) {
	c := newClusterOf(t, 5, manualFailover, func(c *core.Config) { c.Shards = 8 })
	moved, tenant := nodesHolding(c, east, replica.DirectoryGroup)[:2], "a"
	for !hasReplicaOf(moved[0], pb.ShardOf(tenant, 8)) || !hasReplicaOf(moved[1], pb.ShardOf(tenant, 8)) {
		if tenant += "a"; len(tenant) > 50 {
			c.Fatal("the two share no shard")
		}
	}
	c.leaveLaterMachinesForFormerOnes(tenant, moved, slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return slices.Contains(moved, n) }))
}

// leaveLaterMachinesForFormerOnes has two moved nodes write on their former machines while the others are down, and then return to the later ones.
func (c *cluster) leaveLaterMachinesForFormerOnes(tenant string, moved, others []*node) {
	c.create(tenant, east)
	var toFormer, toLater []func()
	for _, n := range moved {
		toFormer = append(toFormer, c.moveAway(east, n))
	}
	c.Run(20 * time.Second)
	c.cut()
	for _, n := range others {
		n.crash()
	}
	for _, n := range moved {
		n.crash()
		disk, memory := n.synced(), n.watermark
		toLater = append(toLater, func() {
			n.watermark = memory
			c.startNode(east, n, disk)
		})
	}
	for _, start := range toFormer {
		start()
	}
	var first *pb.CommitResponse
	c.eventually("a write is acknowledged", func() bool {
		c.doAt(moved[0], vouch("region"))
		c.Run(5 * time.Second)
		first = c.doAt(moved[0], put(tenant, "x", "1", "once")).GetCommit()
		return first != nil
	})

	for _, n := range moved {
		n.kill()
	}
	for _, start := range toLater {
		start()
	}
	for _, n := range others {
		c.startNode(east, n, n.disk)
	}
	c.Run(20 * time.Second)
	c.heal()
	if epoch := c.epochOfAWrite(east, tenant); epoch <= first.Epoch {
		c.Fatalf("epoch %d, seq %d was acknowledged, and then a write under epoch %d without it", first.Epoch, first.Seq, epoch)
	}
	c.eventually("a possible loss is listed", func() bool { return len(c.losses(west)) > 0 })
}

// Every process that heard the other machines has ended. All is as after a restart of East's three processes and of the witness.
func TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasRestarted(t *testing.T) {
	writeOnAFormerMachine(t, func(c *cluster, n *node) func() {
		moveBack := c.moveAway(east, n)
		return func() {
			c.rebootWitnessOnItsDisk()
			c.attend() // The new boot cannot tell that the successors have stopped.
			moveBack()
		}
	})
}

// With no file, the new boot cannot tell the former machines from the present ones.
func TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasLostItsFile(t *testing.T) {
	knownissue.Expect(t, 3, "without it")
	writeOnAFormerMachine(t, func(c *cluster, n *node) func() {
		moveBack := c.moveAway(east, n)
		return func() {
			c.bootWitnessAgain()
			c.attend()
			moveBack()
		}
	})
}

func TestTwoFormerMachinesListALossThoughTheWitnessHasLostItsFile(t *testing.T) {
	c, start, first := writeOnTwoSuccessors(t)
	c.bootWitnessAgain()
	start()
	c.Run(20 * time.Second)
	c.heal()
	c.epochOfAWrite(east, "acme")
	c.converge()
	equal(c, "that a possible loss is listed", len(c.losses(west)) > 0, true)
	c.expect(pb.Code_CODE_LOST, east, get("acme", "x", first.Token))
}

func TestARestartBesideADeadMachineNeedsNoOperator(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.nodes[east][0].kill()
	c.Run(10 * time.Second)
	before := c.epochOfAWrite(east, "acme")
	restarted := c.nodes[east][1]
	restarted.crash()
	c.Run(time.Second)
	c.startNode(east, restarted, restarted.disk)
	c.Run(10 * time.Second)
	equal(c, "the epoch", c.epochOfAWrite(east, "acme"), before)
	equal(c, "the losses", len(c.losses(east)), 0)
	equal(c, "the takeovers", len(c.takeovers(west)), 0)
}

// Each node stops as soon as the last is ready. The link is cut, so a possible loss would stop the writes.
func TestRestartsInTurnOnReadinessCostNothing(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	before := c.epochOfAWrite(east, "acme")
	c.cut()
	reboot, restart := (*node).kill, (*node).crash
	for _, round := range [][]func(*node){{reboot, reboot, reboot}, {restart, reboot, restart}, {reboot, restart, reboot}} {
		for i, n := range c.nodes[east] {
			round[i](n)
			c.Run(time.Duration(2*i) * time.Second)
			c.startNode(east, n, n.disk)
			equal(c, "that it is ready", c.RunUntil(time.Minute, n.core.Ready), true)
		}
	}
	equal(c, "the epoch in the cut", c.epochOfAWrite(east, "acme"), before)
	c.reunite()
	equal(c, "the epoch afterwards", c.epochOfAWrite(east, "acme"), before)
	equal(c, "the losses", len(c.losses(east)), 0)
}

// restartApart stops two of East's processes, on machines that stay up, and starts them 5 s apart.
func (c *cluster) restartApart(restarted []*node) {
	for _, n := range restarted {
		n.crash()
	}
	for _, n := range restarted {
		c.startNode(east, n, n.disk)
		c.Run(5 * time.Second)
	}
}

// No machine stops, but the first process that returns cannot know that the second will.
func TestProcessesThatRestartSecondsApartInACutNeedNoOperator(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.cut()
	c.restartApart(c.nodes[east][:2])
	c.epochOfAWrite(east, "acme")
	equal(c, "the losses", len(c.losses(east)), 0)
}

func TestProcessesThatRestartSecondsApartWithTheLinkUpListNoLoss(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.restartApart(c.nodes[east][:2])
	c.epochOfAWrite(east, "acme")
	equal(c, "the losses", len(c.losses(east)), 0)
}

// The second process returns in the end, so nothing need be suspected.
func TestAFailoverThatIsNotCarriedOutEndsNoWaitForAMachine(t *testing.T) {
	for name, order := range map[string]*pb.FailoverRequest{"a dry run": {From: west, DryRun: true}, "a refusal": {From: east}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.create("acme", east)
			c.cut()
			first, second := c.nodes[east][0], c.nodes[east][1]
			first.crash()
			second.crash()
			c.startNode(east, first, first.disk)
			c.Run(5 * time.Second)
			c.doAt(c.nodes[east][2], &pb.Request{Body: &pb.Request_Failover{Failover: order}})
			c.Run(5 * time.Second)
			c.startNode(east, second, second.disk)
			c.epochOfAWrite(east, "acme")
			equal(c, "the losses", len(c.losses(east)), 0)
		})
	}
}

// The directory has a leader, and records the word before the shard has acted on it.
func TestOneVouchEndsTheWaitOfAShardForADeadMachine(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint("the replica that stays up: ", i), func(t *testing.T) {
			c := newClusterOf(t, 6, manualFailover)
			seats := nodesHolding(c, east, replica.DirectoryGroup)
			tenant := tenantApartFrom(c, east, seats)
			c.create(tenant, east)
			c.cut()
			holders := nodesHolding(c, east, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))
			dead, restarted := holders[(i+1)%3], holders[(i+2)%3]
			dead.kill()
			restarted.crash()
			c.startNode(east, restarted, restarted.disk)
			c.Run(10 * time.Second)
			equal(c, "the refusal of the word", c.doAt(seats[0], vouch("region")).GetError(), nil)
			c.eventually("east writes", func() bool { return c.doAt(seats[0], put(tenant, "x", "1", "")).GetCommit() != nil })
		})
	}
}

func TestARestartBesideADeadMachineInACutNeedsNoOperator(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	c.nodes[east][0].kill()
	c.restartApart(c.nodes[east][1:2])
	equal(c, "the epoch", c.epochOfAWrite(east, "acme"), 1)
	equal(c, "the losses", len(c.losses(east)), 0)
}

// With no witness, nothing can tell the directory whether it has had a successor.
func TestTheWaitForADeadMachineInACutEnds(t *testing.T) {
	word := func(c *cluster, what string) {
		equal(c, "the refusal of the word", c.doAt(c.nodes[east][2], vouch(what)).GetError(), nil)
	}
	for name, end := range map[string]func(*cluster){
		"on a recovery after the cut": func(c *cluster) {
			c.heal()
			c.recover()
		},
		"on a word for the region": func(c *cluster) { word(c, "region") },
		"on a word for the disks, and then the region": func(c *cluster) {
			word(c, "disks")
			c.Run(5 * time.Second)
			word(c, "region")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			c.cut()
			c.nodes[east][0].kill()
			restarted := c.nodes[east][1]
			restarted.crash()
			c.startNode(east, restarted, restarted.disk)
			c.Run(time.Minute)
			status := c.doAt(restarted, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
			if alarms := strings.Join(status.GetAlarms(), "\n"); !strings.Contains(alarms, pb.WaitVotersMissing) {
				t.Fatalf("the status names no word: %s", alarms)
			}
			end(c)
			c.epochOfAWrite(east, "acme")
			c.eventually("a possible loss is listed", func() bool { return len(c.losses(east)) > 0 })
		})
	}
}

func TestProcessesOfASurvivorThatRestartSecondsApartNeedNoOperator(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"beside the directory": 3, "apart from the directory": 6} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, nodes)
			tenant, machines := "acme", c.nodes[east]
			if nodes > 3 {
				tenant, machines = c.tenantApartFromTheDirectory(east)
			}
			c.create(tenant, east)
			c.kill(west)
			c.eventually("East has taken over", func() bool { return len(c.takeovers(east)) > 0 })
			c.Run(10 * time.Second)
			c.restartApart(machines[:2])
			c.epochOfAWrite(east, tenant)
			equal(c, "the losses", len(c.losses(east)), 0)
		})
	}
}
