package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	. "tidewell.dev/homeport/test/stories"
)

// survivorThatWaits has one of the directory's processes die and another restart. It returns a node that has no seat.
func survivorThatWaits(t *testing.T) (c *Cluster, asked *Node) {
	c = NewClusterOf(t, 6)
	c.Create("acme", East)
	c.Kill(West)
	c.Eventually("East has taken over", func() bool { return len(c.Takeovers(East)) > 0 })
	c.Run(10 * time.Second)
	seats := NodesHolding(c, East, replica.DirectoryGroup)
	_, others := c.TenantApartFromTheDirectory(East)
	seats[2].Crash()
	c.Run(3 * time.Second)
	seats[1].Crash()
	c.StartNode(East, seats[1], seats[1].Disk)
	c.Run(20 * time.Second)
	return c, others[0]
}

func TestASurvivorThatWaitsDoesNotCallARunningWitnessUnreachable(t *testing.T) {
	c, asked := survivorThatWaits(t)
	Equal(c, "that the witness is called unreachable", asked.HasAlarm(c, "the witness cannot be reached"), false)
	c.Witness.Kill()
	c.Run(5 * time.Second)
	Equal(c, "that a dead witness is called unreachable", asked.HasAlarm(c, "the witness cannot be reached"), true)
}

func TestAWitnessThatOneRegionCannotRegisterIsNotCalledUnreachable(t *testing.T) {
	c := NewCluster(t)
	c.Kill(West)
	c.Eventually("East has taken over", func() bool { return len(c.Takeovers(East)) > 0 })
	c.Witness.Kill()
	c.BootWitnessAgain()
	c.Run(10 * time.Second)
	Equal(c, "that the witness is called unreachable", c.HasAlarm(East, "the witness cannot be reached"), false)
	Equal(c, "that it is said to be of no use", c.HasAlarm(East, "the witness answers, but"), true)
}

func TestASurvivorThatIsVouchedForDoesNotSayThatItHasMoved(t *testing.T) {
	c, asked := survivorThatWaits(t)
	c.Eventually("the word is taken", func() bool { return c.DoAt(asked, Vouch("region")).GetError() == nil })
	c.Run(10 * time.Second)
	Equal(c, "that East says that it has moved", asked.HasAlarm(c, "once ran on other machines"), false)
}
