package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// httpTarget sends a buyer's gets, lists and commits as any program could: each is one request of HTTP/1.1 on a
// pooled connection, to the gateway of the buyer's region, with no retry. It turns the answers back into what the Go
// client would have returned, so that they are checked in the same way.
type httpTarget struct {
	client        *http.Client
	urls          [pb.West + 1]string
	authorization []string
}

func newHTTPTarget(east, west, token string, security *tls.Config) *httpTarget {
	transport := &http.Transport{TLSClientConfig: security, MaxIdleConnsPerHost: 4096, DisableCompression: true}
	return &httpTarget{
		client: &http.Client{Transport: transport}, urls: [...]string{pb.East: east, pb.West: west}, authorization: []string{"Bearer " + token},
	}
}

func (h *httpTarget) Send(call client.Call) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), call.Timeout)
		defer cancel()
		result := client.Result{Region: call.Prefer, Attempts: 1}
		if err := h.exchange(ctx, call.Request, &result); err != nil {
			result.Response, result.Err = nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
			result.Err.OutcomeUnknown = call.Request.Writes()
		}
		call.Done(result)
	}()
}

func (h *httpTarget) exchange(ctx context.Context, request *pb.Request, result *client.Result) error {
	header := http.Header{"Authorization": h.authorization}
	method, path, body := translate(request, header)
	sent, err := http.NewRequestWithContext(ctx, method, h.urls[result.Region]+"/v1/tenants/"+request.Tenant()+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	sent.Header, sent.GetBody = header, nil // or net/http would repeat a write that has a key, unseen
	answer, err := h.client.Transport.RoundTrip(sent)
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
		result.Response, err = responseOf(request, answer.Header, content)
	} else {
		result.Err, err = refusalOf(answer.Header, content)
	}
	return err
}

// translate returns the rest of a request's path after its tenant, and adds its headers.
func translate(request *pb.Request, header http.Header) (method, path string, body []byte) {
	if token := request.Token(); token != "" {
		header["Homeport-After"] = []string{token}
	}
	if get := request.GetGet(); get != nil {
		return http.MethodGet, "/records/" + get.Key, nil
	}
	if list := request.GetList(); list != nil {
		return http.MethodGet, fmt.Sprintf("/records?prefix=%s&limit=%d", list.Prefix, list.Limit), nil
	}
	commit := request.GetCommit()
	header["Idempotency-Key"] = []string{commit.IdempotencyKey}
	if len(commit.Ops) > 1 { // which the generator makes only of puts without conditions
		body = []byte(`{"ops":[`)
		for _, op := range commit.Ops {
			body = fmt.Appendf(body, `{"put":%q,"value":%s},`, op.Key, op.Value)
		}
		return http.MethodPost, "/commits", append(body[:len(body)-1], "]}"...)
	}
	op := commit.Ops[0]
	if op.IfMatch != "" {
		header["If-Match"] = []string{op.IfMatch}
	}
	if op.IfAbsent {
		header["If-None-Match"] = []string{"*"}
	}
	if len(op.Value) == 0 {
		return http.MethodDelete, "/records/" + op.Key, nil
	}
	return http.MethodPut, "/records/" + op.Key, op.Value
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
