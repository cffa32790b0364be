package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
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

// stallThroughRestarts has the shard's machines hear of nothing until no node that leads the directory remembers it.
func stallThroughRestarts(c ShardApart, seats []*Node, first func()) {
	for _, n := range c.Machines[East] {
		n.Machine.Pause()
	}
	first()
	c.Run(time.Second)
	for _, n := range seats {
		c.RestartNode(East, n)
		c.Run(2 * time.Minute)
	}
	for _, n := range c.Machines[East] {
		n.Machine.Resume()
	}
	c.Run(15 * time.Second)
}

// orderedAfterAPowerLoss ends while East waits out West's lease. Its shard will then need a word for the disks.
func orderedAfterAPowerLoss(t *testing.T) ShardApart {
	c := WithAShardApart(NewClusterOf(t, 6, TwoSites))
	c.Kill(West)
	c.LosePower(East)
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	c.Run(time.Second)
	return c
}

func TestAWordForTheDisksOutlastsTheShardsLeader(t *testing.T) {
	c := orderedAfterAPowerLoss(t)
	c.Must(East, Vouch("disks"))
	c.ShardLeader().Machine.Pause()
	c.Run(20 * time.Second)
	Equal(c.Cluster, "a write's error", c.DoAt(c.DirectoryLeader(), Put(c.TenantName, "a", "1", "")).GetError(), nil)
}

func TestAWordForTheDisksHoldsForNodesThatHearItsDateLate(t *testing.T) {
	c := orderedAfterAPowerLoss(t)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicLease })
	c.Must(East, Vouch("disks"))
	c.Run(5 * time.Minute)
	c.Heal()
	c.Run(15 * time.Second)
	c.Must(East, Put(c.TenantName, "a", "1", ""))
}

// The shard cannot have carried the takeover out before it lost power, and so needs no epoch bump.
func TestADecisionHoldsForNodesThatHearOfItLate(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, ManualFailover))
	seats := c.Seats()
	c.LosePower(East, West)
	c.DieBeforeTheEpochBump(West)
	stallThroughRestarts(c, seats, func() {
		Equal(c.Cluster, "the order's error", c.DoAt(seats[0], Failover(West)).GetError(), nil)
	})
	c.Must(East, Put(c.TenantName, "a", "1", ""))
}

// replaceDirectorysLeader stalls it for long enough.
func replaceDirectorysLeader(c *Cluster, region pb.Region) {
	leader := c.Nodes[region][slices.IndexFunc(c.Nodes[region], LeadsDirectory)]
	leader.Machine.Pause()
	c.Run(5 * time.Second)
	leader.Machine.Resume()
	c.Run(time.Second)
}

func TestAWordForTheDisksOutlastsTheDirectorysLeader(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Kill(East)
	c.RestartWith(West, c.Disks(West))
	c.Run(10 * time.Second)
	word := Vouch("disks")
	word.GetVouch().FormerMachinesOff = true
	c.Must(West, word)
	c.Run(10 * time.Second)
	replaceDirectorysLeader(c, West)
	c.Must(West, ConfirmDown(East))
}

func TestTheWordsOfARecoveryOutlastTheDirectorysLeader(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.BlackOut(10*time.Second, East, West)
	c.Run(20 * time.Second)
	c.Sever()
	speakTo := func(region pb.Region) {
		c.Must(region, FormerMachinesOff())
		c.Must(region, c.Dated(Vouch("recovery")))
	}
	speakTo(East)
	replaceDirectorysLeader(c, East)
	speakTo(West)
	c.Heal()
	c.Run(30 * time.Second)
	c.Must(East, Put("acme", "a", "1", ""))
}
