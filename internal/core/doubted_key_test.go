package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func hourlyJob() *pb.Request { return put("acme", "a", "1", "hourly-job") }

// useAKeyAgainWhileWestIsDown has West receive a key without acknowledging it. So East lets it expire by its age, and it is used again.
func useAKeyAgainWhileWestIsDown(t *testing.T) *cluster {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	c.cut()
	c.must(east, hourlyJob())
	c.must(east, put("acme", "a", "2", ""))
	c.dropFrom(west, carriesEntries)
	c.eventually("West has the writes", func() bool { return c.tenant(west, "acme").GetSeq() == 2 })
	c.cut()
	c.kill(west)
	c.Run(80 * time.Minute)
	equal(c, "the seq of the second use", c.must(east, hourlyJob()).GetCommit().Seq, 3)
	return c
}

func (c *cluster) takeOverAfterBeingDown(region pb.Region) {
	c.kill(region.Other())
	c.witness.Kill()
	c.start(region)
	c.Run(30 * time.Second)
	c.must(region, vouch("disks"))
	c.Run(10 * time.Second)
	c.must(region, confirmWitnessStoppedToo(region.Other()))
	c.Run(20 * time.Second)
	c.must(region, vouch("disks"))
	c.awaitOwner("acme", region)
}

// To West the key is seconds old. Had West been down for a minute, the same request would be a repeat, and must write nothing.
func TestASurvivorThatWasDownRefusesAKeyUntilItCanJudgeIt(t *testing.T) {
	t.Parallel()
	for name, settle := range map[string]func(*cluster){
		"East rejoins":   func(c *cluster) { c.bringBack(east) },
		"an hour passes": func(c *cluster) { c.Run(62 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := useAKeyAgainWhileWestIsDown(t)
			c.takeOverAfterBeingDown(west)
			c.expect(pb.Code_CODE_UNAVAILABLE, west, hourlyJob())
			equal(c, "whether the status says so", c.hasAlarm(west, "may have used their idempotency keys again"), true)
			fresh := put("acme", "b", "1", "fresh")
			equal(c, "the repeat of a new write", c.must(west, fresh).GetCommit().Token, c.must(west, fresh).GetCommit().Token)
			settle(c)
			equal(c, "whether the status still says so", c.hasAlarm(west, "may have used their idempotency keys again"), false)
			retry := c.must(west, hourlyJob()).GetCommit()
			equal(c, "the record", string(c.must(west, get("acme", "a", retry.Token)).GetGet().Value), "1")
		})
	}
}

func TestARegionThatWasDownLeavesAKeyThatItCannotJudgeToTheOwner(t *testing.T) {
	c := useAKeyAgainWhileWestIsDown(t)
	c.start(west)
	c.Run(30 * time.Second)
	c.must(west, vouch("region"))
	c.Run(10 * time.Second)
	c.expect(pb.Code_CODE_OWNER_UNREACHABLE, west, hourlyJob())
	c.heal()
	c.converge()
	equal(c, "the seq of the repeat after the cut", c.must(west, hourlyJob()).GetCommit().Seq, 3)
}

// An ordered takeover allows for a rival, so every key that may be an hour old is in doubt. Changes of leader must not make a younger one so.
func TestARepeatWithinTheHourIsAnsweredAcrossRestartsOfMachinesAndAnOrderedTakeover(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	c.create("bolt", west)
	writes := map[pb.Region]*pb.Request{east: hourlyJob(), west: put("bolt", "a", "1", "hourly-job")}
	tokens := map[pb.Region]string{east: c.must(east, writes[east]).GetCommit().Token, west: c.must(west, writes[west]).GetCommit().Token}
	c.converge()
	for _, n := range c.nodes[west] {
		c.Run(17 * time.Minute)
		n.kill()
		c.Run(time.Minute)
		c.startNode(west, n, n.disk)
	}
	c.Run(3 * time.Minute)
	c.witness.Kill()
	c.kill(east)
	c.Run(10 * time.Second)
	c.must(west, confirmWitnessStoppedToo(east))
	c.awaitOwner("acme", west)
	for _, region := range []pb.Region{east, west} {
		equal(c, "the answer to a repeat", c.must(west, writes[region]).GetCommit().Token, tokens[region])
	}
}

// loseTheSecondUseOfAKey has East use a key again in a cut, and come back on disks from between the two uses.
func loseTheSecondUseOfAKey(t *testing.T, meanwhile func(*cluster)) *cluster {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.attend()
	c.create("acme", east)
	c.cut()
	c.must(east, hourlyJob())
	c.must(east, put("acme", "a", "2", ""))
	oldDisks := c.disks(east)
	c.Run(80 * time.Minute)
	equal(c, "the seq of the second use", c.must(east, hourlyJob()).GetCommit().Seq, 3)
	meanwhile(c)
	c.restartWith(east, oldDisks)
	c.heal()
	c.converge()
	equal(c, "whether a possible loss is listed", c.status(east).LossesOpen > 0, true)
	return c
}

func TestTheRetryOfALostWriteIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c := loseTheSecondUseOfAKey(t, func(*cluster) {})
	c.expect(pb.Code_CODE_UNAVAILABLE, east, hourlyJob())
	fresh := put("acme", "b", "1", "fresh")
	equal(c, "the repeat of a new write", c.must(east, fresh).GetCommit().Token, c.must(east, fresh).GetCommit().Token)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_UNAVAILABLE, west, hourlyJob())
	c.Run(80 * time.Minute)
	c.bringBack(east)
	c.Run(time.Minute)
	c.must(west, hourlyJob())
	equal(c, "the record", c.document("acme", "a"), "1")
}

func TestAPowerLossRefusesRepeatsOnlyAfterALongSilenceAndUntilItsLossIsCleared(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	for _, down := range []time.Duration{5 * time.Minute, time.Hour} {
		write := put("acme", "a", "1", down.String())
		first := c.must(east, write).GetCommit().Token
		c.kill(east)
		c.Run(down)
		c.bringBack(east)
		if down == time.Hour {
			c.expect(pb.Code_CODE_UNAVAILABLE, east, write)
			c.must(east, clearLosses(c.losses(east)...))
		}
		equal(c, "the answer to a repeat", c.must(east, write).GetCommit().Token, first)
	}
}

func TestARepeatIsAnsweredAfterAShortBlackout(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.attend()
	c.create("acme", east)
	first := c.must(east, hourlyJob()).GetCommit()
	c.converge()
	c.restartWith(west, c.disks(west))
	c.restartWith(east, c.disks(east))
	c.converge()
	c.vouchForBothRegions()
	equal(c, "the answer to a repeat", c.must(east, hourlyJob()).GetCommit().Token, first.Token)
}

// No process has run through the lost stretch, and every boot has a wrong calendar, so both regions are just as after a blackout of a minute. A possible loss is listed.
func TestTheRetryOfAWriteThatIsLostInABlackoutIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c := loseTheSecondUseOfAKey(t, func(c *cluster) { c.restartWith(west, c.disks(west)) })
	if retry := c.do(east, hourlyJob()).GetCommit(); retry != nil && c.document("acme", "a") != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, c.document("acme", "a"))
	}
	c.wantTheRetryRefused(east)
	c.Run(80 * time.Minute)
	c.must(east, hourlyJob())
	equal(c, "the record, once the key has expired", c.document("acme", "a"), "1")
}
