package contract

import (
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// changes reads a feed until it has given so many items, and moves its cursor on.
func (t trial) changes(node, query string, cursor *string, count int, headers ...string) (items []string) {
	t.Helper()
	for len(items) < count {
		request := fmt.Sprintf("GET /v1/changes?wait=30s&limit=%d&cursor=%s&%s", count-len(items), *cursor, query)
		page := t.do(node, request, "", headers...).is(200)
		equal(t, "a page after the longest wait is empty", page.count("items") == 0, false)
		for i := range page.count("items") {
			items = append(items, page.raw("items", i))
		}
		*cursor = page.text("next")
	}
	return items
}

func testChanges(t trial) {
	t.create("east")
	own := bearer(t.issue("follower", `{"role": "tenant", "tenant": "changes"}`, nodes))
	const query = "tenant=changes"
	var cursor, fresh string
	equal(t, "a new tenant", t.changes("west-0", query, &cursor, 1, own...), `[{"kind":"reset","tenant":"changes","seq":0}]`)
	for i, c := range []struct{ sent, shown string }{
		{`{"put": "a", "value": {"n":  1}}, {"put": "b", "value": null}`, `{"put":"a","value":{"n":  1}},{"put":"b","value":null}`},
		{`{"add": "a", "path": "/n", "by": 2}, {"delete": "b"}`, `{"put":"a","value":{"n":  3}},{"delete":"b"}`},
		{`{"check": "a"}`, ""},
	} {
		saved := t.do("east-0", "POST ~/commits", commitOf(c.sent), "Homeport-Durability", "both").is(200)
		want := fmt.Sprintf(`[{"kind":"write","tenant":"changes","seq":%d,"epoch":%s,"token":%s,"by":"bootstrap","unix_ms":DATE,"ops":[%s]}]`,
			i+1, saved.raw("epoch"), saved.raw("token"), c.shown)
		got := fmt.Sprint(t.changes(nodes[2*i], query, &cursor, 1, own...))
		equal(t, "a write", regexp.MustCompile(`\b\d{13}\b`).ReplaceAllString(got, "DATE"), want)
		t.everywhere(nodes, "GET ~/records/a", 200, saved.after()...)
	}
	equal(t, "a feed without a cursor", t.changes("east-1", query, &fresh, 2), `[{"kind":"reset","tenant":"changes","seq":3} `+
		`{"kind":"records","tenant":"changes","ops":[{"put":"a","value":{"n":  3}}]}]`)
	idle := t.do("west-2", "GET /v1/changes?tenant=changes&wait=50ms&cursor="+cursor, "").is(200).has("items", "[]")
	equal(t, "an empty page has a cursor", idle.text("next") != "", true)
	equal(t, "its lag is known", regexp.MustCompile(`^\d{1,3}(\.\d+)?$`).MatchString(idle.raw("lag_seconds")), true)
	t.do("east-0", "GET /v1/changes?cursor=", "").is(200)

	const later = query + "&from=now&gap=fail"
	fresh = t.do("east-2", "GET /v1/changes?wait=30s&"+later, "", own...).is(200).has("items", "[]").text("next")
	t.do("east-0", "PUT ~/records/c", "1").is(200)
	equal(t, "what follows from=now", strings.HasPrefix(t.changes("west-1", later, &fresh, 1, own...)[0],
		`{"kind":"write","tenant":"changes","seq":4,`), true)

	for _, bad := range []string{
		"cursor=x", "cursor=" + cursor, query + "&cursor=" + cursor[:len(cursor)-4], query + "&partition=0/2&cursor=" + cursor,
		"partition=2/2", "partition=0/0", "partition=1", "partition=-1/2", "partition=0/99999999999",
		"tenant=a%20b", "limit=0", "limit=1001", "wait=soon", "after=1", "from=then", "gap=skip",
	} {
		t.do("east-0", "GET /v1/changes?"+bad, "").refused(400, "invalid")
	}
	for _, others := range []string{"", "tenant=records", "cursor=" + cursor} {
		t.do("east-0", "GET /v1/changes?"+others, "", own...).refused(403, "forbidden")
	}
}

func testReaders(t trial) {
	t.create("east")
	t.do("east-0", "PUT ~/records/k", "1").is(200)
	secret := t.issue("reader", `{"role": "reader"}`, nodes)
	for _, path := range []string{
		"~", "~/records", "/v1/changes", "/v1/tenants", "/v1/logs", "/v1/stranded", "/v1/status", "/v1/nodes", "/v1/audit",
	} {
		t.do("east-1", "GET "+path, "", bearer(secret)...).is(200)
	}
	for request, body := range map[string]string{
		"PUT ~/records/k": "2", "DELETE ~/records/k": "", "POST ~/commits": commitOf(`{"check": "k"}`),
		"PUT ~": `{"home": "east"}`, "PUT ~/quota": `{"max_bytes": null}`, "POST /v1/stranded/replays": "{}",
		"POST /v1/failbacks": `{"to": "west"}`, "PUT /v1/credentials/mine": `{"role": "admin"}`,
	} {
		t.do("east-1", request, body, bearer(secret)...).refused(403, "forbidden")
	}
	t.streamEverything(secret)
}

// streamEverything follows all that the other trials have written over plain gRPC, until its token is revoked.
func (t trial) streamEverything(secret string) {
	node := map[bool]string{false: "west-1", true: "gateway-west"}[t.viaGateways]
	conn, err := grpc.NewClient(t.cluster.Node(node).GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	t.cluster.Must(err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+secret)
	stream, err := pb.NewHomeportClient(conn).Changes(ctx, &pb.ChangesRequest{WaitMs: 100})
	t.cluster.Must(err)
	has := history.Replica{}
	readUntil := func(seq uint64) {
		for caughtUp := false; !caughtUp || has[t.tenant].Seq < seq; {
			page, err := stream.Recv()
			t.cluster.Must(err)
			for _, item := range page.Items {
				t.cluster.Must(has.Apply(item))
			}
			caughtUp = page.CaughtUp
		}
	}
	t.converged()
	readUntil(1)
	t.do("east-0", "PUT ~/records/later", "1").is(200)
	readUntil(2)
	records := 0
	for _, tenant := range has {
		records += len(tenant.Records)
	}
	later, err := pb.NewHomeportClient(conn).Changes(ctx, &pb.ChangesRequest{Tenant: &t.tenant, FromNow: true, FailOnGap: true})
	t.cluster.Must(err)
	first, err := later.Recv()
	t.cluster.Must(err)
	equal(t, "the items of the first page from now", len(first.Items), 0)
	t.do("east-0", "PUT ~/records/later", "2").is(200)
	var items []*pb.Change
	for len(items) == 0 {
		page, err := later.Recv()
		t.cluster.Must(err)
		items = page.Items
	}
	equal(t, "the write after that", fmt.Sprint(items[0].Seq, items[0].By, items[0].UnixMs > 0), "3bootstraptrue")
	t.converged().has("tenants", fmt.Sprint(len(has)), "records", fmt.Sprint(records))

	t.do("west-0", "DELETE /v1/credentials/reader", "").is(200)
	for err == nil {
		_, err = stream.Recv()
	}
	equal(t, "the end of the stream", status.Code(err), "Unauthenticated")
}
