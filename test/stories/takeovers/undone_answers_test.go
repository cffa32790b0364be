package takeovers

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// showsOnlyUnconfirmed demands that each node of a region either refuses to read acme's stranded write, or marks it.
func showsOnlyUnconfirmed(c *Cluster, region pb.Region, tenant string) (shown bool) {
	c.Helper()
	for _, n := range c.Nodes[region] {
		r := c.DoAt(n, Get(tenant, "stranded", ""))
		if shown = shown || r.GetGet() != nil; r.GetGet() != nil && !r.Unconfirmed {
			c.Fatalf("%s shows a write that a takeover has undone, and does not say that it is unconfirmed", n.Name)
		}
	}
	return shown
}

// reinstateWithoutAShard has West take over, and one of its shards then lose two machines. East is reinstated without that shard's rejoin, and so has a lease.
func reinstateWithoutAShard(t *testing.T) (c *Cluster, tenant string, mend func()) {
	c = NewClusterOf(t, 6)
	tenant = TenantApartFrom(c, West, NodesHolding(c, West, replica.DirectoryGroup))
	c.Create(tenant, East)
	c.Strand(tenant, Put(tenant, "stranded", "1", ""))
	c.Must(West, Put(tenant, "a", "1", ""))
	down := NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))[:2]
	for _, n := range down {
		n.Crash()
	}
	c.Heal()
	c.StartRegion(East)
	c.Eventually("East is reinstated", func() bool { return !c.Status(West).Deposed.Valid() })
	c.Run(5 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(5 * time.Second)
	return c, tenant, func() {
		for _, n := range down {
			c.StartNode(West, n, n.Disk)
		}
		c.Converge()
	}
}

func TestAShardThatHasYetToRejoinMarksItsReadsThoughItsRegionHasALease(t *testing.T) {
	c, tenant, mend := reinstateWithoutAShard(t)
	Equal(c, "that it is shown", showsOnlyUnconfirmed(c, East, tenant), true)
	list := c.Must(East, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{}}})
	Equal(c, "that the list of tenants is unconfirmed", list.Unconfirmed, true)
	mend()
	Equal(c, "that a read is still unconfirmed", c.Must(East, Get(tenant, "a", "")).Unconfirmed, false)
}

func TestALedgerIsNotCompleteWhileAShardHasYetToRejoin(t *testing.T) {
	c, tenant, mend := reinstateWithoutAShard(t)
	complete := func() string {
		page := func(tenant string) bool {
			return c.Must(East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
				Tenant: pb.NilIfEmpty(tenant),
			}}}).GetListStranded().Complete
		}
		return fmt.Sprint(page(""), page(tenant), c.Status(East).StrandedComplete, c.Takeovers(East)[0].Complete)
	}
	Equal(c, "the items", len(c.Ledger(East)), 0)
	Equal(c, "that the ledger, the tenant's, the status and the takeover are complete", complete(), "false false false false")
	mend()
	Equal(c, "the items", len(c.Ledger(East)), 1)
	Equal(c, "that they are in the end", complete(), "true true true true")
}

func TestALaterTermDoesNotCompleteATakeoverThatAShardHasYetToHearOf(t *testing.T) {
	c, _, mend := reinstateWithoutAShard(t)
	c.Freeze(East)
	c.Eventually("East is deposed again", func() bool { return c.Status(West).Deposed == East })
	c.Thaw(East)
	c.Eventually("East has heard of that", func() bool { return c.Status(East).Term == 3 })
	early := c.Takeovers(East)[0]
	Equal(c, "the writes that are counted so far", early.StrandedWrites, 0)
	Equal(c, "that the first takeover is complete", early.Complete, false)
	mend()
	final := c.Takeovers(East)[0]
	Equal(c, "its writes in the end", final.StrandedWrites, 1)
	Equal(c, "that it is complete then", final.Complete, true)
}

// rivalsOnTrueWords has East write, and stop. West takes over, is given to act, and stops. East wakes, and is told to take over in its turn.
func rivalsOnTrueWords(t *testing.T, inWest func(c *Cluster, first *pb.CommitResponse)) (c *Cluster, first *pb.CommitResponse) {
	c = TwoSitesWithATenantEach(t)
	c.Cut()
	first = c.Must(East, Put("acme", "stranded", "1", "key")).GetCommit()
	c.Freeze(East)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	inWest(c, first)
	c.Freeze(West)
	c.Run(10 * time.Second)
	c.Thaw(East)
	c.Run(time.Second)
	c.Must(East, ConfirmDown(West))
	return c, first
}

// Until East's shard has taken over, its records are those that West's takeover outdated.
func TestARegionThatIsTakingOverInItsTurnMarksItsReads(t *testing.T) {
	c, _ := rivalsOnTrueWords(t, func(*Cluster, *pb.CommitResponse) {})
	for range 8 {
		c.Run(500 * time.Millisecond)
		Equal(c, "that it is shown", showsOnlyUnconfirmed(c, East, "acme"), true)
	}
	c.AwaitOwner("bolt", East)
	c.Run(time.Second)
	Equal(c, "that a read is still unconfirmed", c.Must(East, Get("acme", "stranded", "")).Unconfirmed, false)
}

// West cannot know of East's write, so it gives its key a second answer, and refuses its ETag. Both answers are undone with West's takeover.
func TestOnlyTheLosersAnswersAreUndoneAndTheOperatorIsTold(t *testing.T) {
	guarded := func(first *pb.CommitResponse) *pb.Request {
		write := Put("acme", "stranded", "2", "")
		write.GetCommit().Ops[0].IfMatch = pb.NilIfEmpty(first.Etag)
		return write
	}
	var second *pb.CommitResponse
	c, first := rivalsOnTrueWords(t, func(c *Cluster, first *pb.CommitResponse) {
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, guarded(first))
		second = c.Must(West, Put("acme", "stranded", "1", "key")).GetCommit()
	})
	c.AwaitOwner("bolt", East)
	Equal(c, "that East warns of it", c.HasAlarm(East, "only one of the two takeovers will stand"), true)
	c.Thaw(West)
	c.Reunite()

	for _, region := range []pb.Region{East, West} {
		Equal(c, "the answer to a repeat", c.Must(region, Put("acme", "stranded", "1", "key")).GetCommit().Token, first.Token)
		c.Expect(pb.Code_CODE_STRANDED, region, Get("acme", "stranded", second.Token))
		items := c.Ledger(region)
		Equal(c, "the items", len(items), 1)
		Equal(c, "the state of West's write", items[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
	}
	c.Must(West, guarded(first))
}
