package replica

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/release"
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

// leadUnderLoad keeps the groups busy while each leadership adds to the time of its node's syncs.
func (c *cluster) leadUnderLoad(d time.Duration, cost func(*node) time.Duration) (elections uint64) {
	for end := c.Now() + d; c.Now() < end; {
		for _, n := range c.nodes {
			n.syncTime = time.Millisecond / 2
			for _, l := range n.lists {
				if l.status.Leading {
					n.syncTime += cost(n)
				}
			}
		}
		elections += c.keepBusy(time.Second / 10)
	}
	return elections
}

// oneLeader returns three nodes of which "a" leads every group, as placement has it in a cell.
func oneLeader(t *testing.T, groups int) *cluster {
	c := running(t, 3, groups)
	for id := range GroupID(groups) {
		c.place(id, "a", "b", "c")
	}
	c.settle()
	return c
}

func TestLeadershipComesToRestUnderLoad(t *testing.T) {
	const groups = 4
	for name, slow := range map[string]string{"one machine is slow when it leads": "a", "any machine is slow when it leads": "abc"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := oneLeader(t, groups)
			elections := c.leadUnderLoad(45*time.Second, func(n *node) time.Duration {
				return time.Duration(strings.Count(slow, n.name)) * 3 * time.Millisecond
			})
			if elections == 0 || elections > groups {
				t.Errorf("%d groups were handed over %d times", groups, elections)
			}
			for _, n := range c.nodes {
				n.syncTime = 0
			}
			c.settle()
		})
	}
}

func TestASuccessorThatLaterBecomesSlowGivesWayToo(t *testing.T) {
	c := oneLeader(t, 4)
	c.node("a").syncTime = 10 * time.Millisecond
	c.keepBusy(10 * time.Second)
	c.node("a").syncTime = 0
	c.keepBusy(20 * time.Second)
	successor := c.leader(0).node
	successor.syncTime = 10 * time.Millisecond
	c.keepBusy(10 * time.Second)
	for id, l := range successor.lists {
		if l.status.Leading {
			t.Errorf("%s still leads group %d", successor.name, id)
		}
	}
}

func TestALeaderKnowsWhatItsFullestFollowerHasToSpare(t *testing.T) {
	c := running(t, 3, 1)
	for _, n := range c.nodes {
		n.host.RecordLevel(release.Rolling, func(error) {})
	}
	c.Run(time.Second)
	leader := c.leader(0).node.host
	if spare := leader.SpareCores(); spare != 1 {
		t.Fatalf("an idle cell has %v cores to spare", spare)
	}
	busy, spent := c.node("c").m, time.Duration(0)
	busy.Processor = &sim.Processor{Spent: func() time.Duration { return spent }}
	machine.Every(busy, 4*time.Millisecond, func() { spent += 3 * time.Millisecond })
	c.Run(2 * time.Second)
	if spare := leader.SpareCores(); spare < 0.1 || spare > 0.7 {
		t.Errorf("beside a follower that has %v, it counts on %v", busy.Spare(), spare)
	}
}
