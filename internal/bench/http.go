package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// mostConnections is the size of a pool. A request that finds them all busy waits, and that counts in its latency.
	mostConnections = 256
	mostQueued      = 1 << 14
)

// httpTarget sends a buyer's gets, lists and commits as any program could: each is one request of HTTP/1.1 on a
// pooled connection, to the gateway of the buyer's region, with no retry. It turns the answers back into what the Go
// client would have returned, so that they are checked in the same way.
//
// It does not use net/http's client, which passes each request through three goroutines: with that, the generator
// fell behind before the gateway did.
type httpTarget [pb.West + 1]*pool

func (h httpTarget) Send(call client.Call) {
	p := h[call.Prefer]
	select {
	case p.calls <- httpCall{call, time.Now().Add(call.Timeout)}:
		p.grow()
	default:
		call.Done(client.Result{Region: call.Prefer, Err: errNoConnection})
	}
}

var errNoConnection = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no connection to the gateway was free in time")

type httpCall struct {
	client.Call
	deadline time.Time
}

// pool is the connections to one gateway. Each belongs to a goroutine.
type pool struct {
	ctx            context.Context
	address, token string
	security       *tls.Config
	calls          chan httpCall
	size           atomic.Int32
	dialling       atomic.Bool
}

func newPool(ctx context.Context, url, token string, security *tls.Config) *pool {
	_, address, _ := strings.Cut(url, "://")
	return &pool{ctx: ctx, address: address, token: token, security: security, calls: make(chan httpCall, mostQueued)}
}

// grow opens one connection at a time, for as long as calls wait. If each of them opened its own, a stall of a tenth
// of a second would start thousands, and the kernel's search for free ports would then take the whole machine.
func (p *pool) grow() {
	if len(p.calls) > 0 && p.size.Load() < mostConnections && p.ctx.Err() == nil && p.dialling.CompareAndSwap(false, true) {
		p.size.Add(1)
		go p.serve()
	}
}

func (p *pool) dial() (net.Conn, error) {
	dialer := &net.Dialer{Timeout: answerTimeout}
	if p.security == nil {
		return dialer.DialContext(p.ctx, "tcp", p.address)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: p.security}).DialContext(p.ctx, "tcp", p.address)
}

// serve makes calls on a new connection until it fails. If it cannot be opened, one call fails for that.
func (p *pool) serve() {
	defer p.grow()
	defer p.size.Add(-1)
	conn, err := p.dial()
	p.dialling.Store(false)
	if err == nil {
		defer conn.Close()
		p.grow()
	}
	c := &httpConnection{pool: p, conn: conn, reader: bufio.NewReaderSize(conn, 16<<10)}
	for open, lastUsed := true, time.Now(); open; {
		var call httpCall
		select {
		case call = <-p.calls:
		case <-p.ctx.Done():
			return
		}
		result, now := client.Result{Region: call.Prefer, Attempts: 1}, time.Now()
		switch {
		case err != nil || now.After(call.deadline):
			result.Err, open = errNoConnection, err == nil
		case now.Sub(lastUsed) > limits.IdleTime/2: // The gateway may be about to close it.
			p.calls <- call
			return
		default:
			if failure := c.exchange(call, &result); failure != nil {
				result.Response, result.Err, open = nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", failure), false
				result.Err.OutcomeUnknown = call.Request.Writes()
			}
			lastUsed = now
		}
		call.Done(result)
	}
}

type httpConnection struct {
	*pool
	conn    net.Conn
	reader  *bufio.Reader
	request []byte
}

func (c *httpConnection) exchange(call httpCall, result *client.Result) error {
	if err := c.conn.SetDeadline(call.deadline); err != nil {
		return err
	}
	c.request = c.appendRequest(c.request[:0], call.Request)
	if _, err := c.conn.Write(c.request); err != nil {
		return err
	}
	answer, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	content := make([]byte, max(answer.ContentLength, 0))
	if _, err := io.ReadFull(answer.Body, content); err != nil {
		return err
	}
	result.Unconfirmed = answer.Header.Get("Homeport-Unconfirmed") != ""
	if answer.StatusCode == http.StatusOK {
		result.Response, err = responseOf(call.Request, answer.Header, content)
	} else {
		result.Err, err = refusalOf(answer.Header, content)
	}
	return err
}

func (p *pool) appendRequest(b []byte, request *pb.Request) []byte {
	method, path, body := translate(request)
	b = fmt.Appendf(b, "%s /v1/tenants/%s%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n", method, request.Tenant(), path, p.address, p.token)
	header := func(name, value string) {
		if value != "" {
			b = fmt.Appendf(b, "%s: %s\r\n", name, value)
		}
	}
	header("Homeport-After", request.Token())
	if commit := request.GetCommit(); commit != nil {
		header("Content-Length", strconv.Itoa(len(body)))
		header("Idempotency-Key", commit.IdempotencyKey)
		header("If-Match", commit.Ops[0].IfMatch)
		if commit.Ops[0].IfAbsent {
			header("If-None-Match", "*")
		}
	}
	return append(append(b, "\r\n"...), body...)
}

// translate returns the rest of a request's path after its tenant. The generator's commits of several records have only puts without conditions.
func translate(request *pb.Request) (method, path string, body []byte) {
	switch list, ops := request.GetList(), request.GetCommit().GetOps(); {
	case list != nil:
		return http.MethodGet, fmt.Sprintf("/records?prefix=%s&limit=%d", list.Prefix, list.Limit), nil
	case len(ops) == 0:
		return http.MethodGet, "/records/" + request.GetGet().GetKey(), nil
	case len(ops) > 1:
		body = []byte(`{"ops":[`)
		for _, op := range ops {
			body = fmt.Appendf(body, `{"put":%q,"value":%s},`, op.Key, op.Value)
		}
		return http.MethodPost, "/commits", append(body[:len(body)-1], "]}"...)
	case len(ops[0].Value) == 0:
		return http.MethodDelete, "/records/" + ops[0].Key, nil
	default:
		return http.MethodPut, "/records/" + ops[0].Key, ops[0].Value
	}
}

func responseOf(request *pb.Request, header http.Header, content []byte) (*pb.Response, error) {
	if request.GetGet() != nil {
		found := &pb.GetResponse{Value: content, Etag: header.Get("Etag")}
		found.Token, found.Epoch, found.Seq = writeNamedIn(header)
		return &pb.Response{Body: &pb.Response_Get{Get: found}}, nil
	}
	var answer struct {
		Token, Next string
		Epoch, Seq  uint64
		Items       []struct {
			Key   string
			Value json.RawMessage
		}
	}
	if err := json.Unmarshal(content, &answer); err != nil {
		return nil, err
	}
	if request.GetCommit() != nil {
		return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Token: answer.Token, Epoch: answer.Epoch, Seq: answer.Seq}}}, nil
	}
	page := &pb.ListResponse{Next: answer.Next, Epoch: answer.Epoch, Seq: answer.Seq}
	for _, item := range answer.Items {
		page.Items = append(page.Items, &pb.Record{Key: item.Key, Value: item.Value})
	}
	return &pb.Response{Body: &pb.Response_List{List: page}}, nil
}

func refusalOf(header http.Header, content []byte) (*pb.Error, error) {
	var problem struct{ Code, Detail, Outcome string }
	if err := json.Unmarshal(content, &problem); err != nil {
		return nil, err
	}
	// A code that the generator does not know counts as a wrong answer, as invalid does.
	code := cmp.Or(pb.Code(pb.Code_value["CODE_"+strings.ToUpper(problem.Code)]), pb.Code_CODE_INVALID)
	refusal := &pb.Error{Code: code, Detail: problem.Detail, OutcomeUnknown: problem.Outcome == "unknown"}
	refusal.Token, refusal.Epoch, refusal.Seq = writeNamedIn(header)
	return refusal, nil
}

// writeNamedIn returns zeros for headers that are missing or damaged.
func writeNamedIn(header http.Header) (token string, epoch, seq uint64) {
	epoch, _ = strconv.ParseUint(header.Get("Homeport-Epoch"), 10, 64)
	seq, _ = strconv.ParseUint(header.Get("Homeport-Seq"), 10, 64)
	return header.Get("Homeport-Token"), epoch, seq
}
