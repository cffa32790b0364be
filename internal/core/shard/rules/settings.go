package rules

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

func IsForTenant(decision *shardpb.Item, t *keyspace.Row) bool {
	return t.Identity() == ledger.WrittenTo(decision)
}

// IsStillToMake reports whether a replica's decision is not in force, and nothing has replaced it.
func (s *Source) IsStillToMake(decision *shardpb.Item, t *keyspace.Row, group *ownership.ShardState) bool {
	if w := decision.Write; w.Kind == shardpb.Kind_KIND_ERASURE {
		return !s.HasCondemnation(w.Tenant, CondemnationIn(decision))
	}
	if w := decision.Write; w.Kind == shardpb.Kind_KIND_RESOLUTION {
		item := &shardpb.Item{}
		return s.Load(s.Item(w.Resolutions[0].Item), item) && item.State == ledger.Open
	}
	return s.DueAfter(decision, t, group) != nil
}

// DueAfter returns the decision that a replica's setting calls for, or nil if the one in force stands.
func (s *Source) DueAfter(setting *shardpb.Item, t *keyspace.Row, group *ownership.ShardState) *shardpb.Decision {
	lost, now := DecisionOf(setting), s.DecisionOn(setting.Write.Settings[0])
	switch {
	case !IsForTenant(setting, t) || OnlyRetries(lost, now):
		return nil
	case replaces(lost, BeneathRetries(now, lost), setting.Known, group):
		return cmp.Or(s.UndoRetries(lost, now), lost)
	default:
		return s.UndoRetries(now, lost)
	}
}

// replaces reports whether a replica's decision came after the group's, given the logs that each has.
func replaces(lost, now *shardpb.Decision, known, group *ownership.ShardState) bool {
	if now == nil {
		return true
	}
	if order := compareGenerations(lost, now); order != 0 {
		return order > 0
	}
	had := func(d *shardpb.Decision) bool { return d != nil && known.Log(d.Origin).Has(d.Incarnation, d.Offset) }
	if now.Term != lost.Term {
		// Serials say nothing across a takeover or a re-seed, and of two lost decisions the later stands.
		return now.Term < lost.Term && (had(now) || now.Again != nil || WasCutOff(now, known, group))
	}
	return now.Serial < lost.Serial && (had(now) || had(now.Again))
}

// WasCutOff reports whether a decision in force was still unsent when a replica of a later term took over. It was not
// made after the loss of that replica's disks, or an epoch bump would lie between it and the last entry that the
// replica had of its log.
func WasCutOff(d *shardpb.Decision, replica, group *ownership.ShardState) bool {
	seen := replica.Log(d.Origin)
	return group.Log(d.Origin).Extends(seen) && d.Term == seen.Head().Term && d.BumpedOffset != nil && *d.BumpedOffset <= seen.End
}

func DecisionOf(setting *shardpb.Item) *shardpb.Decision { return setting.Write.Settings[0].Decision }

// OutranksDeferred orders any two decisions, so the regions keep the same one in whichever order they come.
func (s *Source) OutranksDeferred(setting *shardpb.Item) bool {
	kept := &shardpb.Item{}
	if !s.Load(s.Deferred(setting.Write.Tenant, ledger.WrittenTo(setting), setting.Write.Kind), kept) || s.Err != nil {
		return true
	}
	a, b := DecisionOf(setting), DecisionOf(kept)
	return cmp.Or(compareGenerations(a, b), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Serial, b.Serial),
		cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Incarnation, b.Incarnation)) > 0
}

// compareGenerations orders the decisions of rival histories. Whoever goes on after a loss has a generation that nobody
// has used, so the higher is the later. Those of release 0.1.0 were counted again after a loss, and so compare as
// equal.
func compareGenerations(a, b *shardpb.Decision) int {
	if generation.Wide(max(a.GetEpochBumps(), b.GetEpochBumps())) {
		return 0
	}
	return cmp.Compare(a.GetEpochBumps(), b.GetEpochBumps())
}

// CompareTermsAndBumps puts the generation first, since a term can be forgotten with its takeover.
func CompareTermsAndBumps(a, b *shardpb.Decision) int {
	terms := cmp.Compare(a.GetTerm(), b.GetTerm())
	return cmp.Or(compareGenerations(a, b), terms, cmp.Compare(a.GetEpochBumps(), b.GetEpochBumps()))
}
