package history

import (
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// From SafeLevel on, a creation and a change of quota are acknowledged only once no automatic failover can undo them.

// keysLast is how long an idempotency key is promised to last.
const keysLast = time.Hour

// findSafeSince returns the time from which every node worked at SafeLevel. Nodes learn of it at different moments, and
// one that has just started shows the first level.
func (c *checker) findSafeSince() time.Duration {
	var since time.Duration
	reached := forever
	for _, call := range c.calls {
		level := call.Response.GetStatus().GetVersions().GetFeatureLevel()
		if level >= SafeLevel {
			reached = min(reached, call.End)
		}
		if level == SafeLevel-1 {
			since = max(since, call.End+recoveryTime)
		}
	}
	if since == 0 && reached != forever {
		return 0
	}
	return max(since, reached) // Nobody may have asked for a status in the last of the time before.
}

// isFinal reports whether a creation or a change of quota was acknowledged, and no fault excuses its undoing.
func (c *checker) isFinal(call *Call) bool {
	return call.OK() && call.Start >= c.safeSince && !c.mayBeUndone(call)
}

// checkCreationIsSafe demands that a tenant which was acknowledged, or took a write, is the one that has the name.
func (t *tenant) checkCreationIsSafe() {
	for _, call := range t.calls {
		made, written := call.Response.GetCreateTenant().GetTenant(), call.Response.GetCommit()
		if made == nil && written == nil || !t.isFinal(call) || t.mayBeStrandedReplay() {
			continue
		}
		sameTenant := made != nil && made.Creation == t.info.GetCreation() && made.FirstEpoch == t.info.GetFirstEpoch()
		writtenToIt := written != nil && written.Epoch >= t.info.GetFirstEpoch()
		if t.info == nil || !sameTenant && !writtenToIt {
			t.violate(ruleSafe, "a tenant was undone after its creation or a write had been acknowledged", call)
			return
		}
	}
}

// mayBeStrandedReplay reports whether a creation and writes may have been replayed from the ledger, and stranded again.
// Replays wait for no other region.
func (t *tenant) mayBeStrandedReplay() bool {
	return len(t.creations) > 1 && len(t.ledger)+len(t.requests) > 0
}

// quotaChange is the attempts at one change of quota that may have been applied, by start.
type quotaChange struct {
	*pb.SetQuotaRequest
	attempts []*Call
	// final is the first acknowledgement that nothing may undo, or nil.
	final *Call
}

// precedes reports whether a change was over before another began. A repeat of it must change nothing.
func (q *quotaChange) precedes(later *quotaChange) bool {
	keyMayExpire := q.attempts[len(q.attempts)-1].End-q.attempts[0].Start >= keysLast
	return q.final != nil && q.final.End < later.attempts[0].Start && !keyMayExpire
}

func (t *tenant) quotaChanges() (changes []*quotaChange) {
	for _, call := range t.quotaCalls {
		if call.NotApplied() {
			continue
		}
		request := call.Request.GetSetQuota()
		i := slices.IndexFunc(changes, func(q *quotaChange) bool {
			return q.GetIdempotencyKey() == request.GetIdempotencyKey() && q.GetMaxBytes() == request.GetMaxBytes()
		})
		if i < 0 || request.GetIdempotencyKey() == "" {
			i = len(changes)
			changes = append(changes, &quotaChange{SetQuotaRequest: request})
		}
		q := changes[i]
		q.attempts = append(q.attempts, call)
		if q.final == nil && t.isFinal(call) {
			q.final = call
		}
	}
	return changes
}

// checkQuota demands that each acknowledged quota is in force at the end, or one that may have come after it.
func (t *tenant) checkQuota() {
	changes := t.quotaChanges()
	for _, q := range changes {
		if q.final == nil {
			continue
		}
		mayBeInForce := func(other *quotaChange) bool {
			own := t.info.GetOwnQuota()
			shown := own == (other.MaxBytes != nil) && (!own || t.info.GetMaxBytes() == other.GetMaxBytes())
			return shown && !other.precedes(q)
		}
		if !slices.ContainsFunc(changes, mayBeInForce) {
			t.violate(ruleSafe, "an acknowledged quota was undone", q.final, t.info)
		}
		sharesKey := func(other *quotaChange) bool {
			sameKey := other != q && q.GetIdempotencyKey() != "" && other.GetIdempotencyKey() == q.GetIdempotencyKey()
			return sameKey && other.final != nil && (q.final.End-other.attempts[0].Start).Abs() < keysLast &&
				(other.final.End-q.attempts[0].Start).Abs() < keysLast
		}
		if slices.ContainsFunc(changes, sharesKey) {
			t.violate(ruleOnce, "one idempotency key was acknowledged for two quotas", q.final)
		}
	}
}
