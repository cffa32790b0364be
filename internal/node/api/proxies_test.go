package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func servingOneRecord(t *testing.T) *Server {
	s, _ := start(t, answering(func(r *pb.Request) *pb.Response {
		if r.GetGet().GetKey() != "a" {
			return pb.Errorf(pb.Code_CODE_NOT_FOUND, "on cue").Response()
		}
		return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: []byte("1"), Etag: "e"}}}
	}))
	return s
}

func TestNoAnswerMayBeCached(t *testing.T) {
	s := servingOneRecord(t)
	for _, path := range []string{
		"/v1/tenants/acme/records/a", "/v1/tenants/acme/records/absent", "/v1/tenants/acme/records", "/v1/tenants",
		"/v1/status", "/v1/nowhere", "/readyz", "/healthz", "/metrics", "/openapi.json",
	} {
		for _, etag := range []string{`"e"`, `"other"`} {
			r := httptest.NewRequest(http.MethodGet, path, nil)
			r.Header.Set("If-None-Match", etag)
			if w := serveHTTP(s, r); w.Header().Get("Cache-Control") != "no-store" {
				t.Errorf("%s is answered %d with %v", path, w.Code, w.Header())
			}
		}
	}
}

func TestConditionalHeadersAreReadAsListsOfETags(t *testing.T) {
	s := servingOneRecord(t)
	for _, c := range []struct {
		method, header, value string
		status                int
		says                  string
	}{
		{"GET", "If-None-Match", `"a,*,b"`, 200, ""},
		{"GET", "If-None-Match", `"a,e,b"`, 200, ""},
		{"GET", "If-None-Match", `"*"`, 200, ""},
		{"GET", "If-None-Match", `W/"*"`, 200, ""},
		{"GET", "If-None-Match", `*`, 304, ""},
		{"GET", "If-None-Match", `e`, 304, ""},
		{"GET", "If-None-Match", `"a,b", , W/"e"`, 304, ""},
		{"GET", "If-None-Match", `a,*,b`, 400, "alone"},
		{"GET", "If-None-Match", `W/*`, 400, "alone"},
		{"GET", "If-None-Match", `"a, "e"`, 400, "quotes"},
		{"GET", "If-Match", `"a,*,b"`, 412, "another ETag"},
		{"GET", "If-Match", ``, 400, "ETags"},
		{"GET", "If-Match", ` , `, 400, "ETags"},
		{"GET", "If-None-Match", ``, 400, "ETags"},
		{"GET", "If-Match", `"a" "e"`, 400, "commas"},
		{"GET", "If-Match", `W/"a", "e"`, 200, ""},
		{"GET", "If-Match", `W/"e"`, 412, "weak"},
		{"DELETE", "If-Match", `W/"e"`, 412, "weak"},
	} {
		r := httptest.NewRequest(c.method, "/v1/tenants/acme/records/a", nil)
		r.Header.Set(c.header, c.value)
		if w := serveHTTP(s, r); w.Code != c.status || !strings.Contains(w.Body.String(), c.says) {
			t.Errorf("%+v: %d %s", c, w.Code, w.Body)
		}
	}
}
