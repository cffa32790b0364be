package api

import (
	"bytes"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// awkward would be changed by any re-encoding.
const awkward = "{ \"b\": \"<&>\\u00e9\u2028\",\n\"a\": 1.50e+2 }"

func serveHTTP(s *Server, r *http.Request) *httptest.ResponseRecorder {
	return serveHTTPFor(adminToken, s, r)
}

func serveHTTPFor(token string, s *Server, r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	serveHTTPTo(w, token, s, r)
	return w
}

func serveHTTPTo(w http.ResponseWriter, token string, s *Server, r *http.Request) {
	r.Header.Set("Authorization", "Bearer "+token)
	near, _ := net.Pipe()
	from := &conn.HTTPConnection{Raw: s.connections.Open(near)}
	defer from.Raw.Close()
	s.http.Handler.ServeHTTP(w, r.WithContext(s.http.ConnContext(r.Context(), from)))
}

func TestARegionThatIsCatchingUpIsNotReadyAndSaysWhoAnswered(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response {
		return &pb.Response{AnsweredBy: pb.West, Body: &pb.Response_Get{Get: &pb.GetResponse{Value: []byte("1")}}}
	})
	s, _ := start(t, backend)
	for avoided, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		backend.avoided.Store(avoided)
		if w := serveHTTP(s, httptest.NewRequest(http.MethodGet, "/readyz", nil)); w.Code != want {
			t.Errorf("avoided: %v; /readyz answers %d", avoided, w.Code)
		}
		w := serveHTTP(s, httptest.NewRequest(http.MethodGet, "/v1/tenants/acme/records/a", nil))
		if w.Code != http.StatusOK || w.Header().Get("Homeport-Answered-By") != "west" {
			t.Errorf("avoided: %v; a read is answered %d, with %v", avoided, w.Code, w.Header())
		}
	}
}

func TestRefusalsThatNeedARareState(t *testing.T) {
	var response *pb.Response
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return response }))
	for _, c := range []struct {
		refusal      *pb.Error
		status       int
		body, header string
	}{
		{pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "x"), 503, `"outcome":"unknown"`, "Content-Type"},
		{errNoTime, 429, `"outcome":"not_applied"`, "Retry-After"},
		{pb.Errorf(pb.Code_CODE_DISK_FULL, "x"), 507, `"code":"disk_full"`, "Content-Type"},
		{pb.Errorf(pb.Code_CODE_LOST, "x"), 410, `"code":"lost"`, "Homeport-Unconfirmed"},
	} {
		response = c.refusal.Response()
		response.Unconfirmed = true
		w := serveHTTP(s, httptest.NewRequest(http.MethodDelete, "/v1/tenants/acme/records/k", nil))
		if w.Code != c.status || !strings.Contains(w.Body.String(), c.body) || w.Header().Get(c.header) == "" {
			t.Errorf("%v gave %d %v %s", c.refusal, w.Code, w.Header(), w.Body)
		}
	}
}

func TestOnlyQuestionsThatWaitForNothingGoToTheOtherRegion(t *testing.T) {
	s, _ := start(t, answering(func(r *pb.Request) *pb.Response {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "far is %v", r.Far).Response()
	}))
	r := httptest.NewRequest(http.MethodGet, "/v1/tenants/acme?far=true", nil)
	if w := serveHTTP(s, r); !strings.Contains(w.Body.String(), "far is true") {
		t.Errorf("without a token: %s", w.Body)
	}
	r.Header.Set("Homeport-After", "token")
	if w := serveHTTP(s, r); w.Code != http.StatusBadRequest {
		t.Errorf("with a token: %s", w.Body)
	}
	// The router serves a get from its own replica before it looks at the flag.
	read := get(1, "acme")
	read.Far = true
	if validate.Request(read) == nil {
		t.Error("a record may be asked for from afar")
	}
}

// FuzzHTTP checks that any request is either refused as a problem, or reaches the backend with its
// documents exactly as they were in the body.
func FuzzHTTP(f *testing.F) {
	f.Add("POST", "/v1/tenants/acme/commits", "Homeport-Epoch", "1", []byte(`{"ops":[{"put":"k","value":`+awkward+`},{"delete":"k","if_match":"\"e\""}]}`))
	f.Add("PUT", "/v1/tenants/acme/records/k", "If-Match", `"e"`, []byte(awkward))
	f.Add("GET", "/v1/tenants/acme/records?prefix=a&limit=3&wait=1.5s", "Homeport-After", "t", []byte{})
	f.Add("GET", "/v1/logs/east.3?after=4&cursor=5", "Accept", "*/*", []byte{})
	f.Add("POST", "/v1/moves", "Content-Encoding", "gzip", []byte(`{"to":"west","tenants":["a","b"]}`))
	f.Add("POST", "/v1/failovers", "Accept", "", []byte(`{"from":"east","dry_run":true}`))
	f.Add("PUT", "/v1/credentials/shop", "Accept", "", []byte(`{"role":"tenant","tenant":"acme"}`))
	var submitted *pb.Request
	s, _ := start(f, answering(func(r *pb.Request) *pb.Response {
		submitted = r
		return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response()
	}))
	f.Fuzz(func(t *testing.T, method, target, name, value string, body []byte) {
		r, err := http.NewRequest(method, target, bytes.NewReader(body))
		if err != nil || !strings.HasPrefix(r.URL.EscapedPath(), "/v1/") {
			return
		}
		r.Header.Set(name, value)
		submitted = nil
		w := serveHTTP(s, r)
		var p struct {
			Status int
			Code   string
		}
		if json.Unmarshal(w.Body.Bytes(), &p) != nil || p.Status != w.Code || (p.Code == "fenced") != (submitted != nil) {
			t.Errorf("got %d %s after submitting %v", w.Code, w.Body, submitted)
		}
		for _, op := range submitted.GetCommit().GetOps() {
			if !bytes.Contains(body, op.Value) || len(op.Value) > 0 && !json.Valid(op.Value) {
				t.Errorf("the backend got %q", op.Value)
			}
		}
	})
}

func BenchmarkHTTPGet(b *testing.B) {
	document := make([]byte, 1000)
	s, _ := start(b, answering(func(*pb.Request) *pb.Response { return record(document) }))
	r := httptest.NewRequest(http.MethodGet, "/v1/tenants/acme/records/order-1", nil)
	b.ReportAllocs()
	for b.Loop() {
		serveHTTP(s, r)
	}
}

func TestACallerWhoIsRevokedWhileAReadWaitsIsNotAnswered(t *testing.T) {
	var backend *script
	backend = answering(func(*pb.Request) *pb.Response {
		backend.revoked.Store(true)
		return record([]byte(`"written since"`))
	})
	s, _ := start(t, backend)
	r := httptest.NewRequest(http.MethodGet, "/v1/tenants/acme/records/k", nil)
	if w := serveHTTPFor(tenantToken, s, r); w.Code != http.StatusUnauthorized || backend.submitted.Load() != 1 {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}

func TestWhatWouldSwellIsRefusedUndecoded(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	ops := `"ops":[` + strings.Repeat(`{"delete":"k"},`, limits.CommitOps-1) + `{"delete":"k"}]`
	for _, c := range []struct {
		method, path, body string
		want               int
	}{
		{"POST", "/v1/moves", `{"tenants":[` + strings.Repeat(`"",`, 10_000) + "damaged", http.StatusForbidden},
		{"POST", "/v1/tenants/rival/commits", "{" + ops + "damaged", http.StatusForbidden},
		{"POST", "/v1/tenants/acme/commits", "{" + ops + "," + ops + "}", http.StatusBadRequest},
		{"GET", "/v1/tenants/acme/records/k?" + strings.Repeat("a&", limits.HeaderFields), "", http.StatusRequestEntityTooLarge},
	} {
		if w := serveHTTPFor(tenantToken, s, httptest.NewRequest(c.method, c.path, strings.NewReader(c.body))); w.Code != c.want {
			t.Errorf("%.40s gave %d %s", c.path, w.Code, w.Body)
		}
	}
}
