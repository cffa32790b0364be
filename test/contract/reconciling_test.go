package contract

import "strings"

// testReconciling has an empty ledger. test/commands has ledgers with writes in them.
func testReconciling(t trial) {
	t.create("east")
	for _, query := range []string{"", "?tenant=reconciling&limit=1"} {
		t.do("west-1", "GET /v1/stranded/summary"+query, "").is(200).has("items", "[]", "next", "null")
	}
	for _, query := range []string{"?tenant=a%20b", "?cursor=!", "?limit=0", "?state=open"} {
		t.do("west-1", "GET /v1/stranded/summary"+query, "").refused(400, "invalid")
	}
	for _, body := range []string{"", "{}", `{"tenant": "reconciling"}`} {
		begun := t.do("west-1", "POST /v1/stranded/replays", body).is(202).has("kind", `"replay"`)
		ended := func(r reply) bool { return r.text("state") == "done" }
		t.until("west-2", "GET /v1/operations/"+begun.text("id"), ended).has("done", "0", "total", "0")
	}
	for _, body := range []string{`{"tenant": ""}`, `{"tenant": null}`, `{"tenant": "a b"}`, `{"force": true}`} {
		t.do("west-1", "POST /v1/stranded/replays", body).refused(400, "invalid")
	}
	resolving := func(ids string) reply {
		return t.do("west-1", "POST ~/commits", `{"ops": [{"put": "a", "value": 1}], "resolves": `+ids+`}`)
	}
	resolving(`["unheard-of"]`).refused(412, "precondition_failed")
	resolving(`[`+strings.Repeat(`"a", `, 1000)+`"a"]`).refused(413, "too_large")
	for _, ids := range []string{`null`, `"a"`, `[""]`, `[null]`, `[1]`, `[]`} {
		resolving(ids).refused(400, "invalid")
	}
	t.do("west-1", "POST ~/commits", `{"ops": [{"put": "a", "value": 1}]}`).is(200).has("seq", "1")
	t.until("west-1", "GET /v1/audit", func(r reply) bool { return strings.Contains(r.Body, "writes of reconciling") })
}
