package contract

import (
	"fmt"
	"slices"
	"strings"
)

// testDeletion ends before the purge, for which test/commands waits.
func testDeletion(t trial) {
	const secret = "to be forgotten"
	create := func() reply { return t.do("west-0", "PUT ~", `{"home": "east"}`, "Idempotency-Key", "sign-up").is(201) }
	write := func() reply {
		return t.do("east-1", "PUT ~/records/a", `"`+secret+`"`, "Idempotency-Key", "order").is(200)
	}
	shard := create().has("epoch", "1").raw("shard")
	t.everywhere(nodes, "GET ~", 200)
	own := bearer(t.issue("leaver", `{"role": "tenant", "tenant": "deletion"}`, nodes))
	application := bearer(t.issue("leavers-shop", `{"role": "application"}`, nodes))
	saved := write()

	t.do("west-1", "DELETE ~", "", own...).refused(403, "forbidden")
	t.do("west-1", "DELETE ~", "", application...).refused(403, "forbidden")
	t.do("west-1", "DELETE /v1/tenants/nobody", "").refused(404, "tenant_not_found")
	t.do("west-1", "DELETE /v1/tenants/a%20b", "").refused(400, "invalid")
	t.do("west-1", "DELETE ~?dry_run=true", "").refused(400, "invalid")
	t.do("west-1", "DELETE ~", `{"dry_run": true}`).refused(400, "invalid")
	t.do("west-1", "DELETE ~", "", "Homeport-Epoch", "7").refused(400, "invalid")
	t.do("west-1", "DELETE ~", "", "If-Match", `"x"`).refused(400, "invalid")
	t.do("west-1", "GET /v1/tenants?deleted=true&owner=east", "").refused(400, "invalid")
	// A record's key that is empty, or that climbs the path, must never reach the tenant.
	for _, path := range []string{"~/", "~/records/", "~/records/..", "~/records/%2e%2e", "~/records/a/../.."} {
		if r := t.do("west-1", "DELETE "+path, ""); r.Status < 400 {
			t.Errorf("%s: got %d %s", r.request, r.Status, r.Body)
		}
	}
	t.do("west-2", "GET ~/records/a", "", saved.after()...).is(200)

	order := func() reply { return t.do("west-1", "DELETE ~", "", "Idempotency-Key", "leaving").is(202) }
	begun := order().has("kind", `"delete"`, "tenant", `"deletion"`, "purged", "false")
	t.await("west-2", begun).has("done", "1", "total", "1", "purged", "false")
	for _, node := range nodes {
		t.do(node, "GET ~", "").refused(404, "tenant_not_found")
		t.do(node, "GET ~/records/a", "", own...).refused(404, "tenant_not_found")
		t.do(node, "PUT ~/records/a", `"`+secret+`"`, "Idempotency-Key", "order").refused(404, "tenant_not_found")
		log := t.do(node, "GET /v1/logs/east."+shard+"?limit=1000", "").is(200)
		equal(t, "whether the log has the document", strings.Contains(log.Body, secret), false)
	}
	t.do("east-0", "DELETE ~", "").refused(404, "tenant_not_found")
	equal(t, "whether it is listed", slices.Contains(t.all("east-0", "GET /v1/tenants?", "tenant"), t.tenant), false)
	equal(t, "the deleted", fmt.Sprint(t.all("east-0", "GET /v1/tenants?deleted=true", "tenant")), "[deletion]")
	writesOf(t.tenant, readLog(t, "west-0", "GET /v1/logs/east."+shard))[0].has("erased", "true", "ops", "[]")

	create().has("epoch", "3", "seq", "0", "records", "0")
	write().has("epoch", "3", "seq", "1")
	order().has("id", begun.raw("id"))
	t.everywhere(nodes, "GET ~/records/a", 200)
	t.do("west-2", "GET ~/records/a", "", saved.after()...).refused(404, "tenant_not_found")
	t.do("west-2", "GET ~/records/a", "", own...).refused(403, "forbidden")
	t.do("west-2", "PUT ~/records/a", "1", own...).refused(403, "forbidden")
	t.converged()
}
