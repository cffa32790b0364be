package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In each story a key is used a second time, that write is lost with its disks, and its client retries it.

// correctCalendars is for after every start, since each boot has a calendar that is wrong at random.
func (c *cluster) correctCalendars() {
	for _, n := range slices.Concat(c.nodes[east], c.nodes[west]) {
		n.machine.WallError = c.Now() - time.Duration(n.machine.Now())
	}
}

func newClusterForKeys(t *testing.T, configure ...func(*core.Config)) *cluster {
	c := newCluster(t, append(configure, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })...)
	c.attend()
	c.create("acme", east)
	return c
}

func (c *cluster) useAKey() {
	c.must(east, hourlyJob())
	c.must(east, put("acme", "a", "2", ""))
}

func (c *cluster) useTheKeyAgain(region pb.Region) {
	c.Helper()
	equal(c, "the seq of the second use", c.must(region, hourlyJob()).GetCommit().Seq, 3)
}

// wantTheRetryRefused first waits until the region takes other writes, so that the key is the only reason.
func (c *cluster) wantTheRetryRefused(region pb.Region) {
	c.Helper()
	fresh := put("acme", "b", "1", "fresh")
	var first *pb.CommitResponse
	c.eventually("a new write is taken", func() bool {
		first = c.do(region, fresh).GetCommit()
		return first != nil
	})
	c.expect(pb.Code_CODE_UNAVAILABLE, region, hourlyJob())
	equal(c, "the repeat of the new write", c.must(region, fresh).GetCommit().Token, first.Token)
}

// loseASecondUseInACut ends as East starts on disks from just after the first use. Only the calendars say that the key is old.
func loseASecondUseInACut(t *testing.T) *cluster {
	c := newClusterForKeys(t, manualFailover)
	c.correctCalendars()
	c.cut()
	c.useAKey()
	old := c.disks(east)
	c.Run(80 * time.Minute)
	c.useTheKeyAgain(east)
	c.restartWith(east, old)
	return c
}

func TestAnOldKeyIsRefusedAfterAVouch(t *testing.T) {
	c := loseASecondUseInACut(t)
	c.correctCalendars()
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.wantTheRetryRefused(east)
	c.reunite()
	c.wantTheRetryRefused(east)
}

func TestAnOldKeyIsRefusedAfterABlackout(t *testing.T) {
	c := loseASecondUseInACut(t)
	c.restartWith(west, c.disks(west))
	c.correctCalendars()
	c.reunite()
	c.wantTheRetryRefused(east)
}

// Only eleven minutes are lost, but the key was nearly due when they began.
func TestAnOldKeyIsRefusedAndAYoungOneAnsweredAfterAShortLoss(t *testing.T) {
	c := newClusterForKeys(t, manualFailover)
	c.correctCalendars()
	c.cut()
	c.useAKey()
	c.Run(69 * time.Minute)
	young := put("acme", "c", "1", "young")
	token := c.must(east, young).GetCommit().Token
	old := c.disks(east)
	c.Run(11 * time.Minute)
	equal(c, "the seq of the second use", c.must(east, hourlyJob()).GetCommit().Seq, 4)
	c.restartWith(east, old)
	c.restartWith(west, c.disks(west))
	c.correctCalendars()
	c.reunite()
	c.expect(pb.Code_CODE_UNAVAILABLE, east, young)
	c.vouchForBothRegions() // which is false, and leaves only the keys' ages to go by
	c.wantTheRetryRefused(east)
	c.Run(48 * time.Minute)
	equal(c, "the repeat of a write that is 59 minutes old", c.must(east, young).GetCommit().Token, token)
	c.must(east, hourlyJob())
	equal(c, "the record, once the key has expired", c.document("acme", "a"), "1")
}

// The third replica has stayed up. The shard must still be confirmed, so West's word shows how long the loss may be, and no calendar is needed.
func TestAnOldKeyIsRefusedAfterTwoReplicasLoseItsSecondUse(t *testing.T) {
	c := newClusterForKeys(t, manualFailover)
	c.cut()
	c.useAKey()
	c.Run(5 * time.Second)
	old, cut, third := c.disks(east), c.Blocked, c.nodes[east][2]
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || from == third.peer || to == third.peer }
	c.Run(80 * time.Minute)
	equal(c, "the seq of the second use", c.doAt(c.nodes[east][0], hourlyJob()).GetCommit().GetSeq(), 3)
	for i, n := range c.nodes[east][:2] {
		n.kill()
		c.startNode(east, n, old[i])
	}
	c.reunite()
	c.wantTheRetryRefused(east)
}

// loseASecondUseWithATakeover has West take over from an East whose processes are down, use East's key again, and lose all that.
func loseASecondUseWithATakeover(t *testing.T, sites func(*core.Config), disksOfWest func(*cluster) []*memfs.FS) *cluster {
	c := newClusterForKeys(t, sites)
	c.correctCalendars()
	c.useAKey()
	c.converge()
	old := disksOfWest(c)
	c.crash(east)
	c.Run(80 * time.Minute)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.useTheKeyAgain(west)
	c.restartWith(west, old)
	c.start(east)
	c.correctCalendars()
	return c
}

func TestAnOldKeyIsRefusedAfterALostTakeover(t *testing.T) {
	t.Parallel()
	for name, disks := range map[string]func(*cluster) []*memfs.FS{
		"old disks":   func(c *cluster) []*memfs.FS { return c.disks(west) },
		"empty disks": func(*cluster) []*memfs.FS { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := loseASecondUseWithATakeover(t, manualFailover, disks)
			c.converge()
			c.wantTheRetryRefused(east)
			c.wantTheRetryRefused(west)
		})
	}
}

// The survivor doubts the key as it takes over. The rejoin ends that doubt, though it does not bring the second use.
func TestAnOldKeyIsRefusedAfterARejoinWithoutItsSecondUse(t *testing.T) {
	c := newClusterForKeys(t, manualFailover)
	c.correctCalendars()
	c.cut()
	c.useAKey()
	c.dropFrom(west, carriesEntries)
	c.eventually("West has the writes", func() bool { return c.tenant(west, "acme").GetSeq() == 2 })
	c.cut()
	c.kill(west)
	c.Run(80 * time.Minute)
	c.useTheKeyAgain(east)
	c.takeOverAfterBeingDown(west)
	c.restartWith(east, nil)
	c.correctCalendars()
	c.reunite()
	c.must(west, clearLosses(slices.DeleteFunc(c.losses(west), func(l *pb.Loss) bool { return l.Region == east })...))
	c.wantTheRetryRefused(west)
}

// West is a rival. No calendar is needed: East stays up, and knows how old its key is. It keeps the key, since West has yet to hear of its expiry.
func TestAnOldKeyIsRefusedBeforeThePeerShardHasToldOfItsLoss(t *testing.T) {
	c := newClusterForKeys(t, twoSites)
	c.useAKey()
	c.converge()
	old := c.disks(west)
	c.cut()
	c.Run(80 * time.Minute)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.useTheKeyAgain(west)
	c.restartWith(west, old)
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirrorBeat })
	c.Run(30 * time.Second)
	equal(c, "the losses that East knows of", c.status(east).LossesOpen, 0)
	c.wantTheRetryRefused(east)
}

func TestAnOldKeyIsRefusedWhileThePeerShardIsReseeded(t *testing.T) {
	c := loseASecondUseWithATakeover(t, twoSites, func(*cluster) []*memfs.FS { return nil })
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.awaitEast((*ownership.ShardState).ForkOpen)
	c.wantTheRetryRefused(east)
}

func TestOneWrongCalendarRefusesNoRepeat(t *testing.T) {
	c := newClusterForKeys(t)
	c.correctCalendars()
	first := c.must(east, hourlyJob()).GetCommit()
	c.restartWith(east, c.disks(east))
	c.correctCalendars()
	c.converge()
	leader, _ := c.leaderOf(east, "acme")
	leader.machine.WallError += 2 * time.Hour
	equal(c, "the answer to a repeat", c.must(east, hourlyJob()).GetCommit().Token, first.Token)
}
