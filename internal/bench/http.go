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

// mostConnections is the size of a pool. A request that finds them all busy waits, and that counts in its latency.
const mostConnections = 512

// httpTarget sends a buyer's gets, lists and commits as any program could: each is one request of HTTP/1.1 on a
// pooled connection, to the gateway of the buyer's region, with no retry. It turns the answers back into what the Go
// client would have returned, so that they are checked in the same way.
//
// It does not use net/http's client, which passes each request through three goroutines: with that, the generator
// fell behind before the gateway did.
type httpTarget [pb.West + 1]*pool

func (h httpTarget) Send(call client.Call) {
	p, sent := h[call.Prefer], httpCall{call, time.Now().Add(call.Timeout)}
	select {
	case p.calls <- sent:
	default:
		go p.serve(sent)
	}
}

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
}

func newPool(ctx context.Context, url, token string, security *tls.Config) *pool {
	_, address, _ := strings.Cut(url, "://")
	return &pool{ctx: ctx, address: address, token: token, security: security, calls: make(chan httpCall)}
}

// serve makes a call and then further ones on a connection of its own, or waits for a connection if the pool is full.
func (p *pool) serve(call httpCall) {
	if p.size.Add(1) > mostConnections {
		p.size.Add(-1)
		p.calls <- call
		return
	}
	c := &httpConnection{pool: p}
	defer c.close()
	for {
		result := client.Result{Region: call.Prefer, Attempts: 1}
		if err := c.exchange(call, &result); err != nil {
			c.close()
			result.Response, result.Err = nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
			result.Err.OutcomeUnknown = call.Request.Writes()
		}
		call.Done(result)
		select {
		case call = <-p.calls:
		case <-p.ctx.Done():
			return
		}
	}
}

type httpConnection struct {
	*pool
	conn     net.Conn // nil until it is needed
	reader   *bufio.Reader
	request  []byte
	lastUsed time.Time // as the deadline of that call
}

func (c *httpConnection) close() {
	if c.conn != nil {
		_ = c.conn.Close() // Nothing is left to be sent.
		c.conn = nil
	}
}

// open connects afresh if there is no connection, or if the gateway may be about to close this one as idle.
func (c *httpConnection) open(deadline time.Time) (err error) {
	if deadline.Sub(c.lastUsed) > limits.IdleTime/2 {
		c.close()
	}
	if c.lastUsed = deadline; c.conn == nil {
		if dialer := (&net.Dialer{Deadline: deadline}); c.security == nil {
			c.conn, err = dialer.DialContext(c.ctx, "tcp", c.address)
		} else {
			c.conn, err = (&tls.Dialer{NetDialer: dialer, Config: c.security}).DialContext(c.ctx, "tcp", c.address)
		}
		if err != nil {
			return err
		}
		c.reader = bufio.NewReaderSize(c.conn, 16<<10)
	}
	return c.conn.SetDeadline(deadline)
}

func (c *httpConnection) exchange(call httpCall, result *client.Result) error {
	if err := c.open(call.deadline); err != nil {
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
	if answer.Close {
		c.close()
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
		epoch, seq := positionIn(header)
		return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: content, Etag: header.Get("Etag"), Epoch: epoch, Seq: seq}}}, nil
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
	refusal.Epoch, refusal.Seq = positionIn(header)
	return refusal, nil
}

// positionIn returns zeros for headers that are missing or damaged.
func positionIn(header http.Header) (epoch, seq uint64) {
	epoch, _ = strconv.ParseUint(header.Get("Homeport-Epoch"), 10, 64)
	seq, _ = strconv.ParseUint(header.Get("Homeport-Seq"), 10, 64)
	return epoch, seq
}
