package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func inBoth(tenant, key string) *pb.Request {
	write := put(tenant, key, "1", "")
	write.GetCommit().Both = true
	return write
}

func (c *cluster) inForce(region pb.Region, tenant, key string) bool {
	return c.do(region, get(tenant, key, "")).GetError() == nil
}

func (c *cluster) takesAWrite(region pb.Region, tenant string) bool {
	return c.do(region, put(tenant, "probe", "1", "")).GetError() == nil
}

// chooseFork lets the regions meet. If they then ask, it keeps the side of the region that has had the real clients.
// The operator then stays, for any shard that has only forgotten.
func (c *cluster) chooseFork(keep pb.Region) {
	c.Helper()
	c.Run(30 * time.Second)
	word := vouch("fork")
	word.GetVouch().UnixMs = c.today().UnixMilli()
	for _, wait := range c.status(keep).Waits {
		if wait.Code == pb.WaitForked {
			word.GetVouch().Histories = append(word.GetVouch().Histories, wait.History)
		}
	}
	if len(word.GetVouch().Histories) > 0 {
		c.must(keep, word)
	}
	c.attend()
}

func (c *cluster) vouchForBothRegions() {
	c.must(east, vouch("region"))
	c.must(west, vouch("region"))
	c.Run(2 * time.Second)
}

// fork gives the shard two histories, each with a `both` write.
// East owns the tenant in the former, and West in the later.
// It returns the former's epoch, and what puts East's shard back on it. The directories stay up.
func (c shardApart) fork(alsoInTheFormer func()) (formerEpoch uint64, putEastBack func()) {
	oldEast, oldWest := c.copyDisks(east), c.copyDisks(west)
	alsoInTheFormer()
	formerEpoch = c.must(east, inBoth(c.name, "former")).GetCommit().Epoch
	putEastBack = c.copyDisks(east)
	oldEast()
	oldWest()
	c.recover()
	c.must(east, move(west, c.name))
	c.awaitOwner(c.name, west)
	c.insist(west, inBoth(c.name, "later"), "")
	return formerEpoch, putEastBack
}

func (c shardApart) losePower(regions ...pb.Region) {
	for _, region := range regions {
		c.copyDisks(region)()
	}
}

func (c shardApart) wantKept(kept, filed string) {
	c.Helper()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		equal(c.cluster, "that the write "+kept+" is in force", c.inForce(region, c.name, kept), true)
		equal(c.cluster, "that the write "+filed+" is in force", c.inForce(region, c.name, filed), false)
		c.epochOfAWrite(region, c.name)
	}
	equal(c.cluster, "the loser's writes in the ledger", len(c.itemsFor(filed)), 1)
}

func TestFormerDisksGiveWayUnaskedToAShardThatServesSinceALaterRecovery(t *testing.T) {
	c := withAShardApart(newClusterOf(t, 6))
	_, putEastBack := c.fork(func() {})
	putEastBack()
	c.wantKept("later", "former")
}

// The former history's recovery had no date, so nothing says which is the later.
func TestTheSideOfAForkThatServesGoesOnUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	for keep, writes := range map[pb.Region][2]string{east: {"former", "later"}, west: {"later", "former"}} {
		t.Run("keep "+keep.Name(), func(t *testing.T) {
			c := withAShardApart(newClusterOf(t, 6))
			formerEpoch, putEastBack := c.fork(func() {
				c.losePower(east, west)
				c.Run(15 * time.Second)
				c.must(east, vouch("recovery"))
				c.must(west, vouch("recovery"))
				c.converge()
			})
			putEastBack()
			c.Run(2 * time.Minute)
			equal(c.cluster, "that East lists the fork", c.waitsFor(east, pb.WaitForked), true)
			equal(c.cluster, "that West lists the fork", c.waitsFor(west, pb.WaitForked), true)
			equal(c.cluster, "that East shows its side", c.inForce(east, c.name, "former"), false)
			equal(c.cluster, "that West shows its side", c.inForce(west, c.name, "later"), true)

			forAnother := vouch("fork")
			forAnother.GetVouch().Histories = []string{pb.HistoryName(1)}
			c.do(keep, forAnother)
			c.must(keep, vouch("recovery"))
			c.Run(10 * time.Second)
			equal(c.cluster, "that other words leave the fork", c.waitsFor(keep, pb.WaitForked), true)

			laterEpoch := c.epochOfAWrite(west, c.name)
			c.recoverKeeping(keep)
			epoch := c.epochOfAWrite(keep, c.name)
			equal(c.cluster, "that the epoch passes both sides'", epoch > max(formerEpoch, laterEpoch), true)
			c.wantKept(writes[0], writes[1])
		})
	}
}

func TestNoSideOfAForkGivesWayUnaskedIfBothHaveRestarted(t *testing.T) {
	c := withAShardApart(newClusterOf(t, 6))
	_, putEastBack := c.fork(func() {})
	putEastBack()
	c.losePower(west)
	c.Run(time.Minute)
	c.must(east, vouch("recovery"))
	c.must(west, vouch("recovery"))
	c.Run(time.Minute)
	equal(c.cluster, "that West lists the fork", c.waitsFor(west, pb.WaitForked), true)
	c.recoverKeeping(east)
	c.wantKept("former", "later")
}

// A false vouch lets East's side serve while the shards cannot meet. Each side owns the tenant.
func TestOfTwoSidesOfAForkThatServeOneStopsAndStaysStoppedInACut(t *testing.T) {
	c := withAShardApart(newClusterOf(t, 6))
	_, putEastBack := c.fork(func() {})
	c.cut()
	putEastBack()
	c.Run(15 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, c.name)
	c.heal()
	c.eventually("East lists the fork", func() bool { return c.waitsFor(east, pb.WaitForked) })
	c.Run(10 * time.Second)
	c.cut()
	c.Run(10 * time.Second)
	equal(c.cluster, "that East writes", c.takesAWrite(east, c.name), false)
	equal(c.cluster, "that West writes", c.takesAWrite(west, c.name), true)
	c.heal()
	c.Run(5 * time.Second)
	c.recoverKeeping(west)
	c.wantKept("later", "former")
}

// West's machines have delivered nothing since the copies were made,
// so East lacks nothing that West knows both to have had.
func TestATakeoverByMachinesThatWereLeftRunningUndoesNoWriteThatBothRegionsHad(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.create("zenith", west)
	copies := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
	c.kill(east)
	c.recover()
	later := c.elsewhere(copies)
	later.insist(west, inBoth("zenith", "x"), "")
	later.kill(east)
	later.kill(west)
	c.Run(later.Now() - c.Now())
	c.restartWith(east, later.disks(east))
	c.Run(30 * time.Second)
	c.recoverKeeping(east)
	c.wantTheLaterWriteInForce()
}

// East loses power as soon as it has answered, and West alone then returns on disks from before, and is vouched for.
func TestAQuotaIsAcknowledgedOnlyOnceItsDeliveryIsDurable(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	oldWest := c.disks(west)
	c.must(east, setQuota("acme", new(uint64(1<<30))))
	c.kill(east)
	c.restartWith(west, oldWest)
	c.Run(15 * time.Second)
	c.must(west, vouch("region"))
	c.Run(10 * time.Second)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.start(east)
	c.recover()
	c.converge()
	c.wantQuota("acme", 1<<30)
}

func TestTwoShardsThatHaveBothForgottenWaitForARecovery(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(c shardApart){
		"both lose power":  func(c shardApart) { c.losePower(east, west) },
		"both lose disks":  func(c shardApart) { c.loseDisks(east, west) },
		"one loses either": func(c shardApart) { c.losePower(east); c.loseDisks(west) },
		"one has yet to catch up": func(c shardApart) {
			oldWest := c.copyDisks(west)
			c.must(east, inBoth(c.name, "x"))
			c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			oldWest()
			c.Run(20 * time.Second)
			c.losePower(east)
			c.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withAShardApart(newClusterOf(t, 6))
			forget(c)
			c.Run(2 * time.Minute)
			equal(c.cluster, "that East lists the wait", c.waitsFor(east, pb.WaitBothForgot), true)
			equal(c.cluster, "that a region writes", c.takesAWrite(east, c.name) || c.takesAWrite(west, c.name), false)
			c.recover()
			c.converge()
			c.do(east, creation(c.name, east)) // if it was lost
			equal(c.cluster, "that the epoch has risen", c.epochOfAWrite(east, c.name) > c.epoch, true)
		})
	}
}

func TestARecoveryHoldsForNoLaterHistoryOfAShard(t *testing.T) {
	c := withAShardApart(newClusterOf(t, 6))
	c.losePower(east, west)
	c.eventually("East lists the wait", func() bool { return c.waitsFor(east, pb.WaitBothForgot) })
	seen := vouch("recovery")
	seen.GetVouch().Histories = []string{c.status(east).Waits[0].History}
	c.recover()
	for _, region := range []pb.Region{east, west} { // Each leader has heard the word, and stays up.
		leader, _ := c.leaderOf(region, c.name)
		for _, n := range c.machines[region] {
			if n != leader {
				c.restartNode(region, n)
			}
		}
	}
	c.Run(15 * time.Second)
	c.must(east, seen)
	c.Run(15 * time.Second)
	equal(c.cluster, "that East lists the wait", c.waitsFor(east, pb.WaitBothForgot), true)
	c.recover()
}

func TestEarlierKeysAreRefusedAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c *cluster, first *pb.CommitResponse){
		"until they expire": func(c *cluster, first *pb.CommitResponse) {
			c.Run(80 * time.Minute)
			equal(c, "that the repeat is a new write", c.must(east, hourlyJob()).GetCommit().Seq > first.Seq, true)
		},
		"until both regions are vouched for": func(c *cluster, first *pb.CommitResponse) {
			c.must(east, vouch("region"))
			c.Run(10 * time.Second)
			c.wantTheRetryRefused(east)
			c.must(west, vouch("region"))
			c.Run(10 * time.Second)
			equal(c, "East's answer", c.must(east, hourlyJob()).GetCommit().Token, first.Token)
			equal(c, "West's answer", c.must(west, hourlyJob()).GetCommit().Token, first.Token)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterForKeys(t)
			first := c.must(east, hourlyJob()).GetCommit()
			c.converge()
			c.restartWith(east, c.disks(east))
			c.restartWith(west, c.disks(west))
			c.recover()
			c.converge()
			c.must(east, clearLosses(c.losses(east)...))
			c.converge()
			c.wantTheRetryRefused(east)
			c.wantTheRetryRefused(west)
			end(c, first)
		})
	}
}

// West remembers, but its new processes cannot say how long ago it last had all of East's log.
func TestAnOldKeyIsRefusedIfThePeerShardCannotSayHowMuchWasLost(t *testing.T) {
	c := loseTheSecondUseOfAKey(t, func(c *cluster) {
		c.crash(west)
		c.start(west)
		c.Run(10 * time.Second)
	})
	c.wantTheRetryRefused(east)
}

func TestAStandingWordCoversAShardsPowerLoss(t *testing.T) {
	t.Parallel()
	for name, losePower := range map[string]func(c shardApart){
		"in both regions": func(c shardApart) { c.losePower(east, west) },
		"at a survivor": func(c shardApart) {
			c.kill(west)
			c.Run(20 * time.Second)
			c.losePower(east)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withAShardApart(newClusterOf(t, 6, func(config *core.Config) { config.VouchAfter = 30 * time.Second }))
			write := put(c.name, "x", "1", "key")
			first := c.must(east, write).GetCommit()
			c.converge()
			losePower(c)
			c.epochOfAWrite(east, c.name)
			equal(c.cluster, "the possible losses", len(c.losses(east)), 0)
			equal(c.cluster, "the answer to a repeat", c.must(east, write).GetCommit().Token, first.Token)
		})
	}
}

// West never had the second use, so its rejoin cannot tell the retry from a repeat.
func TestAKeyThatASurvivorUsedAgainAndForgotIsRefusedAfterTheRejoin(t *testing.T) {
	c := loseASecondUseInACut(t)
	c.kill(west)
	c.heal()
	c.recover()
	c.bringBack(west)
	c.must(east, clearLosses(c.losses(east)...))
	c.converge()
	c.wantTheRetryRefused(east)
}
