package contract

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewell.dev/homeport/test/harness"
)

// await follows an accepted operation to its end, at another node of the region.
func (t trial) await(node string, accepted reply) reply {
	t.Helper()
	return t.until(node, "GET /v1/operations/"+accepted.is(202).text("id"), func(r reply) bool {
		return r.Status == 200 && r.text("state") != "running"
	}).has("state", `"done"`)
}

func testMoves(t trial) {
	t.create("east")
	key := []string{"Idempotency-Key", "before the move"}
	first := t.do("east-0", "PUT ~/records/k", "1", key...).is(200)
	t.do("east-0", "POST /v1/moves", `{"to": "west", "tenants": ["nobody"]}`).refused(404, "tenant_not_found")
	t.await("east-2", t.do("east-1", "POST /v1/moves", `{"to": "west", "tenants": ["moves"]}`)).has("done", "1", "total", "1")

	second := t.do("west-0", "PUT ~/records/k", "2").is(200).has("seq", "2")
	for _, node := range []string{"east-0", "west-1"} {
		t.do(node, "GET ~?wait=20s", "", second.after()...).is(200).has("home", `"west"`, "owner", `"west"`, "epoch", second.raw("epoch"))
		t.do(node, "PUT ~/records/k", "3", "Homeport-Epoch", first.raw("epoch")).refused(409, "stale_epoch").has("epoch", second.raw("epoch"), "owner", `"west"`)
		equal(t, "a repeat across a move", t.do(node, "PUT ~/records/k", "1", key...).Body, first.Body)
		t.do(node, "GET ~/records/k", "", first.after()...).is(200)
	}
	t.await("west-0", t.do("west-1", "POST /v1/failbacks", `{"to": "east"}`)).has("total", "0")
	t.do("east-0", "GET /v1/operations/unheard-of", "").refused(404, "not_found")
	equal(t, "operations in East", len(t.all("east-0", "GET /v1/operations?limit=1", "id")), 1)
}

func testOperator(t trial) {
	before := t.converged()
	for _, node := range nodes {
		region, _, _ := strings.Cut(node, "-")
		owned := len(t.all(node, "GET /v1/tenants?owner="+region, "tenant"))
		status := t.until(node, "GET /v1/status", func(r reply) bool {
			return r.raw("tenants_owned") == fmt.Sprint(owned) && r.raw("link", "backlog_events") == "0" && r.raw("link", "up") == "true"
		}).has("region", `"`+region+`"`, "state", `"serving"`, "stranded_open", "0")
		equal(t, "term and lag are given", status.raw("term") != "" && status.raw("link", "lag_seconds") != "", true)
	}
	before.has("tenants", fmt.Sprint(len(t.all("east-0", "GET /v1/tenants", "tenant"))))
	equal(t, "shards", t.do("east-0", "GET /v1/status?shards=true", "").count("shards"), shards)
	equal(t, "routes", t.do("east-0", "GET /v1/routes", "").count("shards"), shards)
	equal(t, "nodes", t.all("west-0", "GET /v1/nodes?limit=2", "name"), west)
	for _, empty := range []string{"GET /v1/stranded", "GET /v1/stranded?tenant=records&state=open", "GET /v1/takeovers"} {
		t.do("west-0", empty, "").is(200).has("items", "[]", "next", "null")
	}
	t.do("west-0", "POST /v1/stranded/unheard-of/replay", "").refused(404, "not_found")
	t.do("west-0", "POST /v1/stranded/unheard-of/discard", "").refused(404, "not_found")

	t.do("west-0", "POST /v1/failovers", `{"from": "east", "dry_run": true}`).is(200).has("tenants", t.do("east-0", "GET /v1/status", "").raw("tenants_owned"))
	t.do("west-0", "POST /v1/vouch", `{"for": "region", "accept_risk": true}`).is(200)
	t.until("west-1", "GET /v1/audit", func(r reply) bool { return strings.Contains(r.Body, "vouch") })
	equal(t, "the digest", t.converged().Body, before.Body)

	t.create("east")
	t.do("east-0", "POST ~/commits", `{"ops": [{"put": "a", "value": 1}, {"put": "b", "value": 1}]}`).is(200)
	t.do("east-0", "DELETE ~/records/a", "", "Homeport-Durability", "both").is(200)
	records, _ := strconv.Atoi(before.raw("records"))
	after := t.converged().has("records", fmt.Sprint(records+1))
	equal(t, "the digest changed", after.text("digest") != before.text("digest"), true)
}

func testOpenRoutes(t trial) {
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/openapi.json", "/"} {
		body := t.do("east-0", "GET "+path, "", "Authorization", "").is(200).Body
		equal(t, path+" shows a tenant or a token", strings.Contains(body, "stranger-") || strings.Contains(body, t.cluster.Token), false)
	}
	t.do("witness", "GET /readyz", "", "Authorization", "").is(200)
	metrics := strings.Split(t.do("east-0", "GET /metrics", "").Body, "\n")
	equal(t, "refusals are counted", slices.ContainsFunc(metrics, func(line string) bool {
		return strings.HasPrefix(line, `homeport_requests_total{code="tenant_not_found",operation="commit"}`)
	}), true)
}

func testCut(t trial) {
	t.create("east")
	t.do("east-0", "PUT ~/records/k", "1", "Homeport-Durability", "both").is(200)
	t.until("west-0", "GET ~/records/k", func(r reply) bool { return r.Status == 200 })
	t.cut()
	saved := t.do("east-1", "PUT ~/records/k", "2").is(200).has("seq", "2")
	t.do("west-0", "PUT ~/records/k", "3").refused(503, "owner_unreachable")
	equal(t, "a local read", t.do("west-0", "GET ~/records/k", "").is(200).Body, "1")
	t.do("west-0", "GET ~/records/k", "", saved.after()...).refused(503, "not_caught_up")
	both := []string{"Homeport-Durability", "both", "Idempotency-Key", "both"}
	doubted := t.do("east-1", "PUT ~/records/both", "1", both...).is(503)
	t.until("east-2", "GET /v1/status", func(r reply) bool { return r.raw("link", "backlog_events") != "0" }).has("state", `"serving"`)
	if move := t.do("east-0", "POST /v1/moves", `{"to": "west", "tenants": ["cut"]}`); move.Code() != "conflict" {
		move.refused(503, "owner_unreachable")
	}

	t.heal()
	t.do("east-2", "PUT ~/records/both", "1", both...).is(200).has("seq", "3")
	equal(t, "the outcome is told", doubted.text("outcome") != "", true)
	t.converged()
	equal(t, "after the heal", t.do("west-0", "GET ~/records/k", "", saved.after()...).is(200).Body, "2")
	t.do("east-0", "GET ~", "").has("owner", `"east"`)
}

func (t trial) cut() {
	t.cluster.Must(t.cluster.Cut())
	t.Cleanup(t.heal)
	for _, node := range nodes {
		t.until(node, "GET /v1/status", func(r reply) bool { return r.raw("link", "up") == "false" })
	}
}

func (t trial) heal() {
	t.cluster.Must(t.cluster.Heal())
	for _, node := range nodes {
		t.until(node, "GET /v1/status", func(r reply) bool { return r.raw("link", "up") == "true" })
	}
}

func testRestart(t trial) {
	t.create("east")
	for _, node := range east {
		saved := t.do("east-0", "PUT ~/records/k", `"`+node+`"`).is(200)
		t.do(node, "GET ~/records/k", "", saved.after()...).is(200)
		t.cluster.Must(t.cluster.Kill(node))
		t.cluster.Must(t.cluster.Start(node))
		harness.Eventually(t, node+" answers", func() error {
			read := t.cluster.Do(node, "GET", "/v1/tenants/restart/records/k", "")
			if read.Err == nil && read.Status != 503 {
				equal(t, "the first answer after a restart", read.Body, `"`+node+`"`)
				return nil
			}
			return read.OK()
		})
		t.cluster.Must(t.cluster.WaitServing(t.Context()))
	}
}
