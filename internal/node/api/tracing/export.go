package tracing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	queueStage = "queue"
	// lastFlush is how long a process that stops waits for its collector.
	lastFlush = time.Second
	// complaintPeriod is how often the log says that the collector fails.
	complaintPeriod = time.Minute
)

// exporter makes spans. OpenTelemetry's batcher keeps a bounded number of them for the collector, and drops the rest.
type exporter struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
}

// newExporter returns nil unless the environment names a collector. OpenTelemetry alone would try localhost.
func newExporter(config Config) (*exporter, error) {
	endpoint := setting("ENDPOINT")
	off := strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") || os.Getenv("OTEL_TRACES_EXPORTER") == "none"
	if endpoint == "" || off {
		return nil, nil
	}
	if u, err := url.Parse(endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		// It is not quoted, since it may have a password.
		return nil, fmt.Errorf("the OTLP endpoint must be a URL such as %q", "http://collector:4318")
	}
	otel.SetErrorHandler(&complaints{log: config.Log})
	sender, err := newSender()
	if err != nil {
		return nil, err
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(sender), sdk.WithResource(describeProcess(config)),
		sdk.WithSampler(sdk.AlwaysSample()), sdk.WithIDGenerator(chosenIDs{}))
	return &exporter{provider: provider, tracer: provider.Tracer("tidewell.dev/homeport")}, nil
}

func setting(name string) string {
	return cmp.Or(strings.TrimSpace(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name)),
		strings.TrimSpace(os.Getenv("OTEL_EXPORTER_OTLP_"+name)))
}

// newSender does not connect yet. It reads the other variables of OTLP itself.
func newSender() (sdk.SpanExporter, error) {
	switch protocol := setting("PROTOCOL"); protocol {
	case "", "http/protobuf":
		return otlptracehttp.New(context.Background())
	case "grpc":
		return otlptracegrpc.New(context.Background())
	default:
		return nil, fmt.Errorf("the OTLP protocol must be http/protobuf or grpc, and not %q", protocol)
	}
}

// describeProcess lets OTEL_SERVICE_NAME and OTEL_RESOURCE_ATTRIBUTES have the last word.
func describeProcess(config Config) *resource.Resource {
	service, instance := "homeport", config.Node
	if instance == "" {
		service = "homeport-gateway"
		instance, _ = os.Hostname()
	}
	described, err := resource.New(context.Background(), resource.WithTelemetrySDK(), resource.WithAttributes(
		attribute.String("service.name", service), attribute.String("service.instance.id", instance),
		attribute.String("service.version", release.Version()), attribute.String("homeport.region", config.Region.Name()),
	), resource.WithFromEnv())
	if err != nil { // It has all that could be read.
		otel.Handle(err)
	}
	return described
}

// complaints takes OpenTelemetry's errors.
type complaints struct {
	log      *slog.Logger
	lastSaid atomic.Pointer[time.Time]
}

func (c *complaints) Handle(err error) {
	if last := c.lastSaid.Load(); last == nil || time.Since(*last) >= complaintPeriod {
		c.lastSaid.Store(new(time.Now()))
		c.log.Warn("spans were not delivered", "error", fmt.Sprintf("%.500v", err))
	}
}

func (e *exporter) export(r *Request) {
	began := r.Ended.Add(-r.Took)
	ctx := trace.ContextWithRemoteSpanContext(context.Background(), r.Span.parent)
	_, span := e.tracer.Start(context.WithValue(ctx, spanIDKey{}, r.Span.id), "homeport "+r.Operation,
		trace.WithTimestamp(began), trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(r.attributes()...))
	if r.failed() {
		span.SetStatus(codes.Error, r.Code.Name())
	}
	if r.Timeline != nil {
		ctx = trace.ContextWithSpan(ctx, span)
		queued := &pb.Stage{Name: queueStage, TookUs: uint64(r.queued().Microseconds())}
		e.exportStage(ctx, began, queued, r.Timeline.Node)
		e.exportTimeline(ctx, began.Add(r.queued()), r.Timeline)
	}
	span.End(trace.WithTimestamp(r.Ended))
}

func (e *exporter) exportTimeline(ctx context.Context, began time.Time, timeline *pb.Timeline) {
	for _, stage := range timeline.Stages {
		e.exportStage(ctx, began.Add(micros(stage.StartUs)), stage, timeline.Node)
	}
}

// exportStage puts another node's timeline in the middle of its stage, as if the way there took as long as the way back.
func (e *exporter) exportStage(ctx context.Context, began time.Time, stage *pb.Stage, node string) {
	ctx, span := e.tracer.Start(ctx, stage.Name, trace.WithTimestamp(began))
	if node != "" {
		span.SetAttributes(attribute.String("homeport.node", node))
	}
	took := micros(stage.TookUs)
	if other := stage.Elsewhere; other != nil {
		e.exportTimeline(ctx, began.Add(max(0, took-micros(other.TookUs))/2), other)
	}
	span.End(trace.WithTimestamp(began.Add(took)))
}

func (e *exporter) close() {
	ctx, cancel := context.WithTimeout(context.Background(), lastFlush)
	defer cancel()
	if err := e.provider.Shutdown(ctx); err != nil {
		otel.Handle(err)
	}
}

func (r *Request) attributes() []attribute.KeyValue {
	attributes := []attribute.KeyValue{
		attribute.String("db.system.name", "homeport"), attribute.String("db.operation.name", r.Operation),
		attribute.String("homeport.request_id", r.ID.String()),
	}
	if r.Tenant != "" {
		attributes = append(attributes, attribute.String("homeport.tenant", r.Tenant))
	}
	if r.Credential != "" {
		attributes = append(attributes, attribute.String("homeport.credential", r.Credential))
	}
	if r.Code != 0 {
		attributes = append(attributes, attribute.String("db.response.status_code", r.Code.Name()))
	}
	if r.OutcomeUnknown {
		attributes = append(attributes, attribute.Bool("homeport.outcome_unknown", true))
	}
	return attributes
}

// failed reports whether the refusal is the cluster's fault. A missing record or a failed condition is an answer.
func (r *Request) failed() bool { return r.Code.Passing() || r.Code == pb.Code_CODE_DISK_FULL }
