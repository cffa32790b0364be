package olddisks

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
	. "tidewell.dev/homeport/test/stories"
)

// A shard's three machines come back on disks that were copied during a rejoin of long ago. The only word is a true
// confirm_down, which says nothing of these disks. The shard must wait for a vouch, or at least not go back to an old epoch.
func TestAnOrderToTakeOverDoesNotVouchForOldDisks(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Freeze(East)
	c.Must(West, ConfirmDown(East))
	c.Run(7 * time.Second)
	c.DropFrom(West, CarriesEntries)
	c.Thaw(East)
	c.Run(2 * time.Second)
	Equal(c, "that a replica has finished rejoining", slices.ContainsFunc(machines, func(n *Node) (finished bool) {
		for s := range n.Core.Replicas {
			finished = !s.ShardState().CatchingUp()
		}
		return finished
	}), false)
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.Synced())
	}
	c.Reunite()
	c.FailBack(tenant)
	c.MoveThereAndBack(tenant)
	write := Put(tenant, "b", "2", "")
	write.GetCommit().Both = true
	before := c.Must(East, write).GetCommit().GetEpoch()

	c.Kill(West)
	for i, n := range machines {
		n.Kill()
		c.StartNode(East, n, old[i])
	}
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	c.Run(30 * time.Second)
	if epoch := c.Do(East, Put(tenant, "c", "3", "")).GetCommit().GetEpoch(); epoch != 0 && epoch < before {
		t.Fatalf("the tenant was written under epoch %d, and then under %d; a read of the earlier write, which both regions had, gives %v",
			before, epoch, c.Do(East, Get(tenant, "b", "")).GetError().GetCode())
	}
	c.Must(East, Vouch("disks"))
	Equal(c, "that the epoch has risen, once the disks are all that is left", c.EpochOfAWrite(East, tenant) > before, true)
}

// East is back on old disks, and West dies for good while it re-seeds East. The operator does what the alarm says, and
// that word is true: these disks are all that is left.
func TestNoEpochFallsWhenAReseedOfOldDisksIsGivenUp(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	old := c.Disks(East)
	c.MoveThereAndBack("acme")
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.RestartWith(East, old)
	c.AwaitOwner("acme", West)
	c.Run(5 * time.Second) // so that West has raised its epochs for East's restart
	before := c.EpochOfAWrite(West, "acme")

	c.Kill(West)
	c.Eventually("East asks for the word", func() bool { return c.WaitsFor(East, pb.WaitTakeoverHeldBack) })
	c.VouchForDisks(East)
	if epoch := c.EpochOfAWrite(East, "acme"); epoch < before {
		t.Fatalf("acme was written under epoch %d, and then under %d", before, epoch)
	}
}

// The operator does as told, and every word is true.
func TestARegionThatLostPowerTakesOverFromADeadSurvivorOnTrueWords(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"witness": func(*core.Config) {}, "two sites": TwoSites} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, configure)
			c.Create("acme", East)
			c.Create("bolt", West)
			before := c.LoseTheSurvivorTooAfterAPowerLoss()
			refusedWith := func(words string) {
				c.Helper()
				refusal := c.Expect(pb.Code_CODE_CONFLICT, East, ConfirmDown(West)).GetError().Detail
				Equal(c, "that the refusal says "+words, strings.Contains(refusal, words), true)
				c.Run(2 * time.Second)
				c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "1", ""))
			}
			refusedWith("vouch for the disks")
			c.Must(East, Vouch("disks"))
			if c.Witness != nil {
				c.Witness.Pause() // or it would record the order
				refusedWith("witness_stopped")
				c.Witness.Kill()
			}
			c.Must(East, ConfirmWitnessStoppedToo(West))
			c.Eventually("the shards ask for their word", func() bool { return c.WaitsFor(East, pb.WaitTakeoverHeldBack) })
			c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "1", ""))
			c.Must(East, Vouch("disks"))
			after := c.DemandHigherEpochs(East, before)

			c.StartRegion(West)
			c.Converge()
			Equal(c, "that the epoch has not fallen", c.EpochOfAWrite(West, "acme") >= after["acme"], true)
			Equal(c, "the writes of West's in the ledger", len(c.Ledger(East)), 2)
		})
	}
}

func TestATakeoverThatFollowsAFalseVouchPassesTheDeadSurvivorsEpochs(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	before := c.LoseTheSurvivorTooAfterAPowerLoss()
	c.Must(East, Vouch("region"))
	c.Must(East, ConfirmDown(West))
	c.DemandHigherEpochs(East, before)
}

// East returns on old disks, and lists a possible loss. A tenant's epoch and seq must still name one write.
func TestNoTwoWritesAreAcknowledgedWithOneEpochAndSeq(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	old := c.Disks(East)
	first := c.Must(East, Put("acme", "a", "1", "")).GetCommit()
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	if second := c.Must(East, Put("acme", "b", "2", "")).GetCommit(); second.Epoch == first.Epoch && second.Seq == first.Seq {
		t.Fatalf("two writes were acknowledged with epoch %d and seq %d", first.Epoch, first.Seq)
	}
}

// West takes over on a false word, writes under a higher epoch, and loses its disks. The regions then meet.
func TestNoEpochFallsForGoodAfterATakeoverOnAFalseWordIsLost(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Cut()
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	highest := c.EpochOfAWrite(West, "acme")
	c.RestartWith(West, nil)
	c.Heal()
	c.Converge()
	if epoch := c.EpochOfAWrite(East, "acme"); epoch <= highest {
		t.Fatalf("acme was written under epoch %d, and with the regions at rest it is written under %d", highest, epoch)
	}
}

// A reader follows a log by its offsets. East loses its disks with ten writes that the reader had seen, and makes twenty more.
func TestALogsReaderMissesNoWriteInSilenceAfterDisksAreLost(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	for i := range 10 {
		c.Must(East, Put("acme", fmt.Sprint("lost", i), "1", ""))
	}
	c.Run(time.Second)
	seen := c.Must(East, ReadLog(0, "")).GetReadLog().End
	c.RestartWith(East, nil)
	c.Heal()
	c.Converge()
	c.FailBack("acme")
	for i := range 20 {
		c.Must(East, Put("acme", fmt.Sprint("new", i), "1", ""))
	}
	c.Converge()
	answer, writes := c.Do(East, ReadLog(seen, "")), 0
	for _, entry := range answer.GetReadLog().GetItems() {
		if entry.Kind == "write" {
			writes++
		}
	}
	if answer.GetError() == nil && writes != 20 {
		t.Fatalf("the reader is given %d of the 20 new writes, and no error", writes)
	}

	losses := c.Must(East, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}}).GetListLosses().Items
	ours := losses[slices.IndexFunc(losses, func(l *pb.Loss) bool { return l.Window.Log == pb.LogName(East, pb.ShardOf("acme", 2)) })]
	c.Must(East, &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: []string{ours.Id}}}})
	for _, region := range []pb.Region{East, West} {
		mark := c.Expect(pb.Code_CODE_LOST, region, ReadLog(seen, "")).GetError().Token
		Equal(c, "the offset that follows the refusal's mark", c.Must(region, ReadLog(seen, mark)).GetReadLog().Items[0].Offset, seen+1)
		again := c.Must(region, ReadLog(ours.Window.AfterOffset, "")).GetReadLog()
		Equal(c, "the writes from the start of the window", len(slices.DeleteFunc(again.Items, func(e *pb.LogEntry) bool { return e.Kind != "write" })), 20)
		c.Must(region, ReadLog(again.End, again.Mark))
	}
}

// An import creates a tenant above its old epoch, and the creation is stranded. An application then repeats the creation.
// The ledger takes that for the same tenant, and closes the item.
func TestARepeatOfAStrandedCreationPassesTheEpochThatItUsed(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		c.Part()
		tenant := "a"
		for ; ; tenant += "a" {
			imported := Creation(tenant, East)
			imported.GetCreateTenant().AfterEpoch = 1_000_001
			if c.Do(East, imported).GetError() == nil {
				break
			}
		}
		before := c.EpochOfAWrite(East, tenant)
		c.Crash(East)
		c.DeposeEast()
		c.Run(10 * time.Second)
		c.Heal()
		c.StartRegion(East)
		c.Converge()

		c.Create(tenant, East)
		c.ReplayAll(West)
		c.Converge()
		if epoch := c.EpochOfAWrite(East, tenant); epoch < before {
			t.Fatalf("the tenant was written under epoch %d, and is now at %d, with the ledger at %s", before, epoch, c.Outline())
		}
	})
}

// The directory stays up here, and only the three machines of one shard come back on old disks.
func TestNoTwoWritesHaveOneEpochAndSeqThoughOnlyTheirShardWentBack(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Cut()
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.Synced())
	}
	first := c.Must(East, Put(tenant, "a", "1", "")).GetCommit()
	for i, n := range machines {
		n.Kill()
		c.StartNode(East, n, old[i])
	}
	c.Heal()
	c.Converge()
	if second := c.Must(East, Put(tenant, "b", "2", "")).GetCommit(); second.Epoch == first.Epoch && second.Seq == first.Seq {
		t.Fatalf("two writes were acknowledged with epoch %d and seq %d", first.Epoch, first.Seq)
	}
}

// The disks that are left are older than the tenant itself, so the takeover has no epoch of it to raise.
func TestATenantThatOldDisksLackIsCreatedAgainAboveItsEpochs(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	putBack := c.CopyDisksOf(East, machines)
	c.Create(tenant, East)
	c.MoveThereAndBack(tenant)
	before := c.EpochOfAWrite(East, tenant)
	c.Kill(West)
	putBack()
	c.Eventually("East asks for the word", func() bool { return c.HasAlarm(East, "some shards do not take over") })
	c.Must(East, Vouch("disks"))
	c.Run(5 * time.Second)
	c.Must(East, Creation(tenant, East))
	if epoch := c.EpochOfAWrite(East, tenant); epoch < before {
		t.Fatalf("the tenant was written under epoch %d, and then under %d", before, epoch)
	}
}

// West is dead for good, and one of East's shards comes back on disks that have the takeover but lack a later write.
// A vouch for the region would be false.
func TestASurvivorsShardOnOldDisksGoesOnByTrueWords(t *testing.T) {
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
			c.Run(20 * time.Second)
			Equal(c, "that the status names the way out", c.HasAlarm(East, "Or run `homeport recover`"), true)

			c.Must(East, ConfirmDown(West))
			c.Eventually("the shard asks for its word", func() bool { return c.HasAlarm(East, "some shards do not take over") })
			c.Must(East, Vouch("disks"))
			after := c.EpochOfAWrite(East, tenant)
			Equal(c, "that the epoch has risen", after > lost.Epoch, true)
			c.Expect(pb.Code_CODE_LOST, East, Get(tenant, "lost", lost.Token))

			c.StartRegion(West)
			c.Converge()
			Equal(c, "that the epoch has not fallen", c.EpochOfAWrite(West, tenant) >= after, true)
			Equal(c, "the items in the ledger", len(c.Ledger(East)), 0)
		})
	}
}

// Every word is true, and West's directory never stopped. But one of its shards rebooted, and so adds a margin that East does not pass.
func TestALaterRivalPassesATakeoverOnVouchedDisks(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	tenant, machines := c.TenantApartFromTheDirectory(West)
	c.Create(tenant, East)
	c.Crash(East)
	for _, n := range machines {
		c.RestartNode(West, n)
	}
	c.Run(10 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.Eventually("West asks for the word", func() bool { return c.HasAlarm(West, "some shards do not take over") })
	c.Must(West, Vouch("disks"))
	earlier := c.EpochOfAWrite(West, tenant)

	c.Crash(West)
	c.StartRegion(East)
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	if later := c.EpochOfAWrite(East, tenant); later < earlier {
		t.Fatalf("the tenant was written under epoch %d, and then the later rival wrote it under %d", earlier, later)
	}
}

// East was never down, so it leaves out one term only.
func TestARivalThatWasOnlyCutOffPassesATakeoverOnVouchedDisks(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(West)
	c.Create(tenant, East)
	c.Isolate(East)
	for _, n := range machines {
		c.RestartNode(West, n)
	}
	c.Eventually("West asks for the word", func() bool { return c.HasAlarm(West, "some shards do not take over") })
	c.Must(West, Vouch("disks"))
	earlier := c.EpochOfAWrite(West, tenant)

	c.Crash(West)
	c.Witness.Kill()
	c.Run(10 * time.Second)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	if later := c.EpochOfAWrite(East, tenant); later < earlier {
		t.Fatalf("the tenant was written under epoch %d, and then the later rival wrote it under %d", earlier, later)
	}
}

// West's power loss raises every epoch. West then dies for good, and East's disks from before that are all that is left.
func TestNoEpochFallsThoughTheDisksThatAreLeftAreOlderThanAnEpochBump(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	old := c.Disks(East)
	c.RestartWith(West, c.Disks(West))
	c.Converge()
	before := c.EpochOfAWrite(East, "acme")
	c.Kill(West)
	c.RestartWith(East, old)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, c.Dated(ConfirmDown(West)))
	c.Eventually("the shards ask for their word", func() bool { return c.HasAlarm(East, "some shards do not take over") })
	c.Must(East, Vouch("disks"))
	if epoch := c.EpochOfAWrite(East, "acme"); epoch <= before {
		t.Fatalf("acme was written under epoch %d, and after the takeover under %d", before, epoch)
	}
}
