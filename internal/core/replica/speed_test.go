package replica

import (
	"testing"
	"time"
)

// keepBusy writes to every group for a while, and returns how many leaders were elected meanwhile.
func (c *cluster) keepBusy(d time.Duration) (elections uint64) {
	terms := func() (sum uint64) {
		for _, l := range c.nodes[0].lists {
			sum += l.status.RaftTerm
		}
		return sum
	}
	before := terms()
	for end := c.Now() + d; c.Now() < end; c.Run(10 * time.Millisecond) {
		for id := range c.placements {
			if l := c.leader(GroupID(id)); l != nil {
				_ = l.propose() // refused during a handover
			}
		}
	}
	return terms() - before
}

func TestASlowNodeGivesUpEachLeadershipOnceAndLaterGetsItBack(t *testing.T) {
	c := running(t, 3, 6)
	c.node("a").syncTime = 10 * time.Millisecond
	if elections := c.keepBusy(10 * time.Second); elections != 2 {
		t.Fatalf("%d elections moved two groups", elections)
	}
	for id, l := range c.node("a").lists {
		if l.status.Leading {
			t.Fatalf("the slow node still leads group %d", id)
		}
	}
	c.node("a").syncTime = 0
	c.settle()
}

func TestASlowMomentMovesNoLeader(t *testing.T) {
	c := running(t, 3, 6)
	elections := c.keepBusy(2 * time.Second)
	c.node("a").syncTime = 10 * time.Millisecond
	elections += c.keepBusy(time.Second / 2)
	c.node("a").syncTime = 0
	if elections += c.keepBusy(5 * time.Second); elections != 0 {
		t.Fatalf("there were %d elections", elections)
	}
}
