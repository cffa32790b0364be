package rest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnErrorHasTheTokenThatItsDetailSpeaksOf(t *testing.T) {
	answer := httptest.NewRecorder()
	refuse(answer, httptest.NewRequest(http.MethodGet, "/", nil), &pb.Error{Code: pb.Code_CODE_LOST, Token: "mark"})
	if body := answer.Body.String(); !strings.Contains(body, `"token":"mark"`) {
		t.Errorf("the error is %s", body)
	}
}
