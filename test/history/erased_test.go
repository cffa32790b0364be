package history

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func erasedEntry() *pb.LogEntry {
	return &pb.LogEntry{Offset: 4, Kind: "write", Tenant: "gone", Epoch: 1, Seq: 1, Stranded: true, Erased: true}
}

// erasesAnItem has the takeover strand a write of another tenant too, which is then deleted.
func (s *story) erasesAnItem() {
	order := &pb.DeleteTenantRequest{Tenant: "gone"}
	s.call(pb.West, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: order}}, unknown())
	s.inBoth(func(e *ending) {
		e.logs[pb.East] = append(e.logs[pb.East], erasedEntry())
		e.takeover.StrandedWrites++
	})
}

func TestADeletionExcusesOnlyWhatWentWithIt(t *testing.T) {
	if err := judge(t, (*story).erasesAnItem).Err(); err != nil {
		t.Fatal(err)
	}
	for name, miscount := range map[string]func(*ending){
		"a write is missing":    func(e *ending) { e.takeover.StrandedWrites++ },
		"a write is uncounted":  func(e *ending) { e.takeover.StrandedWrites-- },
		"a creation is missing": func(e *ending) { e.takeover.UndoneCreations++ },
	} {
		report := judge(t, func(s *story) {
			s.erasesAnItem()
			s.inBoth(miscount)
		})
		if report.Broken[ruleLedger] == 0 {
			t.Errorf("%s, and the report is: %v", name, report.Err())
		}
	}
}

func TestAnEntryThatWasErasedStaysErased(t *testing.T) {
	report := judge(t, func(s *story) {
		early := entry(2, 1, 2, nil)
		early.Ops, early.Erased = nil, true
		page := &pb.ReadLogResponse{Items: []*pb.LogEntry{early}}
		s.call(pb.East, &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: pb.East}}},
			&pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}})
	})
	if report.Broken[ruleLogStable] == 0 {
		t.Errorf("the report is: %v", report.Err())
	}
}
