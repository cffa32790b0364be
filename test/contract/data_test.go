package contract

import (
	"fmt"
	"slices"
	"strings"
)

// awkward is a document that any re-encoding would change.
const awkward = "{ \"z\": \"<&>\\u00e9 é\u2028\",\n\t\"a\": [1.50e+2, 1e999, 12345678901234567890], \"a\": null }"

func document(bytes int) string { return `"` + strings.Repeat("x", bytes-2) + `"` }

func puts(count int, value string) string {
	ops := make([]string, count)
	for i := range ops {
		ops[i] = fmt.Sprintf(`{"put": "k%04d", "value": %s}`, i, value)
	}
	return `{"ops": [` + strings.Join(ops, ",") + `]}`
}

func testTenants(t trial) {
	t.do("east-0", "GET ~", "").refused(404, "tenant_not_found")
	t.do("east-0", "PUT ~/records/k", "1").refused(404, "tenant_not_found")
	t.do("west-0", "GET ~/records/k", "").refused(404, "tenant_not_found")
	t.do("west-0", "GET ~/records", "").refused(404, "tenant_not_found")

	owned := map[string][]string{}
	for i, name := range []string{"a", "A.b_c:d-9", "...", strings.Repeat("n", 256), "b", "c", "d", "e"} {
		t.tenant = name
		home, parity := [...]string{"east", "west"}[i%2], [...]string{"13579", "02468"}[i%2]
		asked := [...]string{"east-1", "west-2"}[i/2%2]
		created := t.do(asked, "PUT ~", `{"home": "`+home+`"}`).is(201).has("tenant", `"`+name+`"`, "home", `"`+home+`"`, "owner", `"`+home+`"`, "seq", "0")
		epoch := created.raw("epoch")
		equal(t, home+"'s epoch "+epoch+" has its parity", strings.Contains(parity, epoch[len(epoch)-1:]), true)
		saved := t.do(home+"-0", "PUT ~/records/k", "1").is(200).has("seq", "1", "epoch", epoch)
		for _, node := range []string{"east-2", "west-0"} {
			t.do(node, "GET ~?wait=20s", "", saved.after()...).is(200).has("seq", "1", "epoch", epoch, "owner", `"`+home+`"`)
			t.do(node, "PUT ~", `{"home": "`+home+`"}`).is(200).has("epoch", epoch)
		}
		owned[home], owned[""] = append(owned[home], name), append(owned[""], name)
	}
	t.converged()
	for owner, want := range owned {
		got := t.all("west-1", strings.TrimSuffix("GET /v1/tenants?limit=3&owner="+owner, "&owner="), "tenant")
		equal(t, "tenants of "+owner, slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want)))
	}
}

func testRecords(t trial) {
	t.create("east")
	etags := map[string]bool{}
	for i, value := range []string{" " + awkward + "\n", "null", "0", `""`, document(1 << 20), "null"} {
		saved := t.do(nodes[i], "PUT ~/records/k", value, "Content-Type", "application/x-www-form-urlencoded").is(200).has("seq", fmt.Sprint(i+1))
		etags[saved.Header.Get("ETag")] = true
		for _, node := range nodes {
			read := t.do(node, "GET ~/records/k?wait=20s", "", saved.after()...).is(200)
			equal(t, "document", read.Body, value)
			equal(t, "ETag", read.Header.Get("ETag"), saved.Header.Get("ETag"))
			equal(t, "the prefix", read.Header.Get("Homeport-Epoch")+" "+read.Header.Get("Homeport-Seq"), saved.raw("epoch")+" "+saved.raw("seq"))
			equal(t, "type", read.Header.Get("Content-Type"), "application/json")
			equal(t, "unconfirmed", read.Header.Get("Homeport-Unconfirmed"), "")
			t.do("west-0", "GET ~/records/k?wait=20s", "", "Homeport-After", read.Header.Get("Homeport-Token")).is(200)
		}
	}
	equal(t, "different ETags", len(etags), 6)
	for seq := 7; seq <= 8; seq++ {
		deleted := t.do("east-1", "DELETE ~/records/k", "").is(200).has("seq", fmt.Sprint(seq))
		absent := t.do("west-1", "GET ~/records/k?wait=20s", "", deleted.after()...).refused(404, "not_found")
		equal(t, "an absent record has a token", absent.Header.Get("Homeport-Token") != "", true)
	}
}

func testConditions(t trial) {
	t.create("west")
	t.do("west-0", "PUT ~/records/k", "1", "If-Match", "*").refused(412, "precondition_failed")
	first := t.do("west-0", "PUT ~/records/k", "1", "If-None-Match", "*").is(200).has("seq", "1")
	old := first.Header.Get("ETag")
	second := t.do("east-0", "PUT ~/records/k", "1", "If-Match", old).is(200).has("seq", "2")
	for _, node := range []string{"west-1", "east-1"} {
		t.do(node, "PUT ~/records/k", "2", "If-None-Match", "*").refused(412, "precondition_failed")
		for _, etag := range []string{old, `""`, `"*"`, "rubbish", "W/" + second.Header.Get("ETag")} {
			t.do(node, "DELETE ~/records/k", "", "If-Match", etag).refused(412, "precondition_failed")
		}
		for _, epoch := range []string{"0", "1", "1000"} {
			t.do(node, "PUT ~/records/k", "2", "Homeport-Epoch", epoch).refused(409, "stale_epoch").has("epoch", first.raw("epoch"), "owner", `"west"`)
		}
	}
	t.do("west-2", "GET ~/records/k", "", append(second.after(), "If-None-Match", old+", "+second.Header.Get("ETag"))...).is(304)
	t.do("west-2", "GET ~/records/k", "", append(second.after(), "If-None-Match", old)...).is(200)
	t.do("west-2", "GET ~/records/k", "", append(second.after(), "If-Match", old)...).refused(412, "precondition_failed")
	t.do("west-2", "DELETE ~/records/k", "", "If-Match", "*", "Homeport-Epoch", first.raw("epoch")).is(200).has("seq", "3")
}

func testCommits(t trial) {
	t.create("east")
	etag := t.do("east-0", "PUT ~/records/old", "1").is(200).Header.Get("ETag")
	ops := `{"ops": [{"put": "a", "value": ` + awkward + `}, {"put": "b", "value": null, "if_none_match": "*"}, {"delete": "old", "if_match": %q}]}`
	t.do("east-1", "POST ~/commits", fmt.Sprintf(ops, "stale")).refused(412, "precondition_failed")
	saved := t.do("west-1", "POST ~/commits", fmt.Sprintf(ops, etag)).is(200).has("seq", "2")
	page := t.do("west-2", "GET ~/records?wait=20s", "", saved.after()...).is(200).has("seq", "2", "next", "null")
	equal(t, "records", page.count("items"), 2)
	page.at("items", 0).has("key", `"a"`, "value", awkward)
	page.at("items", 1).has("key", `"b"`, "value", "null")
	equal(t, "document", t.do("west-2", "GET ~/records/a", "", saved.after()...).Body, awkward)

	t.do("east-2", "POST ~/commits", puts(1000, "{}")).is(200).has("seq", "3")
	t.do("west-0", "POST ~/commits", puts(4, document(1<<20))).is(200).has("seq", "4")
}

func testLists(t trial) {
	t.create("east")
	t.do("east-0", "GET ~/records", "").is(200).has("items", "[]", "next", "null", "seq", "0")
	t.do("east-0", "POST ~/commits", puts(250, "{}")).is(200)
	saved := t.do("east-0", "PUT ~/records/k0100", "1").is(200)
	var keys []string
	for i := range 250 {
		keys = append(keys, fmt.Sprintf("k%04d", i))
	}
	for _, node := range []string{"east-1", "west-1"} {
		page := t.do(node, "GET ~/records?prefix=k0100&wait=20s", "", saved.after()...).is(200).has("epoch", saved.raw("epoch"), "seq", "2")
		equal(t, "ETag", page.text("items", 0, "etag"), saved.Header.Get("ETag"))
		equal(t, "all keys", t.all(node, "GET ~/records?prefix=", "key", page.after()...), keys)
		equal(t, "keys by prefix", t.all(node, "GET ~/records?prefix=k01&limit=7", "key", page.after()...), keys[100:200])
		equal(t, "a page's length", t.do(node, "GET ~/records?limit=7", "", page.after()...).count("items"), 7)
	}
	for i := range 6 {
		saved = t.do("east-0", fmt.Sprint("PUT ~/records/large-", i), document(1<<20)).is(200)
	}
	equal(t, "large records", len(t.all("east-2", "GET ~/records?prefix=large", "key", saved.after()...)), 6)
}

func testIdempotency(t trial) {
	t.create("east")
	key := []string{"Idempotency-Key", "order 7"}
	first := t.do("east-0", "PUT ~/records/k", "1", append(key, "If-None-Match", "*")...).is(200)
	t.do("east-0", "PUT ~/records/k", "2").is(200)
	for _, node := range nodes {
		repeat := t.do(node, "PUT ~/records/k", "1", append(key, "If-None-Match", "*")...).is(200)
		equal(t, "a repeat", repeat.Body+repeat.Header.Get("ETag"), first.Body+first.Header.Get("ETag"))
		t.do(node, "PUT ~/records/k", "3", key...).refused(409, "idempotency_mismatch")
	}
	t.do("east-1", "PUT ~/records/k", "4", "Idempotency-Key", "refused", "If-None-Match", "*").refused(412, "precondition_failed")
	t.do("east-1", "PUT ~/records/k", "4", "Idempotency-Key", "refused").is(200).has("seq", "3")

	t.tenant += "-neighbour"
	t.create("east")
	t.do("east-0", "PUT ~/records/k", "5", key...).is(200).has("seq", "1")
}

func testTokens(t trial) {
	t.create("east")
	token := t.do("east-0", "PUT ~/records/k", "1").is(200).text("token")
	for i := range token {
		damaged := []byte(token)
		damaged[i] = 'A'
		if token[i] == 'A' {
			damaged[i] = 'B'
		}
		t.do("west-0", "GET ~/records/k", "", "Homeport-After", string(damaged)).refused(400, "invalid")
	}
	t.do("west-0", "GET ~/records", "", "Homeport-After", token[:len(token)-1]).refused(400, "invalid")
	// With more tenants than shards, some share the token's log.
	for i := range 3 * shards {
		t.tenant = fmt.Sprint("stranger-", i)
		t.create("east")
		t.do("east-0", "GET ~/records/k", "", "Homeport-After", token).refused(400, "invalid")
	}
}

func testQuotas(t trial) {
	t.do("east-0", "PUT ~/quota", `{"max_bytes": 1}`).refused(404, "tenant_not_found")
	t.create("east")
	for _, body := range []string{"", "{}", `{"max_bytes": -1}`, `{"max_bytes": 1.5}`, `{"max_bytes": "1"}`, `{"maxbytes": 1}`} {
		t.do("east-0", "PUT ~/quota", body).refused(400, "invalid")
	}
	t.do("west-0", "PUT ~/quota", `{"max_bytes": 2002}`).is(200).has("max_bytes", "2002", "records", "0", "bytes", "0")
	t.do("east-1", "PUT ~/records/a", document(1000)).is(200)
	saved := t.do("west-1", "PUT ~/records/b", document(1000)).is(200)
	for _, node := range []string{"east-2", "west-2"} {
		t.do(node, "PUT ~/records/c", "1").refused(507, "quota_exceeded").has("outcome", `"not_applied"`)
		t.do(node, "GET ~?wait=20s", "", saved.after()...).is(200).has("records", "2", "bytes", "2002", "max_bytes", "2002", "seq", "2")
	}
	t.do("east-0", "PUT ~/quota", `{"max_bytes": null}`).is(200).has("max_bytes", "null")
	t.do("east-0", "PUT ~/records/c", "1").is(200)
}
