package retries

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAnOldKeyIsRefusedAfterAVouch(t *testing.T) {
	c := LoseASecondUseInACut(t)
	c.CorrectCalendars()
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.WantTheRetryRefused(East)
	c.Reunite()
	c.WantTheRetryRefused(East)
}

func TestAnOldKeyIsRefusedAfterABlackout(t *testing.T) {
	c := LoseASecondUseInACut(t)
	c.RestartWith(West, c.Disks(West))
	c.CorrectCalendars()
	c.Reunite()
	c.WantTheRetryRefused(East)
}

// Only eleven minutes are lost, but the key was nearly due when they began.
func TestAnOldKeyIsRefusedAndAYoungOneAnsweredAfterAShortLoss(t *testing.T) {
	c := NewClusterForKeys(t, ManualFailover)
	c.CorrectCalendars()
	c.Cut()
	c.UseAKey()
	c.Run(69 * time.Minute)
	young := Put("acme", "c", "1", "young")
	token := c.Must(East, young).GetCommit().Token
	old := c.Disks(East)
	c.Run(11 * time.Minute)
	Equal(c, "the seq of the second use", c.Must(East, HourlyJob()).GetCommit().Seq, 4)
	c.RestartWith(East, old)
	c.RestartWith(West, c.Disks(West))
	c.CorrectCalendars()
	c.Reunite()
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, young)
	c.VouchForBothRegions() // which is false, and leaves only the keys' ages to go by
	c.WantTheRetryRefused(East)
	c.Run(48 * time.Minute)
	Equal(c, "the repeat of a write that is 59 minutes old", c.Must(East, young).GetCommit().Token, token)
	c.Must(East, HourlyJob())
	Equal(c, "the record, once the key has expired", c.Document("acme", "a"), "1")
}

// The third replica has stayed up. The shard must still be confirmed, so West's word shows how long the loss may be, and no calendar is needed.
func TestAnOldKeyIsRefusedAfterTwoReplicasLoseItsSecondUse(t *testing.T) {
	c := NewClusterForKeys(t, ManualFailover)
	c.Cut()
	c.UseAKey()
	c.Run(5 * time.Second)
	old, cut, third := c.Disks(East), c.Blocked, c.Nodes[East][2]
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || from == third.Peer || to == third.Peer }
	c.Run(80 * time.Minute)
	Equal(c, "the seq of the second use", c.DoAt(c.Nodes[East][0], HourlyJob()).GetCommit().GetSeq(), 3)
	for i, n := range c.Nodes[East][:2] {
		n.Kill()
		c.StartNode(East, n, old[i])
	}
	c.Reunite()
	c.WantTheRetryRefused(East)
}

// loseASecondUseWithATakeover has West take over from an East whose processes are down, use East's key again, and lose all that.
func loseASecondUseWithATakeover(t *testing.T, sites func(*core.Config), disksOfWest func(*Cluster) []*memfs.FS) *Cluster {
	c := NewClusterForKeys(t, sites)
	c.CorrectCalendars()
	c.UseAKey()
	c.Converge()
	old := disksOfWest(c)
	c.Crash(East)
	c.Run(80 * time.Minute)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.UseTheKeyAgain(West)
	c.RestartWith(West, old)
	c.StartRegion(East)
	c.CorrectCalendars()
	return c
}

func TestAnOldKeyIsRefusedAfterALostTakeover(t *testing.T) {
	t.Parallel()
	for name, disks := range map[string]func(*Cluster) []*memfs.FS{
		"old disks":   func(c *Cluster) []*memfs.FS { return c.Disks(West) },
		"empty disks": func(*Cluster) []*memfs.FS { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := loseASecondUseWithATakeover(t, ManualFailover, disks)
			c.Converge()
			c.WantTheRetryRefused(East)
			c.WantTheRetryRefused(West)
		})
	}
}

// The survivor doubts the key as it takes over. The rejoin ends that doubt, though it does not bring the second use.
func TestAnOldKeyIsRefusedAfterARejoinWithoutItsSecondUse(t *testing.T) {
	c := NewClusterForKeys(t, ManualFailover)
	c.CorrectCalendars()
	c.Cut()
	c.UseAKey()
	deliverWithNoAcknowledgement(c)
	c.Kill(West)
	c.Run(80 * time.Minute)
	c.UseTheKeyAgain(East)
	takeOverAfterBeingDown(c, West)
	c.RestartWith(East, nil)
	c.CorrectCalendars()
	c.Reunite()
	c.Must(West, ClearLosses(slices.DeleteFunc(c.Losses(West), func(l *pb.Loss) bool { return l.Region == East })...))
	c.WantTheRetryRefused(West)
}

// West is a rival. No calendar is needed: East stays up, and knows how old its key is. It keeps the key, since West has yet to hear of its expiry.
func TestAnOldKeyIsRefusedBeforeThePeerShardHasToldOfItsLoss(t *testing.T) {
	c := NewClusterForKeys(t, TwoSites)
	c.UseAKey()
	c.Converge()
	old := c.Disks(West)
	c.Cut()
	c.Run(80 * time.Minute)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.UseTheKeyAgain(West)
	c.RestartWith(West, old)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirrorBeat })
	c.Run(30 * time.Second)
	Equal(c, "the losses that East knows of", c.Status(East).LossesOpen, 0)
	c.WantTheRetryRefused(East)
}

func TestAnOldKeyIsRefusedWhileThePeerShardIsReseeded(t *testing.T) {
	c := loseASecondUseWithATakeover(t, TwoSites, func(*Cluster) []*memfs.FS { return nil })
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.AwaitEast((*ownership.ShardState).ForkOpen)
	c.WantTheRetryRefused(East)
}

func TestOneWrongCalendarRefusesNoRepeat(t *testing.T) {
	c := NewClusterForKeys(t)
	c.CorrectCalendars()
	first := c.Must(East, HourlyJob()).GetCommit()
	c.RestartWith(East, c.Disks(East))
	c.CorrectCalendars()
	c.Converge()
	leader, _ := c.LeaderOf(East, "acme")
	leader.Machine.WallError += 2 * time.Hour
	Equal(c, "the answer to a repeat", c.Must(East, HourlyJob()).GetCommit().Token, first.Token)
}
