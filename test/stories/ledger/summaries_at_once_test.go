package ledger

import (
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
