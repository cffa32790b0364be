package shard

import (
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What a write may read and make is bounded by its tenant's largest document, as that will be when it is applied.
// So a leader also counts the commits that it has proposed and not yet applied.

// unapplied is what one tenant's may do to its documents.
type unapplied struct {
	commits int
	// largestPut stays until the last of them has ended.
	largestPut, growth int
}

// noteProposed counts a commit until the function that it returns is called.
func (s *Shard) noteProposed(commit *pb.CommitRequest, done func(Result)) func(Result) {
	u, growth := s.unapplied[commit.Tenant], 0
	for _, op := range commit.Ops {
		if op.Edits() {
			growth += op.SizeVT()
		} else {
			u.largestPut = max(u.largestPut, len(op.Value))
		}
	}
	tenant := commit.Tenant
	s.unapplied[tenant] = unapplied{u.commits + 1, u.largestPut, u.growth + growth}
	return func(result Result) {
		if u := s.unapplied[tenant]; u.commits == 1 {
			delete(s.unapplied, tenant)
		} else {
			s.unapplied[tenant] = unapplied{u.commits - 1, u.largestPut, u.growth - growth}
		}
		done(result)
	}
}

// NeedOf returns the most that a commit could take if it were proposed now.
func (s *Shard) NeedOf(commit *pb.CommitRequest) (need replica.Need) {
	largest := limits.RecordBytes
	if _, t := s.tenants.Load().cached(commit.GetTenant()); t != nil {
		u := s.unapplied[commit.GetTenant()]
		largest = min(max(int(t.Largest), u.largestPut)+u.growth, largest)
	}
	for _, op := range commit.GetOps() {
		if op.Edits() {
			need.Made = min(need.Made+largest, limits.InspectedBytes)
		}
	}
	if commit.WorkedOut() { // The most that it may look into is as dear as the most that a commit may replace.
		largest *= limits.OverwrittenBytes / limits.InspectedBytes
	}
	need.Memory = min(len(commit.GetOps())*largest, limits.OverwrittenBytes)
	return need
}

// needOfCommand is for any but a commit. Only the ledger knows what a replay will read, which may be every record.
func (s *Shard) needOfCommand(c *shardpb.Command) replica.Need {
	if c.GetResolve() == nil && c.GetReplayClean() == nil {
		return replica.Need{}
	}
	return replica.Need{Memory: int(min(s.census.bytes, limits.OverwrittenBytes))}
}

// MayRead returns the most bytes of records that applying a write can read.
func (s *Shard) MayRead(request *pb.Request) (bytes int) {
	if request.GetResolve() != nil {
		return limits.OverwrittenBytes // only the ledger knows its operations
	}
	return s.NeedOf(request.GetCommit()).Memory
}
