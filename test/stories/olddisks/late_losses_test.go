package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// loseALastWriteOf has a former machine acknowledge a write, and demands an open window around it after the recovery.
func loseALastWriteOf(c *Cluster, former []*Node) {
	c.Helper()
	sent := c.Today().UnixMilli()
	epoch := c.DoAt(former[0], Put("acme", "last", "1", "")).GetCommit().GetEpoch()
	Equal(c, "that the former machines still write", epoch > 0, true)
	c.RecoverWithout(former, epoch)
	covers := func(loss *pb.Loss) bool {
		w, log := loss.Window, pb.LogName(East, pb.ShardOf("acme", c.Config.Shards))
		return !loss.Cleared && w.Log == log && w.FromUnixMs <= sent && sent <= w.ToUnixMs
	}
	for _, region := range []pb.Region{East, West} {
		if losses := c.Losses(region); !slices.ContainsFunc(losses, covers) {
			c.Fatalf("%s is silent about a write that was lost at %d: %v", region.Name(), sent, losses)
		}
	}
}

func TestALossWindowLastsAsLongAsTheFormerMachinesWrite(t *testing.T) {
	EachRescheduling(t, TwoSites, func(c *Cluster, former []*Node) {
		c.Run(time.Minute)
		loseALastWriteOf(c, former)
	})
}

// The shards meet, but the directories lose touch before East's is confirmed.
func TestALossThatWasClearedBeforeItsEndIsListedAgain(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	dealtWith := func() uint64 { return c.Nodes[West][0].Core.Vitals().Standing.RemoteFounding }
	predecessor := dealtWith()
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	c.Must(East, FormerMachinesOff())
	c.RunUntil(time.Minute, func() bool { return dealtWith() != predecessor })
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Run(10 * time.Second)
	listed := c.Losses(West)
	Equal(c, "the possible losses", len(listed), c.Config.Shards)
	Equal(c, "the end of the window", listed[0].Window.ToUnixMs, 0)
	c.Must(West, ClearLosses(listed...))
	c.Heal()
	c.DemandEveryTenantWritable()
	Equal(c, "the open losses", int(c.Status(West).LossesOpen), c.Config.Shards)
}
