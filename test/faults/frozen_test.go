package faults

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestAFrozenNodeDropsWritesWhoseCallersGaveUp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	const tenant, record = "/v1/tenants/acme", "/v1/tenants/acme/records/order"
	c.Must(c.Do("west-0", http.MethodPut, tenant, `{"home": "west"}`).OK())
	c.Must(c.Pause("east-0"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.Node("east-0").HTTP+record, strings.NewReader(`{}`))
	c.Must(err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		t.Fatal("a frozen node answered")
	}
	c.Must(c.Resume("east-0"))
	time.Sleep(4 * time.Second) // longer than a write may live
	if got := c.Do("west-0", http.MethodGet, record, ""); got.Code() != "not_found" {
		t.Fatalf("the abandoned write was applied: %d %s", got.Status, got.Body)
	}
}
