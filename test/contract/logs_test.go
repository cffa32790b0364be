package contract

import (
	"fmt"
	"slices"
	"strconv"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func testLogs(t trial) {
	var names []string
	for _, region := range []string{"east", "west"} {
		for shard := range shards {
			names = append(names, fmt.Sprint(region, ".", shard))
		}
	}
	equal(t, "logs", t.all("west-0", "GET /v1/logs?limit=3", "name"), names)

	t.create("west")
	t.do("west-0", "PUT ~/records/a", awkward).is(200)
	t.do("east-0", "POST ~/commits", `{"ops": [{"delete": "a"}, {"put": "b", "value": 2}]}`).is(200)
	t.converged()
	shard := pb.ShardOf(t.tenant, shards)
	log := fmt.Sprint("GET /v1/logs/west.", shard)
	entries := readLog(t, "west-1", log)
	writes := writesOf(t.tenant, entries)
	if len(writes) != 2 {
		t.Fatalf("the log has %d of the tenant's writes", len(writes))
	}
	writes[0].has("seq", "1", "stranded", "false", "ops", `[{"put":"a","value":`+awkward+`}]`)
	writes[1].has("seq", "2", "ops", `[{"delete":"a"},{"put":"b","value":2}]`)
	equal(t, "the log in the other region", slices.EqualFunc(readLog(t, "east-1", log), entries, func(a, b reply) bool { return a.Body == b.Body }), true)
	equal(t, "writes in the other region's log", len(writesOf(t.tenant, readLog(t, "east-1", fmt.Sprint("GET /v1/logs/east.", shard)))), 0)

	tail := fmt.Sprint("/v1/logs/west.", shard, "?after=", entries[len(entries)-1].raw("offset"))
	t.do("east-2", "GET "+tail, "").is(200).has("items", "[]", "next", "null")
	t.do("east-2", "GET "+tail+"&wait=50ms", "").is(200).has("items", "[]")
	woken := make(chan harness.Answer)
	go func() { woken <- t.cluster.Do("east-2", "GET", tail+"&wait=30s", "") }()
	t.do("west-0", "DELETE ~/records/b", "").is(200)
	reply{<-woken, t.T, tail}.is(200).at("items", 0).has("kind", `"write"`, "seq", "3")
}

// readLog reads a whole log in small pages, and checks that its offsets rise.
func readLog(t trial, node, request string) (entries []reply) {
	last := -1
	for cursor := ""; ; {
		page := t.do(node, request+"?limit=5&cursor="+cursor, "").is(200)
		for i := range page.count("items") {
			offset, err := strconv.Atoi(page.raw("items", i, "offset"))
			if err != nil || offset <= last {
				t.Fatalf("offset %d follows %d: %v", offset, last, err)
			}
			last, entries = offset, append(entries, page.at("items", i))
		}
		if cursor = page.text("next"); cursor == "" {
			return entries
		}
	}
}

func writesOf(tenant string, entries []reply) []reply {
	return slices.DeleteFunc(slices.Clone(entries), func(e reply) bool { return e.text("kind") != "write" || e.text("tenant") != tenant })
}
