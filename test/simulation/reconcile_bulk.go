package simulation

import (
	"fmt"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// reconcileInBulk demands of a cluster at rest that a bulk replay does and reports just what the summary said.
func (r *run) reconcileInBulk() {
	region := pick(r.world.Rand, regions[:]...)
	foreseen := r.summarize(region)
	listed := r.openItems(region)
	replay := &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: &pb.ReplayStrandedRequest{}}}
	var id string
	r.await("a bulk replay", func() error {
		call := r.clients.record(r.clients.ask(region, replay))
		id = call.Response.GetOperation().GetId()
		return refusal(call)
	})
	r.await("the end of the bulk replay", r.clients.allEnded)
	r.awaitRest("the bulk replay")
	r.checkGuardsWereLeft(region, listed)
	left, _ := countsOf(r.summarize(region.Other()), (*pb.StrandedSummary).GetOpen)
	conflicts, conflicting := countsOf(foreseen, (*pb.StrandedSummary).GetConflicting)
	if left != conflicts && len(r.errs) == 0 {
		r.failf("the summary called %s conflicting, and a bulk replay left %s open", conflicts, left)
	}
	_, clean := countsOf(foreseen, (*pb.StrandedSummary).GetClean)
	for _, p := range r.running(region) {
		o := p.core.Operation(id)
		if o != nil && (o.Done != clean || o.Conflicting != conflicting) && len(r.errs) == 0 {
			r.failf("the summary called %d clean and %d conflicting, and a bulk replay ended as %v", clean, conflicting, o)
		}
	}
}

// checkGuardsWereLeft demands that a bulk replay has made no item that had the conflict `guard` before it.
func (r *run) checkGuardsWereLeft(region pb.Region, before []*pb.StrandedWrite) {
	list := &pb.ListStrandedRequest{State: pb.StrandedState_STRANDED_STATE_REPLAYED, Limit: 1000}
	call := r.clients.ask(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
	for _, made := range call.Response.GetListStranded().GetItems() {
		i := slices.IndexFunc(before, func(item *pb.StrandedWrite) bool { return item.Id == made.Id })
		if i >= 0 && before[i].Conflict == pb.StrandedConflict_STRANDED_CONFLICT_GUARD {
			r.failf("a bulk replay has made %v", before[i])
		}
	}
}

// countsOf gives one of each tenant's counts, unless that is zero, and their sum.
func countsOf(tenants []*pb.StrandedSummary, count func(*pb.StrandedSummary) uint64) (each string, sum uint64) {
	counts := map[string]uint64{}
	for _, tenant := range tenants {
		if count(tenant) > 0 {
			counts[tenant.Tenant] = count(tenant)
			sum += count(tenant)
		}
	}
	return fmt.Sprint(counts), sum
}

func (r *run) summarize(region pb.Region) (tenants []*pb.StrandedSummary) {
	ask := &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{Limit: 1000}}}
	for more := true; more && len(r.errs) == 0; {
		r.await("a summary", func() error {
			call := r.clients.ask(region, ask.CloneVT())
			page := call.Response.GetSummarizeStranded()
			if page == nil {
				return refusal(call)
			}
			tenants = append(tenants, page.Items...)
			ask.GetSummarizeStranded().Cursor, more = page.Next, page.Next != ""
			return nil
		})
	}
	return tenants
}
