package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// moveThereAndBack raises the epoch of a tenant of East's by six.
func (c *cluster) moveThereAndBack(tenant string) {
	for range 3 {
		c.must(east, move(west, tenant))
		c.awaitOwner(tenant, west)
		c.converge()
		c.must(west, move(east, tenant))
		c.awaitOwner(tenant, east)
		c.converge()
	}
}

// A shard's three machines come back on disks that were copied during a rejoin of long ago. The only word is a true
// confirm_down, which says nothing of these disks. The shard must wait for a vouch, or at least not go back to an old epoch.
func TestAnOrderToTakeOverDoesNotVouchForOldDisks(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.freeze(east)
	c.must(west, confirmDown(east))
	c.Run(7 * time.Second)
	c.dropFrom(west, carriesEntries)
	c.thaw(east)
	c.Run(2 * time.Second)
	equal(c, "that a replica has finished rejoining", slices.ContainsFunc(machines, func(n *node) (finished bool) {
		for s := range n.core.Replicas {
			finished = !s.ShardState().CatchingUp()
		}
		return finished
	}), false)
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.synced())
	}
	c.reunite()
	c.failBack(tenant)
	c.moveThereAndBack(tenant)
	write := put(tenant, "b", "2", "")
	write.GetCommit().Both = true
	before := c.must(east, write).GetCommit().GetEpoch()

	c.kill(west)
	for i, n := range machines {
		n.kill()
		c.startNode(east, n, old[i])
	}
	c.Run(10 * time.Second)
	c.must(east, confirmDown(west))
	c.Run(30 * time.Second)
	if epoch := c.do(east, put(tenant, "c", "3", "")).GetCommit().GetEpoch(); epoch != 0 && epoch < before {
		t.Fatalf("the tenant was written under epoch %d, and then under %d; a read of the earlier write, which both regions had, gives %v",
			before, epoch, c.do(east, get(tenant, "b", "")).GetError().GetCode())
	}
	c.must(east, vouch("disks"))
	equal(c, "that the epoch has risen, once the disks are all that is left", c.epochOfAWrite(east, tenant) > before, true)
}

// East is back on old disks, and West dies for good while it re-seeds East. The operator does what the alarm says, and
// that word is true: these disks are all that is left.
func TestNoEpochFallsWhenAReseedOfOldDisksIsGivenUp(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	old := c.disks(east)
	c.moveThereAndBack("acme")
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.restartWith(east, old)
	c.awaitOwner("acme", west)
	c.Run(5 * time.Second) // so that West has raised its epochs for East's restart
	before := c.epochOfAWrite(west, "acme")

	c.kill(west)
	c.eventually("East asks for the word", func() bool { return c.waitsFor(east, pb.WaitTakeoverHeldBack) })
	c.vouchForDisks(east)
	if epoch := c.epochOfAWrite(east, "acme"); epoch < before {
		t.Fatalf("acme was written under epoch %d, and then under %d", before, epoch)
	}
}

// loseTheSurvivorTooAfterAPowerLoss has West take over from East, write and die. East is then back, and cannot be confirmed.
func (c *cluster) loseTheSurvivorTooAfterAPowerLoss() (epochs map[string]uint64) {
	c.kill(east)
	if c.witness == nil {
		c.must(west, confirmDown(east))
	}
	c.awaitOwner("acme", west)
	epochs = c.demandHigherEpochs(west, nil)
	c.kill(west)
	c.start(east)
	c.Run(10 * time.Second)
	return epochs
}

// The operator does as told, and every word is true.
func TestARegionThatLostPowerTakesOverFromADeadSurvivorOnTrueWords(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": func(*core.Config) {}, "two sites": twoSites} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, configure)
			c.create("acme", east)
			c.create("bolt", west)
			before := c.loseTheSurvivorTooAfterAPowerLoss()
			refusedWith := func(words string) {
				c.Helper()
				refusal := c.expect(pb.Code_CODE_CONFLICT, east, confirmDown(west)).GetError().Detail
				equal(c, "that the refusal says "+words, strings.Contains(refusal, words), true)
				c.Run(2 * time.Second)
				c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "1", ""))
			}
			refusedWith("vouch for the disks")
			c.must(east, vouch("disks"))
			if c.witness != nil {
				c.witness.Pause() // or it would record the order
				refusedWith("witness_stopped")
				c.witness.Kill()
			}
			c.must(east, confirmWitnessStoppedToo(west))
			c.eventually("the shards ask for their word", func() bool { return c.waitsFor(east, pb.WaitTakeoverHeldBack) })
			c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "1", ""))
			c.must(east, vouch("disks"))
			after := c.demandHigherEpochs(east, before)

			c.start(west)
			c.converge()
			equal(c, "that the epoch has not fallen", c.epochOfAWrite(west, "acme") >= after["acme"], true)
			equal(c, "the writes of West's in the ledger", len(c.ledger(east)), 2)
		})
	}
}

func TestATakeoverThatFollowsAFalseVouchPassesTheDeadSurvivorsEpochs(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	before := c.loseTheSurvivorTooAfterAPowerLoss()
	c.must(east, vouch("region"))
	c.must(east, confirmDown(west))
	c.demandHigherEpochs(east, before)
}

// East returns on old disks, and lists a possible loss. A tenant's epoch and seq must still name one write.
func TestNoTwoWritesAreAcknowledgedWithOneEpochAndSeq(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	old := c.disks(east)
	first := c.must(east, put("acme", "a", "1", "")).GetCommit()
	c.restartWith(east, old)
	c.heal()
	c.converge()
	if second := c.must(east, put("acme", "b", "2", "")).GetCommit(); second.Epoch == first.Epoch && second.Seq == first.Seq {
		t.Fatalf("two writes were acknowledged with epoch %d and seq %d", first.Epoch, first.Seq)
	}
}

// West takes over on a false word, writes under a higher epoch, and loses its disks. The regions then meet.
func TestNoEpochFallsForGoodAfterATakeoverOnAFalseWordIsLost(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.cut()
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	highest := c.epochOfAWrite(west, "acme")
	c.restartWith(west, nil)
	c.heal()
	c.converge()
	if epoch := c.epochOfAWrite(east, "acme"); epoch <= highest {
		t.Fatalf("acme was written under epoch %d, and with the regions at rest it is written under %d", highest, epoch)
	}
}

// A reader follows a log by its offsets. East loses its disks with ten writes that the reader had seen, and makes twenty more.
func TestALogsReaderMissesNoWriteInSilenceAfterDisksAreLost(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.cut()
	for i := range 10 {
		c.must(east, put("acme", fmt.Sprint("lost", i), "1", ""))
	}
	c.Run(time.Second)
	seen := c.must(east, readLog(0, "")).GetReadLog().End
	c.restartWith(east, nil)
	c.heal()
	c.converge()
	c.failBack("acme")
	for i := range 20 {
		c.must(east, put("acme", fmt.Sprint("new", i), "1", ""))
	}
	c.converge()
	answer, writes := c.do(east, readLog(seen, "")), 0
	for _, entry := range answer.GetReadLog().GetItems() {
		if entry.Kind == "write" {
			writes++
		}
	}
	if answer.GetError() == nil && writes != 20 {
		t.Fatalf("the reader is given %d of the 20 new writes, and no error", writes)
	}

	losses := c.must(east, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}}).GetListLosses().Items
	ours := losses[slices.IndexFunc(losses, func(l *pb.Loss) bool { return l.Window.Log == pb.LogName(east, pb.ShardOf("acme", 2)) })]
	c.must(east, &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: []string{ours.Id}}}})
	for _, region := range []pb.Region{east, west} {
		mark := c.expect(pb.Code_CODE_LOST, region, readLog(seen, "")).GetError().Token
		equal(c, "the offset that follows the refusal's mark", c.must(region, readLog(seen, mark)).GetReadLog().Items[0].Offset, seen+1)
		again := c.must(region, readLog(ours.Window.AfterOffset, "")).GetReadLog()
		equal(c, "the writes from the start of the window", len(slices.DeleteFunc(again.Items, func(e *pb.LogEntry) bool { return e.Kind != "write" })), 20)
		c.must(region, readLog(again.End, again.Mark))
	}
}

// An import creates a tenant above its old epoch, and the creation is stranded. An application then repeats the creation.
// The ledger takes that for the same tenant, and closes the item.
func TestARepeatOfAStrandedCreationPassesTheEpochThatItUsed(t *testing.T) {
	c := newCluster(t)
	c.cut()
	tenant := "a"
	for ; ; tenant += "a" {
		imported := creation(tenant, east)
		imported.GetCreateTenant().AfterEpoch = 1_000_001
		if c.do(east, imported).GetError() == nil {
			break
		}
	}
	before := c.epochOfAWrite(east, tenant)
	c.crash(east)
	c.Run(10 * time.Second)
	c.heal()
	c.start(east)
	c.converge()

	c.create(tenant, east)
	c.replayAll(west)
	c.converge()
	if epoch := c.epochOfAWrite(east, tenant); epoch < before {
		t.Fatalf("the tenant was written under epoch %d, and is now at %d, with the ledger at %s", before, epoch, c.outline())
	}
}

// The directory stays up here, and only the three machines of one shard come back on old disks.
func TestNoTwoWritesHaveOneEpochAndSeqThoughOnlyTheirShardWentBack(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.cut()
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.synced())
	}
	first := c.must(east, put(tenant, "a", "1", "")).GetCommit()
	for i, n := range machines {
		n.kill()
		c.startNode(east, n, old[i])
	}
	c.heal()
	c.converge()
	if second := c.must(east, put(tenant, "b", "2", "")).GetCommit(); second.Epoch == first.Epoch && second.Seq == first.Seq {
		t.Fatalf("two writes were acknowledged with epoch %d and seq %d", first.Epoch, first.Seq)
	}
}

// copyDisksOf returns a function that puts those machines back on their disks as they are now.
func (c *cluster) copyDisksOf(region pb.Region, machines []*node) (putBack func()) {
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.synced())
	}
	return func() {
		for i, n := range machines {
			n.kill()
			c.startNode(region, n, old[i])
		}
	}
}

// The disks that are left are older than the tenant itself, so the takeover has no epoch of it to raise.
func TestATenantThatOldDisksLackIsCreatedAgainAboveItsEpochs(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	putBack := c.copyDisksOf(east, machines)
	c.create(tenant, east)
	c.moveThereAndBack(tenant)
	before := c.epochOfAWrite(east, tenant)
	c.kill(west)
	putBack()
	c.eventually("East asks for the word", func() bool { return c.hasAlarm(east, "some shards do not take over") })
	c.must(east, vouch("disks"))
	c.Run(5 * time.Second)
	c.must(east, creation(tenant, east))
	if epoch := c.epochOfAWrite(east, tenant); epoch < before {
		t.Fatalf("the tenant was written under epoch %d, and then under %d", before, epoch)
	}
}

// West is dead for good, and one of East's shards comes back on disks that have the takeover but lack a later write.
// A vouch for the region would be false.
func TestASurvivorsShardOnOldDisksGoesOnByTrueWords(t *testing.T) {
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
			c.Run(20 * time.Second)
			equal(c, "that the status names the way out", c.hasAlarm(east, "Or run `homeport recover`"), true)

			c.must(east, confirmDown(west))
			c.eventually("the shard asks for its word", func() bool { return c.hasAlarm(east, "some shards do not take over") })
			c.must(east, vouch("disks"))
			after := c.epochOfAWrite(east, tenant)
			equal(c, "that the epoch has risen", after > lost.Epoch, true)
			c.expect(pb.Code_CODE_LOST, east, get(tenant, "lost", lost.Token))

			c.start(west)
			c.converge()
			equal(c, "that the epoch has not fallen", c.epochOfAWrite(west, tenant) >= after, true)
			equal(c, "the items in the ledger", len(c.ledger(east)), 0)
		})
	}
}

// Every word is true, and West's directory never stopped. But one of its shards rebooted, and so adds a margin that East does not pass.
func TestALaterRivalPassesATakeoverOnVouchedDisks(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	tenant, machines := c.tenantApartFromTheDirectory(west)
	c.create(tenant, east)
	c.crash(east)
	for _, n := range machines {
		c.restartNode(west, n)
	}
	c.Run(10 * time.Second)
	c.must(west, confirmDown(east))
	c.eventually("West asks for the word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
	c.must(west, vouch("disks"))
	earlier := c.epochOfAWrite(west, tenant)

	c.crash(west)
	c.start(east)
	c.Run(10 * time.Second)
	c.must(east, confirmDown(west))
	if later := c.epochOfAWrite(east, tenant); later < earlier {
		t.Fatalf("the tenant was written under epoch %d, and then the later rival wrote it under %d", earlier, later)
	}
}

// East was never down, so it leaves out one term only.
func TestARivalThatWasOnlyCutOffPassesATakeoverOnVouchedDisks(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(west)
	c.create(tenant, east)
	c.isolate(east)
	for _, n := range machines {
		c.restartNode(west, n)
	}
	c.eventually("West asks for the word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
	c.must(west, vouch("disks"))
	earlier := c.epochOfAWrite(west, tenant)

	c.crash(west)
	c.witness.Kill()
	c.Run(10 * time.Second)
	c.must(east, confirmWitnessStoppedToo(west))
	if later := c.epochOfAWrite(east, tenant); later < earlier {
		t.Fatalf("the tenant was written under epoch %d, and then the later rival wrote it under %d", earlier, later)
	}
}

// West's power loss raises every epoch. West then dies for good, and East's disks from before that are all that is left.
func TestNoEpochFallsThoughTheDisksThatAreLeftAreOlderThanAnEpochBump(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	old := c.disks(east)
	c.restartWith(west, c.disks(west))
	c.converge()
	before := c.epochOfAWrite(east, "acme")
	c.kill(west)
	c.restartWith(east, old)
	c.Run(10 * time.Second)
	c.must(east, vouch("disks"))
	c.must(east, c.dated(confirmDown(west)))
	c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(east, "some shards do not take over") })
	c.must(east, vouch("disks"))
	if epoch := c.epochOfAWrite(east, "acme"); epoch <= before {
		t.Fatalf("acme was written under epoch %d, and after the takeover under %d", before, epoch)
	}
}
