package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestEqualSummariesThatWaitTogetherShareOneScan(t *testing.T) {
	const callers, slowest = 200, 100 * time.Millisecond
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Create("other", East)
	c.Strand("acme", Put("acme", "a", "1", ""))
	c.BringBack(East)
	c.Converge()
	for _, n := range c.Nodes[West] {
		n.Machine.Slowness = slowest
	}
	var requests []*pb.Request
	for i := range callers {
		q := &pb.SummarizeStrandedRequest{Tenant: new([]string{"other", "acme"}[i%2])}
		requests = append(requests, &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: q}})
	}
	began := c.Now()
	responses, await := c.SendAll(c.Nodes[West][0], requests...)
	await()
	if took := c.Now() - began; took > callers*slowest/8 {
		t.Errorf("%d summaries of up to %v each took %v together", callers, slowest, took)
	}
	for i, response := range responses {
		if page := response.GetSummarizeStranded(); page == nil || len(page.Items) != i%2 {
			t.Fatalf("%v got %v", requests[i], response)
		}
	}
}

// withAnItemInEachOf strands one write in each of some tenants, and returns their names in order.
func withAnItemInEachOf(c *Cluster, tenants int) (names []string) {
	var writes []*pb.Request
	for i := range tenants {
		names = append(names, fmt.Sprintf("t%03d", i))
		c.Must(East, Creation(names[i], East))
		writes = append(writes, Put(names[i], "a", "1", ""))
	}
	c.Converge()
	c.Strand(names[0], writes...)
	c.BringBack(East)
	return names
}

// summarized returns the tenants of each page of a summary.
func summarized(c *Cluster, q *pb.SummarizeStrandedRequest) (pages [][]string) {
	for more := true; more; more = q.Cursor != "" {
		request := &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: q.CloneVT()}}
		page := c.Must(West, request).GetSummarizeStranded()
		var names []string
		for _, s := range page.Items {
			names = append(names, s.Tenant)
		}
		pages, q.Cursor = append(pages, names), page.Next
	}
	return pages
}

func TestASummaryAsksItsShardsSideBySideAndGivesEachTenantOnce(t *testing.T) {
	const shards = 24
	c := NewClusterOf(t, 12, func(config *core.Config) { config.Shards = shards })
	names := withAnItemInEachOf(c, 60)
	for _, q := range []*pb.SummarizeStrandedRequest{{Limit: 1}, {Limit: 7}, {Limit: 50}, {Limit: 7, Cursor: "0."}} {
		pages := summarized(c, q)
		Equal(c, "the first page's tenants", len(pages[0]), int(q.Limit))
		Equal(c, "the tenants", fmt.Sprint(slices.Sorted(slices.Values(slices.Concat(pages...)))), fmt.Sprint(names))
	}
	for _, cursor := range []string{",", "0.,x", "0.,99."} {
		q := &pb.SummarizeStrandedRequest{Cursor: cursor}
		c.Expect(pb.Code_CODE_INVALID, West, &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: q}})
	}

	for _, n := range c.Nodes[West] {
		n.Machine.Slowness = 100 * time.Millisecond
	}
	took := func(cursor string) time.Duration { // It is simulated time, and the same in every run.
		began := c.Now()
		for range 10 {
			summarized(c, &pb.SummarizeStrandedRequest{Limit: 1000, Cursor: cursor})
		}
		return c.Now() - began
	}
	inOneLane, inLanes := took("0."), took("")
	t.Logf("ten summaries took %v in one lane, and %v in lanes", inOneLane, inLanes)
	if inLanes > inOneLane/2 {
		t.Error("four cells were not twice as quick as one at a time")
	}
}
