package tracing

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const header = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

func newTracer(t *testing.T, log *bytes.Buffer, environment ...string) *Tracer {
	for _, name := range []string{"ENDPOINT", "TRACES_ENDPOINT", "PROTOCOL", "TRACES_PROTOCOL"} {
		t.Setenv("OTEL_EXPORTER_OTLP_"+name, "")
	}
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	return New(Config{Log: slog.New(slog.NewTextHandler(log, nil)), Registry: prometheus.NewRegistry()})
}

// No span is made in these tests, so nothing connects to this.
const collector = "OTEL_EXPORTER_OTLP_ENDPOINT=http://collector.invalid:4318"

func TestSpansNeedAUsableCollector(t *testing.T) {
	for name, c := range map[string]struct {
		environment       []string
		exports, complain bool
	}{
		"by default":    {},
		"an endpoint":   {environment: []string{collector}, exports: true},
		"disabled":      {environment: []string{collector, "OTEL_SDK_DISABLED=true"}},
		"no exporter":   {environment: []string{collector, "OTEL_TRACES_EXPORTER=none"}},
		"no scheme":     {environment: []string{"OTEL_EXPORTER_OTLP_ENDPOINT=collector:4318"}, complain: true},
		"JSON":          {environment: []string{collector, "OTEL_EXPORTER_OTLP_PROTOCOL=http/json"}, complain: true},
		"protocol only": {environment: []string{"OTEL_EXPORTER_OTLP_PROTOCOL=grpc"}},
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			tracer := newTracer(t, &log, c.environment...)
			tracer.Close()
			if (tracer.Begin(header) != nil) != c.exports || (log.Len() > 0) != c.complain {
				t.Errorf("it exports: %v, and logged %q", tracer.Exports(), &log)
			}
		})
	}
}

func TestOnlyAWellFormedSampledHeaderCounts(t *testing.T) {
	tracer := newTracer(t, &bytes.Buffer{}, collector)
	defer tracer.Close()
	for given, counts := range map[string]bool{
		header: true, header[:54] + "3": true, "01" + header[2:] + "-later": true,
		header[:54] + "0": false, header[:54] + "2": false, header + "-later": false, header[1:]: false,
		strings.ToUpper(header): false, "ff" + header[2:]: false,
		"00-" + strings.Repeat("0", 32) + header[35:]: false, strings.Repeat("\n", 54) + "1": false,
	} {
		if span := tracer.Begin(given); (span != nil) != counts {
			t.Errorf("%q began %v", given, span)
		}
	}
}

func TestAFloodOfSlowRequestsIsCountedAndNotLogged(t *testing.T) {
	var log bytes.Buffer
	slow, now := slowLog{log: slog.New(slog.NewTextHandler(&log, nil))}, time.Now()
	for range burstOfLines + 7 {
		slow.write(&Request{Ended: now})
	}
	leader := &pb.Timeline{Node: "east-1", Stages: []*pb.Stage{{Name: "commit", TookUs: 1_100_000}}}
	slow.write(&Request{ID: 0xabc, Ended: now.Add(linePeriod), Took: 1300 * time.Millisecond, Timeline: &pb.Timeline{
		TookUs: 1_200_000, Stages: []*pb.Stage{{Name: "relay", TookUs: 1_200_000, Elsewhere: leader}},
	}})
	lines := strings.Split(strings.TrimSpace(log.String()), "\n")
	last := lines[len(lines)-1]
	if len(lines) != burstOfLines+1 || !strings.Contains(last, "request_id=0000000000000abc") ||
		!strings.HasSuffix(last, `stages="queue 100ms, relay 1.2s (east-1: commit 1.1s)" skipped_lines=7`) {
		t.Errorf("the last of %d lines is %s", len(lines), last)
	}
}
