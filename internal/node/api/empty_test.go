package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestNothingEmptyIsTakenForAbsentOverHTTP(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response {
		return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response()
	}))
	expect := func(want int, requests ...string) {
		for _, text := range requests {
			words := append(strings.Fields(text), "")
			answer := serveHTTP(s, httptest.NewRequest(words[0], words[1], strings.NewReader(words[2])))
			if answer.Code != want {
				t.Errorf("%s got %d: %s", text, answer.Code, answer.Body)
			}
		}
	}
	expect(http.StatusBadRequest,
		"GET /v1/changes?tenant=", "GET /v1/changes?partition=", "GET /v1/changes?limit=", "GET /v1/tenants?owner=",
		"GET /v1/stranded?tenant=", "GET /v1/stranded?state=", "GET /v1/stranded?kind=",
		"GET /v1/stranded/summary?tenant=", "GET /v1/tenants/acme/records?start=", "GET /v1/tenants/acme/records?end=",
		`POST /v1/tenants/acme/commits {"ops":[{"delete":"k"}],"resolves":[]}`,
		`POST /v1/tenants/acme/commits {"ops":[{"delete":"k","check":null}]}`)
	expect(http.StatusServiceUnavailable,
		"GET /v1/changes?cursor=", "GET /v1/tenants/acme/records?prefix=&cursor=",
		`POST /v1/tenants/acme/commits {"ops":[{"put":"k","value":null}]}`,
		`PUT /v1/tenants/acme/quota {"max_bytes":null}`)
}

func TestAnEmptyGuardFromAStockProtobufLibraryIsRefused(t *testing.T) {
	knownissue.Expect(t, 930, "was admitted")
	s, _ := start(t, &script{})
	request := &pb.Request{}
	if err := prototext.Unmarshal([]byte(`commit {tenant: "acme" ops {key: "k" if_match: ""}}`), request); err != nil {
		t.Fatal(err)
	}
	if _, refusal := s.admitEncoded(&pb.Credential{Role: auth.Admin}, must(request.MarshalVT())); refusal == nil {
		t.Error("a delete with an empty ETag was admitted")
	}
}
