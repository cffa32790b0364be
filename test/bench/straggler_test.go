package bench

import (
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// stragglers has the first attempt of each if_absent write overtaken by its retry, as an overloaded node would.
type stragglers struct {
	bench.Target
	seen sync.Map
}

func (s *stragglers) Send(call client.Call) {
	commit := call.Request.GetCommit()
	if len(commit.GetOps()) == 1 && commit.Ops[0].IfAbsent {
		if _, repeat := s.seen.LoadOrStore(commit.IdempotencyKey, true); !repeat {
			first, done := client.Call{Request: call.Request, Prefer: call.Prefer, Once: true, Done: func(client.Result) {}}, call.Done
			call.Done = func(result client.Result) {
				if result.Err != nil {
					result.Err.OutcomeUnknown = true
					time.AfterFunc(200*time.Millisecond, func() { s.Target.Send(first) })
				}
				done(result)
			}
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
