package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A shard does not tick while it waits for a snapshot. The keys that the snapshot brings are no older for that wait.
func TestALongWaitForAReseedDoesNotAgeTheKeysThatItBrings(t *testing.T) {
	c := newCluster(t, tinyBudget, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	c.converge()
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.putFiller(west, 100)
	c.Run(10 * time.Second)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.awaitEast(func(a *ownership.ShardState) bool { return a.Phase > ownership.Phase_PHASE_UNDOING })
	c.isolate(east)
	c.Run(65 * time.Minute)
	first := c.must(west, hourlyJob()).GetCommit()
	c.heal()
	c.converge()
	c.Run(20 * time.Second)

	c.kill(west)
	c.awaitOwner("acme", east)
	equal(c, "the seq of the repeat", c.must(east, hourlyJob()).GetCommit().Seq, first.Seq)
}

// The first use of the key waits in West's frozen machines until East has used the key again.
func TestAKeyThatWasHeldUpOnItsWayIsNotTakenForYoung(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	c.converge()
	c.freeze(west)
	c.must(east, hourlyJob())
	c.must(east, put("acme", "a", "2", ""))
	c.Run(200 * time.Millisecond)
	c.cut()
	c.Run(80 * time.Minute)
	equal(c, "the seq of the second use", c.must(east, hourlyJob()).GetCommit().Seq, 3)
	c.kill(east)
	c.witness.Kill()
	c.thaw(west)
	c.Run(30 * time.Second)
	equal(c, "the seq in West", c.tenant(west, "acme").Seq, 2)
	c.must(west, confirmWitnessStoppedToo(east))
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_UNAVAILABLE, west, hourlyJob())
}

// The first use of the key is in a parcel, which the witness passes on only after East has used the key again.
func TestAKeyThatTheWitnessHeldUpIsNotTakenForYoung(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	c.create("bolt", east)
	c.converge()
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.must(east, hourlyJob())
	c.must(east, put("acme", "a", "2", ""))
	c.begin(east, move(west, "bolt"))
	c.eventually("East gives bolt up", func() bool { return c.tenant(east, "bolt").GetOwner() == west })
	c.sever()
	var parcel []byte
	cut, isParcel := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if isParcel = topic == machine.TopicParcel && to.Site == machine.West; isParcel && parcel == nil {
			parcel = slices.Clone(body)
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || isParcel }
	c.Run(80 * time.Minute)
	equal(c, "the seq of the second use", c.must(east, hourlyJob()).GetCommit().Seq, 3)

	c.kill(east)
	c.Sent, c.Blocked = nil, cut
	for _, n := range c.nodes[west] {
		c.witness.Send(n.peer, machine.TopicParcel, slices.Clone(parcel))
	}
	c.Run(time.Second)
	equal(c, "the seq in West", c.tenant(west, "acme").Seq, 2)
	c.must(west, failover(east))
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_UNAVAILABLE, west, hourlyJob())
}

func TestTheRepeatOfAWriteThatTheWitnessPassedOnIsAnsweredAfterATakeover(t *testing.T) {
	c := cutBehind(t, hourlyJob())
	c.awaitOwner("acme", west)
	c.Run(5 * time.Minute)
	c.kill(east)
	c.awaitOwner("bolt", west)
	equal(c, "the seq of the repeat", c.must(west, hourlyJob()).GetCommit().Seq, 1)
}
