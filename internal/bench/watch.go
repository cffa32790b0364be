package bench

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	statusGap     = 200 * time.Millisecond
	statusTimeout = time.Second
)

// watch follows a region's status, for the report and the operator's orders. Buyers never look at it.
//
// Each question is put to every node. Part 0 times the faults by the answers, so it asks often. The others together
// ask no more than three such parts would, or a run with many parts would measure its own questions.
func (r *run) watch(ctx context.Context, region pb.Region) {
	request := statusRequest()
	first := min(r.now()+r.watchGap()*time.Duration(r.Part)/time.Duration(r.Parts), r.Workload.Length())
	for due := first; r.sleepUntil(ctx, due); due = r.nextWatch(due) {
		status := r.ask(ctx, region, statusTimeout, request).Response.GetStatus()
		if ctx.Err() != nil {
			return
		}
		r.statuses[region].Store(status)
		if r.Part == 0 {
			r.keep(region, status)
			r.seeAlarms(region, status)
		}
	}
}

// nextWatch does not sleep far past the last phase, since the audit waits for a status.
func (r *run) nextWatch(due time.Duration) time.Duration {
	next := max(due+r.watchGap(), r.now())
	if end := r.Workload.Length(); r.now() < end {
		return min(next, end+statusGap)
	}
	return next
}

// watchGap is the time between this part's questions for a region's status.
func (r *run) watchGap() time.Duration {
	switch {
	case r.Part == 0:
		return statusGap
	case r.now() >= r.Workload.Length():
		return statusGap * time.Duration(max(r.Parts/32, 1))
	}
	return statusGap * time.Duration(max(r.Parts/4, 1))
}

// up reports whether a region was serving, and not deposed, when it was last asked.
func (r *run) up(region pb.Region) bool {
	own, other := r.statuses[region].Load(), r.statuses[region.Other()].Load()
	return own.GetState() == "serving" && own.Deposed != region && other.GetDeposed() != region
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
