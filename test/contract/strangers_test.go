package contract

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func testBadInput(t trial) {
	t.create("east")
	t.do("east-0", "PUT ~/records/k", "1").is(200)
	before := t.converged()
	long := strings.Repeat("n", 257)
	invalid := func(request, body string, headers ...string) {
		t.Helper()
		t.do("east-1", request, body, headers...).refused(400, "invalid")
	}
	for _, name := range []string{".", "..", "%2e%2e", long, "a%20b", "a%2Fb", "%00", "%C3%A9", "%ff", ""} {
		invalid("PUT ~/records/"+name, "1")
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
		`{"delete": "k", "if_match": ""}`, `{"delete": "k", "ifmatch": "e"}`, `{"delete": "k", "if_none_match": "e"}`, `{"delete": ".."}`, `{"put": "k", "value": tru}`} {
		invalid("POST ~/commits", `{"ops": [{"put": "good", "value": 1}, `+op+`]}`)
	}
	invalid("POST ~/commits", `{"ops": []}`)
	invalid("POST ~/commits", puts(1, "1"), "If-Match", `"e"`)
	for _, header := range [][]string{{"Homeport-Epoch", "-1"}, {"Homeport-Epoch", "one"}, {"Homeport-Epoch", ""}, {"Homeport-Durability", "all"},
		{"Idempotency-Key", long}, {"Idempotency-Key", ""}, {"If-Match", ""}, {"If-None-Match", `"e"`}, {"Content-Encoding", "gzip"}} {
		invalid("PUT ~/records/k", "2", header...)
	}
	for _, path := range []string{"~/records?limit=0", "~/records?limit=1001", "~/records?limit=x", "~/records?limit=1&limit=2", "~/records?prefix=%zz",
		"~/records/k?wait=-1s", "/v1/tenants?owner=north", "/v1/tenants?cursor=%00%ff", "/v1/tenants?cursor=!", "/v1/stranded?state=lost", "/v1/stranded?cursor=!",
		"/v1/logs?cursor=x", "/v1/logs/east.0?after=-1", "/v1/audit?cursor=!"} {
		invalid("GET "+path, "")
	}
	invalid("POST /v1/moves", `{"to": "west", "tenants": []}`)
	invalid("POST /v1/moves", `{"to": "west", "tenants": ["bad-input", "a b"]}`)
	invalid("POST /v1/failovers", `{"from": "west", "confirm_down": true, "dryrun": true}`)
	invalid("POST /v1/failovers", `{"from": "west", "confirm_down": true, "dry_run": null}`)
	invalid("POST /v1/vouch", `{"for": "disks"}`)

	t.do("east-1", "PUT ~/records/k", document(1<<20+1)).refused(413, "too_large")
	t.do("east-1", "PUT ~/records/k", document(20<<20)).refused(413, "too_large")
	for _, body := range []string{puts(1001, "1"), puts(1, document(1<<20+1)), puts(5, document(900<<10)), puts(8, document(1<<20))} {
		t.do("east-1", "POST ~/commits", body).refused(413, "too_large")
	}
	for _, path := range []string{"/v1/nothing", "/nothing", "/v1/logs/north.0", "/v1/logs/east.01", fmt.Sprint("/v1/logs/east.", shards)} {
		t.do("east-1", "GET "+path, "").refused(404, "not_found")
	}
	t.do("east-1", "PATCH ~/records/k", "2").refused(405, "invalid")

	equal(t, "the digest", t.converged().Body, before.Body)
	t.do("east-1", "PUT ~/records/k", "2").is(200).has("seq", "2")
}

func bearer(secret string) []string { return []string{"Authorization", "Bearer " + secret} }

// issue puts a credential, and waits until the given nodes honour it.
func (t trial) issue(name, credential string, nodes []string) string {
	t.Helper()
	secret := t.do(nodes[0], "PUT /v1/credentials/"+name, credential).is(200).text("secret")
	t.everywhere(nodes, "GET /v1/routes", 200, bearer(secret)...)
	return secret
}

func testRoles(t trial) {
	t.create("east")
	application, tenant := t.issue("application", `{"role": "application"}`, nodes), t.issue("tenant", `{"role": "tenant", "tenant": "roles"}`, nodes)
	const anyone, applications, admins = 0, 1, 2
	for _, c := range []struct {
		request, body string
		needs         int
	}{
		{"PUT ~/records/k", "1", anyone}, {"GET ~/records", "", anyone}, {"GET ~", "", anyone}, {"GET /v1/stranded?tenant=roles", "", anyone},
		{"GET /v1/tenants/records/records", "", applications}, {"DELETE /v1/tenants/records/records/k", "", applications},
		{"PUT ~", `{"home": "east"}`, applications}, {"GET /v1/tenants", "", applications}, {"GET /v1/logs/east.0?limit=1", "", applications},
		{"GET /v1/stranded", "", applications}, {"GET /v1/status", "", applications},
		{"POST /v1/moves", `{"to": "west", "tenants": ["roles"]}`, admins}, {"POST /v1/failovers", `{"from": "west", "confirm_down": true}`, admins},
		{"POST /v1/failbacks", `{"to": "west"}`, admins}, {"POST /v1/vouch", `{"for": "disks", "accept_risk": true}`, admins},
		{"PUT /v1/credentials/mine", `{"role": "admin"}`, admins}, {"DELETE /v1/credentials/tenant", "", admins}, {"GET /v1/credentials", "", admins},
		{"POST /v1/nodes/east-1/drain", "", admins}, {"GET /v1/audit", "", admins}, {"GET /v1/digest", "", admins}, {"GET /debug/pprof/heap", "", admins},
	} {
		for _, header := range []string{"", "Bearer ", "Bearer guess", "Basic " + t.cluster.Token, t.cluster.Token} {
			t.do("east-2", c.request, c.body, "Authorization", header).refused(401, "unauthenticated")
		}
		for rank, secret := range []string{tenant, application} {
			if r := t.do("east-2", c.request, c.body, bearer(secret)...); rank >= c.needs {
				r.is(200)
			} else {
				r.refused(403, "forbidden")
			}
		}
	}
	t.do("east-2", "GET /debug/pprof/heap", "").is(200)
	equal(t, "the command line is shown", t.do("east-2", "GET /debug/pprof/cmdline", "").Status == 200, false)
}

func testCredentials(t trial) {
	t.create("east")
	first, doomed := t.issue("rotated", `{"role": "admin"}`, nodes), t.issue("doomed", `{"role": "application"}`, nodes)
	stream, err := client.New(client.Config{East: []string{t.cluster.Node("east-0").GRPC}, Token: doomed})
	t.cluster.Must(err)
	defer stream.Close()
	_, err = stream.Put(t.Context(), t.tenant, "k", []byte("1"))
	t.cluster.Must(err)

	t.cut()
	second := t.issue("rotated", `{"role": "admin"}`, west)
	t.everywhere(west, "GET ~", 401, bearer(first)...)
	t.do("east-1", "DELETE /v1/credentials/doomed", "", bearer(first)...).is(200)
	t.everywhere(east, "GET ~", 401, bearer(doomed)...)
	_, err = stream.Put(t.Context(), t.tenant, "k", []byte("2"))
	equal(t, "a write on an open stream", client.Code(err), "CODE_UNAUTHENTICATED")

	t.heal()
	for secret, status := range map[string]int{first: 401, doomed: 401, second: 200} {
		t.everywhere(nodes, "GET ~", status, bearer(secret)...)
	}
	t.do("east-0", "GET ~", "").has("seq", "1")
	newest := t.do("east-0", "GET /v1/audit", "")
	equal(t, "the revocation names its author", strings.Contains(newest.Body, `"actor":"rotated"`), true)

	shown := newest.Body + t.do("east-0", "GET /v1/credentials", "").is(200).Body
	for _, node := range nodes {
		log, err := os.ReadFile(t.cluster.LogPath(node))
		t.cluster.Must(err)
		shown += string(log)
	}
	for _, secret := range []string{first, second, doomed, t.cluster.Token, "secret_hash"} {
		equal(t, "a secret is shown", strings.Contains(shown, secret), false)
	}
}

// TestSlowClients takes as long as the time that a client is given.
func TestSlowClients(test *testing.T) {
	test.Parallel()
	t := trial{test, harness.Start(test, local.Options{Shards: shards}), "slow"}
	t.create("east")
	node := t.cluster.Node("east-0")
	web := strings.TrimPrefix(node.HTTP, "http://")
	put := "PUT /v1/tenants/slow/records/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + t.cluster.Token + "\r\n"
	open := func(address, sent string) net.Conn {
		conn, err := net.Dial("tcp", address)
		t.cluster.Must(err)
		t.Cleanup(func() { conn.Close() })
		t.cluster.Must(conn.SetDeadline(time.Now().Add(harness.Patience)))
		_, err = io.WriteString(conn, sent)
		t.cluster.Must(err)
		return conn
	}
	var slow []net.Conn
	for range 50 {
		// What has come of the body is a whole document, and must not be taken for one.
		slow = append(slow, open(web, ""), open(web, put), open(web, put+"Content-Length: 1000000\r\n\r\n12"), open(node.GRPC, "PRI"))
	}
	t.do("east-0", "PUT ~/records/other", document(1<<20)).is(200).has("seq", "1")
	status, _ := bufio.NewReader(open(web, put+"Filler: "+strings.Repeat("x", 32<<10)+"\r\n\r\n")).ReadString('\n')
	equal(t, "huge headers", strings.TrimSpace(status), "HTTP/1.1 431 Request Header Fields Too Large")
	for i, conn := range slow {
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			t.Fatalf("slow client %d was never dropped", i)
		}
	}
	t.do("east-0", "PUT ~/records/other", "1").is(200).has("seq", "2")
}

func TestTLS(test *testing.T) {
	test.Parallel()
	t := trial{test, harness.Start(test, local.Options{Shards: shards, TLS: true}), "secure"}
	t.create("east")
	layout, err := t.cluster.Layout()
	t.cluster.Must(err)
	config := client.Config{East: []string{t.cluster.Node("east-0").GRPC}, Token: t.cluster.Token}
	config.TLS, err = layout.TLS()
	t.cluster.Must(err)
	for name, secure := range map[string]*tls.Config{"trusting": config.TLS, "wary": {}, "plain": nil} {
		config.TLS = secure
		c, err := client.New(config)
		t.cluster.Must(err)
		ended := make(chan client.Result, 1)
		request := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: t.tenant}}}
		c.Send(client.Call{Request: request, Once: true, Done: func(r client.Result) { ended <- r }})
		equal(t, name+" client is served", (<-ended).Err == nil, name == "trusting")
		t.cluster.Must(c.Close())
	}
}
