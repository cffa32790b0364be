package recorder

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Bug 2131.
func TestARefusedOrderIsRecordedWithItsOutcome(t *testing.T) {
	move := &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: pb.West, Tenants: []string{"acme"}}}}
	for _, outcome := range []string{"not_applied", "unknown", ""} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = fmt.Fprintf(w, `{"code":"unavailable","detail":"no answer came in time","outcome":%q}`, outcome)
		}))
		defer node.Close()
		r, err := New(&clusterfile.Layout{})
		if err != nil {
			t.Fatal(err)
		}
		call := r.send(pb.East, clusterfile.Node{Name: "east-0", HTTP: node.URL}, move)
		if call.NotApplied() != (outcome == "not_applied") || (len(r.surprises) > 0) != (outcome == "") {
			t.Errorf("the outcome %q was recorded as %v, with the surprises %v", outcome, call.Response, r.surprises)
		}
	}
}
