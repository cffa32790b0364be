package core_test

import (
	"slices"
	"testing"
	"time"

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

func TestALossThatWasClearedBeforeItsEndIsListedAgain(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	former := slices.Clone(c.nodes[east])
	c.replaceAtTheSameAddressesOn((*node).synced, former, new([]*node))
	c.Run(30 * time.Second)
	c.must(west, clearLosses(c.losses(west)...))
	c.Run(30 * time.Second)
	c.loseALastWriteOf(former)
}
