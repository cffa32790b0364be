package retries

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A shard does not tick while it waits for a snapshot. The keys that the snapshot brings are no older for that wait.
func TestALongWaitForAReseedDoesNotAgeTheKeysThatItBrings(t *testing.T) {
	c := NewCluster(t, TinyBudget, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Converge()
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 100)
	c.Run(10 * time.Second)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.AwaitEast(func(a *ownership.ShardState) bool { return a.Phase > ownership.Phase_PHASE_UNDOING })
	c.Isolate(East)
	c.Run(65 * time.Minute)
	first := c.Must(West, HourlyJob()).GetCommit()
	c.Heal()
	c.Converge()
	c.Run(20 * time.Second)

	c.Kill(West)
	c.AwaitOwner("acme", East)
	Equal(c, "the seq of the repeat", c.Must(East, HourlyJob()).GetCommit().Seq, first.Seq)
}

// The first use of the key waits in West's frozen machines until East has used the key again.
func TestAKeyThatWasHeldUpOnItsWayIsNotTakenForYoung(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	c.Converge()
	c.Freeze(West)
	c.Must(East, HourlyJob())
	c.Must(East, Put("acme", "a", "2", ""))
	c.Run(200 * time.Millisecond)
	c.Cut()
	c.Run(80 * time.Minute)
	Equal(c, "the seq of the second use", c.Must(East, HourlyJob()).GetCommit().Seq, 3)
	c.Kill(East)
	c.Witness.Kill()
	c.Thaw(West)
	c.Run(30 * time.Second)
	Equal(c, "the seq in West", c.Tenant(West, "acme").Seq, 2)
	c.Must(West, ConfirmWitnessStoppedToo(East))
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, HourlyJob())
}

// The first use of the key is in a parcel, which the witness passes on only after East has used the key again.
func TestAKeyThatTheWitnessHeldUpIsNotTakenForYoung(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	c.Create("bolt", East)
	c.Converge()
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Must(East, HourlyJob())
	c.Must(East, Put("acme", "a", "2", ""))
	c.Begin(East, Move(West, "bolt"))
	c.Eventually("East gives bolt up", func() bool { return c.Tenant(East, "bolt").GetOwner() == West })
	c.Sever()
	var parcel []byte
	cut, isParcel := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if isParcel = topic == machine.TopicParcel && to.Site == machine.West; isParcel && parcel == nil {
			parcel = slices.Clone(body)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || isParcel }
	c.Run(80 * time.Minute)
	Equal(c, "the seq of the second use", c.Must(East, HourlyJob()).GetCommit().Seq, 3)

	c.Kill(East)
	c.Sent, c.Blocked = nil, cut
	for _, n := range c.Nodes[West] {
		c.Witness.Send(n.Peer, machine.TopicParcel, slices.Clone(parcel))
	}
	c.Run(time.Second)
	Equal(c, "the seq in West", c.Tenant(West, "acme").Seq, 2)
	c.Must(West, Failover(East))
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, HourlyJob())
}

func TestTheRepeatOfAWriteThatTheWitnessPassedOnIsAnsweredAfterATakeover(t *testing.T) {
	c := CutBehind(t, HourlyJob())
	c.AwaitOwner("acme", West)
	c.Run(5 * time.Minute)
	c.Kill(East)
	c.AwaitOwner("bolt", West)
	Equal(c, "the seq of the repeat", c.Must(West, HourlyJob()).GetCommit().Seq, 1)
}
