package history

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func operationIn(state string) *pb.Response {
	return &pb.Response{Body: &pb.Response_Operation{Operation: &pb.Operation{Id: "west-1", State: state}}}
}

// ordersMove sends West an order to move the tenant to East, long after the story's cut.
func (s *story) ordersMove(answer *pb.Response) {
	s.now += time.Hour
	s.call(pb.West, &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: pb.East, Tenants: []string{"shop"}}}}, answer)
}

func (s *story) showsOperation(state string) {
	s.call(pb.West, &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: "west-1"}}}, operationIn(state))
}

func (s *story) endsMove(state string) {
	s.ordersMove(operationIn("running"))
	s.showsOperation(state)
}

func (s *story) writesInWest() {
	s.commit(pb.West, "k5", put("c", "5"), acknowledged(2, 5))
	s.survives(put("c", "5"))
}

func (s *story) moves() {
	s.inBoth(func(e *ending) {
		e.tenant.Owner, e.tenant.Epoch = pb.East, 3
		left := &pb.Tenant{Name: "shop", Home: pb.East, Owner: pb.East, Epoch: 3}
		e.logs[pb.West] = append(e.logs[pb.West], &pb.LogEntry{Offset: 9, Kind: "move", Tenants: []*pb.Tenant{left}})
	})
}

func TestTrueOutcomesOfOperations(t *testing.T) {
	for name, change := range map[string]func(*story){
		"done, and moved":           func(s *story) { s.endsMove("done"); s.moves() },
		"failed, and not moved":     func(s *story) { s.endsMove("failed"); s.writesInWest() },
		"unanswered, and moved":     func(s *story) { s.ordersMove(nil); s.writesInWest(); s.moves() },
		"moved by an unseen person": (*story).moves,
		"failed, and moved once both regions had lost that": func(s *story) {
			s.endsMove("failed")
			s.fault(LostDisks, "east")
			s.fault(LostDisks, "west")
			s.moves()
		},
	} {
		if err := judge(t, change).Err(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFalseOutcomesOfOperations(t *testing.T) {
	for name, change := range map[string]func(*story){
		"done, and not moved":       func(s *story) { s.endsMove("done"); s.writesInWest() },
		"failed, and moved":         func(s *story) { s.endsMove("failed"); s.moves() },
		"failed, and moved later":   func(s *story) { s.endsMove("failed"); s.writesInWest(); s.moves() },
		"refused, and moved":        func(s *story) { s.ordersMove(refused(pb.Code_CODE_CONFLICT)); s.moves() },
		"failed, and running again": func(s *story) { s.endsMove("failed"); s.showsOperation("running") },
		"unknown, on sound disks":   func(s *story) { s.endsMove("unknown"); s.moves() },
		"failed, and moved from old disks": func(s *story) {
			s.endsMove("failed")
			s.fault(LostDisks, "west")
			s.moves()
		},
		"cut short, and moved": func(s *story) {
			answer := operationIn("failed")
			answer.GetOperation().Detail = "west was taken over; see where their homes are"
			s.ordersMove(answer)
			s.moves()
		},
		"done, and the home is elsewhere": func(s *story) {
			s.endsMove("done")
			s.inBoth(func(e *ending) { e.tenant.Home = pb.West })
		},
		"done, and still in transit": func(s *story) {
			s.endsMove("done")
			s.commit(pb.East, "k5", put("c", "5"), refused(pb.Code_CODE_OWNER_UNREACHABLE))
			s.moves()
		},
		"a failover is done, and the deposed region writes": func(s *story) {
			s.call(pb.East, &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: pb.West}}}, operationIn("done"))
			s.writesInWest()
		},
	} {
		if report := judge(t, change); report.Broken[ruleOutcome] == 0 {
			t.Errorf("%s: want a violation of %q, got: %v", name, ruleOutcome, report.Err())
		}
	}
}
