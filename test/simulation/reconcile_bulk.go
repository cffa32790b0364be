package simulation

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// reconcileInBulk demands of a cluster at rest that a bulk replay does and reports just what the summary said.
func (r *run) reconcileInBulk() {
	region := pick(r.world.Rand, regions[:]...)
	foreseen := r.summarize(region)
	replay := &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: &pb.ReplayStrandedRequest{}}}
	var id string
	r.await("a bulk replay", func() error {
		call := r.clients.record(r.clients.ask(region, replay))
		id = call.Response.GetOperation().GetId()
		return refusal(call)
	})
	r.await("the end of the bulk replay", r.clients.allEnded)
	r.awaitRest("the bulk replay")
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
