package history

import (
	"fmt"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestOnlyOneCommitMayTakeThePlaceOfAWrite(t *testing.T) {
	for commits, broken := range map[uint64]bool{1: false, 2: true} {
		report := judge(t, func(s *story) {
			for i := range commits {
				op := put(fmt.Sprint("merged-", i), fmt.Sprint(10+i))
				s.commit(pb.West, op.Key, op, acknowledged(2, 5+i)).Request.GetCommit().Resolves = []string{"item"}
				s.survives(op)
			}
			s.ledgerSays(pb.StrandedState_STRANDED_STATE_SUPERSEDED)
		})
		if strings.Contains(fmt.Sprint(report.Err()), "two commits are in force") != broken {
			t.Errorf("with %d, the report is: %v", commits, report.Err())
		}
	}
}
