package retries

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// deliverWithNoAcknowledgement lets acme's two writes reach West, and then cuts the link again. A greeting says how far
// the inbox reaches, so none gets through once that has moved.
func deliverWithNoAcknowledgement(c *Cluster) {
	inboxEnd := func() (end uint64) {
		for _, n := range c.Nodes[West] {
			for s := range n.Core.Replicas {
				end = max(end, s.ShardState().Inbox.End)
			}
		}
		return end
	}
	before := inboxEnd()
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool {
		return CarriesEntries(topic, body) || Greeting(topic, body) && inboxEnd() > before
	})
	c.Eventually("West has the writes", func() bool { return c.Tenant(West, "acme").GetSeq() == 2 })
	c.Cut()
}

// useAKeyAgainWhileWestIsDown has West receive a key without acknowledging it. So East lets it expire by its age, and it is used again.
func useAKeyAgainWhileWestIsDown(t *testing.T) *Cluster {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	c.Cut()
	c.Must(East, HourlyJob())
	c.Must(East, Put("acme", "a", "2", ""))
	deliverWithNoAcknowledgement(c)
	c.Kill(West)
	c.Run(80 * time.Minute)
	Equal(c, "the seq of the second use", c.Must(East, HourlyJob()).GetCommit().Seq, 3)
	return c
}

func takeOverAfterBeingDown(c *Cluster, region pb.Region) {
	c.Kill(region.Other())
	c.Witness.Kill()
	c.StartRegion(region)
	c.Run(30 * time.Second)
	c.Must(region, Vouch("disks"))
	c.Run(10 * time.Second)
	c.Must(region, ConfirmWitnessStoppedToo(region.Other()))
	c.Run(20 * time.Second)
	c.Must(region, Vouch("disks"))
	c.AwaitOwner("acme", region)
}

// To West the key is seconds old. Had West been down for a minute, the same request would be a repeat, and must write nothing.
func TestASurvivorThatWasDownRefusesAKeyUntilItCanJudgeIt(t *testing.T) {
	t.Parallel()
	for name, settle := range map[string]func(*Cluster){
		"East rejoins":   func(c *Cluster) { c.BringBack(East) },
		"an hour passes": func(c *Cluster) { c.Run(62 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := useAKeyAgainWhileWestIsDown(t)
			takeOverAfterBeingDown(c, West)
			c.Expect(pb.Code_CODE_UNAVAILABLE, West, HourlyJob())
			Equal(c, "whether the status says so", c.HasAlarm(West, "may have used their idempotency keys again"), true)
			fresh := Put("acme", "b", "1", "fresh")
			Equal(c, "the repeat of a new write", c.Must(West, fresh).GetCommit().Token, c.Must(West, fresh).GetCommit().Token)
			settle(c)
			Equal(c, "whether the status still says so", c.HasAlarm(West, "may have used their idempotency keys again"), false)
			retry := c.Must(West, HourlyJob()).GetCommit()
			Equal(c, "the record", string(c.Must(West, Get("acme", "a", retry.Token)).GetGet().Value), "1")
		})
	}
}

func TestARegionThatWasDownLeavesAKeyThatItCannotJudgeToTheOwner(t *testing.T) {
	c := useAKeyAgainWhileWestIsDown(t)
	c.StartRegion(West)
	c.Run(30 * time.Second)
	c.Must(West, Vouch("region"))
	c.Run(10 * time.Second)
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, HourlyJob())
	c.Heal()
	c.Converge()
	Equal(c, "the seq of the repeat after the cut", c.Must(West, HourlyJob()).GetCommit().Seq, 3)
}

// An ordered takeover allows for a rival, so every key that may be an hour old is in doubt. Changes of leader must not make a younger one so.
func TestARepeatWithinTheHourIsAnsweredAcrossRestartsOfMachinesAndAnOrderedTakeover(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Create("bolt", West)
	writes := map[pb.Region]*pb.Request{East: HourlyJob(), West: Put("bolt", "a", "1", "hourly-job")}
	tokens := map[pb.Region]string{East: c.Must(East, writes[East]).GetCommit().Token, West: c.Must(West, writes[West]).GetCommit().Token}
	c.Converge()
	for _, n := range c.Nodes[West] {
		c.Run(17 * time.Minute)
		n.Kill()
		c.Run(time.Minute)
		c.StartNode(West, n, n.Disk)
	}
	c.Run(3 * time.Minute)
	c.Witness.Kill()
	c.Kill(East)
	c.Run(10 * time.Second)
	c.Must(West, ConfirmWitnessStoppedToo(East))
	c.AwaitOwner("acme", West)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the answer to a repeat", c.Must(West, writes[region]).GetCommit().Token, tokens[region])
	}
}

func TestTheRetryOfALostWriteIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c := LoseTheSecondUseOfAKey(t, func(*Cluster) {})
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, HourlyJob())
	fresh := Put("acme", "b", "1", "fresh")
	Equal(c, "the repeat of a new write", c.Must(East, fresh).GetCommit().Token, c.Must(East, fresh).GetCommit().Token)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, HourlyJob())
	c.Run(80 * time.Minute)
	c.BringBack(East)
	c.Run(time.Minute)
	c.Must(West, HourlyJob())
	Equal(c, "the record", c.Document("acme", "a"), "1")
}

func TestAPowerLossRefusesRepeatsOnlyAfterALongSilenceAndUntilTheyExpire(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	for _, down := range []time.Duration{5 * time.Minute, time.Hour} {
		write := Put("acme", "a", "1", down.String())
		first := c.Must(East, write).GetCommit().Token
		c.Kill(East)
		c.Run(down)
		c.BringBack(East)
		if down < time.Hour {
			Equal(c, "the answer to a repeat", c.Must(East, write).GetCommit().Token, first)
			continue
		}
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, write)
		c.Must(East, ClearLosses(c.Losses(East)...))
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, write)
		c.Run(80 * time.Minute)
		Equal(c, "that a repeat is a new write", c.Must(East, write).GetCommit().Token != first, true)
	}
}

func TestARepeatIsAnsweredAfterAShortBlackout(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Attend()
	c.Create("acme", East)
	first := c.Must(East, HourlyJob()).GetCommit()
	c.Converge()
	c.RestartWith(West, c.Disks(West))
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.VouchForBothRegions()
	Equal(c, "the answer to a repeat", c.Must(East, HourlyJob()).GetCommit().Token, first.Token)
}

// After a stall the next leader begins an incarnation, though nothing has restarted. Bug 2130.
func TestAStallAfterARecoveryDoesNotVoidTheWordForItsDisks(t *testing.T) {
	t.Run("before the upgrade", func(t *testing.T) { vouchAfterAStall(t, AtPreviousLevel, func(*Cluster) {}) })
	t.Run("though each node has restarted since", func(t *testing.T) {
		vouchAfterAStall(t, func(*core.Config) {}, func(c *Cluster) {
			for _, n := range c.Nodes[East] {
				c.RestartNode(East, n)
				c.Converge()
				c.Run(5 * time.Second)
			}
		})
	})
}

func vouchAfterAStall(t *testing.T, configure func(*core.Config), meanwhile func(*Cluster)) {
	c := NewCluster(t, configure, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	first := c.Must(East, HourlyJob()).GetCommit()
	c.Converge()
	c.RestartWith(West, c.Disks(West))
	c.RestartWith(East, c.Disks(East))
	c.Recover()
	incarnation := func() (latest uint64) {
		leader, _ := c.LeaderOf(East, "acme")
		for s := range leader.Core.Replicas {
			latest = s.ShardState().Incarnation
		}
		return latest
	}
	recoveredIn := incarnation()

	for _, n := range c.Nodes[East] {
		n.Machine.HangDisk()
	}
	c.Do(East, Put("acme", "b", "1", "stalled"))
	for _, n := range c.Nodes[East] {
		n.Machine.FreeDisk()
	}
	c.Converge()
	Equal(c, "that the stall began an incarnation", incarnation() != recoveredIn, true)

	meanwhile(c)
	c.VouchForBothRegions()
	Equal(c, "the answer to a repeat", c.Must(East, HourlyJob()).GetCommit().Token, first.Token)
}

// No process has run through the lost stretch, and every boot has a wrong calendar, so both regions are just as after a blackout of a minute. A possible loss is listed.
func TestTheRetryOfAWriteThatIsLostInABlackoutIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c := LoseTheSecondUseOfAKey(t, func(c *Cluster) { c.RestartWith(West, c.Disks(West)) })
	if retry := c.Do(East, HourlyJob()).GetCommit(); retry != nil && c.Document("acme", "a") != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, c.Document("acme", "a"))
	}
	c.WantTheRetryRefused(East)
	c.Run(80 * time.Minute)
	c.Must(East, HourlyJob())
	Equal(c, "the record, once the key has expired", c.Document("acme", "a"), "1")
}

// To clear a loss says that somebody has seen it, and not that nothing was lost.
func TestTheRetryOfALostWriteIsNotAnsweredFromAnOlderUseOnceTheLossIsCleared(t *testing.T) {
	c := LoseTheSecondUseOfAKey(t, func(*Cluster) {})
	c.Must(East, ClearLosses(c.Losses(East)...))
	c.Converge()
	if retry := c.Do(East, HourlyJob()).GetCommit(); retry != nil && c.Document("acme", "a") != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, c.Document("acme", "a"))
	}
	c.Run(80 * time.Minute)
	c.Must(East, HourlyJob())
	Equal(c, "the record, once the key has expired", c.Document("acme", "a"), "1")
}
