package bench

import (
	"context"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	statusGap     = 200 * time.Millisecond
	statusTimeout = time.Second
	// downAfter is how long a region must fail to serve before its buyers leave. Losing one machine
	// must not send them away.
	downAfter = 2500 * time.Millisecond
)

// regionWatch is what the generator knows of a region.
type regionWatch struct {
	status atomic.Pointer[pb.StatusResponse] // nil while it does not answer
	// down sends its buyers to the other region.
	down atomic.Bool
	// stopped says that this generator killed or paused it, and has not undone that.
	stopped atomic.Bool
	// parted says that it cannot forward writes to the other region.
	parted atomic.Bool
	// behind says that it lags by longer than a read with a token waits.
	behind atomic.Bool
}

// avoidDown returns the region that a buyer of the given one goes to.
func (r *run) avoidDown(region pb.Region) pb.Region {
	if r.regions[region].down.Load() && !r.regions[region.Other()].down.Load() {
		return region.Other()
	}
	return region
}

// watch follows a region's status.
func (r *run) watch(ctx context.Context, region pb.Region) {
	w := &r.regions[region]
	request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	served := r.now()
	for due := r.now(); r.sleepUntil(ctx, due); due = max(due+statusGap, r.now()) {
		status := r.ask(ctx, region, statusTimeout, request).Response.GetStatus()
		if ctx.Err() != nil {
			return
		}
		w.status.Store(status)
		other := r.regions[region.Other()].status.Load()
		switch {
		case w.stopped.Load() || status.GetDeposed() == region || other.GetDeposed() == region:
			w.down.Store(true)
		case status.GetState() == "serving":
			served = r.now()
			w.down.Store(false)
		case r.now()-served > downAfter:
			w.down.Store(true)
		}
		if status != nil {
			w.parted.Store(!status.Link.GetUp() && !alone(status))
			w.behind.Store(!status.Link.GetUp() || status.Link.GetLagSeconds() > 1)
		}
		if r.Part == 0 {
			r.keep(region, status)
		}
	}
}

// alone reports whether a region has taken over, and finished doing so.
func alone(s *pb.StatusResponse) bool {
	return s.GetState() == "serving" && s.Deposed == s.Region.Other() && s.ShardsSilent == 0 && s.TenantsOwned == s.Tenants
}

func (r *run) keep(region pb.Region, s *pb.StatusResponse) {
	kept := results.Status{
		Region: region.Name(), State: s.GetState(), Deposed: s.GetDeposed().Name(), Alone: alone(s),
		LinkUp: s.GetLink().GetUp(), LagUnknown: s.GetLink().GetLagUnknown(), Backlog: s.GetLink().GetBacklogEvents(),
	}
	if !kept.LagUnknown {
		kept.LagSeconds = s.GetLink().GetLagSeconds()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	kept.At = r.now().Round(time.Millisecond).Seconds()
	r.raw.Statuses = append(r.raw.Statuses, kept)
}
