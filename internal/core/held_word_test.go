package core_test

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const diskHang = 5 * time.Minute

func (c *cluster) setSyncTime(region pb.Region, d time.Duration) {
	for _, n := range c.nodes[region] {
		n.machine.Slowness = d
	}
}

func (c *cluster) bootWitnessAgain() {
	c.witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.config.Witness}, 0)
	witness.New(c.witness)
}

// orderAndBringBack tells East, truly, that West is down. The outcome is unknown, and West is then started and cut off.
func (c *cluster) orderAndBringBack() {
	answer := c.do(east, confirmDown(west))
	c.Sent = nil
	c.setSyncTime(east, time.Millisecond) // only the syncs that are under way hang
	c.Run(15 * time.Second)
	if !answer.GetError().GetOutcomeUnknown() || c.status(east).Deposed.Valid() {
		c.Fatalf("the order was not held up: %v", answer)
	}
	c.start(west)
	c.Run(10 * time.Second)
	c.sever()
}

func TestAWordThatWaitsForHungDisksIsDropped(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.crash(west)
	c.Run(2 * time.Second)
	for _, n := range c.nodes[east] {
		n.machine.HangDisk() // a sync that only draws a long time may draw a short one
		c.After(diskHang/2, n.machine.FreeDisk)
	}
	c.orderAndBringBack()
	c.Run(diskHang)
	equal(c, "the number of takeovers", len(c.takeovers(east)), 0)
	c.must(west, put("bolt", "a", "1", ""))
}

// The disks hang just as the takeover itself enters the directory's log.
func TestARegionConcedesNothingWhileItsLogHoldsATakeover(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.crash(west)
	c.Run(2 * time.Second)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicLeaseRaft && bytes.Contains(body, []byte("who confirmed")) {
			c.setSyncTime(east, 1000*time.Hour) // each sync draws a time up to this, and none may end within the test
		}
	}
	c.orderAndBringBack()
	equal(c, "that East warns of the takeover", c.hasAlarm(east, "do not vouch for west"), true)
	c.Run(diskHang)
	c.expect(pb.Code_CODE_FENCED, west, put("bolt", "a", "1", ""))
}

// The same with a witness that was restarted after West went down. It must not grant West a lease, whoever is cut off later.
func TestARestartedWitnessGrantsNothingWhileALogHoldsATakeover(t *testing.T) {
	c := newCluster(t)
	c.create("bolt", west)
	c.crash(west)
	c.witness.Kill()
	c.bootWitnessAgain()
	c.Run(2 * time.Second)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicLeaseRaft && bytes.Contains(body, []byte("who confirmed")) {
			c.setSyncTime(east, 1000*time.Hour)
		}
	}
	equal(c, "that the outcome is unknown", c.do(east, confirmWitnessStoppedToo(west)).GetError().GetOutcomeUnknown(), true)
	c.start(west)
	c.Run(30 * time.Second)
	c.expect(pb.Code_CODE_FENCED, west, put("bolt", "a", "1", ""))
	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.Run(30 * time.Second)
	c.expect(pb.Code_CODE_FENCED, west, put("bolt", "a", "1", ""))
}
