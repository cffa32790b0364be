package admission

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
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
	// A credential could name a thousand tenants, and have all that for each. So its writes that may read riskyBytes or more
	// have the same bound together, and they all rest for half as long as a tenant does. Its other writes are never held.
	riskyBytes = 64 << 10
)

// probation is the state of a tenant or a credential that has lately made a costly write.
type probation struct{ restsUntil, ends machine.Instant }

// Settle is told how many bytes a write made its shard read and write. It comes before End.
func (p Pass) Settle(bytes int) {
	unpaid := bytes - int(p.cost)*bytesPaidFor
	if unpaid < leastUnpaidBytes {
		return
	}
	rest := time.Duration(unpaid) * restPerByte
	p.writes.rest(p.tenant.account, rest)
	p.writes.rest(p.tenant.credential, rest/2)
}

func (w *writes) rest(account quota.Account, rest time.Duration) {
	state, now := w.probations[account], w.control.m.Now()
	if state == nil {
		state = &probation{}
		w.probations[account] = state
		w.reviewProbation(account, probationTime)
	}
	state.restsUntil, state.ends = max(state.restsUntil, now).Add(rest), now.Add(probationTime)
}

func (w *writes) reviewProbation(account quota.Account, after time.Duration) {
	w.control.m.After(after, func() {
		if left := w.probations[account].ends.Sub(w.control.m.Now()); left > 0 {
			w.reviewProbation(account, left)
		} else {
			delete(w.probations, account)
		}
	})
}

// risk counts a pass's write as under way, or with a sign of -1 as ended.
func (p Pass) risk(sign int) {
	if p.tenant.mayRead += sign * p.mayRead; p.mayRead < riskyBytes {
		return
	}
	if p.writes.mayReadBy[p.tenant.credential] += sign * p.mayRead; p.writes.mayReadBy[p.tenant.credential] == 0 {
		delete(p.writes.mayReadBy, p.tenant.credential)
	}
}

// held reports whether a tenant's next write must wait for costly ones, or for the other region. The end of one of its writes, or the next
// sweep, looks at it again.
func (w *writes) held(t *tenant, next waiter) bool {
	if t.mayRead > 0 && t.mayRead+next.MayRead() > mostMayRead || w.control.heldForLag(t, next) {
		return true
	}
	if next.MayRead() >= riskyBytes {
		state := w.probations[t.credential]
		if w.mayReadBy[t.credential]+next.MayRead() > mostMayRead || state != nil && w.control.m.Now() < state.restsUntil {
			return true
		}
	}
	if len(w.probations) == 0 {
		return false
	}
	state := w.probations[t.account]
	if state == nil {
		return false
	}
	flying := t.allowed + t.excess
	return w.control.m.Now() < state.restsUntil || flying > 0 && flying+next.cost > probationAllowance
}
