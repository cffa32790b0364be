package rest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestOnlyItsBodyTellsWhetherAReaderMaySendAFailover(t *testing.T) {
	for body, allowed := range map[string]bool{`{"from": "east", "dry_run": true}`: true, `{"from": "east"}`: false} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/failovers", strings.NewReader(body))
		r.ContentLength = -1 // as if it came in chunks
		in := newInput(r, nil)
		in.caller = &pb.Credential{Role: auth.Reader}
		in.screen(&route{request: postFailover})
		refusal := auth.Authorize(in.caller, postFailover(in))
		if in.refusal != nil || (refusal == nil) != allowed {
			t.Errorf("%s got %v before it was read, and then %v", body, in.refusal, refusal)
		}
	}
}
