package recovery

import (
	"errors"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Bug 707.
func TestOnlyARegionThatWasAskedInVainIsTakenForDead(t *testing.T) {
	east := &pb.StatusResponse{State: "serving", Witness: "none"}
	if plan, err := Make(Statuses{pb.East: east}, Options{}); err != nil || len(plan.Steps) != 1 {
		t.Errorf("for a silent West the plan is %v, %v; want a takeover", plan, err)
	}
	if step, _, err := newOperator().follow(Statuses{pb.East: east, pb.West: nil}); !errors.Is(err, ErrUnknownRegion) {
		t.Errorf("for a West that may be running, got %v, %v", step, err)
	}
}
