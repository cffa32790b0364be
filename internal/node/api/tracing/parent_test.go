package tracing

import (
	"strings"
	"testing"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
)

// FuzzSampled demands that what is kept of a header means to OpenTelemetry what the whole did.
func FuzzSampled(f *testing.F) {
	for _, given := range []string{header, header[:54] + "0", header + "-later", "01" + header[2:] + "-later"} {
		f.Add(given)
	}
	f.Fuzz(func(t *testing.T, given string) {
		read := func(text string) trace.SpanContext {
			ctx := propagation.TraceContext{}.Extract(t.Context(), propagation.MapCarrier{Header: text})
			if parent := trace.SpanContextFromContext(ctx); parent.IsSampled() {
				return parent
			}
			return trace.SpanContext{}
		}
		if len(given) == headerBytes+1 && strings.HasPrefix(given, "00") {
			return // The library overlooks a last dash, which version 00 does not allow.
		}
		if got, want := read(Sampled(given)), read(given); !got.Equal(want) {
			t.Fatalf("%q was taken for %v, and is %v", given, got, want)
		}
	})
}
