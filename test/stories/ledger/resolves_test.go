package ledger

import (
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func strandedOrder() *pb.Request { return Put("acme", "a", `"stranded"`, "order") }

// mergedOrder writes another record than the stranded one, so that no conflict but their resolving keeps them apart.
func mergedOrder(key string, ids ...string) *pb.Request {
	commit := Put("acme", "merged", "1", key)
	commit.GetCommit().Resolves = ids
	return commit
}

// withAStrandedOrder leaves West the owner, and returns the id of the order's item.
func withAStrandedOrder(t *testing.T, more ...*pb.Request) (*Cluster, string) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", append([]*pb.Request{strandedOrder()}, more...)...)
	c.BringBack(East)
	return c, c.Ledger(West)[0].Id
}

// strandInWest leaves West dead, and East the owner.
func strandInWest(c *Cluster, write *pb.Request) {
	c.Cut()
	c.Must(West, write)
	c.Kill(West)
	c.AwaitOwner("acme", East)
	c.Insist(East, Put("acme", "other", "1", ""), "")
}

func TestACommitTakesThePlaceOfTheWritesThatItResolves(t *testing.T) {
	c, id := withAStrandedOrder(t, Put("acme", "a", `"next"`, ""))
	c.Create("other", West)
	another := mergedOrder("", id)
	another.GetCommit().Tenant = "other"
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, another)
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, mergedOrder("", id, "unheard-of"))
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Conditionally(mergedOrder("", id), "*"))
	Equal(c, "the ledger after refusals", c.Outline(), "open, open earlier")

	byHand := func() *pb.Request {
		commit := Put("acme", "a", `"by hand"`, "merge")
		commit.GetCommit().Resolves = []string{id, id}
		return commit
	}
	first := c.Must(East, byHand()).GetCommit()
	Equal(c, "the seq of a repeat", c.Must(West, byHand()).GetCommit().Seq, first.Seq)
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, West, Put("acme", "a", `"by hand"`, "merge"))
	Equal(c, "the ledger", c.Outline(), "superseded, open written")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, mergedOrder("again", id))
	c.Expect(pb.Code_CODE_CONFLICT, West, strandedOrder())
	c.Must(West, Force(id))
	c.WantRecord("a", `"by hand"`)
}

func TestOfAStrandedCommitAndTheWriteThatItResolvesOnlyOneIsMade(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T) (c *Cluster, order, commit string) {
		c, order = withAStrandedOrder(t)
		strandInWest(c, mergedOrder("merge", order))
		c.BringBack(West)
		Equal(c, "the ledger", c.Outline(), "open, open")
		return c, order, c.Ledger(East)[1].Id
	}
	t.Run("the write", func(t *testing.T) {
		c, order, commit := begin(t)
		Equal(c, "the summary", summary(c, East, ""), "acme 2=1+1")
		c.Done(East, c.Begin(East, ReplayClean("")), 1)
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Force(commit))
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, mergedOrder("merge", order))
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, mergedOrder("", commit))
		Equal(c, "the ledger", c.Outline(), "replayed, open guard")
		c.WantRecord("merged", "")
	})
	for how, request := range map[string]func(order, commit string) *pb.Request{
		"the commit's replay": func(_, commit string) *pb.Request { return Resolve(commit, false) },
		"the commit's retry":  func(order, _ string) *pb.Request { return mergedOrder("merge", order) },
		"one in its place":    func(_, commit string) *pb.Request { return mergedOrder("", commit) },
	} {
		t.Run(how, func(t *testing.T) {
			c, order, commit := begin(t)
			c.Must(East, request(order, commit))
			c.Must(East, Force(order))
			c.Converge()
			Equal(c, "the open writes", c.Status(West).StrandedOpen, 0)
			c.WantRecord("merged", "1")
			c.WantRecord("a", "")
		})
	}
}

func TestAStrandedRetryOfAResolvedWriteIsNotMade(t *testing.T) {
	c, order := withAStrandedOrder(t)
	strandInWest(c, strandedOrder())
	c.Must(East, mergedOrder("", order))
	c.BringBack(West)
	Equal(c, "the ledger", c.Outline(), "superseded, open guard")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Force(c.Ledger(East)[1].Id))
}

func TestATenantsTokenNeitherResolvesNorCountsTheWritesOfItsNamesake(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		name := c.StrandTenant()
		c.Insist(West, Creation(name, West), "")
		c.BringBack(East)
		asNewTenant := c.TokenOf(West, "holder", name)
		creation, write := c.Ledger(West)[0], c.Ledger(West)[1]
		resolving := func(item *pb.StrandedWrite) *pb.Request {
			commit := mergedOrder("", item.Id)
			commit.GetCommit().Tenant = name
			return commit
		}
		refusal := c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, asNewTenant(resolving(write)))
		Equal(c, "the refusal tells of the namesake", strings.Contains(refusal.String(), "another tenant"), false)
		ask := &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{Tenant: pb.NilIfEmpty(name)}}
		c.Expect(pb.Code_CODE_FORBIDDEN, West, asNewTenant(&pb.Request{Body: ask}))
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, resolving(creation))
		c.Must(West, Force(creation.Id))
		c.Must(West, resolving(write))
	})
}

func TestAResolvedWriteIsNotResolvedAgain(t *testing.T) {
	t.Parallel()
	for stranded, request := range map[string]func(order string) *pb.Request{
		"its retry":  func(string) *pb.Request { return strandedOrder() },
		"its replay": func(order string) *pb.Request { return Resolve(order, false) },
	} {
		t.Run(stranded, func(t *testing.T) {
			c, order := withAStrandedOrder(t)
			strandInWest(c, request(order))
			c.Must(East, mergedOrder("", order))
			c.BringBack(West)
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, mergedOrder("", c.Ledger(East)[1].Id))
		})
	}
}

func TestAResolvedItemNamesWhoSentTheCommit(t *testing.T) {
	c, id := withAStrandedOrder(t)
	c.Must(West, mergedOrder("", id))
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "who resolved it", c.Ledger(region)[0].ResolvedBy, "test")
	}
}
