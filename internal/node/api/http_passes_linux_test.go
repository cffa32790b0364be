package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// keptAlive is a caller's connection to a server that has enough of its token's for a poller.
type keptAlive struct {
	net.Conn
	reader *bufio.Reader
	server *Server
	token  string
}

func requestOf(token, method, rest, body string, headers ...string) string {
	if body != "" {
		headers = append(headers, fmt.Sprint("Content-Length: ", len(body)))
	}
	lines := append([]string{method + " /v1/tenants/" + rest + " HTTP/1.1", "Host: h", "Authorization: Bearer " + token}, headers...)
	return strings.Join(lines, "\r\n") + "\r\n\r\n" + body
}

// warmKey is one that the backend of each of these tests answers at once.
const warmKey = "warm"

func connect(t *testing.T, s *Server, address, token string) *keptAlive {
	c := &keptAlive{Conn: must(net.Dial("tcp", address)), server: s, token: token}
	c.reader = bufio.NewReader(c)
	t.Cleanup(func() { c.Close() })
	c.warm()
	return c
}

// crowd opens enough connections for the token to have a poller.
func crowd(t *testing.T, s *Server, address, token string) (all []*keptAlive) {
	for range 4 {
		all = append(all, connect(t, s, address, token))
	}
	return all
}

func (c *keptAlive) warm() { c.ask(requestOf(c.token, "GET", "acme/records/"+warmKey, "")) }

func (c *keptAlive) send(request string) { must(io.WriteString(c, request)) }

// ask describes the answer, without its date and id.
func (c *keptAlive) ask(request string) string {
	c.send(request)
	return c.answer()
}

func (c *keptAlive) answer() string {
	answer, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return "no answer"
	}
	return describeAnswer(answer)
}

// joinPoller returns once a poller has served the connection's last request.
func (c *keptAlive) joinPoller() {
	await(func() bool {
		before := c.server.meter.polled.Load()
		c.warm()
		return c.server.meter.polled.Load() > before
	})
}

// sendToPoller sends a request that the backend holds, until a poller has taken it. On a slow machine the connection may
// have left its poller meanwhile, and the backend then answers.
func (c *keptAlive) sendToPoller(request string, held <-chan func(*pb.Response)) (reply func(*pb.Response)) {
	for {
		c.joinPoller()
		before := c.server.meter.polled.Load()
		c.send(request)
		if reply = <-held; c.server.meter.polled.Load() > before {
			return reply
		}
		reply(pb.Errorf(pb.Code_CODE_CONFLICT, "again").Response())
		c.answer()
	}
}

func holdingAllButWarm() (*script, <-chan func(*pb.Response)) {
	held := make(chan func(*pb.Response), 1)
	return &script{serve: func(request *pb.Request, reply func(*pb.Response)) {
		if request.GetGet().GetKey() == warmKey {
			reply(record([]byte("1")))
		} else {
			held <- reply
		}
	}}, held
}

func startNode(t testing.TB, backend Backend, isLean bool) (*Server, string) {
	s, _ := start(t, backend)
	if !isLean {
		s.front = s.http
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeHTTPOn(listener)
	return s, listener.Addr().String()
}

func TestAPollerAnswersAsNetHTTPDoes(t *testing.T) {
	of := func(method, rest, body string, headers ...string) string {
		return requestOf(tenantToken, method, rest, body, headers...)
	}
	const k = "acme/records/k"
	taken := []string{
		of("GET", k, ""), of("GET", "acme/records/absent", ""), of("GET", "acme/records/a%2Fb%3Ac%C3%A9+", ""),
		of("GET", k+"?latest=true&wait=1s", "", "homeport-after:  t "), of("GET", k, "", `If-None-Match: "e"`),
		of("GET", k, "", `If-Match: "x"`, `If-Match: "y"`), of("GET", "acme/records?prefix=%61&limit=2", ""),
		of("GET", "acme/indexes/open/records?limit=5", ""), of("POST", "acme/reads", `{"keys":["a","b"]}`),
		of("PUT", k, `{"a": 1}`, "Idempotency-Key: 7", `If-Match: "e"`, "Homeport-Durability: safe"),
		of("PATCH", k, `{"a": null}`), of("DELETE", k, ""), of("POST", "acme/commits", `{"ops":[{"delete":"k"}]}`),
	}
	left := []string{
		of("GET", "acme", ""), of("GET", "other/records/k", ""), of("PUT", "other/records/k", "1"),
		of("GET", "acme/records/..", ""), of("GET", "acme/records/%2E%2E", ""), of("GET", "acme/records/a/b", ""),
		of("GET", "acme/records/", ""), of("GET", "acme/records/%zz", ""), of("GET", "acme/records/é", ""),
		of("GET", k+"?typo=1", ""), of("GET", k+"#x", ""), of("GET", k, "{}"), of("GET", k, "", "Homeport-Typo: 1"),
		of("GET", k, "", "Homeport-Cluster: other"), of("GET", k, "", "Connection: close"), of("GET", k, "", "Bad Name: 1"),
		of("GET", "acme/records?limit=1000", ""), of("GET", "acme/records/large", ""),
		of("PUT", k, "{"), of("PUT", k, ""), of("PUT", k, "1", "If-Match: "), of("PUT", k, "1", "Content-Encoding: gzip"),
		of("PUT", k, strings.Repeat("1", 5000)), of("POST", k, "1"), of("PUT", k, "1") + "2345",
		requestOf(adminToken, "GET", "other/records/k", ""), requestOf("wrong", "GET", k, ""),
	}
	for name, begin := range map[string]func(isLean bool) (*Server, string){
		"node": func(isLean bool) (*Server, string) { return startNode(t, echoing(), isLean) },
		"gateway": func(isLean bool) (*Server, string) {
			return startGateway(t, scriptedUpstream{script: echoing()}, isLean)
		},
	} {
		quick, quickAddress := begin(true)
		full, fullAddress := begin(false)
		crowd(t, quick, quickAddress, tenantToken)
		for _, request := range slices.Concat(taken, left) {
			want := connect(t, full, fullAddress, tenantToken).ask(request)
			for tries := 1; ; tries++ { // On a slow machine a connection may leave its poller between two requests.
				c := connect(t, quick, quickAddress, tenantToken)
				c.joinPoller()
				before := quick.meter.polled.Load()
				if got := c.ask(request); got != want {
					t.Errorf("to %.300q a %s's poller answered\n%.500q\nand net/http\n%.500q", request, name, got, want)
				}
				c.Close()
				if !slices.Contains(taken, request) || quick.meter.polled.Load() > before {
					break
				} else if tries == 20 {
					t.Fatalf("a %s's poller never takes %q, which is answered %s", name, request, want)
				}
			}
		}
	}
}

func FuzzAPollerAnswersAsNetHTTPDoes(f *testing.F) {
	f.Add("GET", "acme/records/a%2Fb?latest=true&wait=1s", "Homeport-After: t", "")
	f.Add("GET", "acme/indexes/open/records?eq=%5B1%5D&limit=5", `If-None-Match: "e"`, "")
	f.Add("PUT", "acme/records/k", `If-Match: "e"`, `{"a": 1}`)
	f.Add("POST", "acme/commits", "Idempotency-Key: 7", `{"ops":[{"delete":"k"},{"next":"orders"}]}`)
	f.Add("POST", "acme/reads", "Accept: */*", `{"keys":["a","\u00e9"]}`)
	quick, quickAddress := startNode(f, echoing(), true)
	full, fullAddress := startNode(f, echoing(), false)
	f.Fuzz(func(t *testing.T, method, rest, header, body string) {
		request := requestOf(tenantToken, method, rest, body, header)
		parsed, err := http.ReadRequest(bufio.NewReader(strings.NewReader(request)))
		if err != nil || parsed.ContentLength != int64(len(body)) || method == http.MethodHead {
			return // The answer might never come, or never end.
		}
		want := connect(t, full, fullAddress, tenantToken).ask(request)
		c := crowd(t, quick, quickAddress, tenantToken)[0]
		c.joinPoller()
		if got := c.ask(request); got != want {
			t.Errorf("to %.300q a poller answered\n%.500q\nand net/http\n%.500q", request, got, want)
		}
	})
}

func TestAPollerServesNoRevokedToken(t *testing.T) {
	backend, held := holdingAllButWarm()
	s, address := startNode(t, backend, true)
	all := crowd(t, s, address, tenantToken)
	get := requestOf(tenantToken, "GET", "acme/records/k", "")
	reply := all[0].sendToPoller(get, held)
	all[1].joinPoller()
	backend.revoked.Store(true)
	reply(record([]byte("secret")))
	all[1].send(get)
	for _, c := range all[:2] {
		if answer := c.answer(); !strings.Contains(answer, "401 Unauthorizedtrue") || c.answer() != "no answer" {
			t.Errorf("a revoked token was answered %s, or kept its connection", answer)
		}
	}
}

func TestAPollerNoticesACallerWhoHangsUpAndThenHoldsNothing(t *testing.T) {
	backend, held := holdingAllButWarm()
	forwarded := make(chan (<-chan struct{}), 1<<16)
	s, address := startGateway(t, scriptedUpstream{backend, forwarded}, true)
	all := crowd(t, s, address, adminToken)
	put := requestOf(adminToken, "PUT", "acme/records/k", "1")
	reply := all[0].sendToPoller(put, held)
	var gone <-chan struct{}
	for len(forwarded) > 0 {
		gone = <-forwarded
	}
	all[0].send(put) // The hang-up lies behind this, which must not start.
	all[0].Close()
	<-gone
	reply(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "given up").Response())
	for _, c := range all[1:] {
		c.Close()
	}
	await(func() bool {
		return s.connections.Known.Held() == 0 && s.memory.Held() == 0 && s.gate.Holding(gate.Serving) == 0
	})
	if len(held) > 0 {
		t.Error("a write was started after its caller had hung up")
	}
}

func TestAPollerStartsNoWriteJustAfterAFreeze(t *testing.T) {
	s, address := startNode(t, echoing(), true)
	c := crowd(t, s, address, adminToken)[0]
	c.joinPoller()
	s.thaw.Thawed(clock.Now().Add(time.Hour)) // so that it stays recent, however slow this machine is
	before := s.meter.polled.Load()
	answer := c.ask(requestOf(adminToken, "PUT", "acme/records/k", "1"))
	if !strings.Contains(answer, "200 OK") || s.meter.polled.Load() > before {
		t.Errorf("the write did not wait to see whether its caller had hung up, and got %s", answer)
	}
}

func TestACallerWhoTakesNoAnswersHoldsUpNoOtherOfItsPoller(t *testing.T) {
	document := bytes.Repeat([]byte("1"), bulkyAnswer/2)
	var asked atomic.Int64
	s, address := startNode(t, answering(func(request *pb.Request) *pb.Response {
		if request.GetGet().GetKey() == warmKey {
			return record([]byte("1"))
		}
		asked.Add(1)
		return record(document)
	}), true)
	all := crowd(t, s, address, adminToken)
	deaf, sent := all[0], int64(0)
	deaf.joinPoller()
	isBacklogged := func() bool { return slices.ContainsFunc(s.connections.All(), (*conn.Connection).Backlogged) }
	for ; !isBacklogged(); sent++ {
		deaf.send(requestOf(adminToken, "GET", "acme/records/k", ""))
		await(func() bool { return asked.Load() > sent || isBacklogged() })
	}
	all[1].joinPoller()
	for range sent {
		if answer := deaf.answer(); !strings.HasSuffix(answer, "]"+string(document)) {
			t.Fatalf("one of %d answers was %.300q", sent, answer)
		}
	}
}

func TestAServerThatStopsFinishesAPollersRequests(t *testing.T) {
	backend, held := holdingAllButWarm()
	s, address := startGateway(t, scriptedUpstream{script: backend}, true)
	all := crowd(t, s, address, adminToken)
	reply := all[0].sendToPoller(requestOf(adminToken, "GET", "acme/records/k", ""), held)
	all[1].joinPoller()
	stopped := make(chan struct{})
	go func() {
		s.Shutdown(t.Context())
		close(stopped)
	}()
	if answer := all[1].answer(); answer != "no answer" || hasClosed(stopped) {
		t.Errorf("the idle connection got %s; the server has stopped: %v", answer, hasClosed(stopped))
	}
	reply(record([]byte("1")))
	if answer := all[0].answer(); !strings.Contains(answer, "200 OKtrue") {
		t.Errorf("the slow request should be answered and told of the close, and got %s", answer)
	}
	for _, c := range all {
		c.Close()
	}
	<-stopped
}
