package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Before a replica's keys are destroyed, it sets aside the writes that its group may lack (replica/unfiled.go). A write
// is known by its place: its region, incarnation and offset. The replica leaves out the places that its leader's logs
// have. The leader judges the rest again as it files them (reads/rescue.go), since by then the other region may have brought
// them back.

// Lacks looks only at the last entry of each log. Holdings that have it and lack an earlier one have gaps.
func (s *Worker) Lacks(holdings, summary []byte) bool {
	group, own := s.decodeState(holdings), s.decodeState(summary)
	return slices.ContainsFunc([]pb.Region{pb.East, pb.West}, func(origin pb.Region) bool {
		l := own.Log(origin)
		return l.End > l.Trimmed && !salvage.AccountsFor(group.Log(origin), l.Head().Incarnation, l.End)
	})
}

func (s *Worker) decodeState(encoded []byte) *ownership.ShardState {
	if a := ownership.NewShardState(s.Region); a.UnmarshalVT(encoded) == nil {
		return a
	}
	return ownership.NewShardState(s.Region)
}

func (s *Worker) HasGaps(holdings []byte) bool { return salvage.AnyGaps(s.decodeState(holdings)) }

func (s *Worker) Owed(
	old replica.OldKeys, holdings []byte, yield func(order uint64, write []byte),
) (whole bool, _ error) {
	from := keyspace.Source{Keys: keyspace.Keys{Prefix: s.Prefix}, From: s.Group.Store()}
	from.Dictionaries = keyspace.NewDictionaries(s.Library)
	a, summary := salvage.NewAudit(from, EveryKind{}, old, s.decodeState(holdings), yield), s.decodeState(old.Summary)
	// A command has no place until it has been applied.
	loaded := old.Entries != nil && a.Survives(s.Load()) && s.Work.holes == nil
	s.Work.auditing = true
	logs := func() *ownership.ShardState { return s.Work.State.ShardState }
	if loaded && a.Survives(s.Apply(old.Batch, a.NotingOrders(logs))) {
		return a.OfApplied(s.Work.State, summary)
	}
	return false, a.OfCheckpoint(summary)
}

// Extract implements replica.Rescuer.
func (s *Worker) Extract(proposals []replica.Proposal, level release.Level, yield func(replica.Extracted)) error {
	return salvage.FromProposals(EveryKind{}, s.Region, proposals, level, yield)
}
