package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// traits is what may safely be done with a call. It begins as its request's pb.Traits, which explains the fields.
type traits struct {
	writes, repeatable, appliedOnce, atOwner  bool
	roams, staysOnceSent, patient, diagnostic bool
	// prompt: a replica answers it at once, so its wait is a measure of the node. A get with a token is prompt in the
	// region that made the token's write, once its followers have had time to get that.
	prompt bool
	// ofRecords: any replica may answer it.
	ofRecords bool
}

func traitsOf(r *pb.Request) traits {
	of := r.Traits()
	return traits{
		writes:        of.Has(pb.Writing),
		repeatable:    !of.Has(pb.Unrepeatable),
		appliedOnce:   of.Has(pb.AppliedOnce),
		atOwner:       of.Has(pb.AtOwner),
		roams:         of.Has(pb.Roaming) && !r.Far, // The other region's other region is this one.
		staysOnceSent: of.Has(pb.StayingOnceSent),
		patient:       of.Has(pb.Patient),
		prompt:        r.GetGet() != nil && r.Token() == "" && !of.Has(pb.AtOwner),
		ofRecords:     r.ReadsRecords(),
		diagnostic:    of.Has(pb.Diagnostic),
	}
}

// roamsAtGateway differs from a request's own trait, since most callers of a gateway cannot choose the region. The list
// of logs is made from the routes.
func roamsAtGateway(r *pb.Request, t traits) bool {
	ownStatus := r.GetStatus() != nil && !r.GetStatus().EitherRegion
	return t.roams && !ownStatus || r.GetRoutes() != nil || r.GetListOperations() != nil
}

// knownOnlyIn returns the region that accepted the operation which a request asks for, or zero.
func knownOnlyIn(r *pb.Request) pb.Region {
	if r.GetGetOperation() == nil {
		return 0
	}
	return (&pb.Operation{Id: r.GetGetOperation().Id}).Region()
}

// keyProtects is how long a write that may have been applied is retried, whatever its deadline. An idempotency key may
// expire after an hour, and a retry would then make the write again.
const keyProtects = 55 * time.Minute

// keyMayHaveExpired asks the calendar too, since the monotonic clock stands still while a machine sleeps.
func (k *call) keyMayHaveExpired() bool {
	return max(time.Since(k.started), time.Since(k.started.Round(0))) >= keyProtects
}

// refused ends an attempt that failed, and either makes another or ends the call.
func (k *call) refused(refusal *pb.Error) {
	if k.doubt != nil {
		k.secondOpinionRefused(refusal)
		return
	}
	k.unknown = k.unknown || k.traits.writes && refusal.OutcomeUnknown
	if last := k.started.Add(keyProtects); k.unknown && k.expiry.After(last) {
		k.expiry = last
	}
	if k.appealed != nil && refusal.Code == pb.Code_CODE_UNAVAILABLE && k.region.condition() == unfit {
		refusal = k.appealed // Without its lease, the local region says no more than this of a token that it lacks.
	}
	if refusal.Code == k.earlier.GetCode() && (refusal.Detail == pb.OutOfTime || time.Now().After(k.expiry)) {
		refusal = k.earlier // which names the cause
	}
	if k.mayAppeal(refusal) {
		k.appealed = refusal
		k.region, k.traits.roams, k.detoured = k.elsewhere(), false, false
		time.AfterFunc(0, k.dispatch)
		return
	}
	if k.once || !refusal.Code.Passing() || k.unknown && !k.traits.repeatable || k.over() || k.cluster.config.Gateway && k.futile(refusal) {
		k.fail(refusal)
		return
	}
	now := time.Now()
	if k.earlier != nil && now.After(k.expiry) {
		refusal = k.earlier // a node may hold an attempt for a second before it says the same again
	}
	k.earlier = refusal
	if k.mustWait(refusal.Code) {
		k.leaveWord(false)
		k.cluster.waiting.park(k)
		return
	}
	pause, again := k.plan(refusal.Code, now)
	// An attempt that the deadline cuts short would only replace a refusal that says why with one that does not.
	if !again || now.Add(pause+lastChance).After(k.expiry) {
		k.fail(refusal)
		return
	}
	k.dispatchAfter(pause)
}

// mayAppeal reports whether the other region has refused the call's token, and the local one can be asked instead. A credential
// that is made during a cut is known in one region only, so the other's refusal does not show that the token is bad.
func (k *call) mayAppeal(refusal *pb.Error) bool {
	if refusal.Code != pb.Code_CODE_UNAUTHENTICATED || k.once || k.region.name == k.cluster.config.Local {
		return false
	}
	local := k.elsewhere()
	return local != nil && local.choose(k, isolated) != nil
}

// mustWait reports whether a fence or a cut has stopped the call, and the other region is no way
// around it: the call may not go there, that region is unfit, or it has just refused in the same way.
func (k *call) mustWait(code pb.Code) bool {
	if !k.traits.patient || code != pb.Code_CODE_FENCED && code != pb.Code_CODE_OWNER_UNREACHABLE {
		return false
	}
	k.region.invalidateRoutes()
	other := k.elsewhere()
	k.detoured = !k.detoured && other != nil && !other.fails(k)
	return !k.detoured
}

const (
	shortestPause   = 4 * time.Millisecond
	longestPause    = time.Second
	overloadedPause = 200 * time.Millisecond
	lastChance      = 20 * time.Millisecond
	// attemptsPerRegion are made in a region that is merely unavailable before the other is tried.
	attemptsPerRegion = 3
)

// plan chooses the region of the next attempt and the pause before it.
//
// The pause is a fifth of the call's age. A short fault therefore costs little more than its own
// length, while the calls that pile up in a long one ask ever less often.
func (k *call) plan(code pb.Code, now time.Time) (pause time.Duration, again bool) {
	pause = min(max(now.Sub(k.started)/5, shortestPause), longestPause)
	other := k.elsewhere()
	switch code {
	case pb.Code_CODE_OVERLOADED:
		if k.traits.ofRecords && k.attempts == 1 && k.anotherReplicaCopes() {
			return jitter(shortestPause), true
		}
		return jitter(max(pause, overloadedPause)), k.cluster.budget.spend(greatestDebt)
	case pb.Code_CODE_UNAVAILABLE:
		k.region.invalidateRoutes()
		if k.misses == 0 {
			pause = shortestPause // its age says only how long one node kept it, and there are others
		}
		k.misses++
		stalled := k.heldTicks >= ticksToStall
		if stalled {
			k.stalledIn = k.region
		}
		k.heldTicks = 0
		if (stalled || k.region.fails(k)) && k.hasBetterRegion() {
			pause = shortestPause
		} else if k.misses%attemptsPerRegion != 0 {
			other = nil
		}
	case pb.Code_CODE_FENCED, pb.Code_CODE_OWNER_UNREACHABLE:
		if !k.traits.patient && (other == nil || k.attempts > 1) {
			return 0, false
		}
	}
	if other != nil && (!other.fails(k) || k.region.fails(k) || !k.traits.patient) {
		k.region = other
	}
	return jitter(pause), true
}

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// unsent takes back a call that a node never sent. Even a call that is made only once may go on.
func (k *call) unsent(refusal *pb.Error) {
	if k.once && refusal.Code == pb.Code_CODE_UNAVAILABLE && time.Now().Before(k.expiry) {
		k.dispatchAfter(shortestPause)
		return
	}
	k.refused(refusal)
}

// retryBudget keeps retries of shed calls, and moves of reads, to a tenth of the calls that succeed, so that they cannot
// deepen an overload. It counts the debt, so that its zero value is a full budget.
type retryBudget struct{ debt atomic.Int64 }

const (
	creditPerAnswer = 1
	creditPerTick   = 5 // twenty retries a second, even if nothing succeeds
	costOfRetry     = 10
	greatestDebt    = 500 * costOfRetry
	// A read that may not leave an overdue replica only waits, so those stop sooner than the calls that would fail.
	debtForMoves = greatestDebt * 3 / 4
)

func (b *retryBudget) earn(credit int64) {
	if b.debt.Load() > 0 {
		b.debt.Add(-credit)
	}
}

// spend pays for one more attempt, unless the debt has reached a limit.
func (b *retryBudget) spend(limit int64) bool {
	if b.debt.Load() >= limit {
		return false
	}
	b.debt.Add(costOfRetry)
	return true
}
