package status

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Most callers of a survey want only the region's sums. For those it is brief: a node on which shards rest sums up the
// plain ones that it leads, and leaves out its followers that rest. If that leaves any doubt of who leads a shard, the
// survey is made again in full.

// A node with many shards reports on reportsAtOnce, and then leaves its loop for reportsGap. Soon would not do: a process
// with one thread looks at the network only when its loop sleeps.
const (
	reportsAtOnce = rota.Few
	reportsGap    = 500 * time.Microsecond
)

// reportShards adds these replicas to an answer, some in each turn of the loop.
func (r *Region) reportShards(a *routerpb.Answer, replicas []*shard.Shard, summary *routerpb.Summary, done func()) {
	standing := r.Lease.Standing()
	now := replicas[:min(len(replicas), reportsAtOnce)]
	for _, s := range now {
		if r.Router.Replica(s.ID) != s || !s.Status().Ready {
			continue
		}
		report := r.Mirror.Report(s)
		report.StrandedComplete = report.StrandedComplete && r.Fence.LeaseCovers(s, standing) // or else it may have missed a takeover
		if summary != nil && isPlain(report) {
			summarize(summary, report)
			continue
		}
		report.Writable = s.Status().Leading && s.ShardState().Writable() && !report.Stalled && r.Fence.Admits(s, standing)
		a.Shards = append(a.Shards, report)
	}
	if len(now) < len(replicas) {
		r.m.After(reportsGap, func() { r.reportShards(a, replicas[len(now):], summary, done) })
		return
	}
	if summary.GetSum() != nil {
		a.Summaries = []*routerpb.Summary{summary}
	}
	done()
}

// isPlain reports whether a leader has nothing to tell the status but what summarize keeps.
func isPlain(report *pb.ShardStatus) bool {
	troubled := report.Stalled || report.CatchingUp || report.CatchUpSeconds > 0 || report.Alarm != "" || report.TenantsInTransit > 0
	open := report.StrandedOpen + report.CreationsOpen + report.LossesOpen
	return report.Leader != "" && report.State == "serving" && report.StrandedComplete && !troubled && open == 0
}

func summarize(summary *routerpb.Summary, report *pb.ShardStatus) {
	summary.Shards = append(summary.Shards, report.Shard)
	summary.RaftTerms = append(summary.RaftTerms, report.RaftTerm)
	sum := summary.Sum
	if sum == nil {
		summary.Sum = report
		return
	}
	sum.Tenants += report.Tenants
	sum.TenantsOwned += report.TenantsOwned
	sum.TenantsAway += report.TenantsAway
	sum.BacklogEvents += report.BacklogEvents
	sum.LagSeconds = max(sum.LagSeconds, report.LagSeconds)
	sum.LogReachSeconds = logReach([]*pb.ShardStatus{sum, report})
	sum.LogsTrimmed = sum.LogsTrimmed || report.LogsTrimmed
}

// unfold gives each shard of the summaries a report. The first of each has the sums, and the others count nothing.
// It reports false if some shard has two leaders, or a later term than its leader's, or may have been left out.
func (s *survey) unfold() bool {
	s.listed = slices.Clone(s.shards)
	summed := make([]bool, len(s.shards))
	for _, summary := range s.summaries {
		report := summary.Sum
		blank := &pb.ShardStatus{Leader: report.GetLeader(), State: report.GetState(), StrandedComplete: true}
		for i, id := range summary.Shards {
			if int(id) >= len(summed) || i >= len(summary.RaftTerms) || summed[id] {
				return false
			}
			if other := s.shards[id]; other.GetLeader() != "" || other.GetRaftTerm() > summary.RaftTerms[i] {
				return false
			}
			s.shards[id], summed[id] = report, true
			report = blank
		}
	}
	return !s.abridged || !slices.Contains(s.shards, nil)
}
