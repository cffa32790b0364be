package recovery

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No word for the region is true of one that is deposed, so nothing else would end its wait.
func TestADeposedRegionThatTheWitnessHoldsUpIsToldThatItsFormerMachinesAreOff(t *testing.T) {
	link := &pb.Link{Up: true}
	waits := []*pb.Wait{{Code: pb.WaitWitnessAwaited}}
	plan, err := Make(Statuses{
		pb.East: {Term: 2, Deposed: pb.West, Link: link},
		pb.West: {Term: 2, Deposed: pb.West, Link: link, WitnessAnswers: true, Waits: waits},
	}, Options{})
	if err != nil || len(plan.Steps) != 1 {
		t.Fatalf("got %v, %v; want one step", plan, err)
	}
	if order := plan.Steps[0].Orders[0]; order.Region != pb.West || !order.Request.GetVouch().GetFormerMachinesOff() {
		t.Errorf("the order is %v", order)
	}
}
