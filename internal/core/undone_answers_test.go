package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// showsOnlyUnconfirmed demands that each node of a region either refuses to read acme's stranded write, or marks it.
func (c *cluster) showsOnlyUnconfirmed(region pb.Region, tenant string) (shown bool) {
	c.Helper()
	for _, n := range c.nodes[region] {
		r := c.doAt(n, get(tenant, "stranded", ""))
		if shown = shown || r.GetGet() != nil; r.GetGet() != nil && !r.Unconfirmed {
			c.Fatalf("%s shows a write that a takeover has undone, and does not say that it is unconfirmed", n.name)
		}
	}
	return shown
}

// reinstateWithoutAShard has West take over, and one of its shards then lose two machines. East is reinstated without that shard's rejoin, and so has a lease.
func reinstateWithoutAShard(t *testing.T) (c *cluster, tenant string, mend func()) {
	c = newClusterOf(t, 6)
	tenant = tenantApartFrom(c, west, nodesHolding(c, west, replica.DirectoryGroup))
	c.create(tenant, east)
	c.strand(tenant, put(tenant, "stranded", "1", ""))
	c.must(west, put(tenant, "a", "1", ""))
	down := nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))[:2]
	for _, n := range down {
		n.crash()
	}
	c.heal()
	c.start(east)
	c.eventually("East is reinstated", func() bool { return !c.status(west).Deposed.Valid() })
	c.Run(5 * time.Second)
	c.must(east, vouch("region"))
	c.Run(5 * time.Second)
	return c, tenant, func() {
		for _, n := range down {
			c.startNode(west, n, n.disk)
		}
		c.converge()
	}
}

func TestAShardThatHasYetToRejoinMarksItsReadsThoughItsRegionHasALease(t *testing.T) {
	c, tenant, mend := reinstateWithoutAShard(t)
	equal(c, "that it is shown", c.showsOnlyUnconfirmed(east, tenant), true)
	list := c.must(east, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{}}})
	equal(c, "that the list of tenants is unconfirmed", list.Unconfirmed, true)
	mend()
	equal(c, "that a read is still unconfirmed", c.must(east, get(tenant, "a", "")).Unconfirmed, false)
}

func TestALedgerIsNotCompleteWhileAShardHasYetToRejoin(t *testing.T) {
	c, tenant, mend := reinstateWithoutAShard(t)
	complete := func() string {
		page := func(tenant string) bool {
			return c.must(east, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: tenant}}}).GetListStranded().Complete
		}
		return fmt.Sprint(page(""), page(tenant), c.status(east).StrandedComplete, c.takeovers(east)[0].Complete)
	}
	equal(c, "the items", len(c.ledger(east)), 0)
	equal(c, "that the ledger, the tenant's, the status and the takeover are complete", complete(), "false false false false")
	mend()
	equal(c, "the items", len(c.ledger(east)), 1)
	equal(c, "that they are in the end", complete(), "true true true true")
}

// rivalsOnTrueWords has East write, and stop. West takes over, is given to act, and stops. East wakes, and is told to take over in its turn.
func rivalsOnTrueWords(t *testing.T, inWest func(c *cluster, first *pb.CommitResponse)) (c *cluster, first *pb.CommitResponse) {
	c = twoSitesWithATenantEach(t)
	c.cut()
	first = c.must(east, put("acme", "stranded", "1", "key")).GetCommit()
	c.freeze(east)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	inWest(c, first)
	c.freeze(west)
	c.Run(10 * time.Second)
	c.thaw(east)
	c.Run(time.Second)
	c.must(east, confirmDown(west))
	return c, first
}

// Until East's shard has taken over, its records are those that West's takeover outdated.
func TestARegionThatIsTakingOverInItsTurnMarksItsReads(t *testing.T) {
	c, _ := rivalsOnTrueWords(t, func(*cluster, *pb.CommitResponse) {})
	for range 8 {
		c.Run(500 * time.Millisecond)
		equal(c, "that it is shown", c.showsOnlyUnconfirmed(east, "acme"), true)
	}
	c.awaitOwner("bolt", east)
	c.Run(time.Second)
	equal(c, "that a read is still unconfirmed", c.must(east, get("acme", "stranded", "")).Unconfirmed, false)
}

// West cannot know of East's write, so it gives its key a second answer, and refuses its ETag. Both answers are undone with West's takeover.
func TestOnlyTheLosersAnswersAreUndoneAndTheOperatorIsTold(t *testing.T) {
	guarded := func(first *pb.CommitResponse) *pb.Request {
		write := put("acme", "stranded", "2", "")
		write.GetCommit().Ops[0].IfMatch = first.Etag
		return write
	}
	var second *pb.CommitResponse
	c, first := rivalsOnTrueWords(t, func(c *cluster, first *pb.CommitResponse) {
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, guarded(first))
		second = c.must(west, put("acme", "stranded", "1", "key")).GetCommit()
	})
	c.awaitOwner("bolt", east)
	equal(c, "that East warns of it", c.hasAlarm(east, "only one of the two takeovers will stand"), true)
	c.thaw(west)
	c.reunite()

	for _, region := range []pb.Region{east, west} {
		equal(c, "the answer to a repeat", c.must(region, put("acme", "stranded", "1", "key")).GetCommit().Token, first.Token)
		c.expect(pb.Code_CODE_STRANDED, region, get("acme", "stranded", second.Token))
		items := c.ledger(region)
		equal(c, "the items", len(items), 1)
		equal(c, "the state of West's write", items[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
	}
	c.must(west, guarded(first))
}
