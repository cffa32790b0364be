package admission

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A write's cost is estimated from the request, but a commit of 24 deletes has 300 bytes and may make every
// replica read 24 MiB, and keep as much to undo it. Nobody can tell beforehand, so its tenant pays afterwards.
const (
	// A write's cost pays for storing its documents twice, as records and in the outbox, and for reading and keeping
	// as much that it replaces. A write that took leastUnpaidBytes more than that is costly.
	bytesPaidFor     = 4 * bytesPerCost
	leastUnpaidBytes = 512 << 10
	// Its tenant then rests for some ten times as long as the work held its shard.
	restPerByte = 4 * time.Nanosecond
	// For probationTime it has only probationAllowance under way, or one write. A rest alone would let it
	// send a whole window of them each time that it ended.
	probationTime      = 30 * time.Second
	probationAllowance = 24
	// The first costly writes come before any has been paid for. A window of them would hold their shard for
	// seconds, and take a gigabyte. So the writes under way from each of a tenant's two queues may be able to
	// read no more than this.
	mostMayRead = 2 * limits.OverwrittenBytes
)

// probation is the state of a tenant that has lately made a costly write.
type probation struct{ restsUntil, ends machine.Instant }

// Settle is told how many bytes a write made its shard read and write. It comes before End.
func (p Pass) Settle(bytes int) {
	unpaid := bytes - int(p.cost)*bytesPaidFor
	if unpaid < leastUnpaidBytes {
		return
	}
	w, name, now := p.writes, p.tenant.name, p.writes.control.m.Now()
	state := w.probations[name]
	if state == nil {
		state = &probation{}
		w.probations[name] = state
		w.reviewProbation(name, probationTime)
	}
	state.restsUntil, state.ends = max(state.restsUntil, now).Add(time.Duration(unpaid)*restPerByte), now.Add(probationTime)
}

func (w *writes) reviewProbation(name string, after time.Duration) {
	w.control.m.After(after, func() {
		if left := w.probations[name].ends.Sub(w.control.m.Now()); left > 0 {
			w.reviewProbation(name, left)
		} else {
			delete(w.probations, name)
		}
	})
}

// held reports whether a tenant's next write must wait for its costly ones. The end of a write, or the next
// sweep, looks at it again.
func (w *writes) held(t *tenant, next waiter) bool {
	if t.mayRead > 0 && t.mayRead+next.MayRead() > mostMayRead {
		return true
	}
	state := w.probations[t.name]
	if state == nil {
		return false
	}
	flying := t.allowed + t.excess
	return w.control.m.Now() < state.restsUntil || flying > 0 && flying+next.cost > probationAllowance
}
