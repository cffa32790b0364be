package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Together the probes time about a hundred writes a second.
const (
	lagProbes = 32
	probeGap  = 300 * time.Millisecond
)

type freshWrite struct {
	tenant       *tenant
	token        token
	acknowledged time.Duration
}

// offerToProbe has a write's lag timed, if a probe is waiting for one.
func (r *run) offerToProbe(t *tenant, written token) {
	select {
	case r.fresh <- freshWrite{t, written, r.now()}:
	default:
	}
}

// probeLag times one write after another, from its acknowledgement until a read with its token is
// answered in the other region. So it does not depend on the lag that the cluster reports.
func (r *run) probeLag(ctx context.Context) {
	phases, cancel := context.WithDeadline(ctx, r.zero.Add(r.Workload.Length()))
	defer cancel()
	for due := rand.N(probeGap); r.sleepUntil(phases, due); {
		select {
		case <-phases.Done():
		case w := <-r.fresh:
			visible := r.awaitVisible(ctx, w)
			now := r.now()
			// While a probe waits it takes no samples, which would hide most of a cut. The writes that
			// it would have timed came later in the log, so none was visible before this one.
			for due = w.acknowledged; visible && due < min(now, r.Workload.Length()); due += probeGap {
				r.recorder.add(w.tenant.rank, sample{series: results.Lag, intended: due, answered: now, outcome: timed})
			}
			due = max(due, w.acknowledged+probeGap)
		}
	}
}

// awaitVisible reports false if the write was stranded, or the run gave up.
func (r *run) awaitVisible(ctx context.Context, w freshWrite) bool {
	rd := &read{operation: operation{run: r, tenant: w.tenant}, key: w.token.key, after: w.token}
	for {
		result := r.ask(ctx, ownerOf(w.token.at.Epoch).Other(), answerTimeout, getRequest(w.tenant, rd.key, w.token.text))
		switch {
		case result.Err == nil || result.Err.Code == pb.Code_CODE_NOT_FOUND:
			rd.checkGet(result)
			return true
		case !result.Err.Code.Passing() || !clock.Sleep(ctx, 10*time.Millisecond):
			return false
		}
	}
}
