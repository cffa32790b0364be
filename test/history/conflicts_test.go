package history

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// deletesAgain strands a delete of c and then a put of it, which is listed with no conflict. West deletes c too, under
// that key, and its answer is lost.
func (s *story) deletesAgain(key string) {
	s.strandsNext(put("c", ""))
	last := s.commit(pb.East, "k8", put("c", "8"), acknowledged(1, 5))
	last.Start, last.End = s.a3.End+3, s.a3.End+4
	s.commit(pb.West, key, put("c", ""), unknown())
	s.commit(pb.West, "k10", put("c", ""), refused(pb.Code_CODE_QUOTA_EXCEEDED))
	s.survives(put("c", ""))
	s.inBoth(func(e *ending) {
		e.logs[pb.East] = append(e.logs[pb.East], entry(5, 1, 5, put("c", "8")))
		e.logs[pb.East][4].Stranded, e.tokens["token-1.5"] = true, refused(pb.Code_CODE_STRANDED)
		e.ledger[1].Conflict, e.ledger[1].ConflictKey = pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN, "c"
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "last", Tenant: "shop", Epoch: 1, Seq: 5, Token: "token-1.5", IdempotencyKey: "k8", Term: 2,
			State: pb.StrandedState_STRANDED_STATE_OPEN, Ops: []*pb.StrandedOp{{Key: "c", Value: []byte("8")}},
		})
		e.takeover.StrandedWrites++
	})
}

// forcesOverLikeWrite is forcesOverLaterWrite, but the later write is another client's delete, as the stranded one is.
func (s *story) forcesOverLikeWrite() {
	s.forcesOverLaterWrite(0)
	for _, call := range s.Calls {
		if commit := call.Request.GetCommit(); commit.GetIdempotencyKey() == "k6" {
			commit.Ops[0].Value = nil
		}
	}
	s.inBoth(func(e *ending) { e.logs[pb.West][2].Ops[0].Value = nil })
}

func TestOnlyAWriteThatMayRemakeAnItemIsNoConflict(t *testing.T) {
	for name, c := range map[string]struct {
		excused bool
		change  func(*story)
	}{
		"the retry of an earlier delete": {true, func(s *story) { s.deletesAgain("k7") }},
		"another client's delete":        {false, func(s *story) { s.deletesAgain("k9") }},
		"the same under a replay":        {false, (*story).forcesOverLikeWrite},
		"a write after lost disks": {false, func(s *story) {
			s.fault(LostDisks, "east")
			s.goesBack()
			s.conflictIs(0)
		}},
		"a write under a replay after lost disks": {false, func(s *story) {
			s.forcesOverLaterWrite(0)
			s.fault(LostDisks, "west")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if report := judge(t, c.change); (report.Broken[ruleConflict] == 0) != c.excused {
				t.Errorf("that it is excused is %v: %v", !c.excused, report.Err())
			}
		})
	}
}
