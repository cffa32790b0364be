package core_test

import (
	"strconv"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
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
		if c.Run(20 * time.Second); !failOverAgain && c.hasAlarm(east, "repeat `homeport failover`") {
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

// West takes over, loses that with its disks, and takes over again. Only the dates of the orders can put the second above the first,
// so the operator must be told. Once East is back, an epoch bump passes both.
func TestARegionPassesItsOwnForgottenTakeoverOrSaysThatItMayNot(t *testing.T) {
	t.Parallel()
	for _, year := range []int{2030, 2029} {
		t.Run(strconv.Itoa(year), func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			old := c.disks(west)
			c.kill(east)
			forgotten := c.takeOverOnADate(west, newYear(2030), nil)
			c.restartWith(west, old)
			c.Run(10 * time.Second)
			c.must(west, vouch("disks"))
			order := confirmDown(east)
			order.GetFailover().UnixMs = newYear(year).Add(c.Now()).UnixMilli()
			c.must(west, order)
			c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
			c.must(west, vouch("disks"))
			if year == 2030 {
				c.demandHigherEpochs(west, forgotten)
			}
			equal(c, "that the alarm covers it", c.hasAlarm(west, "an earlier takeover by either region"), true)

			c.start(east)
			c.converge()
			c.demandHigherEpochs(west, forgotten)
		})
	}
}

// forgetADatedTakeover has West take over in 2030, lose that with its disks, and take over again on an order of another date. Its own calendars say 2031.
func forgetADatedTakeover(t *testing.T, year int) {
	c := twoSitesWithATenantEach(t)
	old := c.disks(west)
	c.kill(east)
	forgotten := c.takeOverOnADate(west, newYear(2030), nil)
	c.restartWith(west, old)
	c.Run(10 * time.Second)
	for _, n := range c.nodes[west] {
		n.machine.WallError += newYear(2031).Sub(n.machine.Wall())
	}
	c.must(west, vouch("disks"))
	order := confirmDown(east)
	order.GetFailover().UnixMs = newYear(year).UnixMilli()
	c.must(west, order)
	c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
	c.must(west, vouch("disks"))
	if epoch := c.epochOfAWrite(west, "acme"); epoch <= forgotten["acme"] {
		t.Fatalf("acme was written under epoch %d, and after the takeover under %d", forgotten["acme"], epoch)
	}
}

func TestAnImpossibleDateGivesWayToTheNodesCalendar(t *testing.T) {
	t.Parallel()
	for _, year := range []int{2000, 2106} {
		t.Run(strconv.Itoa(year), func(t *testing.T) { forgetADatedTakeover(t, year) })
	}
}

func TestARegionPassesItsOwnForgottenTakeoverThoughTheOrdersDateIsEarlier(t *testing.T) {
	knownissue.Expect(t, 33, "and after the takeover under")
	forgetADatedTakeover(t, 2029)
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
