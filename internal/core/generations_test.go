package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// highestGenerationInUse returns the highest for which any shard has raised its epochs.
func (c *cluster) highestGenerationInUse() (highest uint64) {
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			if n.machine.Dead() || n.core == nil {
				continue
			}
			for s := range n.core.Replicas {
				highest = max(highest, s.ShardState().Outbox.EpochBumps)
			}
		}
	}
	return highest
}

// After a recovery, a shard loses power again and again, as soon as the last epoch bump is in use.
func TestEpochBumpsDoNotOutrunTheCalendar(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.freeze(west)
	c.stall(east)
	c.Run(3 * time.Second)
	c.must(east, c.dated(confirmDown(west)))
	c.epochOfAWrite(east, tenant)
	c.thaw(west)
	c.converge()

	used, usedAt := c.highestGenerationInUse(), time.Duration(0)
	for range 12 {
		c.copyDisksOf(east, machines)()
		raised := c.RunUntil(time.Minute, func() bool { return c.highestGenerationInUse() > used })
		equal(c, "that there was an epoch bump", raised, true)
		equal(c, "the generation", c.highestGenerationInUse(), used+1)
		used++
		if reached := generation.OfDate(c.today().UnixMilli()); used > reached {
			t.Fatalf("generation %d is in use %v after the last, and the calendar has reached %d",
				used, c.Now()-usedAt, reached)
		}
		usedAt = c.Now()
	}
	c.epochOfAWrite(east, tenant)
	c.converge()
}

// Orders with no date leave out a hundred terms each, until their margins would come near the next generation.
func TestAShardThatIsOutOfEpochsWaitsForANewGeneration(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*cluster){
		"by a recovery":    func(c *cluster) { c.recover() },
		"by an epoch bump": func(c *cluster) { c.thaw(west) },
	} {
		t.Run(name, func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			c.freeze(west)
			epochs := c.takeOverOnADate(east, rightCalendar, nil)
			next := epochs["acme"] + generation.Step
			for !c.waitsFor(east, pb.WaitShardUnconfirmed) {
				epochs = c.demandHigherEpochs(east, nil)
				equal(c, "that the epoch is still in its generation", epochs["acme"] < next, true)
				c.stall(east)
				c.Run(3 * time.Second)
				c.must(east, confirmDown(west))
				c.Run(10 * time.Second)
			}
			c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "1", ""))
			end(c)
			c.demandHigherEpochs(east, epochs)
		})
	}
}

func TestARecoverySaysThatAnEarlierDateWasAhead(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.freeze(west)
	ahead := c.takeOverOnADate(east, newYear(2040), nil)
	equal(c, "that the first is said to be behind", c.hasAlarm(east, "already past that date"), false)
	c.takeOverOnADate(east, rightCalendar, ahead)
	equal(c, "that the second is", c.hasAlarm(east, "already past that date"), true)
}

// Nothing that is left says how many epoch bumps there were.
func TestARecoveryPassesAnyNumberOfForgottenEpochBumps(t *testing.T) {
	t.Parallel()
	for name, returning := range map[string][]pb.Region{"by a takeover": {east}, "of both regions": {east, west}} {
		t.Run(name, func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			old := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
			for range 3 {
				c.restartWith(west, c.disks(west))
				c.recover()
			}
			forgotten := c.demandHigherEpochs(east, nil)
			c.kill(east)
			c.kill(west)
			for _, region := range returning {
				c.restartWith(region, old[region])
			}
			c.recover()
			c.demandHigherEpochs(east, forgotten)
			equal(c, "that the status gives the date", c.hasAlarm(east, "last recovered on a word dated 2027-01-01"), true)
		})
	}
}

// A right date passes these bumps by itself. With a wrong one, the shards' memory must.
func TestAWrongDateDoesNoHarmWhileTheShardsRemember(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*cluster, int){
		"quick shards": forgetBumpsThatShardsRemember,
		"slow shards":  func(c *cluster, bumps int) { forgetBumpsThatSlowShardsRemember(c, bumps, 30*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, twoSites)
			c.stoppedDate = newYear(2025)
			story(c, 12)
		})
	}
}

// Only East's lost disks knew of its recovery. Neither West nor the witness may pass for one who remembers.
func TestNobodyGoesOnBelowARecoveryThatWasForgotten(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*cluster) }{
		"West was frozen": {
			func(c *cluster) { c.freeze(west); c.witness.Kill() },
			func(c *cluster) { c.thaw(west); c.rebootWitnessOnItsDisk() },
		},
		"its processes had ended": {
			func(c *cluster) { c.crash(west); c.witness.Kill() },
			func(c *cluster) { c.start(west); c.rebootWitnessOnItsDisk() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.create("bolt", west)
			old := c.disks(east)
			fault.begin(c)
			c.restartWith(east, c.disks(east))
			c.recover()
			forgotten := c.demandHigherEpochs(east, nil)
			dated := generation.Epochs(generation.OfDate(rightCalendar.UnixMilli()))
			equal(c, "that it was a recovery", forgotten["acme"] > dated, true)

			c.restartWith(east, old)
			fault.end(c)
			for range 30 {
				epoch := c.do(west, put("bolt", "a", "1", "")).GetCommit().GetEpoch()
				if epoch != 0 && epoch <= forgotten["bolt"] {
					t.Fatalf("bolt was written under epoch %d, and then under %d", forgotten["bolt"], epoch)
				}
				c.Run(time.Second)
			}
			c.recover()
			c.demandHigherEpochs(east, forgotten)
		})
	}
}
