package tracing

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"go.opentelemetry.io/otel/propagation"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

const (
	callersSpan = "00f067aa0ba902b7"
	record      = "/v1/tenants/acme/records/k"
	idHeader    = "Homeport-Request-Id"
)

var wellFormedID = regexp.MustCompile("^[0-9a-f]{16}$")

type cluster struct {
	*harness.Cluster
	collector *collector
	traces    int
}

// sampled returns a new trace, and the header of a request in it.
func (c *cluster) sampled() (trace, header string) {
	c.traces++
	trace = fmt.Sprintf("%032x", c.traces)
	return trace, "00-" + trace + "-" + callersSpan + "-01"
}

// The steps share a cluster, and the last two break it and its collector.
func TestTracing(t *testing.T) {
	c := &cluster{collector: newCollector(t)}
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", c.collector.URL)
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
	c.Cluster = harness.Start(t, local.Options{Nodes: 1, Shards: 2, Gateways: true, ManualFailover: true})
	c.Must(c.Do("gateway-east", "PUT", "/v1/tenants/acme", `{"home":"east"}`).OK())

	t.Run("every answer has an id", c.everyAnswerHasAnID)
	t.Run("a write crosses from a gateway", c.aWriteCrossesFromAGateway)
	t.Run("only sampled requests have spans", c.onlySampledRequestsHaveSpans)
	t.Run("gRPC", c.overGRPC)
	t.Run("the Go client", c.throughTheGoClient)
	t.Run("a slow read is logged", c.aSlowReadIsLogged)
	t.Run("a collector that hangs fails nothing", c.aCollectorThatHangsFailsNothing)
}

func (c *cluster) everyAnswerHasAnID(t *testing.T) {
	seen := map[string]bool{}
	for _, server := range []string{"east-0", "gateway-east"} {
		for _, answer := range []harness.Answer{
			c.Do(server, "PUT", record, "1"), c.Do(server, "GET", record, ""), c.Do(server, "GET", record+"x", ""),
			c.Do(server, "PUT", record, "{"), c.Do(server, "GET", "/healthz", ""), c.Do(server, "GET", "/nowhere", ""),
			c.Do(server, "GET", record, "", "Authorization", "Bearer wrong"),
		} {
			id := answer.Header.Get(idHeader)
			if !wellFormedID.MatchString(id) || seen[id] {
				t.Errorf("%s answered %v", server, answer)
			}
			seen[id] = true
		}
	}
}

func (c *cluster) aWriteCrossesFromAGateway(t *testing.T) {
	trace, header := c.sampled()
	answer := c.Do("gateway-west", "PUT", record, "2", "traceparent", header)
	c.Must(answer.OK())
	spans := c.collector.await(t, trace,
		"homeport-gateway: homeport commit", "homeport: homeport commit", "homeport: crossing", "homeport: commit")
	if id := answer.Header.Get(idHeader); spans[0].requestID != id || spans[1].requestID != id {
		t.Errorf("the answer has the id %q, and its spans are %+v", id, spans)
	}
	c.collector.await(t, trace, "homeport-gateway: homeport commit", "homeport: homeport commit", "homeport: queue")
}

func (c *cluster) onlySampledRequestsHaveSpans(t *testing.T) {
	unsampled, header := c.sampled()
	for _, other := range []string{strings.TrimSuffix(header, "1") + "0", header + "x", "ff" + header[2:], "\xff"} {
		c.Must(c.Do("east-0", "GET", record, "", "traceparent", other).OK())
	}
	trace, header := c.sampled()
	c.Must(c.Do("east-0", "GET", record, "", "traceparent", header).OK())
	c.collector.await(t, trace, "homeport: homeport get") // A node sends its spans in order.
	if spans := c.collector.of(unsampled); len(spans) > 0 {
		t.Errorf("requests that were not sampled have %+v", spans)
	}
}

func (c *cluster) overGRPC(t *testing.T) {
	conn, err := grpc.NewClient(c.Node("east-0").GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.Must(err)
	defer conn.Close()
	for _, key := range []string{"k", "missing"} {
		trace, header := c.sampled()
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token, "traceparent", header)
		var headers, trailers metadata.MD
		_, err = pb.NewHomeportClient(conn).Get(ctx, &pb.GetRequest{Tenant: "acme", Key: key},
			grpc.Header(&headers), grpc.Trailer(&trailers))
		ids := metadata.Join(headers, trailers).Get(idHeader)
		spans := c.collector.await(t, trace, "homeport: homeport get")
		if (err == nil) != (key == "k") || len(ids) != 1 || ids[0] != spans[0].requestID {
			t.Errorf("a get of %q had %v, the ids %q and the spans %+v", key, err, ids, spans)
		}
	}

	// gRPC lets a refusal on the headers have no trailers of ours, so its id is only in the status.
	stranger := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer wrong")
	_, err = pb.NewHomeportClient(conn).Get(stranger, &pb.GetRequest{Tenant: "acme", Key: "k"})
	details := status.Convert(err).Details()
	if len(details) != 1 {
		t.Fatalf("a call with a wrong token had %v, with the details %v", err, details)
	}
	if refusal, _ := details[0].(*pb.Error); refusal.GetCode() != pb.Code_CODE_UNAUTHENTICATED || refusal.GetRequestId() == "" {
		t.Errorf("a call with a wrong token had the details %v, want a refusal with an id", details)
	}
}

func (c *cluster) throughTheGoClient(t *testing.T) {
	trace, header := c.sampled()
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": header})
	_, err := c.Client().Get(ctx, "acme", "missing")
	refusal, _ := errors.AsType[*pb.Error](err)
	spans := c.collector.await(t, trace, "homeport: homeport get")
	if refusal.GetRequestId() != spans[0].requestID {
		t.Errorf("the error %v has the id %q, and the spans are %+v", err, refusal.GetRequestId(), spans)
	}
}

func (c *cluster) aSlowReadIsLogged(t *testing.T) {
	c.Must(c.Cut())
	var saved struct{ Token string }
	harness.Eventually(t, "a write in the cut", func() error {
		answer := c.Do("east-0", "PUT", record, "3")
		return errors.Join(answer.OK(), answer.JSON(&saved))
	})
	trace, header := c.sampled()
	for _, traceparent := range []string{"", header} {
		answer := c.Do("west-0", "GET", record, "", "Homeport-After", saved.Token, "traceparent", traceparent)
		line := regexp.MustCompile("slow request.*" + answer.Header.Get(idHeader) + ".*acme.*not_caught_up.*wait for token")
		harness.Eventually(t, "a line in the log", func() error {
			log, err := os.ReadFile(c.LogPath("west-0"))
			if err == nil && !line.Match(log) {
				err = fmt.Errorf("the answer was %v, and the log has %s", answer, log)
			}
			return err
		})
	}
	c.collector.await(t, trace, "homeport: homeport get", "homeport: wait for token")
}

func (c *cluster) aCollectorThatHangsFailsNothing(t *testing.T) {
	c.collector.hangs.Store(true)
	_, header := c.sampled()
	get := func() { c.Must(c.Do("east-0", "GET", record, "", "traceparent", header).OK()) }
	harness.Eventually(t, "an export that is held", func() error {
		if get(); c.collector.held.Load() == 0 {
			return errors.New("none has come")
		}
		return nil
	})
	for range 4000 { // which is more than all the queues hold
		get()
	}
}
