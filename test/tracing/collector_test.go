package tracing

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	otlp "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/test/harness"
)

// collector takes OTLP over HTTP.
type collector struct {
	*httptest.Server
	hangs atomic.Bool
	held  atomic.Int64 // exports that it has not answered

	mu    sync.Mutex
	spans []span
}

type span struct {
	trace, id, parent string
	service, name     string
	requestID         string
}

func newCollector(t *testing.T) *collector {
	c, ended := &collector{}, make(chan struct{})
	c.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if c.hangs.Load() {
			c.held.Add(1)
			<-ended
			return
		}
		body, _ := io.ReadAll(r.Body)
		export := &otlp.ExportTraceServiceRequest{}
		if err := proto.Unmarshal(body, export); err != nil || r.URL.Path != "/v1/traces" {
			t.Errorf("the collector was sent %s: %v", r.URL, err)
		}
		c.keep(export)
	}))
	t.Cleanup(func() {
		close(ended)
		c.Close()
	})
	return c
}

func (c *collector) keep(export *otlp.ExportTraceServiceRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, process := range export.ResourceSpans {
		for _, scope := range process.ScopeSpans {
			for _, s := range scope.Spans {
				c.spans = append(c.spans, span{
					trace: hex.EncodeToString(s.TraceId), id: hex.EncodeToString(s.SpanId),
					parent: hex.EncodeToString(s.ParentSpanId), name: s.Name,
					service:   attribute(process.Resource.Attributes, "service.name"),
					requestID: attribute(s.Attributes, "homeport.request_id"),
				})
			}
		}
	}
}

func attribute(all []*common.KeyValue, name string) string {
	for _, a := range all {
		if a.Key == name {
			return a.Value.GetStringValue()
		}
	}
	return ""
}

func (c *collector) of(trace string) []span {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.spans), func(s span) bool { return s.trace != trace })
}

// await returns the spans of a line of descent from the caller's span. Each is given as "service: name".
func (c *collector) await(t *testing.T, trace string, line ...string) (found []span) {
	t.Helper()
	harness.Eventually(t, "spans", func() error {
		spans := c.of(trace)
		found = descend(spans, callersSpan, line)
		if found == nil {
			return fmt.Errorf("%q is not among %+v", line, spans)
		}
		return nil
	})
	return found
}

func descend(spans []span, parent string, line []string) []span {
	if len(line) == 0 {
		return []span{}
	}
	for _, s := range spans {
		if s.parent == parent && s.service+": "+s.name == line[0] {
			if rest := descend(spans, s.id, line[1:]); rest != nil {
				return append([]span{s}, rest...)
			}
		}
	}
	return nil
}
