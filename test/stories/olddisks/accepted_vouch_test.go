package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

func leadsAShard(n *Node) bool { return len(n.Core.Vitals().Led) > 0 }

// The first leader has committed its Restart, but its followers never hear so. The next leader commits another, which
// ends the history that the directory had granted (bug 751).
func TestAVouchOutlastsAStallInTheFirstElection(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, ManualFailover))
	c.Kill(West)
	c.LosePower(East)
	c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.Machines[East], leadsAShard) })
	leader := c.ShardLeader()
	followers := Without(c.Machines[East], []*Node{leader})
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(c.Machines[East], from) && IsAt(followers, to) }
	Equal(c.Cluster, "the vouch's error", c.DoAt(c.DirectoryLeader(), Vouch("region")).GetError(), nil)
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && IsAt(followers, to) }
	c.Run(3 * time.Second)
	c.Heal()
	c.Run(20 * time.Second)
	c.Must(East, Put(c.TenantName, "a", "1", ""))
}

// The directory stays up, and has yet to hear that the shard has begun a history.
func TestAVouchCoversAShardThatIsStillStarting(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, ManualFailover))
	c.Kill(West)
	c.LosePower(East)
	c.Run(20 * time.Millisecond)
	Equal(c.Cluster, "that the shard has a leader", slices.ContainsFunc(c.Machines[East], leadsAShard), false)
	Equal(c.Cluster, "the vouch's error", c.DoAt(c.DirectoryLeader(), Vouch("region")).GetError(), nil)
	c.Run(15 * time.Second)
	c.Must(East, Put(c.TenantName, "a", "1", ""))
}

// No node that took the word is left to tell its age either (bug 752).
func TestAVouchHoldsForNodesThatHearOfItLate(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, ManualFailover))
	seats := c.Seats()
	c.Kill(West)
	c.RestartWith(East, c.Disks(East))
	c.Run(time.Second)
	for _, n := range c.Machines[East] {
		n.Machine.Pause()
	}
	Equal(c.Cluster, "the vouch's error", c.DoAt(seats[0], Vouch("region")).GetError(), nil)
	for _, n := range seats {
		c.RestartNode(East, n)
		c.Run(15 * time.Second)
	}
	for _, n := range c.Machines[East] {
		n.Machine.Resume()
	}
	c.Run(15 * time.Second)
	c.Must(East, Put(c.TenantName, "a", "1", ""))
}
