package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// highestGenerationInUse returns the highest for which any shard has raised its epochs.
func highestGenerationInUse(c *Cluster) (highest uint64) {
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			if n.Machine.Dead() || n.Core == nil {
				continue
			}
			for s := range n.Core.Replicas {
				highest = max(highest, s.ShardState().Outbox.EpochBumps)
			}
		}
	}
	return highest
}

// After a recovery, a shard loses power again and again, as soon as the last epoch bump is in use.
func TestEpochBumpsDoNotOutrunTheCalendar(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Freeze(West)
	c.Stall(East)
	c.Run(3 * time.Second)
	c.Must(East, c.Dated(ConfirmDown(West)))
	c.EpochOfAWrite(East, tenant)
	c.Thaw(West)
	c.Converge()

	used, usedAt := highestGenerationInUse(c), time.Duration(0)
	for range 12 {
		c.CopyDisksOf(East, machines)()
		raised := c.RunUntil(time.Minute, func() bool { return highestGenerationInUse(c) > used })
		Equal(c, "that there was an epoch bump", raised, true)
		Equal(c, "the generation", highestGenerationInUse(c), used+1)
		used++
		if reached := generation.OfDate(c.Today().UnixMilli()); used > reached {
			t.Fatalf("generation %d is in use %v after the last, and the calendar has reached %d",
				used, c.Now()-usedAt, reached)
		}
		usedAt = c.Now()
	}
	c.EpochOfAWrite(East, tenant)
	c.Converge()
}

// Recoveries by a calendar that has stopped leave out a hundred terms each. The margin of the next takeover that is
// no recovery would come near the next generation.
func TestAShardThatIsOutOfEpochsWaitsForANewGeneration(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*Cluster){
		"by a recovery":    func(c *Cluster) { c.Recover() },
		"by an epoch bump": func(c *Cluster) { c.Thaw(West) },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", East)
			c.Create("bolt", West)
			c.StoppedDate = c.Today()
			c.Witness.Kill()
			c.Freeze(West)
			var epochs map[string]uint64
			for range 20 {
				c.Stall(East)
				c.Run(3 * time.Second)
				c.Must(East, ConfirmWitnessStoppedToo(West))
				c.Run(10 * time.Second)
				epochs = c.DemandHigherEpochs(East, epochs)
				next := generation.Epochs(highestGenerationInUse(c) + 1)
				Equal(c, "that the epoch is still in its generation", epochs["acme"] < next, true)
			}
			c.Thaw(West)
			c.Converge()
			epochs = c.DemandHigherEpochs(East, nil)
			c.Freeze(West)
			c.Must(East, ConfirmWitnessStoppedToo(West))
			c.Eventually("the shards wait", func() bool { return c.WaitsFor(East, pb.WaitShardUnconfirmed) })
			c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "1", ""))
			end(c)
			c.DemandHigherEpochs(East, epochs)
		})
	}
}

func TestARecoverySaysThatAnEarlierDateWasAhead(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Freeze(West)
	ahead := c.TakeOverOnADate(East, NewYear(2040), nil)
	Equal(c, "that the first is said to be behind", c.HasAlarm(East, "already past that date"), false)
	c.TakeOverOnADate(East, RightCalendar, ahead)
	Equal(c, "that the second is", c.HasAlarm(East, "already past that date"), true)
}

// Nothing that is left says how many epoch bumps there were.
func TestARecoveryPassesAnyNumberOfForgottenEpochBumps(t *testing.T) {
	t.Parallel()
	for name, returning := range map[string][]pb.Region{"by a takeover": {East}, "of both regions": {East, West}} {
		t.Run(name, func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			old := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
			for range 3 {
				c.RestartWith(West, c.Disks(West))
				c.Recover()
			}
			forgotten := c.DemandHigherEpochs(East, nil)
			c.Kill(East)
			c.Kill(West)
			for _, region := range returning {
				c.RestartWith(region, old[region])
			}
			c.Recover()
			c.DemandHigherEpochs(East, forgotten)
			Equal(c, "that the status gives the date", c.HasAlarm(East, "last recovered on a word dated 2027-01-01"), true)
		})
	}
}

// A right date passes these bumps by itself. With a wrong one, the shards' memory must.
func TestAWrongDateDoesNoHarmWhileTheShardsRemember(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*Cluster, int){
		"quick shards": ForgetBumpsThatShardsRemember,
		"slow shards":  func(c *Cluster, bumps int) { ForgetBumpsThatSlowShardsRemember(c, bumps, 30*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, TwoSites)
			c.StoppedDate = NewYear(2025)
			story(c, 12)
		})
	}
}

// Only East's lost disks knew of its recovery. Neither West nor the witness may pass for one who remembers.
func TestNobodyGoesOnBelowARecoveryThatWasForgotten(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*Cluster) }{
		"West was frozen": {
			func(c *Cluster) { c.Freeze(West); c.Witness.Kill() },
			func(c *Cluster) { c.Thaw(West); c.RebootWitnessOnItsDisk() },
		},
		"its processes had ended": {
			func(c *Cluster) { c.Crash(West); c.Witness.Kill() },
			func(c *Cluster) { c.StartRegion(West); c.RebootWitnessOnItsDisk() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Create("bolt", West)
			old := c.Disks(East)
			fault.begin(c)
			c.RestartWith(East, c.Disks(East))
			c.Recover()
			forgotten := c.DemandHigherEpochs(East, nil)
			dated := generation.Epochs(generation.OfDate(RightCalendar.UnixMilli()))
			Equal(c, "that it was a recovery", forgotten["acme"] > dated, true)

			c.RestartWith(East, old)
			fault.end(c)
			for range 30 {
				epoch := c.Do(West, Put("bolt", "a", "1", "")).GetCommit().GetEpoch()
				if epoch != 0 && epoch <= forgotten["bolt"] {
					t.Fatalf("bolt was written under epoch %d, and then under %d", forgotten["bolt"], epoch)
				}
				c.Run(time.Second)
			}
			c.Recover()
			c.DemandHigherEpochs(East, forgotten)
		})
	}
}
