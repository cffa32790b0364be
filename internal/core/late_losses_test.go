package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// loseALastWriteOf has a former machine acknowledge a write, and demands an open window around it after the recovery.
func (c *cluster) loseALastWriteOf(former []*node) {
	c.Helper()
	sent := c.today().UnixMilli()
	epoch := c.doAt(former[0], put("acme", "last", "1", "")).GetCommit().GetEpoch()
	equal(c, "that the former machines still write", epoch > 0, true)
	c.recoverWithout(former, epoch)
	covers := func(loss *pb.Loss) bool {
		w, log := loss.Window, pb.LogName(east, pb.ShardOf("acme", c.config.Shards))
		return !loss.Cleared && w.Log == log && w.FromUnixMs <= sent && sent <= w.ToUnixMs
	}
	for _, region := range []pb.Region{east, west} {
		if losses := c.losses(region); !slices.ContainsFunc(losses, covers) {
			c.Fatalf("%s is silent about a write that was lost at %d: %v", region.Name(), sent, losses)
		}
	}
}

func TestALossWindowLastsAsLongAsTheFormerMachinesWrite(t *testing.T) {
	eachRescheduling(t, twoSites, func(c *cluster, former []*node) {
		c.Run(time.Minute)
		c.loseALastWriteOf(former)
	})
}

// The shards meet, but the directories lose touch before East's is confirmed.
func TestALossThatWasClearedBeforeItsEndIsListedAgain(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	dealtWith := func() uint64 { return c.nodes[west][0].core.Vitals().Standing.RemoteFounding }
	predecessor := dealtWith()
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	c.must(east, formerMachinesOff())
	c.RunUntil(time.Minute, func() bool { return dealtWith() != predecessor })
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Run(10 * time.Second)
	listed := c.losses(west)
	equal(c, "the possible losses", len(listed), c.config.Shards)
	equal(c, "the end of the window", listed[0].Window.ToUnixMs, 0)
	c.must(west, clearLosses(listed...))
	c.heal()
	c.demandEveryTenantWritable()
	equal(c, "the open losses", int(c.status(west).LossesOpen), c.config.Shards)
}
