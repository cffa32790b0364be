package takeovers

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East is paused and taken over, and wakes out of reach. If its clocks stood still it has its lease, and must say so afterwards.
func TestARegionWhoseClocksStoppedTellsThatItWroteTooLate(t *testing.T) {
	const pause = 15 * time.Second
	for _, stopped := range []bool{false, true} {
		t.Run(fmt.Sprint("the clocks stop: ", stopped), func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Freeze(East)
			c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
			c.Run(pause)
			c.Must(West, Put("acme", "x", "1", ""))
			for _, n := range c.Nodes[East] {
				if stopped {
					n.Machine.LoseTime(pause)
				}
			}
			c.Thaw(East)
			Equal(c, "that East writes", c.Do(East, Put("acme", "x", "2", "")).GetCommit() != nil, stopped)
			c.Run(10 * time.Second)
			c.Heal()
			c.Converge()
			Equal(c, "that East warns", c.HasAlarm(East, "clocks had stopped"), stopped)
			Equal(c, "that it is sure of that", c.HasAlarm(East, "still held a lease"), stopped)
			Equal(c, "that its write is in the ledger", len(c.Ledger(West)) == 1, stopped)
		})
	}
}

// As above, but West's directory has another leader by the time that the regions meet, and East's has one soon after.
func TestTheAlarmOfStoppedClocksOutlivesTheDirectoriesLeaders(t *testing.T) {
	const pause = 15 * time.Second
	c := NewCluster(t)
	restartLeader := func(region pb.Region) {
		n := c.Leader(region, replica.DirectoryGroup)
		n.Crash()
		c.Run(3 * time.Second)
		c.StartNode(region, n, n.Disk)
		c.Run(10 * time.Second)
	}
	c.Create("acme", East)
	c.Freeze(East)
	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.Run(pause)
	c.Must(West, Put("acme", "x", "1", ""))
	for _, n := range c.Nodes[East] {
		n.Machine.LoseTime(pause)
	}
	c.Thaw(East)
	c.Must(East, Put("acme", "x", "2", ""))
	c.Run(10 * time.Second)
	restartLeader(West)
	c.Heal()
	c.Converge()
	Equal(c, "that East warns", c.HasAlarm(East, "still held a lease"), true)
	restartLeader(East)
	Equal(c, "that East still warns", c.HasAlarm(East, "still held a lease"), true)
}

// As above, but whoever finds East awake restarts its machines before the link is mended.
func TestTheAlarmOfStoppedClocksOutlivesARestartOfTheRegion(t *testing.T) {
	const pause = 15 * time.Second
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", East)
	c.Freeze(East)
	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.Run(pause)
	c.Must(West, Put("acme", "x", "1", ""))
	for _, n := range c.Nodes[East] {
		n.Machine.LoseTime(pause)
	}
	c.Thaw(East)
	c.Must(East, Put("acme", "x", "2", ""))
	c.Kill(East)
	c.BringBack(East)
	Equal(c, "the writes in the ledger", len(c.Ledger(West)), 1)
	if !c.HasAlarm(East, "clocks had stopped") && !c.HasAlarm(West, "clocks had stopped") {
		t.Error("neither region tells that both had written")
	}
	for _, region := range []pb.Region{East, West} {
		c.RestartWith(region, c.Disks(region))
	}
	c.Converge()
	Equal(c, "that East still warns", c.HasAlarm(East, "clocks had stopped"), true)
	Equal(c, "that West does", c.HasAlarm(West, "clocks had stopped"), false)
}

func TestARegionThatWasKilledDoesNotSayThatWritersOverlapped(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Sever()
	c.Must(East, Put("acme", "x", "1", ""))
	c.Crash(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	Equal(c, "that East tells of stranded writes", c.HasAlarm(East, "stranded_writes"), true)
	Equal(c, "that it tells of an overlap", c.HasAlarm(East, "writers_overlapped"), false)
}
