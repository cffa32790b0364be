package tracing

import (
	"context"
	"encoding/binary"
	"strings"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// Header is the name of W3C's header, as gRPC spells it.
	Header = "traceparent"
	// The header is a version, a trace, a span and flags, with dashes between. Later versions may add to that.
	headerBytes = 55
)

// Sampled returns the part of a header that matters, or "" unless the header says that its request is sampled.
// That takes a few instructions, and does not show that the rest of it is well formed.
func Sampled(header string) string {
	if len(header) < headerBytes || strings.IndexByte("13579bdf", header[headerBytes-1]) < 0 {
		return ""
	}
	if len(header) > headerBytes && (strings.HasPrefix(header, "00") || header[headerBytes] != '-') {
		return ""
	}
	return strings.Clone(header[:headerBytes])
}

// Of is [Sampled] for all the values of the header. W3C has it ignored if it is given twice.
func Of(values []string) string {
	if len(values) != 1 {
		return ""
	}
	return Sampled(values[0])
}

// Span is the place of a request in its trace. The span itself is made once the request has been answered.
type Span struct {
	parent trace.SpanContext
	id     trace.SpanID
}

// Exports reports whether the process has a collector.
func (t *Tracer) Exports() bool { return t.spans != nil }

// Begin returns nil unless the header is well formed and sampled, and the process has a collector.
func (t *Tracer) Begin(header string) *Span {
	if header == "" || !t.Exports() {
		return nil
	}
	carrier := propagation.MapCarrier{Header: Sampled(header)}
	parent := trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), carrier))
	if !parent.IsValid() || !parent.IsSampled() {
		return nil
	}
	return &Span{parent: parent, id: newSpanID()}
}

// Header returns the one for what the request asks of others.
func (s *Span) Header() string {
	return "00-" + s.parent.TraceID().String() + "-" + s.id.String() + "-" + s.parent.TraceFlags().String()
}

func newSpanID() (id trace.SpanID) {
	binary.BigEndian.PutUint64(id[:], uint64(pb.NewRequestID()))
	return id
}

type spanIDKey struct{}

// chosenIDs lets a span be made after others have been told its id. Every span here has a parent.
type chosenIDs struct{}

func (chosenIDs) NewIDs(context.Context) (trace.TraceID, trace.SpanID) {
	return trace.TraceID{}, trace.SpanID{}
}

func (chosenIDs) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	if id, chosen := ctx.Value(spanIDKey{}).(trace.SpanID); chosen {
		return id
	}
	return newSpanID()
}
