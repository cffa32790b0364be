package simulation

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// reconcileInBulk demands of a cluster at rest that a bulk replay leaves open just what the summary called conflicting.
func (r *run) reconcileInBulk() {
	region := pick(r.world.Rand, regions[:]...)
	foreseen := r.summarize(region, (*pb.StrandedSummary).GetConflicting)
	replay := &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: &pb.ReplayStrandedRequest{}}}
	r.await("a bulk replay", func() error { return refusal(r.clients.record(r.clients.ask(region, replay))) })
	r.await("the end of the bulk replay", r.clients.allEnded)
	r.awaitRest("the bulk replay")
	if left := r.summarize(region.Other(), (*pb.StrandedSummary).GetOpen); left != foreseen && len(r.errs) == 0 {
		r.failf("the summary called %s conflicting, and a bulk replay left %s open", foreseen, left)
	}
}

// summarize gives one of each tenant's counts, unless that is zero.
func (r *run) summarize(region pb.Region, count func(*pb.StrandedSummary) uint64) string {
	counts := map[string]uint64{}
	ask := &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{Limit: 1000}}}
	for more := true; more && len(r.errs) == 0; {
		r.await("a summary", func() error {
			call := r.clients.ask(region, ask.CloneVT())
			page := call.Response.GetSummarizeStranded()
			if page == nil {
				return refusal(call)
			}
			for _, tenant := range page.Items {
				if count(tenant) > 0 {
					counts[tenant.Tenant] = count(tenant)
				}
			}
			ask.GetSummarizeStranded().Cursor, more = page.Next, page.Next != ""
			return nil
		})
	}
	return fmt.Sprint(counts)
}
