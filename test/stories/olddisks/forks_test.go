package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestFormerDisksGiveWayUnaskedToAShardThatServesSinceALaterRecovery(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6))
	_, putEastBack := c.Fork(func() {})
	putEastBack()
	c.WantKept("later", "former")
}

// The former history's recovery had no date, so nothing says which is the later.
func TestTheSideOfAForkThatServesGoesOnUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	for keep, writes := range map[pb.Region][2]string{East: {"former", "later"}, West: {"later", "former"}} {
		t.Run("keep "+keep.Name(), func(t *testing.T) {
			c := WithAShardApart(NewClusterOf(t, 6))
			c.Undated = true
			formerEpoch, putEastBack := c.Fork(func() {
				c.LosePower(East, West)
				c.Run(15 * time.Second)
				c.Must(East, Vouch("recovery"))
				c.Must(West, Vouch("recovery"))
				c.Converge()
			})
			putEastBack()
			c.Run(2 * time.Minute)
			Equal(c.Cluster, "that East lists the fork", c.WaitsFor(East, pb.WaitForked), true)
			Equal(c.Cluster, "that West lists the fork", c.WaitsFor(West, pb.WaitForked), true)
			Equal(c.Cluster, "that East shows its side", c.InForce(East, c.TenantName, "former"), false)
			Equal(c.Cluster, "that West shows its side", c.InForce(West, c.TenantName, "later"), true)

			forAnother := Vouch("fork")
			forAnother.GetVouch().Histories = []string{pb.HistoryName(1)}
			c.Do(keep, forAnother)
			c.Must(keep, Vouch("recovery"))
			c.Run(10 * time.Second)
			Equal(c.Cluster, "that other words leave the fork", c.WaitsFor(keep, pb.WaitForked), true)

			laterEpoch := c.EpochOfAWrite(West, c.TenantName)
			c.RecoverKeeping(keep)
			epoch := c.EpochOfAWrite(keep, c.TenantName)
			Equal(c.Cluster, "that the epoch passes both sides'", epoch > max(formerEpoch, laterEpoch), true)
			c.WantKept(writes[0], writes[1])
		})
	}
}

func TestNoSideOfAForkGivesWayUnaskedIfBothHaveRestarted(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6))
	_, putEastBack := c.Fork(func() {})
	putEastBack()
	c.LosePower(West)
	c.Run(time.Minute)
	c.Must(East, Vouch("recovery"))
	c.Must(West, Vouch("recovery"))
	c.Run(time.Minute)
	Equal(c.Cluster, "that West lists the fork", c.WaitsFor(West, pb.WaitForked), true)
	c.RecoverKeeping(East)
	c.WantKept("former", "later")
}

// A false vouch lets East's side serve while the shards cannot meet. Each side owns the tenant.
func TestOfTwoSidesOfAForkThatServeOneStopsAndStaysStoppedInACut(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6))
	_, putEastBack := c.Fork(func() {})
	c.Cut()
	putEastBack()
	c.Run(15 * time.Second)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, c.TenantName)
	c.Heal()
	c.Eventually("East lists the fork", func() bool { return c.WaitsFor(East, pb.WaitForked) })
	c.Run(10 * time.Second)
	c.Cut()
	c.Run(10 * time.Second)
	Equal(c.Cluster, "that East writes", c.TakesAWrite(East, c.TenantName), false)
	Equal(c.Cluster, "that West writes", c.TakesAWrite(West, c.TenantName), true)
	c.Heal()
	c.Run(5 * time.Second)
	c.RecoverKeeping(West)
	c.WantKept("later", "former")
}

// West's machines have delivered nothing since the copies were made,
// so East lacks nothing that West knows both to have had.
func TestATakeoverByMachinesThatWereLeftRunningUndoesNoWriteThatBothRegionsHad(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Create("zenith", West)
	copies := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
	c.Kill(East)
	c.Recover()
	later := c.Elsewhere(copies)
	later.Insist(West, InBoth("zenith", "x"), "")
	later.Kill(East)
	later.Kill(West)
	c.Run(later.Now() - c.Now())
	c.RestartWith(East, later.Disks(East))
	c.Run(30 * time.Second)
	c.RecoverKeeping(East)
	c.WantTheLaterWriteInForce()
}

// East loses power as soon as it has answered, and West alone then returns on disks from before, and is vouched for.
func TestAQuotaIsAcknowledgedOnlyOnceItsDeliveryIsDurable(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	oldWest := c.Disks(West)
	c.Must(East, SetQuota("acme", new(uint64(1<<30))))
	leader, _ := c.LeaderOf(East, "acme")
	for s := range leader.Core.Replicas {
		if s.ID == pb.ShardOf("acme", c.Config.Shards) {
			Equal(c, "the delivery that is on record", s.KnownDelivered(), s.ShardState().Outbox.End)
		}
	}
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.Run(15 * time.Second)
	c.Must(West, Vouch("region"))
	c.Run(10 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.StartRegion(East)
	c.Recover()
	c.Converge()
	c.WantQuota("acme", 1<<30)
}

func TestTwoShardsThatHaveBothForgottenWaitForARecovery(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(c ShardApart){
		"both lose power":  func(c ShardApart) { c.LosePower(East, West) },
		"both lose disks":  func(c ShardApart) { c.LoseDisks(East, West) },
		"one loses either": func(c ShardApart) { c.LosePower(East); c.LoseDisks(West) },
		"one has yet to catch up": func(c ShardApart) {
			oldWest := c.CopyDisks(West)
			c.Must(East, InBoth(c.TenantName, "x"))
			c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			oldWest()
			c.Run(20 * time.Second)
			c.LosePower(East)
			c.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := WithAShardApart(NewClusterOf(t, 6))
			forget(c)
			c.Run(2 * time.Minute)
			Equal(c.Cluster, "that East lists the wait", c.WaitsFor(East, pb.WaitBothForgot), true)
			Equal(c.Cluster, "that a region writes", c.TakesAWrite(East, c.TenantName) || c.TakesAWrite(West, c.TenantName), false)
			c.Recover()
			c.Converge()
			c.Do(East, Creation(c.TenantName, East)) // if it was lost
			Equal(c.Cluster, "that the epoch has risen", c.EpochOfAWrite(East, c.TenantName) > c.Epoch, true)
		})
	}
}

func TestARecoveryHoldsForNoLaterHistoryOfAShard(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6))
	c.LosePower(East, West)
	c.Eventually("East lists the wait", func() bool { return c.WaitsFor(East, pb.WaitBothForgot) })
	seen := Vouch("recovery")
	seen.GetVouch().Histories = []string{c.Status(East).Waits[0].History}
	c.Recover()
	for _, region := range []pb.Region{East, West} { // Each leader has heard the word, and stays up.
		leader, _ := c.LeaderOf(region, c.TenantName)
		for _, n := range c.Machines[region] {
			if n != leader {
				c.RestartNode(region, n)
			}
		}
	}
	c.Run(15 * time.Second)
	c.Expect(pb.Code_CODE_CONFLICT, East, seen)
	c.Run(15 * time.Second)
	Equal(c.Cluster, "that East lists the wait", c.WaitsFor(East, pb.WaitBothForgot), true)
	c.Recover()
}

func TestEarlierKeysAreRefusedAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c *Cluster, first *pb.CommitResponse){
		"until they expire": func(c *Cluster, first *pb.CommitResponse) {
			c.Run(80 * time.Minute)
			Equal(c, "that the repeat is a new write", c.Must(East, HourlyJob()).GetCommit().Seq > first.Seq, true)
		},
		"until both regions are vouched for": func(c *Cluster, first *pb.CommitResponse) {
			c.Must(East, Vouch("region"))
			c.Run(10 * time.Second)
			c.WantTheRetryRefused(East)
			c.Must(West, Vouch("region"))
			c.Run(10 * time.Second)
			Equal(c, "East's answer", c.Must(East, HourlyJob()).GetCommit().Token, first.Token)
			Equal(c, "West's answer", c.Must(West, HourlyJob()).GetCommit().Token, first.Token)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterForKeys(t)
			first := c.Must(East, HourlyJob()).GetCommit()
			c.Converge()
			c.RestartWith(East, c.Disks(East))
			c.RestartWith(West, c.Disks(West))
			c.Recover()
			c.Converge()
			c.Must(East, ClearLosses(c.Losses(East)...))
			c.Converge()
			c.WantTheRetryRefused(East)
			c.WantTheRetryRefused(West)
			end(c, first)
		})
	}
}

// West remembers, but its new processes cannot say how long ago it last had all of East's log.
func TestAnOldKeyIsRefusedIfThePeerShardCannotSayHowMuchWasLost(t *testing.T) {
	c := LoseTheSecondUseOfAKey(t, func(c *Cluster) {
		c.Crash(West)
		c.StartRegion(West)
		c.Run(10 * time.Second)
	})
	c.WantTheRetryRefused(East)
}

func TestAStandingWordCoversAShardsPowerLoss(t *testing.T) {
	t.Parallel()
	for name, losePower := range map[string]func(c ShardApart){
		"in both regions": func(c ShardApart) { c.LosePower(East, West) },
		"at a survivor": func(c ShardApart) {
			c.Kill(West)
			c.Run(20 * time.Second)
			c.LosePower(East)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := WithAShardApart(NewClusterOf(t, 6, func(config *core.Config) { config.VouchAfter = 30 * time.Second }))
			write := Put(c.TenantName, "x", "1", "key")
			first := c.Must(East, write).GetCommit()
			c.Converge()
			losePower(c)
			c.EpochOfAWrite(East, c.TenantName)
			Equal(c.Cluster, "that a possible loss is listed", len(c.Losses(East)) > 0, true)
			if name == "in both regions" { // Neither can tell for how long East had written since these disks.
				c.Expect(pb.Code_CODE_UNAVAILABLE, East, write)
				return
			}
			Equal(c.Cluster, "the answer to a repeat", c.Must(East, write).GetCommit().Token, first.Token)
		})
	}
}

// West never had the second use, so its rejoin cannot tell the retry from a repeat.
func TestAKeyThatASurvivorUsedAgainAndForgotIsRefusedAfterTheRejoin(t *testing.T) {
	c := LoseASecondUseInACut(t)
	c.Kill(West)
	c.Heal()
	c.Recover()
	c.BringBack(West)
	c.Must(East, ClearLosses(c.Losses(East)...))
	c.Converge()
	c.WantTheRetryRefused(East)
}
