// Package contract checks a cluster of real processes against docs/reference/api.md, through plain HTTP.
// What needs a region to fail is in test/faults.
package contract

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestContract(t *testing.T) { testContract(t, local.Options{Shards: shards}) }

// TestContractThroughGateways sends to a region's gateway whatever TestContract sends to one of its nodes.
func TestContractThroughGateways(t *testing.T) {
	testContract(t, local.Options{Shards: shards, Gateways: true})
}

func testContract(t *testing.T, options local.Options) {
	t.Parallel()
	cluster := harness.Start(t, options)
	run := func(name string, test func(trial)) {
		t.Run(name, func(t *testing.T) { test(trial{T: t, cluster: cluster, tenant: name, viaGateways: options.Gateways}) })
	}
	run("tenants", testTenants)
	run("records", testRecords)
	run("conditions", testConditions)
	run("commits", testCommits)
	run("quotas", testQuotas)
	run("lists", testLists)
	run("ranges", testRanges)
	run("reads", testReads)
	run("reconciling", testReconciling)
	run("idempotency", testIdempotency)
	run("tokens", testTokens)
	run("logs", testLogs)
	run("orders", testOrders)
	run("keys", testKeys)
	run("snapshots", testSnapshots)
	run("indexes", testIndexes)
	run("numbers", testNumbers)
	run("bad-edits", testBadEdits)
	run("moves", testMoves)
	run("operator", testOperator)
	run("open-routes", testOpenRoutes)
	run("bad-input", testBadInput)
	run("roles", testRoles)
	run("changes", testChanges)
	run("readers", testReaders)
	if !options.Gateways { // They hold a write until a cut can be told from a death: see test/gateway.
		run("cut", testCut)
	}
	run("credentials", testCredentials)
	run("deletion", testDeletion)
	run("restart", testRestart)
}

const shards = 4

var (
	east  = []string{"east-0", "east-1", "east-2"}
	west  = []string{"west-0", "west-1", "west-2"}
	nodes = append(east[:3:3], west...)
)

// trial is one test, with a tenant's name of its own.
type trial struct {
	*testing.T
	cluster     *harness.Cluster
	tenant      string
	viaGateways bool
}

// do is harness.Cluster.Do with "METHOD PATH" in one, where ~ stands for the path of the trial's tenant.
func (t trial) do(node, request, body string, headers ...string) reply {
	t.Helper()
	if region, _, isNode := strings.Cut(node, "-"); isNode && t.viaGateways {
		node = "gateway-" + region
	}
	method, path, _ := strings.Cut(request, " ")
	answer := t.cluster.Do(node, method, strings.Replace(path, "~", "/v1/tenants/"+t.tenant, 1), body, headers...)
	if answer.Err != nil {
		t.Fatalf("%.100s at %s: %v", request, node, answer.Err)
	}
	return reply{answer, t.T, fmt.Sprintf("%.100s %.100s %.100q at %s", request, body, headers, node)}
}

// create makes the trial's tenant, and waits until every node knows it.
func (t trial) create(home string) {
	t.Helper()
	t.do("east-0", "PUT ~", `{"home": "`+home+`"}`).is(201)
	t.everywhere(nodes, "GET ~", 200)
}

func (t trial) everywhere(nodes []string, request string, status int, headers ...string) {
	t.Helper()
	for _, node := range nodes {
		t.until(node, request, func(r reply) bool { return r.Status == status }, headers...)
	}
}

// until waits for the node itself, since a gateway may ask any.
func (t trial) until(node, request string, holds func(reply) bool, headers ...string) (r reply) {
	t.Helper()
	t.viaGateways = false
	harness.Eventually(t, request+" at "+node, func() error {
		r = t.do(node, request, "", headers...)
		if !holds(r) {
			return fmt.Errorf("%d %.500s", r.Status, r.Body)
		}
		return nil
	})
	return r
}

// converged returns the digest that both regions come to have.
func (t trial) converged() reply {
	t.Helper()
	return t.until("east-1", "GET /v1/digest", func(r reply) bool {
		return r.Status == 200 && r.Body == t.do("west-1", "GET /v1/digest", "").Body
	})
}

// all follows a list's cursors and returns one field of every item.
func (t trial) all(node, request, field string, headers ...string) (values []string) {
	t.Helper()
	for cursor := ""; ; {
		page := t.do(node, request+cursor, "", headers...).is(200)
		for i := range page.count("items") {
			values = append(values, page.text("items", i, field))
		}
		if page.raw("next") == "null" {
			return values
		}
		cursor = "&cursor=" + url.QueryEscape(page.text("next"))
	}
}

type reply struct {
	harness.Answer
	t       *testing.T
	request string
}

func (r reply) is(status int) reply {
	r.t.Helper()
	if r.Status != status {
		r.t.Fatalf("%s: got %d %.500s, want %d", r.request, r.Status, r.Body, status)
	}
	return r
}

// refused checks all that a refusal must have. A write's must be known not to have been applied.
func (r reply) refused(status int, code string) reply {
	r.t.Helper()
	outcome := `"not_applied"`
	if strings.HasPrefix(r.request, "GET") {
		outcome = ""
	}
	if r.Status != status || r.Code() != code || r.Header.Get("Content-Type") != "application/problem+json" ||
		r.raw("status") != fmt.Sprint(status) || r.text("detail") == "" || r.raw("outcome") != outcome {
		r.t.Errorf("%s: got %d %.500s, want %d %s", r.request, r.Status, r.Body, status, code)
	}
	return r
}

// has checks members of the body, given as names and their exact JSON in turn.
func (r reply) has(members ...string) reply {
	r.t.Helper()
	for i := 0; i < len(members); i += 2 {
		if got := r.raw(members[i]); got != members[i+1] {
			r.t.Errorf("%s: %s is %.300s, want %.300s", r.request, members[i], got, members[i+1])
		}
	}
	return r
}

// at returns the part of the body at a path of names and indexes. Its body is empty if there is none.
func (r reply) at(path ...any) reply {
	for _, step := range path {
		var object map[string]json.RawMessage
		var array []json.RawMessage
		if name, ok := step.(string); ok && r.JSON(&object) == nil {
			r.Body = string(object[name])
		} else if i, ok := step.(int); ok && r.JSON(&array) == nil && i < len(array) {
			r.Body = string(array[i])
		} else {
			r.Body = ""
		}
	}
	return r
}

func (r reply) raw(path ...any) string { return r.at(path...).Body }

func (r reply) text(path ...any) (s string) {
	_ = r.at(path...).JSON(&s)
	return s
}

func (r reply) count(path ...any) int {
	var array []json.RawMessage
	_ = r.at(path...).JSON(&array)
	return len(array)
}

// after is the header that reads at or after this write.
func (r reply) after() []string { return []string{"Homeport-After", r.text("token")} }

func equal(t trial, what string, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("%s: got %.500s, want %.500s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}
