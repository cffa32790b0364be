package api

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// scriptedUpstream makes a script the cluster behind a gateway's server.
type scriptedUpstream struct {
	*script
	forwarded chan<- (<-chan struct{}) // if set, is given what tells each request that its caller has gone
}

func (scriptedUpstream) Learn(context.Context, string, auth.Hash) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "unknown")
}

func (scriptedUpstream) Reconsider(context.Context, auth.Hash) {}

func (u scriptedUpstream) Forward(gone <-chan struct{}, _ func() bool, actor string, requests []*pb.Request, reply func(*pb.Response)) {
	if u.forwarded != nil {
		u.forwarded <- gone
	}
	u.Submit(actor, requests, reply)
}

// lingeringListener's connections are read to their end when they are closed. With bytes unread the kernel would reset them, and drop answers at random.
type lingeringListener struct{ net.Listener }

func (l lingeringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return lingering{conn.(*net.TCPConn)}, nil
}

type lingering struct{ *net.TCPConn }

func (c lingering) Close() error {
	go func() {
		c.SetReadDeadline(time.Time{})
		io.Copy(io.Discard, c.TCPConn)
		c.TCPConn.Close()
	}()
	return c.CloseWrite()
}

// startGateway returns a gateway's server and its address. Unless it is lean, net/http serves every connection.
func startGateway(t testing.TB, upstream scriptedUpstream, isLean bool) (*Server, string) {
	s := New(Config{Backend: upstream, Upstream: upstream, AdminToken: adminToken, MemoryBytes: memoryBytes,
		Registry: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
	if !isLean {
		s.front = s.http
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeHTTPOn(lingeringListener{listener})
	t.Cleanup(func() {
		if s.draining.Err() == nil {
			s.Shutdown(t.Context()) // which has ended, so this does not wait
		}
	})
	return s, listener.Addr().String()
}

// echoing answers with the request that it was given, so that two servers' answers differ if they understood it differently.
func echoing() *script {
	return answering(func(request *pb.Request) *pb.Response {
		request.Id, request.RequestId = 0, 0
		heard := fmt.Sprintf("%x", must(request.MarshalVT()))
		switch {
		case request.GetGet().GetKey() == "large":
			return record(bytes.Repeat([]byte("1"), 100_000))
		case request.GetGet() != nil && request.GetGet().GetKey() != "absent":
			return record([]byte(heard))
		case request.GetCommit() != nil:
			return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Token: "t", Etag: heard}}}
		}
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "%s", heard).Response()
	})
}

var padding = bytes.Repeat([]byte("padding\r\n"), 150_000)

// converse sends bytes in two pieces and then nonsense that ends the connection, and describes the answers, without their dates and ids.
func converse(address string, sent []byte, split int) (answers []string) {
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	go func() {
		conn.Write(sent[:split])
		conn.Write(sent[split:])
		// The padding completes a body that was left short, and is otherwise an error. To hang up would race with the answers.
		conn.Write(padding)
	}()
	for reader := bufio.NewReader(conn); ; {
		answer, err := http.ReadResponse(reader, nil)
		if err != nil {
			return answers
		}
		answers = append(answers, describeAnswer(answer))
	}
}

func describeAnswer(answer *http.Response) string {
	body, _ := io.ReadAll(answer.Body)
	for _, name := range []string{"Date", "Homeport-Request-Id"} {
		if answer.Header.Get(name) != "" {
			answer.Header.Set(name, "its own")
		}
	}
	return fmt.Sprint(answer.Proto, answer.Status, answer.Close, answer.Header, string(body))
}

const (
	plainHeaders = " HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + adminToken + "\r\n"
	plainGet     = "GET /v1/tenants/acme/records/k" + plainHeaders
	plainPut     = "PUT /v1/tenants/acme/records/k" + plainHeaders
)

func FuzzTheLeanServerAnswersAsNetHTTPDoes(f *testing.F) {
	put := func(size int) string {
		return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", plainPut, size, strings.Repeat("1", size))
	}
	for _, request := range []string{
		plainGet + "\r\n", put(1), put(5_000), put(200_000), plainPut + "\r\n",
		plainGet + "If-None-Match: \"e\"\r\n\r\n", plainGet + "homeport-after:  t \r\n\r\n", plainGet + "Homeport-Typo: 1\r\n\r\n",
		plainGet + "Connection: close\r\n\r\n", plainGet + "Connection: keep-alive\r\n\r\n", plainGet + "Content-Length: 2\r\n\r\n{}",
		plainGet + "Bad Name: 1\r\n\r\n", plainGet + "Name : 1\r\n\r\n", plainGet + "Name: \x01\r\n\r\n", plainGet + "Name: 1\r\n 2\r\n\r\n",
		plainGet + "Host: other\r\n\r\n", plainGet + "\n" + plainGet + "\r\n", plainGet + "Long: " + strings.Repeat("x", 5_000) + "\r\n\r\n",
		plainPut + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n11", plainPut + "Content-Length: +1\r\n\r\n1",
		plainPut + "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n1\r\n2\r\n0\r\n\r\n",
		plainPut + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n1", plainPut + "Homeport-Typo: 1\r\nContent-Length: 1\r\n\r\n1",
		"POST /v1/tenants/acme/commits" + plainHeaders + "Content-Length: 24\r\n\r\n" + `{"ops":[{"delete":"k"}]}` + "\r\n",
		"DELETE /v1/tenants/acme/records/k" + plainHeaders + "\r\n", "PATCH /v1/tenants/acme/records/k" + plainHeaders + "\r\n",
		"GET /v1/tenants/acme/records/large" + plainHeaders + "\r\n", "GET /v1/tenants/acme/records/absent" + plainHeaders + "\r\n",
		"GET /v1/tenants/acme/records?prefix=%61&limit=2" + plainHeaders + "\r\n", "GET /v1/tenants/acme/../x" + plainHeaders + "\r\n",
		"GET /v1/tenants/acme/nothing" + plainHeaders + "\r\n", "GET /v1/tenants/%zz" + plainHeaders + "\r\n", "GET /readyz" + plainHeaders + "\r\n",
		"GET /v1/tenants/acme HTTP/1.1\r\nHost: h\r\n\r\n", "GET /v1/tenants/acme HTTP/1.1\r\n\r\n", "GET /v1/tenants/acme HTTP/1.1\r\nHost: a b\r\n\r\n",
		strings.Replace(plainGet, "1.1", "1.0", 1) + "\r\n", strings.Replace(plainGet, "1.1", "2.0", 1) + "\r\n",
	} {
		f.Add([]byte(request+plainGet+"\r\n"), uint(0))
		f.Add([]byte(put(10)+request+put(10)), uint(len(put(10))+len(request)-1))
	}
	_, quick := startGateway(f, scriptedUpstream{script: echoing()}, true)
	_, full := startGateway(f, scriptedUpstream{script: echoing()}, false)
	f.Fuzz(func(t *testing.T, sent []byte, split uint) {
		at := int(split % uint(len(sent)+1))
		if got, want := converse(quick, sent, at), converse(full, sent, at); !slices.Equal(got, want) {
			t.Errorf("to %.500q the lean server answered\n%.500q\nand net/http\n%.500q", sent, got, want)
		}
	})
}

func TestAPlainRequestIsNotPassedToNetHTTP(t *testing.T) {
	upstream := scriptedUpstream{script: echoing()}
	s := New(Config{Backend: upstream, Upstream: upstream, AdminToken: adminToken, MemoryBytes: memoryBytes, Registry: prometheus.NewRegistry(), Log: slog.Default()})
	s.http.ConnState = func(net.Conn, http.ConnState) { t.Error("net/http was given the connection") }
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeHTTPOn(listener)
	defer s.Shutdown(t.Context())
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		request := must(http.NewRequestWithContext(t.Context(), method, "http://"+listener.Addr().String()+"/v1/tenants/acme/records/k", strings.NewReader("{}")))
		request.Header.Set("Authorization", "Bearer "+adminToken)
		answer := must(http.DefaultClient.Do(request))
		if answer.Body.Close(); answer.StatusCode != http.StatusOK {
			t.Errorf("%s was answered %d", method, answer.StatusCode)
		}
	}
}

func TestAGatewayNoticesACallerWhoHangsUpAndThenHoldsNothing(t *testing.T) {
	forwarded := make(chan (<-chan struct{}), 1)
	s, address := startGateway(t, scriptedUpstream{&script{serve: func(*pb.Request, func(*pb.Response)) {}}, forwarded}, true)
	for _, request := range []string{plainGet + "\r\n", plainPut + "Content-Length: 1\r\n\r\n1"} {
		conn := must(net.Dial("tcp", address))
		must(io.WriteString(conn, request))
		gone := <-forwarded
		conn.Close()
		<-gone
	}
	await(func() bool {
		return s.connections.Known.Held()+s.connections.Strangers.Held() == 0 && s.gate.Holding(gate.Serving)+s.gate.Holding(gate.Stranger) == 0
	})
}

func TestAGatewayThatStopsClosesIdleConnectionsAndFinishesSlowRequests(t *testing.T) {
	replies := make(chan func(*pb.Response), 1)
	s, address := startGateway(t, scriptedUpstream{script: &script{serve: func(_ *pb.Request, reply func(*pb.Response)) { replies <- reply }}}, true)
	idle, busy := must(net.Dial("tcp", address)), must(net.Dial("tcp", address))
	read := func(conn net.Conn) *http.Response {
		answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
		answer.Body.Close()
		return answer
	}
	for _, conn := range []net.Conn{idle, busy} {
		must(io.WriteString(conn, plainGet+"\r\n"))
		time.Sleep(2 * lean.WatchDelay) // The watch for a hang-up starts, and must leave the connection usable.
		(<-replies)(record([]byte("1")))
		read(conn)
	}
	must(io.WriteString(busy, plainGet+"\r\n"))
	reply, stopped := <-replies, make(chan struct{})
	go func() {
		s.Shutdown(t.Context())
		close(stopped)
	}()
	if _, err := idle.Read(make([]byte, 1)); err == nil || hasClosed(stopped) {
		t.Errorf("the idle connection got %v; the server has stopped: %v", err, hasClosed(stopped))
	}
	reply(record([]byte("1")))
	if answer := read(busy); answer.StatusCode != http.StatusOK || !answer.Close {
		t.Errorf("the slow request was answered %d, and told of the close: %v", answer.StatusCode, answer.Close)
	}
	idle.Close()
	busy.Close()
	<-stopped
}

func hasClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
