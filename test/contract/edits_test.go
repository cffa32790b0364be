package contract

import (
	"fmt"
	"strings"
	"sync"

	"tidewell.dev/homeport/internal/limits"
)

func commitOf(ops ...string) string { return `{"ops": [` + strings.Join(ops, ",") + `]}` }

const takeThree = `{"add": "stock", "path": "/n", "by": -3, "min": 0}`

func testOrders(t trial) {
	t.create("east")
	stock := func(n int) string { return fmt.Sprintf(`{"odd": %s, "n" : %d }`, awkward, n) }
	t.do("east-0", "PUT ~/records/stock", stock(100)).is(200)
	t.do("east-0", "POST ~/commits", commitOf(`{"put": "order:7", "value": {"status": "open", "x": 1.0}}`,
		`{"delete": "z"}`)).
		is(200).has("results", `[{},{}]`)
	buyer := t.do("east-0", "PUT ~/records/buyer", "{}").is(200)
	order := commitOf(takeThree,
		`{"merge": "order:7", "value": {"status": "packed"}, "if": {"/status": "open"}}`,
		`{"check": "buyer", "if_match": `+buyer.raw("etag")+`}`,
		`{"put": "order:8", "value": {}, "if_none_match": "*"}`)
	placed := t.do("west-1", "POST ~/commits", order, "Idempotency-Key", "8").is(200).has("results",
		`[{"value":97},{},{},{}]`)
	for key, want := range map[string]string{"stock": stock(97), "order:7": `{"status": "packed", "x": 1.0}`,
		"order:8": "{}"} {
		read := t.do("west-2", "GET ~/records/"+key+"?wait=20s", "", placed.after()...).is(200)
		equal(t, key, read.Body+read.Header.Get("ETag"), want+placed.text("etag"))
	}

	// Both coasts order at once, and nobody loses a race.
	var buyers sync.WaitGroup
	for _, node := range nodes {
		buyers.Go(func() {
			for range 5 {
				equal(t, "an order's status", t.do(node, "POST ~/commits", commitOf(takeThree)).Status, 200)
			}
		})
	}
	buyers.Wait()
	for _, node := range nodes {
		equal(t, "a repeat", t.do(node, "POST ~/commits", order, "Idempotency-Key", "8").Body, placed.Body)
	}
	last := t.do("east-0", "POST ~/commits", commitOf(takeThree, strings.Replace(takeThree, "-3", "-4", 1))).
		is(200).has("results", `[{"value":4},{"value":0}]`)
	t.do("west-0", "POST ~/commits", commitOf(`{"check": "buyer"}`, takeThree, `{"merge": "none", "value": {}}`)).
		refused(412, "precondition_failed").
		has("failed", `[{"op":1,"key":"stock","etag":`+last.raw("etag")+`,"reason":"min"},`+
			`{"op":2,"key":"none","etag":null,"reason":"missing"}]`)
	t.do("west-0", "POST ~/commits", commitOf(`{"check": "buyer", "if_match": `+buyer.raw("etag")+`}`,
		`{"check": "none", "if_none_match": "*"}`)).is(200).has("results", `[{},{}]`)

	patched := t.do("west-0", "PATCH ~/records/order:7", `{"status": null, "y": [null]}`,
		"Content-Type", "application/merge-patch+json", "If-Match", placed.text("etag")).is(200)
	read := t.do("east-1", "GET ~/records/order:7?wait=20s", "", patched.after()...).is(200)
	equal(t, "the patched record", read.Body+read.Header.Get("ETag"),
		`{ "x": 1.0,"y":[null]}`+patched.Header.Get("ETag"))
	t.do("east-0", "PATCH ~/records/order:7", `{}`, "If-Match", placed.text("etag")).refused(412, "precondition_failed")
	t.do("east-0", "PATCH ~/records/none", `{}`).refused(412, "precondition_failed")

	log := "GET /v1/logs/east." + t.do("east-0", "GET ~", "").raw("shard") + "?limit=1000"
	var ops []string
	for after := ""; fmt.Sprint(len(ops)) != patched.raw("seq"); {
		page := t.until("west-0", log+after, func(r reply) bool { return r.count("items") > 0 })
		for i := range page.count("items") {
			entry := page.at("items", i)
			after = "&after=" + entry.raw("offset")
			if entry.text("tenant") == t.tenant {
				ops = append(ops, entry.raw("ops"))
			}
		}
	}
	equal(t, "the log's last writes", ops[len(ops)-3:],
		[]string{`[{"put":"stock","value":` + stock(0) + `}]`, `[]`, `[{"put":"order:7","value":` + read.Body + `}]`})
}

func testBadEdits(t trial) {
	t.create("east")
	t.do("east-0", "PUT ~/records/k", `{"n": 1}`).is(200)
	for op, cause := range map[string]string{
		`{"add": "k", "path": "/n"}`:                              `"by"`,
		`{"add": "k", "by": 1}`:                                   `"path"`,
		`{"add": "k", "path": "/n", "by": 1.5}`:                   `"by"`,
		`{"add": "k", "path": "/n", "by": "1"}`:                   `"by"`,
		`{"add": "k", "path": "/n", "by": 9223372036854775808}`:   `"by"`,
		`{"add": "k", "path": "/n", "by": 1, "min": null}`:        `"min"`,
		`{"add": "k", "path": "/n", "by": 1, "min": 3, "max": 2}`: "above max",
		`{"add": "k", "path": "n", "by": 1}`:                      "JSON Pointer",
		`{"add": "k", "path": "/n", "by": 1, "value": 1}`:         `"value"`,
		`{"add": "k", "check": "k", "path": "/n", "by": 1}`:       "one of",
		`{"merge": "k"}`: `"value"`,
		`{"merge": "k", "value": {"a": 1, "a": 2}}`: "twice",
		`{"merge": "k", "value": {}, "path": "/n"}`: `"path"`,
		`{"put": "k", "value": 1, "min": 0}`:        `"min"`,
		`{"check": "k", "value": 1}`:                `"value"`,
		`{"delete": "k", "if": {}}`:                 `"if"`,
		`{"delete": "k", "if": null}`:               `"if"`,
		`{"delete": "k", "if": {"/n~": 1}}`:         "JSON Pointer",
		`{"delete": "k", "if": {"/n": 2, "/n": 1}}`: "twice",
	} {
		refusal := t.do("west-0", "POST ~/commits", commitOf(`{"delete": "k"}`, op)).refused(400, "invalid")
		equal(t, refusal.Body+" names "+cause, strings.Contains(refusal.text("detail"), cause), true)
	}
	t.do("east-0", "PATCH ~/records/k", "").refused(400, "invalid")
	t.do("east-0", "PATCH ~/records/k", "{").refused(400, "invalid")
	t.do("east-0", "PATCH ~/records/k", `[{"op": "remove", "path": "/n"}]`, "Content-Type",
		"application/json-patch+json").
		refused(400, "invalid")
	t.do("east-0", "PATCH ~/records/k", `{"a":`+document(limits.RecordBytes-len(`{"a":}`))+`}`).refused(413,
		"too_large")
	t.do("east-0", "POST ~/commits", commitOf(`{"check": "k", "if": {"": [`+strings.Repeat("0,",
		limits.CommitFields)+`0]}}`)).
		refused(413, "too_large")
	t.do("east-0", "POST ~/commits", commitOf(`{"check": "k", "if": {"": {"n": 1}}}`)).is(200).has("seq", "2")
}
