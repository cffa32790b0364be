package api

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/internal/certs"
)

func TestEveryKindOfProbeAgreesWithReadyz(t *testing.T) {
	for _, state := range []string{"ready", "catching up", "expired"} {
		backend := &script{}
		backend.avoided.Store(state == "catching up")
		config := Config{Backend: backend, MemoryBytes: memoryBytes, Registry: prometheus.NewRegistry(), Log: slog.Default()}
		if state == "expired" {
			config.Keys = &certs.Keys{}
		}
		s, listener := New(config), must(net.Listen("tcp", "127.0.0.1:0"))
		go s.ServeGRPCOn(listener)
		conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
		for service, code := range map[string]codes.Code{"": codes.OK, "homeport.v1.Homeport": codes.OK, "x": codes.NotFound} {
			answer, err := health.NewHealthClient(conn).Check(t.Context(), &health.HealthCheckRequest{Service: service})
			serving := answer.GetStatus() == health.HealthCheckResponse_SERVING
			if status.Code(err) != code || err == nil && serving != (state == "ready") {
				t.Errorf("%s: the check of %q gives %v, %v", state, service, answer, err)
			}
		}
		for _, probe := range [][2]string{{"GET", "/readyz"}, {"OPTIONS", "/readyz"}, {"OPTIONS", "/"}} {
			w := serveHTTPFor("", s, httptest.NewRequest(probe[0], probe[1], nil))
			if state == "ready" && w.Code != 200 || state != "ready" && !strings.Contains(w.Body.String(), state) {
				t.Errorf("%s: %v gives %d %s", state, probe, w.Code, w.Body)
			}
		}
		conn.Close()
		s.Shutdown(t.Context())
	}
}

// Generators for Go name the constructor of a schema X NewX.
func TestNoSchemaHasTheNameOfAnothersConstructor(t *testing.T) {
	s, _ := start(t, &script{})
	var document struct {
		Components struct{ Schemas map[string]any }
	}
	page := serveHTTP(s, httptest.NewRequest(http.MethodGet, "/openapi.json", nil))
	if err := json.Unmarshal(page.Body.Bytes(), &document); err != nil || document.Components.Schemas["Tenant"] == nil {
		t.Fatalf("%v: %s", err, page.Body)
	}
	for name := range document.Components.Schemas {
		if document.Components.Schemas["New"+name] != nil {
			t.Errorf("there are both %s and New%[1]s", name)
		}
	}
}
