package bench

import (
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// ifAbsentWrites remembers the if_absent writes that have been sent.
type ifAbsentWrites struct{ seen sync.Map }

// first reports whether a call is an if_absent write that has not been sent before.
func (w *ifAbsentWrites) first(call client.Call) bool {
	commit := call.Request.GetCommit()
	if len(commit.GetOps()) != 1 || !commit.Ops[0].IfAbsent {
		return false
	}
	_, repeat := w.seen.LoadOrStore(commit.GetIdempotencyKey(), true)
	return !repeat
}

// stragglers has the first attempt of each if_absent write overtaken by its retry, as an overloaded node would.
type stragglers struct {
	bench.Target
	writes ifAbsentWrites
}

func (s *stragglers) Send(call client.Call) {
	if s.writes.first(call) {
		first, done := client.Call{Request: call.Request, Prefer: call.Prefer, Once: true, Done: func(client.Result) {}}, call.Done
		call.Done = func(result client.Result) {
			if result.Err != nil {
				result.Err.OutcomeUnknown = true
				time.AfterFunc(200*time.Millisecond, func() { s.Target.Send(first) })
			}
			done(result)
		}
	}
	s.Target.Send(call)
}

func TestAnAttemptThatIsAppliedAfterItsRetryFailedIsNoGap(t *testing.T) {
	t.Parallel()
	config := connect(t, harness.Start(t, local.Options{}), `{"name": "stragglers", "tenants": 1, "records_per_tenant": 5, "phases": [
		{"seconds": 2, "writes_per_s": 400, "reads_per_s": 100, "write_mix": {"conditional_update": 2, "insert": 1, "delete": 1}}]}`)
	config.Target = &stragglers{Target: config.Target}
	passes(t, config)
}

// falseRefusals fails the condition of each if_absent write once, without asking, and leaves its outcome in doubt.
type falseRefusals struct {
	bench.Target
	writes ifAbsentWrites
}

func (f *falseRefusals) Send(call client.Call) {
	if f.writes.first(call) {
		call.Done(client.Result{Err: pb.Unknownf(pb.Code_CODE_PRECONDITION_FAILED, "planted")})
		return
	}
	f.Target.Send(call)
}

func TestARepeatThatSucceedsDoesNotExcuseAFalseRefusal(t *testing.T) {
	t.Parallel()
	config := connect(t, harness.Start(t, local.Options{}), `{"name": "false refusals", "tenants": 50, "records_per_tenant": 1, "phases": [
		{"seconds": 2, "writes_per_s": 200, "reads_per_s": 200, "write_mix": {"conditional_update": 1, "delete": 1}}]}`)
	config.Target = &falseRefusals{Target: config.Target}
	raw, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if evidence := strings.Join(raw.Verdict.Evidence, "\n"); !strings.Contains(evidence, "though no write had changed it") {
		t.Errorf("the refusals went unnoticed: %q", evidence)
	}
}
