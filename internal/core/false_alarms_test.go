package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
)

// survivorThatWaits has one of the directory's processes die and another restart. It returns a node that has no seat.
func survivorThatWaits(t *testing.T) (c *cluster, asked *node) {
	c = newClusterOf(t, 6)
	c.create("acme", east)
	c.kill(west)
	c.eventually("East has taken over", func() bool { return len(c.takeovers(east)) > 0 })
	c.Run(10 * time.Second)
	seats := nodesHolding(c, east, replica.DirectoryGroup)
	_, others := c.tenantApartFromTheDirectory(east)
	seats[2].crash()
	c.Run(3 * time.Second)
	seats[1].crash()
	c.startNode(east, seats[1], seats[1].disk)
	c.Run(20 * time.Second)
	return c, others[0]
}

func TestASurvivorThatWaitsDoesNotCallARunningWitnessUnreachable(t *testing.T) {
	c, asked := survivorThatWaits(t)
	equal(c, "that the witness is called unreachable", asked.hasAlarm(c, "the witness cannot be reached"), false)
	c.witness.Kill()
	c.Run(5 * time.Second)
	equal(c, "that a dead witness is called unreachable", asked.hasAlarm(c, "the witness cannot be reached"), true)
}

func TestAWitnessThatOneRegionCannotRegisterIsNotCalledUnreachable(t *testing.T) {
	c := newCluster(t)
	c.kill(west)
	c.eventually("East has taken over", func() bool { return len(c.takeovers(east)) > 0 })
	c.witness.Kill()
	c.bootWitnessAgain()
	c.Run(10 * time.Second)
	equal(c, "that the witness is called unreachable", c.hasAlarm(east, "the witness cannot be reached"), false)
	equal(c, "that it is said to be of no use", c.hasAlarm(east, "the witness answers, but"), true)
}

func TestASurvivorThatIsVouchedForDoesNotSayThatItHasMoved(t *testing.T) {
	c, asked := survivorThatWaits(t)
	c.eventually("the word is taken", func() bool { return c.doAt(asked, vouch("region")).GetError() == nil })
	c.Run(10 * time.Second)
	equal(c, "that East says that it has moved", asked.hasAlarm(c, "once ran on other machines"), false)
}
