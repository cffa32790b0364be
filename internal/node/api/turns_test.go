package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// auditor is a backend that fails a test if the server calls on it outside a turn. The tests send one thing at a time,
// so a slot that is held is held for that.
type auditor struct {
	script
	t      *testing.T
	server *Server
	asked  atomic.Int64
}

func (a *auditor) audit(what string, kinds ...gate.Kind) {
	a.asked.Add(1)
	for _, kind := range kinds {
		if a.server.gate.Holding(kind) > 0 {
			return
		}
	}
	a.t.Errorf("%s outside a turn", what)
}

func (a *auditor) auditAny(what string) { a.audit(what, gate.Stranger, gate.Serving) }

func (a *auditor) Ready() bool {
	a.auditAny("readiness was asked for")
	return true
}

func (a *auditor) Submit(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	if a.auditAny(fmt.Sprint(requests, " was submitted")); a.server.memory.Held()+a.server.operatorMemory.Held() == 0 {
		a.t.Errorf("%v holds no memory", requests)
	}
	a.script.Submit(actor, requests, reply)
}

func (a *auditor) Read(requests []*pb.Request, take func(*pb.Response) bool) {
	a.audit("the store was read", gate.Reading)
	a.script.Read(requests, take)
}

// tokenAuditor also audits the judging of tokens, which every route under /v1 begins with.
type tokenAuditor struct{ *auditor }

func (a tokenAuditor) Credential(hash auth.Hash) (*pb.Credential, bool) {
	a.auditAny("a token was judged")
	return &pb.Credential{Name: "operator", Role: auth.Admin, SecretHash: hash[:]}, true
}

func startAudited(t *testing.T, secure bool, as func(*auditor) Backend) *auditor {
	a := &auditor{t: t}
	a.serve = func(_ *pb.Request, reply func(*pb.Response)) {
		reply(pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response())
	}
	config := Config{Backend: as(a), AdminToken: adminToken, MemoryBytes: memoryBytes, Registry: prometheus.NewRegistry(), Log: slog.Default()}
	config.RemoteURLs = func() []string {
		a.auditAny("the console was served")
		return nil
	}
	config.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "audit"}, func() float64 {
		a.auditAny("metrics were gathered")
		return 0
	}))
	if secure {
		config.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			a.audit("hands were shaken", gate.Stranger)
			return nil, errors.New("on cue")
		}}
	}
	a.server = New(config)
	t.Cleanup(func() { a.server.Shutdown(t.Context()) })
	return a
}

func connectTo(t *testing.T, serve func(net.Listener) error) net.Conn {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go serve(listener)
	conn := must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// The routes come from the OpenAPI document, so one that is added is tried too. Each is sent twice in one packet.
func TestNoRouteAvoidsTheGate(t *testing.T) {
	a := startAudited(t, false, func(a *auditor) Backend { return tokenAuditor{a} })
	var document struct{ Paths map[string]map[string]any }
	must(0, json.Unmarshal(serveHTTP(a.server, httptest.NewRequest(http.MethodGet, "/openapi.json", nil)).Body.Bytes(), &document))
	routes := []string{"GET /readyz", "GET /metrics", "GET /", "GET /console/main.js", "GET /debug/pprof/", "GET /v1/nothing"}
	for path, methods := range document.Paths {
		for method := range methods {
			if strings.HasPrefix(path, "/v1/") {
				routes = append(routes, strings.ToUpper(method)+" "+regexp.MustCompile(`\{.*?}`).ReplaceAllString(path, "x"))
			}
		}
	}
	for _, route := range routes {
		conn, before := connectTo(t, a.server.ServeHTTPOn), a.asked.Load()
		must(io.WriteString(conn, strings.Repeat(route+" HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer any\r\nContent-Length: 2\r\n\r\n{}", 2)))
		answers := bufio.NewReader(conn)
		for range 2 {
			response := must(http.ReadResponse(answers, nil))
			must(io.Copy(io.Discard, response.Body))
			must(0, response.Body.Close())
		}
		if a.asked.Load() < before+2 {
			t.Errorf("%s was not audited", route)
		}
	}
}

func TestNoKindOfRequestAvoidsTheGate(t *testing.T) {
	a := startAudited(t, false, func(a *auditor) Backend { return a })
	conn, plain := dial(t, a.server), dialFrames(t, a.server, adminToken)
	stream := must(pb.NewHomeportClient(conn).Exchange(bearing(t, adminToken)))
	methods := pb.File_homeportv1_homeport_proto.Services().Get(0).Methods()
	for _, kind := range requestKinds() {
		request := &pb.Request{}
		body := request.ProtoReflect().Mutable(kind).Message()
		for _, name := range []protoreflect.Name{"tenant", "key"} {
			if field := kind.Message().Fields().ByName(name); field != nil {
				body.Set(field, protoreflect.ValueOf("acme"))
			}
		}
		plain.send(request)
		plain.receive()
		must(0, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{request}}))
		must(stream.Recv())
		for i := range methods.Len() {
			if method := methods.Get(i); method.Input() == kind.Message() {
				path := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
				_ = conn.Invoke(bearing(t, adminToken), path, body.Interface(), new(codec.Frame), grpc.ForceCodecV2(codec.Proto{}))
			}
		}
	}
	if a.asked.Load() < int64(len(requestKinds())) {
		t.Errorf("only %d requests reached the backend", a.asked.Load())
	}
}

func TestAHandshakeIsMadeInAStrangersTurn(t *testing.T) {
	a := startAudited(t, true, func(a *auditor) Backend { return a })
	for _, serve := range []func(net.Listener) error{a.server.ServeHTTPOn, a.server.ServeGRPCOn} {
		_ = tls.Client(connectTo(t, serve), &tls.Config{ServerName: "h", NextProtos: []string{"h2"}}).HandshakeContext(context.Background())
	}
	if a.asked.Load() != 2 {
		t.Errorf("%d handshakes were audited", a.asked.Load())
	}
}

// The hog's commits wait for memory that is not released until its neighbour, who came later on the same stream, is answered.
func TestATenantThatWaitsForMemoryHoldsUpNobodyOnItsStream(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	large := func(id uint64, tenant string) *pb.Request {
		op := &pb.Op{Key: "k", Value: []byte(`"` + strings.Repeat("x", 1_000_000) + `"`)}
		return &pb.Request{Id: id, Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{op}}}}
	}
	hoard := quota.Holding{Account: quota.AccountOf(auth.Bootstrap, "hog").ForWrite(1_000_000), Bytes: memoryBytes / 2}
	s.memory.Charge(hoard)
	c := dialFrames(t, s, adminToken)
	c.send(large(1, "hog"), large(2, "acme"))
	(<-held)(record(nil))
	if first := c.answers(t, 1); first[2] == nil {
		t.Fatalf("the first answer was %v", first)
	}
	s.memory.Release(hoard)
	(<-held)(record(nil))
	if second := c.answers(t, 1); second[1].GetGet() == nil {
		t.Errorf("the hog's commit got %v once there was room", second)
	}
}

// Nothing counts the memory of a connection that has been closed, so its work must not go on waiting.
func TestAClosedConnectionsCallsStopWaitingForTheirTurns(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	for range s.config.readsAtOnce(runtime.GOMAXPROCS(0)) { // These reads are stuck on the disk for good, and have every slot that the gate will ever add.
		turn := s.gate.NewTurn(t.Context().Done())
		turn.Begin(gate.Reading, quota.Account{})
		t.Cleanup(turn.End) // Or this gate would go on looking at the processors, and later ones would find them busy.
	}
	conn := dial(t, s)
	const calls = 100
	for range calls {
		go pb.NewHomeportClient(conn).Get(bearing(t, tenantToken), &pb.GetRequest{Tenant: "acme", Key: "k"})
	}
	// The gate adds the connection's slot only if it finds a processor idle. A test that woke as often as it looks would keep the only one busy.
	const pause = 20 * time.Millisecond
	for s.gate.Waiting(gate.Reading) < calls {
		time.Sleep(pause)
	}
	conn.Close()
	for s.memory.Held() != 0 {
		time.Sleep(pause)
	}
}

// Its size is not known until it has been made, so it cannot wait for room beforehand as a write does.
func TestACallWhoseAnswerDoesNotFitWaitsForRoom(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	hoard, large := quota.Holding{Account: quota.AccountOf(auth.Bootstrap, "acme"), Bytes: memoryBytes/2 - 1<<20}, make([]byte, 1<<20)
	s.memory.Charge(hoard)
	homeport, failed := pb.NewHomeportClient(dial(t, s)), make(chan error)
	go func() {
		_, err := homeport.Get(bearing(t, adminToken), &pb.GetRequest{Tenant: "acme", Key: "k"})
		failed <- err
	}()
	(<-held)(record(large))
	s.memory.Release(hoard)
	select {
	case reply := <-held:
		reply(record(large))
		must(0, <-failed)
	case err := <-failed:
		t.Errorf("the call ended with %v", err)
	}
	await(func() bool { return s.memory.Held() == 0 })
}

// auditedReader stands where TLS does, above the socket.
type auditedReader struct {
	net.Conn
	*auditor
}

func (r auditedReader) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.auditAny("a body was decrypted")
	return n, err
}

func TestABodyIsDecryptedInATurn(t *testing.T) {
	a := startAudited(t, false, func(a *auditor) Backend { return a })
	near, far := net.Pipe()
	defer far.Close()
	raw := a.server.connections.Open(remote{near, "192.0.2.1"})
	c := &conn.HTTPConnection{Conn: auditedReader{raw, a}, Raw: raw}
	go io.WriteString(far, "12")
	request := httptest.NewRequest(http.MethodPut, "/", io.LimitReader(c, 2))
	server := conn.Gated(&http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { must(io.ReadAll(r.Body)) })})
	server.Handler.ServeHTTP(httptest.NewRecorder(), request.WithContext(server.ConnContext(t.Context(), c)))
	if raw.Pause(); a.asked.Load() == 0 || a.server.gate.Holding(gate.Stranger) > 0 {
		t.Error("the body was not read, or its turn did not end")
	}
}
