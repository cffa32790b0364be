package faults

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func TestAFrozenNodeDropsWritesWhoseCallersGaveUp(t *testing.T) {
	t.Parallel()
	t.Run("the leader", func(t *testing.T) { abandonAWriteAt(t, "east-0") })
	t.Run("a follower", func(t *testing.T) { abandonAWriteAt(t, "east-1") })
}

func abandonAWriteAt(t *testing.T, node string) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	c.WatchAlarms(cause.NodeDown)
	const tenant, record = "/v1/tenants/acme", "/v1/tenants/acme/records/order"
	c.Must(c.Do("west-0", http.MethodPut, tenant, `{"home": "west"}`).OK())
	c.Must(c.Pause(node))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.Node(node).HTTP+record, strings.NewReader(`{}`))
	c.Must(err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		t.Fatal("a frozen node answered")
	}
	c.Must(c.Resume(node))
	time.Sleep(4 * time.Second) // longer than a write may live
	if got := c.Do("west-0", http.MethodGet, record, ""); got.Code() != "not_found" {
		t.Fatalf("the abandoned write was applied: %d %s", got.Status, got.Body)
	}
}

func TestAFrozenNodeDropsWritesThatWaitedInAStream(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	c.WatchAlarms(cause.RegionDown)
	c.Must(c.Do("west-0", http.MethodPut, "/v1/tenants/acme", `{"home": "west"}`).OK())
	inEast := c.Client().In(east)
	write := func(key string) client.Result {
		commit := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{put(key, `{}`)}}
		ended := make(chan client.Result, 1)
		inEast.Send(client.Call{
			Request: &pb.Request{Body: &pb.Request_Commit{Commit: commit}}, Once: true, Timeout: 2 * time.Second,
			Done: func(r client.Result) { ended <- r },
		})
		return <-ended
	}
	writes := func() error {
		if refusal := write("other").Err; refusal != nil {
			return refusal
		}
		return nil
	}
	for range 5 { // by which time the client has its routes, and a stream to the leader
		harness.Eventually(t, "a write through East", writes)
	}
	c.Must(c.Pause("east"))
	if result := write("order"); !result.Err.GetOutcomeUnknown() {
		t.Fatalf("a write to a frozen node ended as %v", result)
	}
	c.Must(c.Resume("east"))
	time.Sleep(4 * time.Second) // longer than a write may live
	if got := c.Do("west-0", http.MethodGet, "/v1/tenants/acme/records/order", ""); got.Code() != "not_found" {
		t.Fatalf("the abandoned write was applied: %d %s", got.Status, got.Body)
	}
	harness.Eventually(t, "a write on a new stream", writes)
}
