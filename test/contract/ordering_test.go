package contract

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

var realKeys = []string{
	"ann@example.com", "USER#17", "a/b", "/", "//", "a/../b", "../x", "...", "50% off?", "a+b &c=d", " ", `"\`, "~tilde",
	"é", "e\u0301", "注文", "🍋", "\u202e", "\ufffd", "%2F", strings.Repeat("é", 128),
}

func jsonText(text string) string {
	quoted, _ := json.Marshal(text) // Any string can be encoded.
	return string(quoted)
}

func testKeys(t trial) {
	t.create("east")
	var last reply
	for _, key := range realKeys {
		path := "/v1/tenants/" + t.tenant + "/records/" + strings.ReplaceAll(url.PathEscape(key), "~", "%7E")
		last = t.do("west-0", "PUT "+path, jsonText(key)).is(200)
		equal(t, "the record", t.do("east-1", "GET "+path+"?wait=20s", "", last.after()...).is(200).Body, jsonText(key))
	}
	sorted := slices.Sorted(slices.Values(realKeys))
	equal(t, "the list", fmt.Sprintf("%q", t.all("west-1", "GET ~/records?limit=2&wait=20s", "key", last.after()...)),
		fmt.Sprintf("%q", sorted))
	for cursor, listed := "", 0; listed < len(sorted); listed++ { // A cursor needs no escaping.
		page := t.do("east-0", "GET /v1/tenants/"+t.tenant+"/records?latest=true&reverse=true&limit=1"+cursor, "").is(200)
		equal(t, "the key", page.text("items", 0, "key"), sorted[len(sorted)-1-listed])
		cursor = "&cursor=" + strings.ReplaceAll(strings.Trim(page.raw("next"), `"`), "~", "%7E")
	}
	equal(t, "a prefix", fmt.Sprint(t.all("east-0", "GET ~/records?latest=true&prefix=a%2F", "key")), "[a/../b a/b]")
	equal(t, "a range", fmt.Sprint(t.all("east-0", "GET ~/records?latest=true&start=%E6%B3%A8&end=%EF%BF%BD", "key")), "[注文]")
	t.do("west-0", "POST ~/reads?latest=true", `{"keys": ["\ud83c\udf4b"]}`).is(200).at("items", 0).has("value", `"🍋"`)

	for key, cause := range map[string]string{
		"a%00b": "control", "a%0Ab": "control", "%7F": "control", "%C2%85": "control", "%FF": "UTF-8", "%C3": "UTF-8",
		"%2E%2E": "cannot be", "a/b": "%2F", strings.Repeat("%C3%A9", 129): "256 bytes",
	} {
		refusal := t.do("east-0", "PUT ~/records/"+key, "1").refused(400, "invalid")
		equal(t, "the cause of "+refusal.text("detail"), strings.Contains(refusal.text("detail"), cause), true)
	}
	for _, key := range []string{`"\ud83c"`, "\"\xff\"", `"\u0000"`, `""`, `17`, `null`} {
		t.do("east-0", "POST ~/commits", commitOf(`{"put": `+key+`, "value": 1}`)).refused(400, "invalid")
		t.do("east-0", "POST ~/reads", `{"keys": [`+key+`]}`).refused(400, "invalid")
	}
	t.do("east-0", "GET ~/records?prefix=%C3", "").refused(400, "invalid")
	t.do("east-0", "GET ~/records?cursor=%7EAA", "").refused(400, "invalid")
}

func testSnapshots(t trial) {
	t.create("east")
	putAll := func(value int) {
		var ops []string
		for i := range len(nodes) + 1 {
			ops = append(ops, fmt.Sprintf(`{"put": "k#%d", "value": %d}`, i, value))
		}
		t.do("east-0", "POST ~/commits", commitOf(ops...)).is(200)
	}
	putAll(0)
	const list = "GET ~/records?limit=1&latest=true&snapshot=true"
	page := t.do("west-0", list, "").is(200)
	cursor := page.text("next")
	t.do("west-0", "GET ~/records?cursor="+cursor, "").refused(400, "invalid")
	t.do("west-0", "GET ~/records?snapshot=true&cursor=k", "").refused(400, "invalid")
	for i, node := range nodes {
		putAll(i + 1)
		equal(t, "the latest", t.do(node, "GET ~/records/k%230?latest=true", "").is(200).Body, fmt.Sprint(i+1))
		page = t.do(node, list+"&cursor="+page.text("next"), "").is(200).has("seq", "1")
		page.at("items", 0).has("key", fmt.Sprintf(`"k#%d"`, i+1)).has("value", "0")
	}
	page.has("next", "null")
}

func testNumbers(t trial) {
	t.create("east")
	const into = `{"next": "order-no", "into": "order:7f3a", "path": "/no"}`
	order := commitOf(`{"put": "order:7f3a", "value": {"crates": 12, "lines": [0]}}`, into)
	for _, node := range nodes {
		t.do(node, "POST ~/commits", order, "Idempotency-Key", "1").is(200).has("results", `[{},{"value":1}]`)
	}
	t.do("west-0", "POST ~/commits", commitOf(`{"next": "order-no"}`, `{"next": "№"}`, strings.Replace(into, "/no", "/lines/0", 1))).
		is(200).has("results", `[{"value":2},{"value":1},{"value":3}]`)
	equal(t, "the order", t.do("west-1", "GET ~/records/order:7f3a?latest=true", "").Body, `{"crates": 12, "lines": [3],"no":1}`)

	for op, reason := range map[string]string{
		strings.Replace(into, "7f3a", "none", 1):                               "missing",
		strings.Replace(into, "/no", "/a/no", 1):                               "missing",
		strings.Replace(into, "/no", "/lines/1", 1):                            "missing",
		strings.Replace(into, "/no", "/crates/no", 1):                          "type",
		`{"add": "order:7f3a", "path": "/lines", "by": 1}`:                     "type",
		`{"add": "order:7f3a", "path": "/crates", "by": -13, "min": 0}`:        "min",
		`{"add": "order:7f3a", "path": "/crates", "by": 1, "max": 12}`:         "max",
		`{"add": "order:7f3a", "path": "/no", "by": 9223372036854775807}`:      "overflow",
		`{"check": "order:7f3a", "if": {"/crates": 1}}`:                        "if",
		`{"check": "order:7f3a", "if": {"/none": 1}}`:                          "if",
		`{"delete": "order:7f3a", "if_match": "other"}`:                        "etag",
		`{"put": "order:7f3a", "value": 1, "if_none_match": "*"}`:              "etag",
		`{"next": "n", "into": "order:7f3a", "path": "/no", "if": {"/no": 2}}`: "if",
	} {
		t.do("west-2", "POST ~/commits", commitOf(`{"next": "order-no"}`, op)).
			refused(412, "precondition_failed").at("failed", 0).has("op", "1").has("reason", jsonText(reason))
	}
	for _, op := range []string{
		`{"next": ""}`, `{"next": "n", "into": "a"}`, `{"next": "n", "path": "/a"}`, `{"next": "n", "into": "a", "path": ""}`,
		`{"next": "n", "into": "", "path": "/a"}`, `{"next": "n", "into": "a", "path": "a"}`, `{"next": "n", "value": 1}`,
		`{"next": "n", "if_match": "*"}`, `{"next": "n", "by": 2}`, `{"next": "n", "put": "a", "value": 1}`,
		`{"next": "n", "number": 7}`, `{"delete": "a", "into": "b"}`,
	} {
		t.do("east-0", "POST ~/commits", commitOf(op)).refused(400, "invalid")
	}
	t.do("east-0", "POST ~/commits", commitOf(`{"next": "other"}`), "Idempotency-Key", "2").is(200)
	t.do("east-0", "POST ~/commits", commitOf(`{"next": "order-no"}`), "Idempotency-Key", "2").refused(409, "idempotency_mismatch")
	t.do("east-0", "POST ~/commits", commitOf(`{"next": "order-no"}`)).is(200).has("results", `[{"value":4}]`)
}
