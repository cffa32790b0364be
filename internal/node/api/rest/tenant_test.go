package rest

import (
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestATenantShowsNoFieldThatNothingFilled(t *testing.T) {
	shown := string(JSON(&pb.Tenant{Name: "acme", Epoch: 1}))
	if strings.Contains(shown, "first_epoch") || strings.Contains(shown, "token") {
		t.Errorf("it is shown as %s", shown)
	}
}
