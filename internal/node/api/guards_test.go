package api

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// gatekeeper returns a function that says why a server refused a request as invalid, or "" if the request got any further.
func gatekeeper(t *testing.T) (*Server, func(*http.Request) string) {
	backend := answering(func(*pb.Request) *pb.Response { return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response() })
	s, _ := start(t, backend)
	return s, func(r *http.Request) string {
		submitted := backend.submitted.Load()
		if w := serveHTTP(s, r); w.Code == http.StatusBadRequest && backend.submitted.Load() == submitted {
			return w.Body.String()
		}
		return ""
	}
}

func TestNoRouteIgnoresAGuardInItsBodyOrItsHeaders(t *testing.T) {
	s, whyInvalid := gatekeeper(t)
	for route, taken := range everyRoute(s) {
		method, path, _ := strings.Cut(route, " ")
		if !strings.HasPrefix(path, "/v1/") {
			continue
		}
		isDocument := (method == http.MethodPut || method == http.MethodPatch) && strings.Contains(path, "/records/")
		if why := whyInvalid(httptest.NewRequest(method, path, strings.NewReader(`{"only_if": true}`))); !isDocument && !strings.Contains(why, "only_if") {
			t.Errorf("%s ignored a field of its body: %q", route, why)
		}
		guards := []string{"If-Match", "If-Unmodified-Since", "Idempotency-Key"}
		if method != http.MethodGet {
			guards = append(guards, "If-None-Match")
		}
		for _, guard := range guards {
			r := httptest.NewRequest(method, path, nil)
			r.Header.Set(guard, "*")
			if why := whyInvalid(r); strings.Contains(why, guard) == slices.Contains(taken, describedParameter{guard, "header"}) {
				t.Errorf("%s with the header %s gave %q", route, guard, why)
			}
		}
	}
}

func TestAFieldThatIsGivenTwiceOrNullDropsNoGuard(t *testing.T) {
	_, whyInvalid := gatekeeper(t)
	const commits = "POST /v1/tenants/acme/commits "
	for request, invalid := range map[string]bool{
		commits + `{"ops": [{"delete": "k", "if_match": "e"}, {"put": "k", "value": {"a": 1, "a": null}}]}`: false,
		commits + `{"ops": [{"delete": "k", "if_match": "e", "if_match": "*"}]}`:                            true,
		commits + `{"ops": [{"delete": "k", "if_match": "e", "IF_\u004dATCH": "*"}]}`:                       true,
		commits + `{"ops": [{"delete": "k", "if_match": null}]}`:                                            true,
		commits + `{"ops": [{"delete": "k", "if_none_match": null}]}`:                                       true,
		commits + `{"ops": [{"put": "a", "value": 1, "put": "b", "value": 2}]}`:                             true,
		commits + `{"ops": [{"delete": "a"}], "ops": [{"delete": "b"}]}`:                                    true,
		commits + `{"ops": [{"delete": "a"}]`:                                                               true,
		commits + `{"ops": [{"delete": "a"}],}`:                                                             true,
		`POST /v1/failovers {"from": "west", "dry_run": true, "dry_run": false}`:                            true,
		`PUT /v1/tenants/acme/quota {"max_bytes": 1, "max_bytes": null}`:                                    true,
		`PUT /v1/tenants/acme/quota {"max_bytes": null}`:                                                    false,
		`DELETE /v1/tenants/acme/records/k {"if_match": "e"}`:                                               true,
		`POST /v1/upgrade/finish {}`:                                                                        false,
	} {
		parts := strings.SplitN(request, " ", 3)
		if why := whyInvalid(httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2]))); (why != "") != invalid {
			t.Errorf("%s gave %q", request, why)
		}
	}
}

func TestNoGuardIsDroppedFromProtobuf(t *testing.T) {
	s, _ := start(t, &script{})
	const commit, get, failover, tenant, ops, idempotencyKey, key, ifMatch, after, unknown = 2, 3, 33, 1, 2, 3, 1, 3, 3, 1000
	acme, k := wrap(tenant, []byte("acme")), wrap(key, []byte("k"))
	commitOf := func(inOp, inCommit []byte) []byte {
		return wrap(commit, slices.Concat(acme, wrap(ops, slices.Concat(k, inOp)), inCommit))
	}
	const resolve, ifCurrent = 7, 5
	forced := must((&pb.ResolveRequest{Id: "an-item", Force: true}).MarshalVT())
	admin := &pb.Credential{Role: auth.Admin}
	if _, refusal := s.admitEncoded(admin, wrap(resolve, slices.Concat(forced, wrap(ifCurrent, []byte("d"))))); refusal != nil {
		t.Fatal(refusal)
	}
	if _, refusal := s.admitEncoded(admin, commitOf(wrap(ifMatch, []byte("e")), wrap(idempotencyKey, []byte("i")))); refusal != nil {
		t.Fatal(refusal)
	}
	for what, encoded := range map[string][]byte{
		"an empty ETag":                      commitOf(wrap(ifMatch, nil), nil),
		"two ETags":                          commitOf(slices.Concat(wrap(ifMatch, []byte("e")), wrap(ifMatch, []byte("*"))), nil),
		"an empty idempotency key":           commitOf(nil, wrap(idempotencyKey, nil)),
		"an empty digest":                    wrap(resolve, slices.Concat(forced, wrap(ifCurrent, nil))),
		"an empty token":                     wrap(get, slices.Concat(acme, wrap(2, []byte("k")), wrap(after, nil))),
		"an unknown field in an operation":   commitOf(wrap(unknown, nil), nil),
		"a large unknown field in a commit":  commitOf(nil, wrap(unknown, make([]byte, 1<<20))),
		"an unknown field beside the commit": slices.Concat(commitOf(nil, nil), wrap(unknown, nil)),
		"an unknown field in a failover":     wrap(failover, slices.Concat(must((&pb.FailoverRequest{From: pb.West}).MarshalVT()), wrap(unknown, nil))),
	} {
		if _, refusal := s.admitEncoded(admin, encoded); refusal.GetCode() != pb.Code_CODE_INVALID {
			t.Errorf("a request with %s got %v", what, refusal)
		}
	}
}

func TestAGuardInGRPCMetadataIsRefused(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response() }))
	node := pb.NewHomeportClient(dial(t, s))
	for _, guard := range []string{"idempotency-key", "if-match", "if-none-match"} {
		ctx := metadata.AppendToOutgoingContext(bearing(t, adminToken), guard, "*")
		if _, err := node.Commit(ctx, &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k"}}}); codeOf(err) != pb.Code_CODE_INVALID {
			t.Errorf("a commit with %s in its metadata gave %v", guard, err)
		}
	}
}

func TestARequestsOwnTokenIsNotIgnoredOnAnOrdinaryStream(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	c := dialFrames(t, s, adminToken)
	c.send(borne(tenantToken, get(1, "other")), get(2, "other"))
	if got := c.answers(t, 2); got[1].GetError().GetCode() != pb.Code_CODE_INVALID || got[2].GetGet() == nil {
		t.Errorf("a request with a narrower token than its stream's, and one with none, got %v", got)
	}
}

func TestAChangeOfQuotaTakesAnIdempotencyKey(t *testing.T) {
	keys := make(chan string, 1)
	s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
		keys <- request.GetSetQuota().GetIdempotencyKey()
		return &pb.Response{Body: &pb.Response_Tenant{Tenant: &pb.Tenant{Name: "acme"}}}
	}))
	r := httptest.NewRequest(http.MethodPut, "/v1/tenants/acme/quota", strings.NewReader(`{"max_bytes": 1}`))
	r.Header.Set("Idempotency-Key", "first")
	if w := serveHTTP(s, r); w.Code != http.StatusOK {
		t.Fatalf("got %d: %s", w.Code, w.Body)
	}
	if key := <-keys; key != "first" {
		t.Errorf("the shard got the key %q", key)
	}
}

func TestANodeRefusesARequestForTheOtherRegionAlone(t *testing.T) {
	s, _ := start(t, &script{})
	request := get(0, "acme")
	request.OnlyIn = pb.West
	if _, refusal := s.admit(&pb.Credential{Role: auth.Admin}, request, 0); refusal.GetCode() != pb.Code_CODE_INVALID {
		t.Errorf("it got %v", refusal)
	}
}

// A client repeats a redirected request with its method, body and token, so a record's deletion could become its tenant's.
func TestNoPathIsRedirected(t *testing.T) {
	s, whyInvalid := gatekeeper(t)
	for _, prefix := range []string{"", "/", "//", "/.", "/x/..", "/console/..", "/healthz/../."} {
		for _, key := range []string{"..", ".", "", "../", "a/../.."} {
			path := prefix + "/v1/tenants/acme/records/" + key
			if whyInvalid(httptest.NewRequest(http.MethodDelete, "http://node"+path, nil)) == "" {
				t.Errorf("DELETE %s was not refused as invalid", path)
			}
		}
	}
	for _, path := range []string{"//", "//healthz", "/debug/pprof", "/debug/pprof//", "/console//", "//v1/status"} {
		if w := serveHTTP(s, httptest.NewRequest(http.MethodGet, "http://node"+path, nil)); w.Code < 400 {
			t.Errorf("GET %s got %d", path, w.Code)
		}
	}
}
