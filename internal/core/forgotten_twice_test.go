package core_test

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// forgetATakeoverTwice has East take over from a dead West. One shard then comes back, twice, on disks from before that.
// Each time the operator is asked for a word, and it is true.
func forgetATakeoverTwice(t *testing.T, failOverAgain bool) {
	c := newClusterOf(t, 6, twoSites)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, west)
	c.converge()
	copies := []func(){c.copyDisksOf(east, machines), c.copyDisksOf(east, machines)}
	c.kill(west)
	c.must(east, confirmDown(west))
	last := c.epochOfAWrite(east, tenant)
	for _, putBack := range copies {
		c.Run(5 * time.Second)
		putBack()
		c.eventually("the shard asks for its word", func() bool { return c.hasAlarm(east, "some shards do not take over") })
		if failOverAgain {
			c.must(east, confirmDown(west))
			c.Run(10 * time.Second)
		}
		c.must(east, vouch("disks"))
		if c.Run(20 * time.Second); !failOverAgain && c.hasAlarm(east, "may have done so in this term already") {
			c.expect(pb.Code_CODE_FENCED, east, put(tenant, "a", "1", ""))
			c.must(east, confirmDown(west))
			c.Run(10 * time.Second)
			c.must(east, vouch("disks"))
		}
		next := c.epochOfAWrite(east, tenant)
		if next <= last {
			t.Fatalf("the tenant was written under epoch %d, and without that write under %d", last, next)
		}
		last = next
	}
}

func TestARepeatedFailoverGivesANewTermToAShardThatForgotTheTakeover(t *testing.T) {
	forgetATakeoverTwice(t, true)
}

func TestNoEpochIsUsedAgainThoughAShardForgetsATakeoverTwice(t *testing.T) {
	forgetATakeoverTwice(t, false)
}

// takeOverTwiceFromTheSameDisks has West take over, lose that with its disks, and take over again on an order of
// another date.
func takeOverTwiceFromTheSameDisks(t *testing.T, date func(c *cluster) int64) (c *cluster, forgotten map[string]uint64) {
	c = twoSitesWithATenantEach(t)
	old := c.disks(west)
	c.kill(east)
	forgotten = c.takeOverOnADate(west, rightCalendar, nil)
	c.restartWith(west, old)
	c.Run(10 * time.Second)
	c.must(west, vouch("disks"))
	c.must(west, onDate(date(c), confirmDown(east)))
	c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
	return c, forgotten
}

func TestARegionPassesItsOwnForgottenTakeover(t *testing.T) {
	c, forgotten := takeOverTwiceFromTheSameDisks(t, func(c *cluster) int64 { return c.today().UnixMilli() })
	c.must(west, vouch("disks"))
	c.demandHigherEpochs(west, forgotten)

	c.start(east)
	c.converge()
	c.demandHigherEpochs(west, forgotten)
}

// Nothing that is left can show such a date to be wrong, so epochs may fall. The operator is told before any write,
// and for as long as the loss is open. The nodes' calendars are right, and must not stand in.
func TestARecoveryOnAWrongDateOrNoneSaysThatEpochsMayFall(t *testing.T) {
	t.Parallel()
	for says, date := range map[string]int64{
		"dated 2026-01-01 00:00:00Z; if that date": newYear(2026).UnixMilli(),
		"that had no date; if its disks were old":  0,
	} {
		t.Run(says, func(t *testing.T) {
			c, forgotten := takeOverTwiceFromTheSameDisks(t, func(c *cluster) int64 {
				for _, n := range c.nodes[west] {
					n.machine.WallError += c.today().Sub(n.machine.Wall())
				}
				return date
			})
			alarm := "west last recovered on a word " + says
			equal(c, "that the operator is told before any write", c.hasAlarm(west, alarm), true)
			c.expect(pb.Code_CODE_FENCED, west, put("acme", "a", "1", ""))
			c.must(west, vouch("disks"))
			recovered := c.demandHigherEpochs(west, nil)
			equal(c, "that a node's calendar stood in", recovered["acme"] > forgotten["acme"], false)

			c.start(east)
			c.converge()
			c.demandHigherEpochs(west, recovered)
			equal(c, "that the operator is still told", c.hasAlarm(west, alarm), true)
		})
	}
}

// East's disks are older than an epoch bump, and West is dead. The operator is told for as long as epochs may be lower, and afterwards.
func TestATakeoverFromBeforeAnEpochBumpSaysThatEpochsMayHaveFallen(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	old := c.disks(east)
	c.restartWith(west, c.disks(west))
	c.converge()
	before := c.epochOfAWrite(east, "acme")
	c.kill(west)
	c.restartWith(east, old)
	c.Run(10 * time.Second)
	c.must(east, vouch("disks"))
	c.must(east, confirmDown(west))
	c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(east, "some shards do not take over") })
	equal(c, "that the operator is told before any write", c.hasAlarm(east, "older than the last epoch bump"), true)
	c.must(east, vouch("disks"))
	c.epochOfAWrite(east, "acme")

	c.start(west)
	c.converge()
	equal(c, "that the epoch has risen, now that the regions have met", c.epochOfAWrite(east, "acme") > before, true)
	equal(c, "that the operator is still told", c.hasAlarm(east, "epochs may have fallen or been used again"), true)
}

// Both regions go back to disks from before three epoch bumps. There is no takeover, and the same bumps are counted again.
func TestTheAlarmOfALossSaysThatEpochsMayHaveBeenUsed(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	oldEast, oldWest := c.disks(east), c.disks(west)
	for range 3 {
		c.restartWith(west, c.disks(west))
		c.converge()
	}
	before := c.epochOfAWrite(east, "acme")
	c.kill(west)
	c.restartWith(east, oldEast)
	c.restartWith(west, oldWest)
	c.converge()
	told := c.hasAlarm(east, "epochs may have fallen or been used again")
	after := c.epochOfAWrite(east, "acme")
	equal(c, "that the epoch has risen, or the operator is told", after > before || told, true)
}
