// Package tracing tells of requests that have been answered: with spans if their caller has sampled them, and with a
// line in the log if they were slow. docs/operations/tracing.md says what each has.
//
// Its invariants:
//
//   - Nothing is sent anywhere unless the environment names a collector.
//   - A request waits neither for the collector nor for the log. One goroutine deals with both, and whatever it has
//     no room for is dropped and counted.
//   - No key, document or token is told.
package tracing

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostWaiting bounds the requests that are yet to be told of.
const mostWaiting = 1024

// Config says whose requests they are.
type Config struct {
	// Node is empty at a gateway.
	Node     string
	Region   pb.Region
	Log      *slog.Logger
	Registry *prometheus.Registry
}

// Request is one that has been answered.
type Request struct {
	ID   pb.RequestID
	Span *Span // nil unless it is traced
	// Tenant and Credential may be empty.
	Operation, Tenant, Credential string
	// Code is zero for a success.
	Code           pb.Code
	OutcomeUnknown bool
	Ended          time.Time
	// Took includes Expected, the time for which a long poll was to wait.
	Took, Expected time.Duration
	// Timeline ends with the request, and may be nil. Whatever came before it was spent in queues.
	Timeline *pb.Timeline
}

// IsSlow reports whether a request that took so long gets a line in the log.
func IsSlow(took, expected time.Duration) bool { return took-expected >= limits.SlowRequest }

// Tracer is safe from any goroutine.
type Tracer struct {
	spans   *exporter // nil without a collector
	slow    slowLog
	waiting chan *Request
	dropped prometheus.Counter

	stop    context.CancelFunc
	stopped chan struct{}
}

// New returns a tracer that runs until Close. Settings that cannot be used are logged, and turn spans off: the
// process must serve all the same.
func New(config Config) *Tracer {
	t := &Tracer{
		slow: slowLog{log: config.Log}, waiting: make(chan *Request, mostWaiting), stopped: make(chan struct{}),
		dropped: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "homeport_traces_dropped_total", Help: "Sampled or slow requests that came too fast to be told of.",
		}),
	}
	config.Registry.MustRegister(t.dropped)
	var err error
	t.spans, err = newExporter(config)
	if err != nil {
		config.Log.Error("no spans will be sent", "error", err)
	}
	var ctx context.Context
	ctx, t.stop = context.WithCancel(context.Background())
	go t.run(ctx)
	return t
}

// Tell takes over a request that is traced or slow. It never waits.
func (t *Tracer) Tell(r *Request) {
	select {
	case t.waiting <- r:
	default:
		t.dropped.Inc()
	}
}

func (t *Tracer) run(ctx context.Context) {
	defer close(t.stopped)
	for {
		select {
		case r := <-t.waiting:
			t.tell(r)
		case <-ctx.Done():
			for range len(t.waiting) {
				t.tell(<-t.waiting)
			}
			return
		}
	}
}

func (t *Tracer) tell(r *Request) {
	if r.ID == 0 {
		r.ID = pb.NewRequestID()
	}
	if IsSlow(r.Took, r.Expected) {
		t.slow.write(r)
	}
	if r.Span != nil {
		t.spans.export(r)
	}
}

// Close sends the last spans, unless the collector takes over a second.
func (t *Tracer) Close() {
	t.stop()
	<-t.stopped
	if t.spans != nil {
		t.spans.close()
	}
}

// queued returns the time that passed before the request's timeline began.
func (r *Request) queued() time.Duration { return max(0, r.Took-micros(r.Timeline.GetTookUs())) }

func micros(us uint64) time.Duration { return time.Duration(us) * time.Microsecond }
