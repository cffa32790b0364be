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

// A directory lists no wait in the first moments of a contact, so West's may come only after the question.
func TestTheOperatorIsAskedAboutTheFormerMachinesOfAPeerThatHasNoLease(t *testing.T) {
	o, statuses := newOperator(), waiting(1, pb.WaitBothForgot)
	statuses[pb.West].State = "rejoining"
	statuses[pb.West].Waits = nil
	if step, _, err := o.follow(statuses); step == nil {
		t.Fatalf("no first step: %v", err)
	}
	statuses[pb.West].Waits = []*pb.Wait{{Code: pb.WaitPredecessorMayRun}}
	step, _, err := o.follow(statuses)
	if err != nil || step.Orders[0].Region != pb.West || !step.Orders[0].Request.GetVouch().GetFormerMachinesOff() {
		t.Errorf("got %v, %v; want the word for West", step, err)
	}
}

// The machines that East would take over from are the very ones that answer the operator (bug 397).
func TestNoTakeoverIsOfferedFromFormerMachinesThatServe(t *testing.T) {
	east := &pb.StatusResponse{State: "serving", Waits: []*pb.Wait{{Code: pb.WaitRivalFounding}}}
	for state, want := range map[string]int{"serving": 0, "fenced": 1} {
		p := planner{Statuses: Statuses{pb.East: east, pb.West: {State: state}}}
		if steps := p.steps(); len(steps) != want {
			t.Errorf("while West is %s, the steps are %v", state, steps)
		}
	}
}
