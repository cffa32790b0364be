package bench

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// httpTarget sends a buyer's gets, lists and commits as any program could: each is one request of HTTP/1.1 on a
// pooled connection, to the gateway of the buyer's region, with no retry. It turns the answers back into what the Go
// client would have returned, so that they are checked in the same way.
//
// It does not use net/http's client, which passes each request through three goroutines: with that, the generator
// fell behind before the gateway did.
type httpTarget [pb.West + 1]*pool

func (h httpTarget) Send(call client.Call) {
	h[call.Prefer].send(httpCall{call, time.Now().Add(call.Timeout)})
}

type httpCall struct {
	client.Call
	deadline time.Time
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
	b = appendAll(b, method, " /v1/tenants/", request.Tenant(), path, " HTTP/1.1\r\nHost: ", p.address,
		"\r\nAuthorization: Bearer ", p.token, "\r\n")
	header := func(name, value string) {
		if value != "" {
			b = appendAll(b, name, ": ", value, "\r\n")
		}
	}
	header("Homeport-After", request.Token())
	if commit := request.GetCommit(); commit != nil {
		header("Content-Length", strconv.Itoa(len(body)))
		header("Idempotency-Key", commit.GetIdempotencyKey())
		header("If-Match", commit.Ops[0].GetIfMatch())
		if commit.Ops[0].IfAbsent {
			header("If-None-Match", "*")
		}
	}
	return append(append(b, "\r\n"...), body...)
}

func appendAll(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// translate returns the rest of a request's path after its tenant. The generator's commits of several records have only
// puts without conditions.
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
