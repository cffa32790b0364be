package requests

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func largeInBoth(c *Cluster, key string) *pb.Request {
	write := InBoth("acme", key)
	for i := range 4 {
		op := &pb.Op{Key: fmt.Sprint(key, i), Value: []byte(c.Noise(690 << 10))}
		write.GetCommit().Ops = append(write.GetCommit().Ops, op)
	}
	return write
}

// Bug 1052. The write has time to cross the link twice, and not three times.
func TestAPlannedStopOfEitherLeaderLeavesNoLargeForwardedWriteInDoubt(t *testing.T) {
	for _, region := range []pb.Region{East, West} {
		t.Run(region.Name(), func(t *testing.T) {
			c := NewSteadyCluster(t)
			c.Create("acme", East)
			c.NarrowLink(550 << 10)
			leader, _ := c.LeaderOf(region, "acme")
			_, followers := c.LeaderOf(West, "acme")
			before := c.Tenant(East, "acme").Seq
			answers, await := c.SendAll(followers[0], largeInBoth(c, "a"))
			c.Run(9 * time.Second)
			Equal(c, "the writes at the owner", c.Tenant(East, "acme").Seq, before+1)
			Equal(c, "that the stop is given longer", leader.Core.MayStopSlowly(), true)

			stopped := false
			leader.Core.Drain(func() {
				stopped = true
				leader.Crash()
			})
			await()
			Equal(c, "the refusal", answers[0].GetError().GetDetail(), "")
			c.Run(2 * time.Second)
			Equal(c, "that the node has stopped", stopped, true)
		})
	}
}

func TestALeaderThatIsAboutToStopStartsNoLargeWriteForBothRegions(t *testing.T) {
	c := NewSteadyCluster(t)
	c.Create("acme", East)
	c.NarrowLink(300 << 10)
	leader, followers := c.LeaderOf(East, "acme")
	first, awaitFirst := c.SendAll(followers[0], largeInBoth(c, "a"))
	c.Run(time.Second)
	leader.Core.Drain(leader.Crash)
	second, awaitSecond := c.SendAll(followers[0], largeInBoth(c, "b"))
	awaitFirst()
	awaitSecond()
	Equal(c, "the first's refusal", first[0].GetError().GetDetail(), "")
	Equal(c, "that the second is in doubt", second[0].GetError().GetOutcomeUnknown(), false)
}

// Bug 1116. A write that enters at its owner has time to cross the link once.
func TestAPlannedStopOfTheReceivingLeaderLeavesNoLargeWriteInDoubt(t *testing.T) {
	c := NewSteadyCluster(t)
	c.Create("acme", East)
	c.NarrowLink(400 << 10)
	owner, _ := c.LeaderOf(East, "acme")
	receiver, _ := c.LeaderOf(West, "acme")
	answers, await := c.SendAll(owner, largeInBoth(c, "a"))
	c.Run(7 * time.Second)
	Equal(c, "that the stop is given longer", receiver.Core.MayStopSlowly(), true)
	stopped := false
	receiver.Core.Drain(func() {
		stopped = true
		receiver.Crash()
	})
	c.Run(time.Second)
	before := c.Tenant(East, "acme").Seq
	c.SendAll(owner, largeInBoth(c, "b"))
	c.Run(200 * time.Millisecond)
	Equal(c, "the owner's seq, while the receiver waits to stop", c.Tenant(East, "acme").Seq, before)
	await()
	Equal(c, "the refusal", answers[0].GetError().GetDetail(), "")
	c.Run(2 * time.Second)
	Equal(c, "that the node has stopped", stopped, true)
}

func TestALeadThatReturnsAfterAPlannedStopLeavesNoLargeWriteInDoubt(t *testing.T) {
	for _, region := range []pb.Region{East, West} {
		t.Run(region.Name(), func(t *testing.T) {
			c := NewSteadyCluster(t)
			c.Create("acme", East)
			first, _ := c.LeaderOf(region, "acme")
			first.Core.Drain(first.Crash)
			c.Run(3 * time.Second)
			c.NarrowLink(300 << 10)
			owner, _ := c.LeaderOf(East, "acme")
			answers, await := c.SendAll(owner, largeInBoth(c, "a"))
			c.Run(5 * time.Second)
			c.StartNode(region, first, first.Disk)
			await()
			Equal(c, "the refusal", answers[0].GetError().GetDetail(), "")
			c.Run(3 * time.Second)
			leader, _ := c.LeaderOf(region, "acme")
			Equal(c, "the leader", leader.Name, first.Name)
		})
	}
}
