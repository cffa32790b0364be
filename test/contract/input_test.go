package contract

import (
	"fmt"
	"slices"
	"strings"
)

func testBadInput(t trial) {
	t.create("east")
	t.do("east-0", "PUT ~/records/k", "1").is(200)
	before := t.converged()
	t.sendMalformed()
	t.sendTooLarge()
	t.sendToNowhere()
	equal(t, "the digest", t.converged().Body, before.Body)
	t.do("east-1", "PUT ~/records/k", "2").is(200).has("seq", "2")
}

func (t trial) sendMalformed() {
	long := strings.Repeat("n", 257)
	invalid := func(request, body string, headers ...string) {
		t.Helper()
		t.do("east-1", request, body, headers...).refused(400, "invalid")
	}
	for _, name := range []string{".", "..", "%2e%2e", long, "a%20b", "a%2Fb", "%00", "%C3%A9", "%ff", ""} {
		if !slices.Contains([]string{"a%20b", "a%2Fb", "%C3%A9"}, name) { // Those are keys, though no tenants' names.
			invalid("PUT ~/records/"+name, "1")
		}
		invalid("GET /v1/tenants/"+name+"/records/k", "")
		invalid("PUT /v1/tenants/"+name, `{"home": "east"}`)
	}
	for _, body := range []string{"", " ", "{", "1 2", "NaN", "'a'", "\"\xff\"", "\xef\xbb\xbf1", strings.Repeat("[", 100_000)} {
		invalid("PUT ~/records/k", body)
	}
	for _, body := range []string{"", "null", "[]", `{"home": "north"}`, `{"home": 1}`, `{"home": "east", "extra": 1}`, `{"home": "east"} 1`} {
		invalid("PUT /v1/tenants/unborn", body)
	}
	for _, op := range []string{`{}`, `null`, `1`, `{"put": "k"}`, `{"put": "", "value": 1}`, `{"delete": "k", "value": 1}`, `{"put": "k", "delete": "k", "value": 1}`,
		`{"delete": "k", "if_match": ""}`, `{"delete": "k", "if_match": null}`, `{"delete": "k", "ifmatch": "e"}`, `{"delete": "k", "if_none_match": "e"}`, `{"delete": ".."}`, `{"put": "k", "value": tru}`} {
		invalid("POST ~/commits", `{"ops": [{"put": "good", "value": 1}, `+op+`]}`)
	}
	invalid("POST ~/commits", `{"ops": []}`)
	invalid("POST ~/commits", puts(1, "1"), "If-Match", `"e"`)
	for _, header := range [][]string{{"Homeport-Epoch", "-1"}, {"Homeport-Epoch", "one"}, {"Homeport-Epoch", ""}, {"Homeport-Durability", "all"},
		{"Homeport-Durabilty", "both"},
		{"Idempotency-Key", long}, {"Idempotency-Key", ""}, {"If-Match", ""}, {"If-None-Match", `"e"`}, {"Content-Encoding", "gzip"}} {
		invalid("PUT ~/records/k", "2", header...)
	}
	for _, path := range []string{"~/records?limit=0", "~/records?limit=1001", "~/records?limit=x", "~/records?limit=1&limit=2", "~/records?prefix=%zz",
		"~/records?limt=1", "~/records/k?wait=-1s", "/v1/tenants?owner=north", "/v1/tenants?cursor=%00%ff", "/v1/tenants?cursor=!", "/v1/stranded?state=lost", "/v1/stranded?kind=move", "/v1/stranded?cursor=!",
		"/v1/logs?cursor=x", "/v1/logs/east.0?after=-1", "/v1/audit?cursor=!"} {
		invalid("GET "+path, "")
	}
	for _, path := range []string{"~", "~/records", "~/records/k"} {
		invalid("GET "+path, "", "Homeport-After", "")
	}
	invalid("POST /v1/moves", `{"to": "west", "tenants": []}`)
	invalid("POST /v1/moves", `{"to": "west", "tenants": ["bad-input", "a b"]}`)
	invalid("POST /v1/failovers", `{"from": "west", "confirm_down": true, "dryrun": true}`)
	invalid("POST /v1/failovers", `{"from": "west", "confirm_down": true, "dry_run": null}`)
	invalid("POST /v1/vouch", `{"for": "disks"}`)
}

func (t trial) sendTooLarge() {
	t.do("east-1", "PUT ~/records/k", document(1<<20+1)).refused(413, "too_large")
	t.do("east-1", "PUT ~/records/k", document(20<<20)).refused(413, "too_large")
	for _, body := range []string{puts(1001, "1"), puts(1, document(1<<20+1)), puts(5, document(900<<10)), puts(8, document(1<<20))} {
		t.do("east-1", "POST ~/commits", body).refused(413, "too_large")
	}
}

func (t trial) sendToNowhere() {
	for _, path := range []string{"/v1/nothing", "/nothing", "/v1/logs/north.0", "/v1/logs/east.01", fmt.Sprint("/v1/logs/east.", shards)} {
		t.do("east-1", "GET "+path, "").refused(404, "not_found")
	}
	t.do("east-1", "POST ~/records/k", "2").refused(405, "invalid")
}
