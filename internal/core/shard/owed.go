package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Before a replica's keys are destroyed, it sets aside the writes that its group may lack (replica/unfiled.go). A write
// is known by its place: its region, incarnation and offset. The replica leaves out the places that its leader's logs
// have. The leader judges the rest again as it files them (rescue.go), since by then the other region may have brought
// them back.

// Holdings implements replica.Auditor, as do HasGaps, Lacks and Owed. A reassembled state may name entries that it does
// not have, so it claims only those that the other region has.
func (s *Shard) Holdings() []byte {
	a := s.ShardState()
	outbox, inbox := a.Outbox, a.Inbox
	if e := a.Entrusted; s.state.Replay != nil || a.Damaged {
		outbox = logThrough(outbox, e.GetOutboxIncarnation(), e.GetOutboxOffset())
		inbox = logThrough(inbox, e.GetInboxIncarnation(), e.GetInboxOffset())
	}
	return codec.Encode(&ownership.ShardState{Region: s.region, Outbox: outbox, Inbox: inbox})
}

// logThrough describes a log that ends with one entry, as well as another version of that log can.
func logThrough(l *ownership.Log, incarnation, offset uint64) *ownership.Log {
	through := &ownership.Log{End: offset, Spans: l.Spans}
	if l.SpanAt(offset).Incarnation != incarnation {
		through.Spans = []*ownership.Span{{First: 1, Incarnation: incarnation}}
	}
	through.Strandings = slices.DeleteFunc(slices.Clone(l.Strandings), func(s *ownership.Stranding) bool {
		return s.Last > offset && !salvage.HasGaps(s)
	})
	return through
}

// Lacks looks only at the last entry of each log. Holdings that have it and lack an earlier one have gaps.
func (s *worker) Lacks(holdings, summary []byte) bool {
	group, own := s.decodeState(holdings), s.decodeState(summary)
	return slices.ContainsFunc([]pb.Region{pb.East, pb.West}, func(origin pb.Region) bool {
		l := own.Log(origin)
		return l.End > l.Trimmed && !salvage.AccountsFor(group.Log(origin), l.Head().Incarnation, l.End)
	})
}

func (s *worker) decodeState(encoded []byte) *ownership.ShardState {
	if a := ownership.NewShardState(s.region); a.UnmarshalVT(encoded) == nil {
		return a
	}
	return ownership.NewShardState(s.region)
}

func (s *worker) HasGaps(holdings []byte) bool { return salvage.AnyGaps(s.decodeState(holdings)) }

func (s *worker) Owed(
	old replica.OldKeys, holdings []byte, yield func(order uint64, write []byte),
) (whole bool, _ error) {
	from := keyspace.Source{Keys: keyspace.Keys{Prefix: s.prefix}, From: s.group.Store()}
	from.Dictionaries = keyspace.NewDictionaries(s.library)
	a, summary := salvage.NewAudit(from, everyKind{}, old, s.decodeState(holdings), yield), s.decodeState(old.Summary)
	// A command has no place until it has been applied.
	loaded := old.Entries != nil && a.Survives(s.Load()) && s.work.holes == nil
	s.work.auditing = true
	logs := func() *ownership.ShardState { return s.work.state.ShardState }
	if loaded && a.Survives(s.Apply(old.Batch, a.NotingOrders(logs))) {
		return a.OfApplied(s.work.state, summary)
	}
	return false, a.OfCheckpoint(summary)
}

// Extract implements replica.Rescuer.
func (s *worker) Extract(proposals []replica.Proposal, yield func(proposal int, restartID uint32, write []byte)) error {
	return salvage.FromProposals(everyKind{}, s.region, proposals, yield)
}
