package history

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East's whole line ends in the ledger. West wrote under epoch 2 at 2 s, and East repeats its first answer at 10 s.
func TestARepeatOnALineThatWasUndoneFromItsStart(t *testing.T) {
	for name, test := range map[string]struct {
		// epoch and at are those of East's next write.
		epoch   uint64
		at      time.Duration
		inForce bool
	}{
		"it had gone on above the other's epoch": {3, 5 * time.Second, true},
		"it did so only afterwards":              {3, 11 * time.Second, false},
		"it had gone on below":                   {1, time.Second, false},
	} {
		first := &write{slot: slot{epoch: 1, seq: 1}}
		next := &write{slot: slot{epoch: test.epoch, seq: 2}, acks: []*Call{{End: test.at}}}
		first.line = &line{writes: []*write{first, next}}
		if got := first.continuedAbove(2, 10*time.Second); got != test.inForce {
			t.Errorf("%s: in force is %v", name, got)
		}
	}
}

// writesBelowLostDate is writesBelowLostEpoch, for an epoch that the date of an order gave.
func (s *story) writesBelowLostDate() {
	date := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	order := &pb.FailoverRequest{From: pb.West, ConfirmDown: true, UnixMs: date}
	s.call(pb.East, &pb.Request{Body: &pb.Request_Failover{Failover: order}}, nil)
	s.listsLoss(&pb.LossWindow{Log: "east.0"})
	s.losesWrite("c", epochOfDate(date)+3, 4)
	s.now += time.Hour
	s.commit(pb.West, "k6", put("d", "6"), acknowledged(2, 5))
	s.survives(put("d", "6"))
}
