package contract

import (
	"fmt"
	"net/http"

	"tidewell.dev/homeport/test/harness"
)

func testSplits(t trial) {
	t.create("east")
	first := t.do("east-0", "PUT ~/records/a", "1", "Idempotency-Key", "k").is(200)
	parent := t.do("east-0", "GET ~", "").is(200).raw("shard")
	for _, body := range []string{"", "{}", `{"shard": -1}`, `{"shard": 0, "tenant": "splits"}`, `{"tenant": "a b"}`} {
		t.do("west-1", "POST /v1/splits", body).refused(400, "invalid")
	}
	t.do("west-1", "POST /v1/splits", `{"tenant": "unheard-of"}`).refused(404, "tenant_not_found")
	tenants := len(t.all("east-0", "GET /v1/tenants?limit=3", "tenant"))

	t.split(`{"tenant": "splits"}`)
	t.split(fmt.Sprintf(`{"shard": %d, "shard_count": %d}`, shards, shards+1))

	for _, node := range nodes {
		t.until(node, "GET /v1/routes", func(r reply) bool { return r.count("shards") == shards+2 })
	}
	if now := len(t.all("east-2", "GET /v1/tenants?limit=3", "tenant")); now != tenants {
		t.Errorf("%d tenants are listed, and there were %d", now, tenants)
	}
	t.everywhere(nodes, "GET ~/records/a", 200, "Homeport-After", first.text("token"))
	t.do("east-1", "PUT ~/records/a", "1", "Idempotency-Key", "k").is(200).has("token", first.raw("token"))

	log := "GET /v1/logs/east." + parent + "?after=0"
	t.until("east-0", log, func(r reply) bool { return r.Code() == "split" }).has("shards", fmt.Sprintf("[%s,%d]", parent, shards))
	t.do("east-0", fmt.Sprint(log, "&shard_count=", shards+2), "").is(200)
	t.converged()
}

// split orders one until the cluster is fit for it, and waits for its end.
func (t trial) split(body string) {
	t.Helper()
	var begun reply
	harness.Eventually(t, "a split begins", func() error {
		begun = t.do("west-1", "POST /v1/splits", body)
		if begun.Status != http.StatusAccepted {
			return fmt.Errorf("%d %s", begun.Status, begun.Body)
		}
		return nil
	})
	t.until("west-2", "GET /v1/operations/"+begun.text("id"), func(r reply) bool { return r.text("state") == "done" })
}
