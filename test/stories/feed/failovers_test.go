package feed

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTheFeedWaitsThroughACutAndNeverShowsWhatIsStranded(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("bolt", West)
	k, asleep := followAll(c), followAll(c)
	c.Must(East, Put("acme", "a", "1", ""))
	k.gets(East, "acme 1")

	c.Cut()
	c.Must(East, Put("acme", "stranded", "1", ""))
	c.Must(West, Put("bolt", "b", "1", ""))
	k.gets(East, "")
	k.gets(West, "")
	Equal(c, "that the feed has caught up", k.page(West).CaughtUp, false)
	newcomer := follow(c, &pb.ChangesRequest{})
	newcomer.gets(East, "")

	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "2", ""))
	k.gets(West, "bolt 1, acme 2")
	newcomer.equalsStore(West)

	c.BringBack(East)
	c.ReplayAll(West)
	k.gets(East, "acme 3")
	Equal(c, "the count of items since before the cut", len(asleep.drain(East)), 4)
	asleep.equalsStore(East)
}

func TestAResetFollowsWhatARivalTakeoverUndid(t *testing.T) {
	c := NewCluster(t, TwoSites, WithOneLog)
	c.Create("acme", East)
	c.Create("bolt", West)
	atOnce, later, alone := followAll(c), followAll(c), follow(c, &pb.ChangesRequest{Tenant: new("new")})
	c.Cut()
	c.Must(East, ConfirmDown(West))
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.AwaitOwner("bolt", East)
	c.Must(West, Put("acme", "undone", "1", ""))
	c.Must(West, Creation("new", West))
	c.Must(West, Put("new", "undone", "1", ""))
	atOnce.gets(West, "acme 1, reset new 0, new 1")
	later.gets(West, "acme 1, reset new 0, new 1")
	alone.gets(West, "reset new 1, 1 records")

	atOnce.gets(East, "reset acme 0, reset bolt 0")
	c.Reunite()
	atOnce.gets(East, "deleted new")
	later.gets(West, "reset acme 0, reset bolt 0, deleted new")
	alone.gets(West, "deleted new")
	later.equalsStore(East)
}

func TestAResetFollowsWhatOldDisksLost(t *testing.T) {
	for name, writes := range map[string]int{"the log is shorter": 0, "its offsets are used again": 12} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			c.Create("acme", East)
			east, west := c.Disks(East), c.Disks(West)
			for range 10 {
				c.Must(East, Put("acme", "lost", "1", ""))
			}
			inEast, inWest := followAll(c), followAll(c)
			c.Kill(West)
			c.RestartWith(East, east)
			c.RestartWith(West, west)
			c.Recover()
			c.Converge()
			for i := range writes {
				c.Must(East, Put("acme", "kept", fmt.Sprint(i), ""))
			}
			c.Converge()
			inEast.equalsStore(East)
			inWest.equalsStore(West)
		})
	}
}

func TestAPageSaysUndoneIfATenantWasLostWithEveryDiskThatKnewIt(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	east, west := c.Disks(East), c.Disks(West)
	c.Create("lost", East)
	k, alone := followAll(c), follow(c, &pb.ChangesRequest{Tenant: new("lost")})
	Equal(c, "undone, before the loss", alone.page(East).Undone || k.page(East).Undone, false)
	c.Kill(West)
	c.RestartWith(East, east)
	c.RestartWith(West, west)
	c.Recover()
	c.Converge()
	Equal(c, "undone, after it", k.page(East).Undone, true)
	alone.gets(East, "deleted lost")
}

func TestNoResetFollowsTheReseedOfOneRegion(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", East)
	k := followAll(c)
	c.Must(East, InBoth("acme", "a"))
	c.RestartWith(East, nil)
	c.AwaitOwner("acme", West)
	c.Converge()
	c.Must(West, InBoth("acme", "b"))
	k.gets(East, "acme 1, acme 2")
}

func TestAConsumerThatIsOneWriteBehindOutlastsTheAbandoningOfALog(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogBudgetBytes = 1 << 20 })
	c.Create("acme", East)
	c.Strand("acme")
	k := follow(c, &pb.ChangesRequest{FailOnGap: true})
	k.drain(West)
	for i := range 40 {
		c.Must(West, Put("acme", "a", Noise(i, 100_000), ""))
		c.Run(11 * time.Second)
		k.gets(West, fmt.Sprint("acme ", i+1))
	}
	for s := range c.Leader(West, 0).Core.Replicas {
		Equal(c, "that the log was abandoned", s.State().DeliveredBeforeAbandoning != nil, true)
	}
	c.BringBack(East)
}

func TestAConsumerKeepsUpWithASurvivorThatHasAbandonedItsLog(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogBudgetBytes = 1000 })
	c.Create("acme", East)
	c.Strand("acme")
	c.Overspend(West, "acme")
	c.Run(20 * time.Second)
	k := follow(c, &pb.ChangesRequest{})
	k.drain(West)
	c.Must(West, Put("acme", "a", "1", ""))
	c.Run(30 * time.Second)
	k.gets(West, "acme 21")
	c.BringBack(East)
	k.gets(East, "")
}
