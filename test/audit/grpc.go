package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// statuses is the documents' table of errors.
var statuses = map[string]int{
	"invalid": 400, "unauthenticated": 401, "forbidden": 403, "tenant_not_found": 404, "not_found": 404,
	"stale_epoch": 409, "idempotency_mismatch": 409, "conflict": 409, "stranded": 410, "lost": 410, "trimmed": 410,
	"precondition_failed": 412, "too_large": 413, "overloaded": 429,
	"owner_unreachable": 503, "fenced": 503, "not_caught_up": 503, "unavailable": 503, "disk_full": 507,
}

func (n *node) dial(trust *tls.Config) (err error) {
	security := insecure.NewCredentials()
	if strings.HasPrefix(n.HTTP, "https:") {
		security = credentials.NewTLS(trust)
	}
	soon := backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1, MaxDelay: 200 * time.Millisecond}
	n.conn, err = grpc.NewClient("passthrough:///"+n.GRPC, grpc.WithTransportCredentials(security), grpc.WithDisableRetry(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: soon, MinConnectTimeout: patience}))
	return err
}

// way picks how to make a call: "unary" or "stream" over gRPC, or "" for HTTP, which alone can tell that nothing was sent.
func (n *node) way(k *call) string {
	n.conn.Connect()
	if k.Final || !k.asksForData() || n.conn.GetState() != connectivity.Ready {
		return ""
	}
	return pick([]string{"", "", "unary", "stream"})
}

// overGRPC makes a write or a read, and records the answer as HTTP would have put it, so that every rule judges it.
func (c *client) overGRPC(n *node, k *call) {
	authorized := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+c.Token)
	ctx, cancel := context.WithTimeout(authorized, patience)
	defer cancel()
	var response *pb.Response
	if service := pb.NewHomeportClient(n.conn); k.Way == "unary" {
		response = unary(ctx, service, c.request(k))
	} else {
		response = n.stream.ask(ctx, service, c.request(k))
	}
	if response != nil {
		translate(response, k)
		k.Body = c.bulk.remove(k.Body)
	}
}

func (c *client) request(k *call) *pb.Request {
	switch k.Kind {
	case "get":
		return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
			Tenant: k.Tenant, Key: k.Subject, After: pb.NilIfEmpty(k.After),
		}}}
	case "list":
		return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{
			Tenant: k.Tenant, After: pb.NilIfEmpty(k.After),
		}}}
	case "page":
		list := &pb.ListRequest{
			Tenant: k.Tenant, After: pb.NilIfEmpty(k.After), Prefix: k.Page.Prefix, Cursor: k.Page.Cursor, Limit: uint32(k.Page.Limit),
		}
		return &pb.Request{Body: &pb.Request_List{List: list}}
	}
	w := k.Write
	commit := &pb.CommitRequest{
		Tenant: k.Tenant, IdempotencyKey: pb.NilIfEmpty(w.ID), Epoch: uint64(w.Epoch), Both: w.Both,
	}
	for _, o := range w.Ops {
		commit.Ops = append(commit.Ops, &pb.Op{Key: o.Key, Value: []byte(c.bulk.add(o.Doc))})
	}
	if commit.Ops[0].IfAbsent = w.Cond == "*"; w.Cond != "*" {
		commit.Ops[0].IfMatch = pb.NilIfEmpty(strings.Trim(w.Cond, `"`))
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}

// unary returns nil if no answer came.
func unary(ctx context.Context, service pb.HomeportClient, request *pb.Request) *pb.Response {
	var header metadata.MD
	var err error
	response := new(pb.Response)
	switch body := request.Body.(type) {
	case *pb.Request_Get:
		got := new(pb.Response_Get)
		got.Get, err = service.Get(ctx, body.Get, grpc.Header(&header))
		response.Body = got
	case *pb.Request_List:
		got := new(pb.Response_List)
		got.List, err = service.List(ctx, body.List, grpc.Header(&header))
		response.Body = got
	case *pb.Request_Commit:
		got := new(pb.Response_Commit)
		got.Commit, err = service.Commit(ctx, body.Commit)
		response.Body = got
	}
	response.Unconfirmed = len(header.Get("homeport-unconfirmed")) > 0
	response.AnsweredBy, _ = pb.ParseRegion(strings.Join(header.Get("homeport-answered-by"), ""))
	if err == nil {
		return response
	}
	for _, detail := range status.Convert(err).Details() {
		if refusal, is := detail.(*pb.Error); is {
			response.Body = &pb.Response_Error{Error: refusal}
			return response
		}
	}
	return nil
}

func translate(response *pb.Response, k *call) {
	k.Status, k.Unconfirmed, k.AnsweredBy = http.StatusOK, response.Unconfirmed, response.AnsweredBy.Name()
	switch body := response.Body.(type) {
	case *pb.Response_Get:
		k.Body, k.ETag, k.Token = string(body.Get.Value), quoted(body.Get.Etag), body.Get.Token
	case *pb.Response_List:
		page := body.List
		var items []string
		for _, r := range page.Items {
			items = append(items, fmt.Sprintf(`{"key":%q,"value":%s,"etag":%q}`, r.Key, r.Value, quoted(r.Etag)))
		}
		k.Token = page.Token
		k.Body = fmt.Sprintf(`{"items":[%s],"next":%q,"epoch":%d,"seq":%d,"token":%q}`, strings.Join(items, ","), page.Next, page.Epoch, page.Seq, page.Token)
	case *pb.Response_Commit:
		saved := body.Commit
		if k.Token = saved.Token; k.Write.Ops[0].Doc == "" {
			saved.Etag = "" // it put no record, and over HTTP has none
		}
		k.Body = fmt.Sprintf(`{"token":%q,"epoch":%d,"seq":%d,"etag":%q}`, saved.Token, saved.Epoch, saved.Seq, quoted(saved.Etag))
	case *pb.Response_Error:
		refusal := body.Error
		code, outcome := word(refusal.Code), "not_applied"
		if refusal.OutcomeUnknown {
			outcome = "unknown"
		}
		text, _ := json.Marshal(map[string]any{
			"code": code, "outcome": outcome, "detail": refusal.Detail,
			"epoch": refusal.Epoch, "owner": word(refusal.Owner), "provisional": refusal.Provisional,
		})
		k.Status, k.Token, k.Body = statuses[code], refusal.Token, string(text)
	}
}

// word turns CODE_NOT_FOUND into not_found.
func word(constant fmt.Stringer) string {
	_, name, _ := strings.Cut(constant.String(), "_")
	return strings.ToLower(name)
}

func quoted(etag string) string {
	if etag == "" {
		return ""
	}
	return strconv.Quote(etag)
}
