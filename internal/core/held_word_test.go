package core_test

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const diskHang = 5 * time.Minute

func (c *cluster) setSyncTime(region pb.Region, d time.Duration) {
	for _, n := range c.nodes[region] {
		n.machine.Slowness = d
	}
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
	c.setSyncTime(east, diskHang)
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
	c.Run(time.Minute)
	c.expect(pb.Code_CODE_FENCED, west, put("bolt", "a", "1", ""))
}
