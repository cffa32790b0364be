package rest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestARequestForAnotherClusterIsNotServed(t *testing.T) {
	for _, c := range []struct {
		own    string
		wanted []string
		status int
	}{
		{"real", nil, http.StatusNoContent},
		{"real", []string{"real"}, http.StatusNoContent},
		{"rehearsal", []string{"real"}, http.StatusMisdirectedRequest},
		{"real", []string{""}, http.StatusBadRequest},
		{"real", []string{"real", "rehearsal"}, http.StatusBadRequest},
		{"", []string{"real"}, http.StatusServiceUnavailable},
	} {
		route := taking(nil, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNoContent)
		}))
		r, w := httptest.NewRequest(http.MethodPut, "/v1/tenants/acme", nil), httptest.NewRecorder()
		for _, name := range c.wanted {
			r.Header.Add(clusterHeader, name)
		}
		KeepingToCluster(func() string { return c.own }, pb.East, route).ServeHTTP(w, r)
		if w.Code != c.status {
			t.Errorf("%q answers a request for %q with %d %s, want %d", c.own, c.wanted, w.Code, w.Body, c.status)
		}
		named := c.wanted != nil && w.Code == http.StatusNoContent
		if said := w.Header().Get(clusterHeader); named != (said == "real") {
			t.Errorf("%q answers a request for %q in the name of %q", c.own, c.wanted, said)
		}
	}
}
