package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/numbering"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// NumbersOf returns what is stored of a tenant's sequences, or nil, and what that comes to under its present epoch.
func (s *Source) NumbersOf(tenant string, t *keyspace.Row, logs *ownership.ShardState) (stored, now *shardpb.Numbers) {
	now = &shardpb.Numbers{}
	if s.Load(s.Named(schema.Sequences, tenant), now) {
		stored = now.CloneVT()
	}
	history := func() []*pb.EpochChange { return s.EpochChanges(tenant) }
	numbering.CatchUp(now, t, logs, history, s.Allows(release.NumbersPassEachBreak))
	return stored, now
}

// HighestNumber returns pb.Tenant.Numbers.
func (s *Source) HighestNumber(tenant string, t *keyspace.Row, logs *ownership.ShardState) *uint64 {
	if !s.Allows(release.Rolling) {
		return nil
	}
	if s.Get(s.Named(schema.Sequences, tenant)) == nil {
		return new(uint64)
	}
	stored, now := s.NumbersOf(tenant, t, logs)
	if numbering.Highest(stored) == 0 { // Only moves have stored it.
		return new(uint64)
	}
	return new(numbering.Highest(now))
}

// giveKeptNumbers gives a stranded write's operations the numbers that its client was told.
func giveKeptNumbers(commit *edit.Commit, asked *shardpb.Asked) {
	var results []*pb.OpResult
	for i := range commit.Ops {
		op := &commit.Ops[i]
		if op.Next != nil && results == nil {
			results = DecodeResults(string(asked.Results))
		}
		if op.Next != nil && i < len(results) {
			op.Sum = results[i].Value
		}
	}
}

// MayShareNumbers reports whether a loaded item's numbers may have been given in the tenant's own order too. No shift
// lies between them if rivals each created the tenant, or if that order went on with no break from where they parted,
// as when a region that had lost disks used one epoch twice.
func (s *Source) MayShareNumbers(item *shardpb.Item, t *keyspace.Row) bool {
	from := item.Write.Asked.GetNumberedFrom()
	if from == 0 || from != t.OriginalEpoch() {
		return from != 0
	}
	item = s.Original(item)
	tenant, epoch, firstLacking := item.Write.Tenant, madeUnder(item), item.Write.Seq
	if fork := FindFork(s.WatchOf(tenant), item); fork != nil && !ledger.IsRescued(item) {
		firstLacking = fork.AfterSeq + 1
	}
	history := s.EpochChanges(tenant)
	i := slices.IndexFunc(history, func(change *pb.EpochChange) bool { return change.Epoch == epoch })
	if i < 0 {
		return false
	}
	for i+1 < len(history) && history[i+1].Cause == "move" && s.Allows(release.MovesShiftNoNumber) {
		i++
	}
	lastInForce := t.Seq
	if i+1 < len(history) {
		lastInForce = history[i+1].AfterSeq
	}
	return firstLacking <= lastInForce
}

// MayHaveLostNumbers reports whether a loaded item's numbers may be those of a write that was lost with its disks. A leader
// that is cut off keeps commands which its successor never saw. If only its own disk comes back with what it had, those are
// applied in place of the successor's, to the same counts.
func MayHaveLostNumbers(item *shardpb.Item, losses []*shardpb.LossRecord) bool {
	at := item.Write.Asked.GetNumberedAt()
	return slices.ContainsFunc(losses, func(r *shardpb.LossRecord) bool {
		mayBeUnshared := r.UnsharedAfter < at && at < r.UnsharedBefore ||
			at == ledger.NumberedUnknown && r.UnsharedAfter+1 < r.UnsharedBefore
		return r.Loss.Region == item.Origin && mayBeUnshared
	})
}
