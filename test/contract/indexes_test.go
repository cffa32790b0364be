package contract

import (
	"fmt"
	"net/url"
	"strings"
)

func testIndexes(t trial) {
	const byEmail = `{"prefix": "buyer:", "fields": ["/email"], "unique": true}`
	t.do("west-0", "PUT ~", `{"home": "east", "indexes": {"by-email": `+byEmail+`}}`).is(201).
		at("indexes", 0).has("name", `"by-email"`, "state", `"ready"`)
	t.do("east-0", "PUT ~/indexes/by-email", byEmail).is(200).has("unique", "true")
	t.do("east-0", "PUT ~/indexes/by-email", `{"fields": ["/email"]}`).refused(409, "conflict")
	t.do("east-0", "PUT ~/records/buyer:1", `{"email": "ann@example.com"}`).is(200)
	t.do("west-1", "PUT ~/records/buyer:2", `{"email": "ann@example.com"}`).refused(412, "precondition_failed").
		at("failed", 0).has("reason", `"unique"`)

	var ops []string
	for i := range 6 {
		ops = append(ops, fmt.Sprintf(`{"put": "order:%d", "value": {"status": "%s", "placed": %d}}`, i, []string{"open", "päid &"}[i%2], 10-i))
	}
	t.do("east-0", "POST ~/commits", commitOf(ops...)).is(200)
	t.do("west-0", "PUT ~/indexes/by-status", `{"prefix": "order:", "fields": ["/status", "/placed"]}`).is(201).has("state", `"ready"`)
	last := t.do("east-0", "PATCH ~/records/order:1", `{"status": "open"}`).is(200)
	for query, want := range map[string]string{
		`eq=["open"]`:                           "[order:4 order:2 order:1 order:0]",
		`eq=["open"]&reverse=true&end=10`:       "[order:1 order:2 order:4]",
		`eq=["open"]&start=8.5&snapshot=true`:   "[order:1 order:0]",
		`start="p"&latest=true`:                 "[order:5 order:3]",
		"eq=" + url.QueryEscape(`["päid &",7]`): "[order:3]",
	} {
		path := "GET ~/indexes/by-status/records?limit=1&wait=20s&" + query
		equal(t, query, fmt.Sprint(t.all("west-1", path, "key", last.after()...)), want)
	}
	equal(t, "the indexes", fmt.Sprint(t.all("west-0", "GET ~/indexes?", "name")), "[by-email by-status]")
	t.do("east-1", "GET ~/indexes/by-status", "").is(200).has("prefix", `"order:"`)

	t.do("west-0", "PUT ~/indexes/carts", `{"prefix": "cart:", "fields": ["/until"], "expire": true}`).is(201).has("expire", "true")
	t.do("east-0", "PUT ~/indexes/one-each", `{"fields": ["/status"], "unique": true}`).is(201).has("state", `"failed"`)
	t.do("east-0", "GET ~/indexes/one-each/records", "").refused(409, "conflict")
	t.do("west-0", "DELETE ~/indexes/one-each", "").is(200)
	t.do("west-0", "GET ~/indexes/one-each", "").refused(404, "not_found")
	t.do("west-0", "GET ~/indexes/one-each/records?latest=true", "").refused(404, "not_found")

	for query, cause := range map[string]string{
		`eq=open`: "JSON array", `eq=null`: "JSON array", `eq=[[1]]`: "in its quotes", `start=open`: "in its quotes", `start=%22%FF%22`: "in its quotes",
		`eq=["open",1,2]`: "only the fields", `eq=["open",1]&end=2`: "only the fields", `cursor=order:1`: "cursor", `prefix=o`: "prefix",
		`start=1e99999999999999999999`: "exponent",
	} {
		refusal := t.do("east-0", "GET ~/indexes/by-status/records?"+query, "").refused(400, "invalid")
		equal(t, "the cause of "+refusal.text("detail"), strings.Contains(refusal.text("detail"), cause), true)
	}
	for _, definition := range []string{
		`{}`, `{"fields": []}`, `{"fields": ["status"]}`, `{"fields": [""]}`, `{"fields": ["/a", "/a"]}`, `{"fields": "/a"}`, `{"fields": [null]}`,
		`{"fields": ["/a", "/b", "/c", "/d", "/e"]}`, `{"fields": ["/a"], "uniq": true}`, `{"fields": ["/a"], "prefix": "\n"}`,
		`{"fields": ["/a", "/b"], "expire": true}`, `{"fields": ["/a"], "expire": 60}`,
	} {
		t.do("east-0", "PUT ~/indexes/bad", definition).refused(400, "invalid")
		t.do("east-0", "PUT ~", `{"home": "east", "indexes": {"bad": `+definition+`}}`).refused(400, "invalid")
	}
	t.do("east-0", "PUT ~", `{"home": "east", "indexes": {"a": {"fields": ["/a"]}, "a": {"fields": ["/b"]}}}`).refused(400, "invalid")
	t.do("east-0", "PUT ~/indexes/a%20b", byEmail).refused(400, "invalid")
	t.do("east-0", "PUT /v1/tenants/nobody/indexes/a", byEmail).refused(404, "tenant_not_found")
}
