package contract

import "strings"

func testRanges(t trial) {
	t.create("east")
	var saved reply
	for _, key := range []string{"a", "b1", "b2", "b3", "c"} {
		saved = t.do("east-0", "PUT ~/records/"+key, "1").is(200)
	}
	for query, want := range map[string]string{
		"start=b1&end=c":                "[b1 b2 b3]",
		"start=b1&end=c&reverse=true":   "[b3 b2 b1]",
		"reverse=true":                  "[c b3 b2 b1 a]",
		"reverse=false":                 "[a b1 b2 b3 c]",
		"prefix=b&end=b3&reverse=true":  "[b2 b1]",
		"start=c&end=a":                 "[]",
		"prefix=b&start=c&reverse=true": "[]",
	} {
		equal(t, query, t.all("west-1", "GET ~/records?limit=2&"+query, "key", saved.after()...), want)
	}
	for _, query := range []string{"reverse=1", "reverse=", "start=a%09b", "end=%00", "start=a&start=b"} {
		t.do("east-0", "GET ~/records?"+query, "").refused(400, "invalid")
	}
}

func testReads(t trial) {
	t.do("east-0", "POST ~/reads", `{"keys": ["a"]}`).refused(404, "tenant_not_found")
	t.create("east")
	saved := t.do("east-0", "POST ~/commits", `{"ops": [{"put": "a", "value": {"n":  1.0}}, {"put": "b", "value": null}]}`)
	etag := saved.is(200).raw("etag")
	read := t.do("west-1", "POST ~/reads", `{"keys": ["b", "none", "a"]}`, saved.after()...).is(200)
	read.has("token", saved.raw("token"), "epoch", saved.raw("epoch"), "seq", "1")
	equal(t, "the document null", read.raw("items", 0), `{"key":"b","value":null,"etag":`+etag+`}`)
	equal(t, "no record", read.raw("items", 1), `{"key":"none","absent":true}`)
	equal(t, "a record", read.raw("items", 2), `{"key":"a","value":{"n":  1.0},"etag":`+etag+`}`)

	longest := `"` + strings.Repeat("k", 256) + `"`
	keys := func(n int) string { return `{"keys": [` + strings.Repeat(longest+", ", n-1) + longest + `]}` }
	equal(t, "the most keys", t.do("east-1", "POST ~/reads", keys(1000)).is(200).count("items"), 1000)
	t.do("east-1", "POST ~/reads", keys(1001)).refused(413, "too_large")
	for _, body := range []string{
		"", `{"keys": []}`, `{"keys": null}`, `{"keys": "a"}`, `{"keys": [1]}`, `{"keys": [null]}`, `{"keys": ["a\tb"]}`,
		`{"keys": ["a"], "prefix": "a"}`,
	} {
		t.do("east-1", "POST ~/reads", body).refused(400, "invalid")
	}
	t.do("east-1", "POST ~/reads", keys(1), "Homeport-After", "forged").refused(400, "invalid")

	large := t.do("east-0", "PUT ~/records/a", document(1<<20)).is(200)
	t.do("east-1", "POST ~/reads", `{"keys": ["a", "a", "a", "a"]}`, large.after()...).refused(413, "too_large")
}
