package bench

import (
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// sending is one buyer's attempt to have a write applied.
type sending struct {
	operation
	write *write
	// timed is false for a repeat, and once the buyer has given up.
	timed   bool
	inDoubt bool // an attempt may have been applied
	sentFar bool
}

func (s *sending) dispatch() {
	s.sentFar = s.far()
	s.send(s.write.request, s.answered)
}

func (s *sending) answered(result client.Result) {
	defer s.run.unanswered.Add(-1)
	w, refusal := s.write, result.Err
	if refusal == nil {
		s.acknowledged(result)
		return
	}
	series := results.Write
	if s.far() {
		series = results.FarWrite
	}
	// The key is judged before the condition, so no earlier attempt was applied either.
	if refusal.Code == pb.Code_CODE_PRECONDITION_FAILED && w.If != nil {
		if s.timed {
			s.record(series, conditionFailed, "")
		}
		s.end(func() { w.conditionFailed = true })
		return
	}
	s.inDoubt = s.inDoubt || refusal.OutcomeUnknown
	mayPass := refusal.Code.Passing() || refusal.Code == pb.Code_CODE_DISK_FULL
	if s.timed {
		s.refuse(series, refusal)
	} else if !mayPass {
		s.run.wrong(s.tenant, "a repeat of write %d was refused: %v", w.Serial, refusal)
	}
	s.timed = false
	if s.inDoubt && mayPass {
		s.settleLater()
	} else {
		s.end(func() {})
	}
}

// settleLater repeats a write that the buyer gave up on, until an answer says where it stands.
func (s *sending) settleLater() {
	r := s.run
	if r.now() > r.Workload.Length()+r.Patience {
		return
	}
	r.unanswered.Add(1)
	time.AfterFunc(min(max((r.now()-s.intended)/4, 100*time.Millisecond), 5*time.Second), func() {
		defer r.unanswered.Add(-1)
		s.region = s.tenant.owner()
		s.send(s.write.request, s.answered)
	})
}

func (s *sending) acknowledged(result client.Result) {
	t, w, ack := s.tenant, s.write, result.Response.GetCommit()
	written := token{text: ack.GetToken(), at: oracle.Position{Epoch: ack.GetEpoch(), Seq: ack.GetSeq()}, key: w.Keys[0]}
	t.learnEpoch(written.at.Epoch)
	switch {
	case !s.timed:
	case s.wentFar(result, ownerOf(written.at.Epoch)):
		s.record(results.FarWrite, served, "")
	default:
		s.record(results.Write, served, "")
		s.run.offerToProbe(t, written)
	}
	s.end(func() {
		w.acknowledged = true
		t.order.Acknowledged(&w.Write, written.at)
		if written.at.Compare(t.latest.at) > 0 {
			t.latest = written
		}
	})
}

// wentFar reports whether the write had to reach, or wait for, a region other than its buyer's. A
// buyer in the owner's region who is sent around a dead machine has made an ordinary write, however
// slow. So has one whose own region is down, if the client went straight to the new owner.
func (s *sending) wentFar(result client.Result, owner pb.Region) bool {
	if result.Attempts > 1 {
		return s.sentFar || s.region != owner
	}
	return s.region != owner && s.answeredIn(result) != owner
}

// end notes the sending's outcome under the tenant's lock, and ends the write or repeats it.
func (s *sending) end(note func()) {
	t, w := s.tenant, s.write
	t.mu.Lock()
	note()
	w.sendings--
	again := w.sendings > 0 && !w.repeatAtOnce
	if w.sendings == 0 {
		if w.conditionFailed && !w.acknowledged {
			t.order.ConditionFailed(&w.Write)
		}
		t.order.End(&w.Write)
	}
	t.mu.Unlock()
	if again {
		w.repeat(s.operation)
	}
}
