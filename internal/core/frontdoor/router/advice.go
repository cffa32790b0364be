package router

import (
	"slices"
	"sync/atomic"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	advicePeriod = 100 * time.Millisecond
	// recheckPeriod is how often a node that has caught up asks whether the rest of its region has.
	recheckPeriod = 500 * time.Millisecond
)

// advice is whether clients and load balancers should avoid this region.
type advice struct {
	avoid atomic.Bool
	// regionBehind is set when this node is catching up, and stays set until no shard of the region is.
	// Any node may be sent any tenant's reads, so the first to finish must not call the clients back.
	regionBehind, rechecking bool
}

// Avoided reports whether clients would do better in the other region. Safe from any goroutine.
func (r *Router) Avoided() bool { return r.advice.avoid.Load() }

// reviewAdvice sends clients away from a region that is catching up only if the other can take them.
// Otherwise two regions that restarted together, or a cut during a catch-up, would leave them nowhere to go.
func (r *Router) reviewAdvice() {
	a := &r.advice
	if r.Mirror.CatchingUp() || r.Lease.Standing().Deposed == r.region {
		a.regionBehind = true
	} else if a.regionBehind && !a.rechecking {
		a.rechecking = true
		r.survey(func(s *survey) {
			a.regionBehind = slices.ContainsFunc(s.shards, (*pb.ShardStatus).GetCatchingUp)
			r.m.After(recheckPeriod, func() { a.rechecking = false })
		})
	}
	a.avoid.Store(a.regionBehind && r.Mirror.RemoteIsCurrent() || r.showsNothing() || r.withholdsAsDeposed())
}

// showsNothing reports whether this node has replicas and none may be read, as when its region has
// restarted during a cut.
func (r *Router) showsNothing() (nothing bool) {
	for s := range r.Copies {
		if s.Account().Readable() {
			return false
		}
		nothing = nothing || !s.MovedAway()
	}
	return nothing
}

// withholdsAsDeposed reports whether a replica on this node refuses reads that the other region, having
// taken over, can answer. Clients do better there even if this node cannot reach it.
func (r *Router) withholdsAsDeposed() bool {
	deposed := r.Lease.Standing().Deposed == r.region
	for s := range r.Copies {
		if a := s.Account(); (deposed || a.CatchingUp()) && (!a.Readable() || a.Regaining()) && !s.MovedAway() {
			return true
		}
	}
	return false
}
