package reads

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Whether a write is clean depends on the replays before it: they end its conflict `earlier`, use up its tenant's
// quota, or take the stock that it asks for. So a summary has no rules of its own. It rehearses the steps of a bulk
// replay (apply/ledger_bulk_replay.go), and counts what is still open afterwards.

// writesTriedPerPage ends a page after the tenant that reaches it.
const writesTriedPerPage = 20_000

// trialOrder is no operation's, since those are odd.
const trialOrder = 2

func (r *Reading) summarizeStranded(q *pb.SummarizeStrandedRequest, scope *pb.TenantScope) *pb.Response {
	_, end := r.Table(schema.Watches)
	if q.GetTenant() != "" {
		end = r.Named(schema.Watches, q.GetTenant()+"\x00")
	}
	list := &pb.SummarizeStrandedResponse{Complete: r.View.Leading && r.View.LedgerComplete() && !r.LacksItems(q.GetTenant())}
	response := &pb.Response{Body: &pb.Response_SummarizeStranded{SummarizeStranded: list}}
	r.atOneMoment(func() {
		if r.hasForeignItems(scope, q.GetTenant()) {
			response = pb.Errorf(pb.Code_CODE_FORBIDDEN, "some of these stranded writes may be of another tenant named %q; "+
				"list your own, or have an admin ask", q.GetTenant()).Response()
			return
		}
		room := apply.Page{Items: limits.Page(q.Limit), Bytes: writesTriedPerPage}
		for _, tenant := range r.tenantsWithOpenItems(r.Named(schema.Watches, max(q.GetTenant(), q.Cursor)), end, room.Items+1) {
			if room.Full() {
				list.Next = tenant
				return
			}
			summary := r.summarize(tenant)
			room.Take(int(summary.Open))
			list.Items = append(list.Items, summary)
		}
	})
	return response
}

// hasForeignItems reports whether a tenant's own token may not know of some open item under its name (rules/scope.go).
func (r *Reading) hasForeignItems(scope *pb.TenantScope, tenant string) bool {
	if scope == nil || r.WatchOf(tenant).Open == 0 {
		return false
	}
	found, foreign := r.LacksCreation(tenant), r.ForeignItems(scope, tenant, r)
	start, end := r.LedgerOf(tenant)
	r.Scan(start, end, func(_, value []byte) bool {
		item := &shardpb.Item{}
		r.Check(item.UnmarshalVTUnsafe(value))
		found = found || r.Err == nil && item.State == ledger.Open && foreign(item)
		return !found
	})
	return found
}

// tenantsWithOpenItems returns the first few in a span of the watches.
func (r *Reading) tenantsWithOpenItems(start, end []byte, most int) (tenants []string) {
	r.Scan(start, end, func(key, value []byte) bool {
		var watch shardpb.Watch
		r.Check(watch.UnmarshalVTUnsafe(value))
		if watch.Open > 0 {
			tenants = append(tenants, string(r.Rest(key)))
		}
		return len(tenants) < most
	})
	return tenants
}

// summarize tries a tenant's replays for as long as its memory lasts, and it can read what they need.
func (r *Reading) summarize(tenant string) *pb.StrandedSummary {
	summary := &pb.StrandedSummary{Tenant: tenant}
	c := r.rehearseAsOwner(tenant)
	if c == nil {
		return summary
	}
	summary.Open = c.OpenItems(tenant)
	replay := &shardpb.ReplayClean{Step: &pb.ReplayStep{Tenant: tenant, Order: trialOrder}, Items: apply.ItemsScannedPerStep}
	for more := true; more && c.Trial.Bytes < r.shard.TrialBytes; {
		made := c.Resolver.ReplayClean(c.Change, replay)
		left := c.OpenItems(tenant)
		if r.failed(c) {
			break
		}
		more = bytes.Compare(made.Next, replay.Step.From) > 0
		replay.Step.From = made.Next
		summary.Clean += made.Replayed
		summary.Superseded = summary.Open - left - summary.Clean
		summary.Conflicting = min(summary.Conflicting+made.Conflicting, left) // A replay may close an earlier item too.
	}
	summary.Unjudged = summary.Open - summary.Clean - summary.Superseded - summary.Conflicting
	return summary
}
