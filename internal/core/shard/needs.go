package shard

import (
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What a write may read and make is bounded by its tenant's largest document, as that will be when it is applied.
// So a leader also counts the commits and replays that it has proposed and not yet applied.

// unapplied is what one tenant's may do to its documents.
type unapplied struct {
	// Only the ledger knows what the replays among the commands will put.
	commands, replays int
	// largestPut stays until the last of them has ended.
	largestPut, growth int
}

// anyTenant is the name under which a bulk replay of the whole shard is counted.
const anyTenant = ""

// noteProposed counts a commit until the function that it returns is called.
func (s *Shard) noteProposed(commit *pb.CommitRequest, done func(Result)) func(Result) {
	var more unapplied
	for _, op := range commit.Ops {
		if op.Edits() {
			more.growth += op.SizeVT()
		} else {
			more.largestPut = max(more.largestPut, len(op.Value))
		}
	}
	return s.noteUnapplied(commit.Tenant, more, done)
}

// replayedTenant reports whether a command may replay stranded writes, and whose.
func replayedTenant(c *shardpb.Command) (tenant string, replays bool) {
	if step := c.GetReplayClean(); step != nil {
		return step.GetStep().GetTenant(), true
	}
	return TenantOfStranded(c.GetResolve().GetRequest().GetId())
}

func (s *Shard) noteUnapplied(tenant string, more unapplied, done func(Result)) func(Result) {
	u := s.unapplied[tenant]
	s.unapplied[tenant] = unapplied{
		u.commands + 1, u.replays + more.replays, max(u.largestPut, more.largestPut), u.growth + more.growth,
	}
	return func(result Result) {
		if u := s.unapplied[tenant]; u.commands == 1 {
			delete(s.unapplied, tenant)
		} else {
			s.unapplied[tenant] = unapplied{
				u.commands - 1, u.replays - more.replays, u.largestPut, u.growth - more.growth,
			}
		}
		done(result)
	}
}

// NeedOf returns the most that a commit could take if it were proposed now.
func (s *Shard) NeedOf(commit *pb.CommitRequest) (need replica.Need) {
	largest := limits.RecordBytes
	u := s.unapplied[commit.GetTenant()]
	// Any number of adds may read what a replay has put, but only one put can replace it.
	readsReplay := u.replays+s.unapplied[anyTenant].replays > 0 && commit.WorkedOut()
	_, t := s.Tenants.Load().Cached(commit.GetTenant())
	if t != nil && !readsReplay {
		largest = min(max(int(t.Largest), u.largestPut)+u.growth, largest)
	}
	for _, op := range commit.GetOps() {
		if op.Edits() {
			need.Made = min(need.Made+largest, limits.InspectedBytes)
		}
	}
	if t != nil { // In each index, an operation may remove a row and add one.
		need.Made += min(len(commit.GetOps())*int(t.Indexes)*2*(limits.IndexedBytes+limits.NameLength), limits.CommitIndexBytes)
	}
	if commit.WorkedOut() { // The most that it may look into is as dear as the most that a commit may replace.
		largest *= limits.OverwrittenBytes / limits.InspectedBytes
	}
	need.Memory = min(len(commit.GetOps())*largest, limits.OverwrittenBytes)
	return need
}

// needOfCommand is for any but a commit. Only the ledger knows what a replay will read, which may be every record.
func (s *Shard) needOfCommand(c *shardpb.Command) replica.Need {
	if step := c.GetUndoStep(); step != nil {
		made := int(s.UndoStepBytes(uint32(apply.RoomOf(step).Items)))
		return replica.Need{Memory: replica.DiskCopies * made, Made: made}
	}
	if c.GetIndexStep() != nil || c.GetExpire() != nil {
		return replica.Need{Memory: apply.IndexStepBytes, Made: apply.IndexStepBytes}
	}
	if c.GetResolve() == nil && c.GetReplayClean() == nil {
		return replica.Need{}
	}
	return replica.Need{Memory: int(min(s.census.Bytes, limits.OverwrittenBytes))}
}

// MayRead returns the most bytes of records that applying a write can read.
func (s *Shard) MayRead(request *pb.Request) (bytes int) {
	if request.GetResolve() != nil {
		return limits.OverwrittenBytes // only the ledger knows its operations
	}
	return s.NeedOf(request.GetCommit()).Memory
}
