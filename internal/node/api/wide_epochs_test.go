package api

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A double would round each of these epochs. The last is that of the highest import, after 400,000 epoch bumps.
func TestAnyEpochThatATenantCanHaveCrossesHTTPExactly(t *testing.T) {
	s, _ := start(t, answering(func(r *pb.Request) *pb.Response {
		return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Epoch: r.GetCommit().GetEpoch()}}}
	}))
	for _, epoch := range []uint64{1<<53 + 1, limits.AfterEpoch + 1, limits.AfterEpoch + 1 + 400_000*1e13} {
		digits := strconv.FormatUint(epoch, 10)
		r := httptest.NewRequest(http.MethodPut, "/v1/tenants/acme/records/a", strings.NewReader("1"))
		r.Header.Set("Homeport-Epoch", digits)
		if w := serveHTTP(s, r); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), `"epoch":`+digits+",") {
			t.Errorf("a write under epoch %s is answered %d, %s", digits, w.Code, w.Body)
		}
	}
}
