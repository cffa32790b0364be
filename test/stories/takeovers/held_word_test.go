package takeovers

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const diskHang = 5 * time.Minute

func setSyncTime(c *Cluster, region pb.Region, d time.Duration) {
	for _, n := range c.Nodes[region] {
		n.Machine.Slowness = d
	}
}

// orderAndBringBack tells East, truly, that West is down. The outcome is unknown, and West is then started and cut off.
func orderAndBringBack(c *Cluster) {
	answer := c.Do(East, ConfirmDown(West))
	c.Sent = nil
	setSyncTime(c, East, time.Millisecond) // only the syncs that are under way hang
	c.Run(15 * time.Second)
	if !answer.GetError().GetOutcomeUnknown() || c.Status(East).Deposed.Valid() {
		c.Fatalf("the order was not held up: %v", answer)
	}
	c.StartRegion(West)
	c.Run(10 * time.Second)
	c.Sever()
}

func TestAWordThatWaitsForHungDisksIsDropped(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Crash(West)
	c.Run(2 * time.Second)
	for _, n := range c.Nodes[East] {
		n.Machine.HangDisk() // a sync that only draws a long time may draw a short one
		c.After(diskHang/2, n.Machine.FreeDisk)
	}
	orderAndBringBack(c)
	c.Run(diskHang)
	Equal(c, "the number of takeovers", len(c.Takeovers(East)), 0)
	// East's disks could not record the epoch bump that West's long restart needs.
	Equal(c, "that West waits", c.WaitsFor(West, pb.WaitRegionUnconfirmed), true)
	c.Must(West, Vouch("region"))
	c.Run(time.Second)
	c.Must(West, Put("bolt", "a", "1", ""))
}

// The disks hang just as the takeover itself enters the directory's log.
func TestARegionConcedesNothingWhileItsLogHoldsATakeover(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Crash(West)
	c.Run(2 * time.Second)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicLeaseRaft && bytes.Contains(body, []byte("who confirmed")) {
			setSyncTime(c, East, 1000*time.Hour) // each sync draws a time up to this, and none may end within the test
		}
	}
	orderAndBringBack(c)
	Equal(c, "that East warns of the takeover", c.HasAlarm(East, "do not vouch for west"), true)
	c.Run(diskHang)
	c.Expect(pb.Code_CODE_FENCED, West, Put("bolt", "a", "1", ""))
}

// The same with a witness that was restarted after West went down. It must not grant West a lease, whoever is cut off later.
func TestARestartedWitnessGrantsNothingWhileALogHoldsATakeover(t *testing.T) {
	c := NewCluster(t)
	c.Create("bolt", West)
	c.Crash(West)
	c.Witness.Kill()
	c.BootWitnessAgain()
	c.Run(2 * time.Second)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicLeaseRaft && bytes.Contains(body, []byte("who confirmed")) {
			setSyncTime(c, East, 1000*time.Hour)
		}
	}
	Equal(c, "that the outcome is unknown", c.Do(East, ConfirmWitnessStoppedToo(West)).GetError().GetOutcomeUnknown(), true)
	c.StartRegion(West)
	c.Run(30 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, West, Put("bolt", "a", "1", ""))
	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.Run(30 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, West, Put("bolt", "a", "1", ""))
}
