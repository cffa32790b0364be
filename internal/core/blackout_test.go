package core_test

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
)

// blackout stops every node just after each region has acknowledged a write that has yet to cross the link.
// All but East's first node come back. It returns reads of those writes.
func (c *cluster) blackout(stop func(*node)) (reads []*pb.Request) {
	c.create("acme", east)
	c.create("zenith", west)
	c.Run(time.Second)
	c.sever()
	for i, tenant := range []string{"acme", "zenith"} {
		reads = append(reads, get(tenant, "a", c.must([]pb.Region{east, west}[i], put(tenant, "a", "1", "")).GetCommit().Token))
	}
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			stop(n)
		}
	}
	c.heal()
	c.Run(10 * time.Second)
	c.start(west)
	for _, n := range c.nodes[east][1:] {
		c.startNode(east, n, n.disk)
	}
	return reads
}

func (c *cluster) servesAgain(reads []*pb.Request) {
	c.Helper()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		for _, read := range reads {
			c.must(region, read)
		}
		c.must(region, put("acme", "a", "2", ""))
		c.must(region, put("zenith", "a", "2", ""))
	}
}

func TestEveryProcessRestartsButOne(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := newClusterOf(t, nodes)
			c.servesAgain(c.blackout((*node).crash))
			// One of East's two may have run elsewhere meanwhile, with the one that is missing. Nothing of the kind can be so in West.
			for _, loss := range c.losses(west) {
				equal(c, "that the possible loss in "+loss.Window.Log+" is East's", strings.HasPrefix(loss.Window.Log, "east"), true)
			}
		})
	}
}

func TestAPowerLossWithAMachineMissingEndsByItselfOnAStandingWord(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.VouchAfter = 30 * time.Second })
	c.servesAgain(c.blackout((*node).kill))
	equal(c, "the alarm", c.hasAlarm(east, "may have been lost"), true)
}

// East's other disks may be old, and the missing machine then has the only copy of its last write.
func TestAPowerLossWithAMachineMissingWaitsForAWordAndAsksForIt(t *testing.T) {
	c := newCluster(t)
	c.attend()
	reads := c.blackout((*node).kill)
	c.Run(10 * time.Minute)
	equal(c, "that East answers", c.do(east, reads[0]).GetError() == nil, false)
	equal(c, "that East names the node and the command", c.hasAlarm(east, "east-0") && c.waitsFor(east, pb.WaitVotersMissing), true)
	equal(c, "that East blames the witness", c.hasAlarm(east, "witness"), false)
	c.must(east, vouch("disks"))
	c.servesAgain(reads)
}

// The five machines that return are on copies of their disks, so they see just what they would if the power had failed
// when those were taken. If West went on, on the strength of what East's two hold, it would undo a write that both regions had.
func TestWestWaitsForTheMachineThatMayHaveItsLastWrites(t *testing.T) {
	c := newCluster(t)
	c.attend()
	c.create("zenith", west)
	replicas := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
	write := put("zenith", "a", "1", "")
	write.GetCommit().Both = true
	read := get("zenith", "a", c.must(west, write).GetCommit().Token)
	c.Run(time.Second)

	c.kill(east)
	c.restartWith(west, replicas[west])
	for i, n := range c.nodes[east][1:] {
		c.startNode(east, n, replicas[east][i+1])
	}
	c.Run(10 * time.Minute)
	c.expect(pb.Code_CODE_FENCED, west, get("zenith", "a", ""))
	c.expect(pb.Code_CODE_FENCED, west, put("zenith", "a", "2", ""))

	late := c.nodes[east][0]
	c.startNode(east, late, late.disk)
	c.converge()
	c.must(east, read)
	c.must(west, read)
	equal(c, "the stranded writes", len(c.ledger(west)), 0)
}

// An operator who knows only that West's disks are current need say nothing of East's, and no write is at risk.
func TestAVouchForWestEndsItsWaitThoughEastsOtherMachinesAreUp(t *testing.T) {
	c := newCluster(t)
	reads := c.blackout((*node).kill)
	c.Run(time.Minute)
	c.must(west, vouch("region"))
	c.awaitOwner("acme", west)
	c.eventually("West writes", func() bool { return c.do(west, put("acme", "b", "1", "")).GetError() == nil })
	c.must(west, reads[1])

	late := c.nodes[east][0]
	c.startNode(east, late, late.disk)
	c.converge()
	equal(c, "the stranded writes", len(c.ledger(west)), 1)
}

// East's directory runs, so nothing is taken over, and only the shards that the missing machine had wait.
func TestAVouchForWestEndsTheWaitOfShardsWhosePeersHaveNoLeader(t *testing.T) {
	c := newClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
	c.attend()
	for i := range 16 {
		c.create(fmt.Sprint("shop-", i), west)
		c.create(fmt.Sprint("store-", i), east)
	}
	writable := func() (n int) {
		for i := range 16 {
			if c.do(west, put(fmt.Sprint("shop-", i), "a", "1", "")).GetError() == nil {
				n++
			}
		}
		return n
	}
	missing := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool {
		return !slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup })
	})]
	c.kill(east)
	c.kill(west)
	c.start(west)
	for _, n := range c.nodes[east] {
		if n != missing {
			c.startNode(east, n, n.disk)
		}
	}
	c.Run(time.Minute)
	if n := writable(); n == 0 || n == 16 {
		t.Fatalf("West writes %d of its 16 tenants, and only some were to wait", n)
	}
	c.must(west, vouch("region"))
	c.eventually("West writes all its tenants", func() bool { return writable() == 16 })
	c.must(west, failover(east))
	c.eventually("West owns East's tenants", func() bool { return c.status(west).TenantsOwned == 32 })

	c.startNode(east, missing, missing.disk)
	c.converge()
	equal(c, "the stranded writes", len(c.ledger(west)), 0)
}
