package router

import (
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/status"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	advicePeriod = 100 * time.Millisecond
	// recheckPeriod is how often a node that has caught up asks whether the rest of its region has.
	recheckPeriod = 500 * time.Millisecond
)

// advice is whether clients and load balancers should avoid this region, or only this node.
type advice struct {
	m         machine.Machine
	region    pb.Region
	lease     lease.Holder
	mirror    *mirror.Mirror
	directory *directory.Service

	local  *localReplicas
	status *status.Region
	fence  *fence

	avoid, cutOff atomic.Bool
	// regionBehind is set when this node is catching up, and stays set until no shard of the region is.
	// Any node may be sent any tenant's reads, so the first to finish must not call the clients back.
	regionBehind, rechecking bool
}

// reviewAdvice sends clients away from a region that is catching up only if the other can take them.
// Otherwise two regions that restarted together, or a cut during a catch-up, would leave them nowhere to go.
func (a *advice) reviewAdvice() {
	if a.mirror.CatchingUp() || a.lease.Standing().Deposed == a.region {
		a.regionBehind = true
	} else if a.regionBehind && !a.rechecking {
		a.rechecking = true
		a.status.CatchingUp(func(behind bool) {
			a.regionBehind = behind
			a.m.After(recheckPeriod, func() { a.rechecking = false })
		})
	}
	a.avoid.Store(a.regionBehind && a.mirror.RemoteIsCurrent() || a.showsNothing() || a.withholdsAsDeposed())
	// The lease outlasts a change of leader, for which no client should leave.
	a.cutOff.Store(a.directory.HearsNoLeader() && a.fence.Unconfirmed())
}

// CutOff reports whether this node has lost touch with its region's directory. Safe from any goroutine.
func (r *Router) CutOff() bool { return r.advice.cutOff.Load() }

// showsNothing reports whether this node has replicas and none may be read, as when its region has
// restarted during a cut.
func (a *advice) showsNothing() (nothing bool) {
	for s := range a.local.all {
		if s.ShardState().Readable() {
			return false
		}
		nothing = nothing || !s.MovedAway()
	}
	return nothing
}

// withholdsAsDeposed reports whether a replica on this node refuses reads that the other region, having
// taken over, can answer. Clients do better there even if this node cannot reach it.
func (a *advice) withholdsAsDeposed() bool {
	deposed := a.lease.Standing().Deposed == a.region
	for s := range a.mirror.Unsettled {
		account := s.ShardState()
		withholds := (deposed || account.CatchingUp()) && (!account.Readable() || account.Regaining())
		if withholds && !s.MovedAway() && !s.Group.Spare() {
			return true
		}
	}
	return false
}
