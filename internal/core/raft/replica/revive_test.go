package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A group moves from c to d. At some step all of its voters lose their disks, and only a replica that does not vote is left.
func TestAReplicaThatDoesNotVoteRevivesAGroupWhoseVotersAreEmpty(t *testing.T) {
	for name, last := range map[string]string{"it has just left": "c", "it has yet to join": "d"} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 4, 1)
			want, survivor := slices.Clone(c.history[0]), c.node(last)
			c.place(0, "a", "b", "d")
			c.await("the step", 10*time.Second, func() bool {
				l := survivor.lists[0]
				if l == nil || l.length < len(want) {
					return false
				}
				membership, _ := l.group.memberKeeper.committedMembership()
				return !slices.Contains(membership.Voters, last)
			})
			others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == survivor })
			c.wipe(others...)
			c.mayForget = true
			c.start(others[:2]...)
			c.Run(time.Second) // or the three might found the group afresh before they hear of the fourth
			c.start(others[2])
			c.settle()
			c.write(1)
			if got := c.history[0]; len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
				t.Fatalf("the group has lost some of the %d values that %s had\n%s", len(want), last, c)
			}
			c.wantLossy(1)
		})
	}
}

// TestRandomLossesInAMove empties every voter of a group at some step of its move.
func TestRandomLossesInAMove(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 4, 1)
			c.start(c.nodes...)
			c.write(5)
			c.settle()
			c.place(0, "a", "b", "d")
			c.Run(c.Between(0, 400*time.Millisecond))
			survivor := c.nodes[2+seed%2]
			if c.mayForget = true; seed%3 == 0 {
				c.kill(survivor)
			}
			c.wipe(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == survivor })...)
			for _, i := range c.Rand.Perm(len(c.nodes)) {
				if n := c.nodes[i]; n.host == nil {
					c.start(n)
					c.Run(c.Between(0, time.Second) >> c.Rand.IntN(10))
				}
			}
			c.settle()
			c.write(1)
			c.settle()
			c.wantNoSilentLoss()
		})
	}
}

// TestRandomLossesWithTwoReplicasLeft moves a group from c to d and then on to e. Neither c nor d hears that it may
// erase its replica, and then every voter loses its disk. Each of the two finds that it may revive the group.
func TestRandomLossesWithTwoReplicasLeft(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 5, 1)
			c.start(c.nodes...)
			c.write(5)
			c.settle()
			for _, move := range [][2]string{{"c", "d"}, {"d", "e"}} {
				c.leaveBehind(c.node(move[0]), "a", "b", move[1])
			}
			c.wipe(c.node("a"), c.node("b"), c.node("e"))
			c.mayForget = true
			for _, i := range c.Rand.Perm(len(c.nodes)) {
				c.start(c.nodes[i])
				c.Run(c.Between(0, time.Second) >> c.Rand.IntN(12))
			}
			c.settle()
			c.write(1)
			c.settle()
			c.wantNoSilentLoss()
		})
	}
}

// leaveBehind moves the group off a node, which loses power once its disk says that it no longer votes.
func (c *cluster) leaveBehind(n *node, placement ...string) {
	c.t.Helper()
	c.place(0, placement...)
	c.RunUntil(10*time.Second, func() bool { return !slices.Contains(n.lists[0].group.membership().GetVoters(), n.name) })
	c.isolate(n)
	c.Run(time.Second)
	c.kill(n)
	c.heal()
	c.write(3)
	c.settle()
}

// The empty voters hear of the group from c, which cannot revive it yet. If they compared logs among themselves, their suspected loss would be of term 1, and the first Restart of c's history would settle it. They might then go on with a part
// of that history, and report nothing.
func TestEmptyVotersWaitForTheReplicaThatRevivesTheGroup(t *testing.T) {
	c := running(t, 4, 1)
	voters := []*node{c.node("a"), c.node("b"), c.node("d")}
	lastRestart := c.leader(0).group.applied.RestartTerm
	c.leaveBehind(c.node("c"), "a", "b", "d")
	c.wipe(voters...)
	c.mayForget = true
	c.cut(c.node("c"), c.node("d"))
	c.start(c.node("c"), voters[0], voters[1])
	c.Run(time.Second)
	c.start(voters[2])
	c.Run(time.Second)
	for _, n := range voters {
		if g := n.lists[0].group; g.verifier.compared && g.verifier.suspectedLoss.term <= lastRestart {
			t.Fatalf("%s has a suspected loss that an old Restart would settle\n%s", n.name, c)
		}
	}
	c.heal()
	c.settle()
	c.wantNoSilentLoss()
}
