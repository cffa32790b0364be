package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East is paused and taken over, and wakes out of reach. If its clocks stood still it has its lease, and must say so afterwards.
func TestARegionWhoseClocksStoppedTellsThatItWroteTooLate(t *testing.T) {
	const pause = 15 * time.Second
	for _, stopped := range []bool{false, true} {
		t.Run(fmt.Sprint("the clocks stop: ", stopped), func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.freeze(east)
			c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
			c.Run(pause)
			c.must(west, put("acme", "x", "1", ""))
			for _, n := range c.nodes[east] {
				if stopped {
					n.machine.LoseTime(pause)
				}
			}
			c.thaw(east)
			equal(c, "that East writes", c.do(east, put("acme", "x", "2", "")).GetCommit() != nil, stopped)
			c.Run(10 * time.Second)
			c.heal()
			c.converge()
			equal(c, "that East warns", c.hasAlarm(east, "clocks had stopped"), stopped)
			equal(c, "that it is sure of that", c.hasAlarm(east, "still held a lease"), stopped)
			equal(c, "that its write is in the ledger", len(c.ledger(west)) == 1, stopped)
		})
	}
}

// As above, but West's directory has another leader by the time that the regions meet, and East's has one soon after.
func TestTheAlarmOfStoppedClocksOutlivesTheDirectoriesLeaders(t *testing.T) {
	const pause = 15 * time.Second
	c := newCluster(t)
	restartLeader := func(region pb.Region) {
		n := c.leader(region, replica.DirectoryGroup)
		n.crash()
		c.Run(3 * time.Second)
		c.startNode(region, n, n.disk)
		c.Run(10 * time.Second)
	}
	c.create("acme", east)
	c.freeze(east)
	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.Run(pause)
	c.must(west, put("acme", "x", "1", ""))
	for _, n := range c.nodes[east] {
		n.machine.LoseTime(pause)
	}
	c.thaw(east)
	c.must(east, put("acme", "x", "2", ""))
	c.Run(10 * time.Second)
	restartLeader(west)
	c.heal()
	c.converge()
	equal(c, "that East warns", c.hasAlarm(east, "still held a lease"), true)
	restartLeader(east)
	equal(c, "that East still warns", c.hasAlarm(east, "still held a lease"), true)
}

// As above, but whoever finds East awake restarts its machines before the link is mended.
func TestTheAlarmOfStoppedClocksOutlivesARestartOfTheRegion(t *testing.T) {
	const pause = 15 * time.Second
	c := newCluster(t)
	c.attend()
	c.create("acme", east)
	c.freeze(east)
	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.Run(pause)
	c.must(west, put("acme", "x", "1", ""))
	for _, n := range c.nodes[east] {
		n.machine.LoseTime(pause)
	}
	c.thaw(east)
	c.must(east, put("acme", "x", "2", ""))
	c.kill(east)
	c.bringBack(east)
	equal(c, "the writes in the ledger", len(c.ledger(west)), 1)
	if !c.hasAlarm(east, "clocks had stopped") && !c.hasAlarm(west, "clocks had stopped") {
		t.Error("neither region tells that both had written")
	}
	for _, region := range []pb.Region{east, west} {
		c.restartWith(region, c.disks(region))
	}
	c.converge()
	equal(c, "that East still warns", c.hasAlarm(east, "clocks had stopped"), true)
	equal(c, "that West does", c.hasAlarm(west, "clocks had stopped"), false)
}
