package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestOnlyThoseWhoReadEveryTenantSeeHowManyBytesWereSent(t *testing.T) {
	s, _ := start(t, &script{})
	for _, name := range []string{"homeport_peer_bytes_total", "process_network_transmit_bytes_total"} {
		s.config.Registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: name}))
		for token, want := range map[string]bool{"": false, "a guess": false, tenantToken: false, adminToken: true} {
			page := serveHTTPFor(token, s, httptest.NewRequest(http.MethodGet, "/metrics", nil)).Body.String()
			if strings.Contains(page, name) != want || !strings.Contains(page, "homeport_callers_memory_bytes") {
				t.Errorf("with the token %q, the page should have %s: %v\n%s", token, name, want, page)
			}
		}
	}
}

// It remembers a token for minutes after its revocation, and asks no node about a scrape.
func TestAGatewayShowsNobodyHowManyBytesItSent(t *testing.T) {
	const name = "process_network_transmit_bytes_total"
	s, _ := startGateway(t, scriptedUpstream{script: &script{}}, false)
	s.config.Registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: name}))
	page := serveHTTPFor(adminToken, s, httptest.NewRequest(http.MethodGet, "/metrics", nil)).Body.String()
	if strings.Contains(page, name) || !strings.Contains(page, "homeport_callers_memory_bytes") {
		t.Errorf("the page is\n%s", page)
	}
}

// Prometheus does not see the first rise of a series that appears only with it.
func TestCountsOfReadsAndWritesStartAtZero(t *testing.T) {
	s, _ := start(t, &script{})
	page := serveHTTP(s, httptest.NewRequest(http.MethodGet, "/metrics", nil)).Body.String()
	if !strings.Contains(page, `homeport_requests_total{code="unavailable",operation="commit"} 0`) {
		t.Error(page)
	}
}
