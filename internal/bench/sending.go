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
	timed      bool
	inDoubt    bool // an attempt may have been applied
	sentRemote bool
	// quietAt is when no attempt that is in doubt can still be on its way, and repeatedAt when the write was last
	// repeated.
	quietAt, repeatedAt time.Duration
}

func (s *sending) dispatch() {
	s.sentRemote = s.remote()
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
	if s.remote() {
		series = results.RemoteWrite
	}
	if refusal.OutcomeUnknown {
		s.inDoubt, s.quietAt = true, s.run.now()+answerTimeout
	}
	if refusal.Code == pb.Code_CODE_PRECONDITION_FAILED && w.If != nil {
		s.failCondition(series)
		return
	}
	mayPass := refusal.Code.Passing() || refusal.Code == pb.Code_CODE_DISK_FULL
	if s.timed {
		s.refuse(series, refusal)
	} else if !mayPass {
		s.run.wrong(s.tenant, "a repeat of write %d was refused: %v", w.Serial, refusal)
	}
	s.timed = false
	if s.inDoubt && mayPass {
		s.settleAfter(min(max((s.run.now()-s.intended)/4, 100*time.Millisecond), 5*time.Second))
	} else {
		s.end(func() {})
	}
}

// failCondition handles a condition that was found false. The key is judged first, so no earlier attempt had been
// applied.
//
// One may be yet, though. An ETag never comes back, but absence does: the first attempt waits at a busy node, the
// record is inserted, the retry fails, the record is deleted, and the first attempt is applied.
func (s *sending) failCondition(series results.Series) {
	if s.timed {
		s.record(series, conditionFailed, "")
	}
	s.timed = false
	if s.write.If.Version == oracle.Absent && s.repeatedAt < s.quietAt {
		// The refusal is judged as of now, whatever becomes of the write: a repeat that succeeds must not excuse it.
		s.tenant.mu.Lock()
		s.tenant.order.ConditionFailed(&s.write.Write)
		s.tenant.mu.Unlock()
		s.settleAfter(s.quietAt - s.run.now())
		return
	}
	s.end(func() { s.write.conditionFailed = true })
}

// settleAfter repeats a write that the buyer gave up on, until an answer says where it stands.
func (s *sending) settleAfter(pause time.Duration) {
	r := s.run
	if r.now() > r.Workload.Length()+r.Timeout {
		return
	}
	r.unanswered.Add(1)
	time.AfterFunc(pause, func() {
		defer r.unanswered.Add(-1)
		s.region, s.repeatedAt = s.tenant.owner(), r.now()
		s.send(s.write.request, s.answered)
	})
}

func (s *sending) acknowledged(result client.Result) {
	t, w, ack := s.tenant, s.write, result.Response.GetCommit()
	written := token{text: ack.GetToken(), at: oracle.Position{Epoch: ack.GetEpoch(), Seq: ack.GetSeq()}, key: w.Keys[0]}
	t.learnEpoch(written.at.Epoch)
	switch {
	case !s.timed:
	case s.wentRemote(result, ownerOf(written.at.Epoch)):
		s.record(results.RemoteWrite, served, "")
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

// wentRemote reports whether the write had to reach, or wait for, a region other than its buyer's. A
// buyer in the owner's region who is sent around a dead machine has made an ordinary write, however
// slow. So has one whose own region is down, if the client went straight to the new owner.
func (s *sending) wentRemote(result client.Result, owner pb.Region) bool {
	if result.Attempts > 1 {
		return s.sentRemote || s.region != owner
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
