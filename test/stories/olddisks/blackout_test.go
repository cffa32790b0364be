package olddisks

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// blackout stops every node just after each region has acknowledged a write that has yet to cross the link.
// All but East's first node come back. It returns reads of those writes.
func blackout(c *Cluster, stop func(*Node)) (reads []*pb.Request) {
	c.Create("acme", East)
	c.Create("zenith", West)
	c.Run(time.Second)
	c.Sever()
	for i, tenant := range []string{"acme", "zenith"} {
		reads = append(reads, Get(tenant, "a", c.Must([]pb.Region{East, West}[i], Put(tenant, "a", "1", "")).GetCommit().Token))
	}
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			stop(n)
		}
	}
	c.Heal()
	c.Run(10 * time.Second)
	c.StartRegion(West)
	for _, n := range c.Nodes[East][1:] {
		c.StartNode(East, n, n.Disk)
	}
	return reads
}

func servesAgain(c *Cluster, reads []*pb.Request) {
	c.Helper()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		for _, read := range reads {
			c.Must(region, read)
		}
		c.Must(region, Put("acme", "a", "2", ""))
		c.Must(region, Put("zenith", "a", "2", ""))
	}
}

func TestEveryProcessRestartsButOne(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := NewClusterOf(t, nodes)
			servesAgain(c, blackout(c, (*Node).Crash))
			// One of East's two may have run elsewhere meanwhile, with the one that is missing. Nothing of the kind can be so in West.
			for _, loss := range c.Losses(West) {
				Equal(c, "that the possible loss in "+loss.Window.Log+" is East's", strings.HasPrefix(loss.Window.Log, "east"), true)
			}
		})
	}
}

func TestAPowerLossWithAMachineMissingEndsByItselfOnAStandingWord(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.VouchAfter = 30 * time.Second })
	c.UseRightCalendar()
	servesAgain(c, blackout(c, (*Node).Kill))
	Equal(c, "the alarm", c.HasAlarm(East, "may have been lost"), true)
}

// East's other disks may be old, and the missing machine then has the only copy of its last write.
func TestAPowerLossWithAMachineMissingWaitsForAWordAndAsksForIt(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	reads := blackout(c, (*Node).Kill)
	c.Run(10 * time.Minute)
	Equal(c, "that East answers", c.Do(East, reads[0]).GetError() == nil, false)
	Equal(c, "that East names the node and the command", c.HasAlarm(East, "east-0") && c.WaitsFor(East, pb.WaitVotersMissing), true)
	Equal(c, "that East blames the witness", c.HasAlarm(East, "witness"), false)
	c.Must(East, Vouch("disks"))
	servesAgain(c, reads)
}

// The five machines that return are on copies of their disks, so they see just what they would if the power had failed
// when those were taken. If West went on, on the strength of what East's two hold, it would undo a write that both regions had.
func TestWestWaitsForTheMachineThatMayHaveItsLastWrites(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Create("zenith", West)
	replicas := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
	write := Put("zenith", "a", "1", "")
	write.GetCommit().Both = true
	read := Get("zenith", "a", c.Must(West, write).GetCommit().Token)
	c.Run(time.Second)

	c.Kill(East)
	c.RestartWith(West, replicas[West])
	for i, n := range c.Nodes[East][1:] {
		c.StartNode(East, n, replicas[East][i+1])
	}
	c.Run(10 * time.Minute)
	c.Expect(pb.Code_CODE_FENCED, West, Get("zenith", "a", ""))
	c.Expect(pb.Code_CODE_FENCED, West, Put("zenith", "a", "2", ""))

	late := c.Nodes[East][0]
	c.StartNode(East, late, late.Disk)
	c.Converge()
	c.Must(East, read)
	c.Must(West, read)
	Equal(c, "the stranded writes", len(c.Ledger(West)), 0)
}

// An operator who knows only that West's disks are current need say nothing of East's, and no write is at risk.
func TestAVouchForWestEndsItsWaitThoughEastsOtherMachinesAreUp(t *testing.T) {
	c := NewCluster(t)
	reads := blackout(c, (*Node).Kill)
	c.Run(time.Minute)
	c.Must(West, Vouch("region"))
	c.AwaitOwner("acme", West)
	c.Eventually("West writes", func() bool { return c.Do(West, Put("acme", "b", "1", "")).GetError() == nil })
	c.Must(West, reads[1])

	late := c.Nodes[East][0]
	c.StartNode(East, late, late.Disk)
	c.Converge()
	Equal(c, "the stranded writes", len(c.Ledger(West)), 1)
}

// East's directory runs, so nothing is taken over, and only the shards that the missing machine had wait.
func TestAVouchForWestEndsTheWaitOfShardsWhosePeersHaveNoLeader(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
	c.Attend()
	for i := range 16 {
		c.Create(fmt.Sprint("shop-", i), West)
		c.Create(fmt.Sprint("store-", i), East)
	}
	writable := func() (n int) {
		for i := range 16 {
			if c.Do(West, Put(fmt.Sprint("shop-", i), "a", "1", "")).GetError() == nil {
				n++
			}
		}
		return n
	}
	missing := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool {
		return !slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup })
	})]
	c.Kill(East)
	c.Kill(West)
	c.StartRegion(West)
	for _, n := range c.Nodes[East] {
		if n != missing {
			c.StartNode(East, n, n.Disk)
		}
	}
	c.Run(time.Minute)
	if n := writable(); n == 0 || n == 16 {
		t.Fatalf("West writes %d of its 16 tenants, and only some were to wait", n)
	}
	c.Must(West, Vouch("region"))
	c.Eventually("West writes all its tenants", func() bool { return writable() == 16 })
	c.Must(West, Failover(East))
	c.Eventually("West owns East's tenants", func() bool { return c.Status(West).TenantsOwned == 32 })

	c.StartNode(East, missing, missing.Disk)
	c.Converge()
	Equal(c, "the stranded writes", len(c.Ledger(West)), 0)
}
