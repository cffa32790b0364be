package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DuePurges returns those that can take a step. They must not be changed or kept.
func (s *Shard) DuePurges(delivered uint64) (due []*shardpb.Purge) {
	for _, p := range s.state.Purges {
		_, t := s.Tenants.Load().Cached(p.Tenant)
		mayOwn := t == nil || s.Behind.Load().TrueOwner(t.Owner) == s.Region // The step caches the row.
		if apply.MayStep(s.state, p, mayOwn, delivered) {
			due = append(due, p)
		}
	}
	return due
}

// Unaudited returns the count that the audit trail must have before a purge's next step, or zero.
func Unaudited(p *shardpb.Purge) uint64 {
	if p.Stage != apply.StageSweep || !p.Swept {
		return 0
	}
	return p.UnauditedWrites
}

// PurgeStep returns the command for a purge's next step. Like UndoStep, it goes through at most so many items.
func PurgeStep(p *shardpb.Purge, items uint32, audited uint64) *shardpb.Command {
	step := &shardpb.PurgeStep{Tenant: p.Tenant, Step: &shardpb.Step{Entries: items}, AuditedWrites: audited}
	if len(p.From) > 0 {
		step.Step = newStep(items)
	}
	return &shardpb.Command{Body: &shardpb.Command_PurgeStep{PurgeStep: step}}
}

// BlankStep returns the command for the next stretch of the logs that a purge has to blank.
func BlankStep(entries uint32) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_BlankStep{BlankStep: &shardpb.Step{Entries: entries}}}
}

// PurgeTicket implements replica.Purger. An old bank may have any deleted tenant.
func (s *Shard) PurgeTicket() []byte {
	if s.state.LogsPurged == nil || s.state.OldBankKept {
		return nil
	}
	return codec.Encode(s.state.LogsPurged)
}

// OldBankHoldsUpAPurge reports whether nothing else keeps PurgeTicket from giving one.
func (s *Shard) OldBankHoldsUpAPurge() bool { return s.state.LogsPurged != nil && s.state.OldBankKept }

// PurgeCovers reports whether files that were purged for a PurgeTicket are rid of such a deletion's tenant.
func (s *Shard) PurgeCovers(ticket []byte, p *pb.DeletionProgress) bool {
	purged := &shardpb.LogPurge{}
	if purged.UnmarshalVT(ticket) != nil || purged.Through == nil || s.PurgeTicket() == nil {
		return false
	}
	ofThisHistory := s.ShardState().Outbox.Has(purged.Incarnation, keyspace.EndOf(purged.Through, s.Region))
	return ofThisHistory && keyspace.LogEndsOf(purged.Through).Reach(keyspace.LogEnds{East: p.GetEastOffset(), West: p.GetWestOffset()})
}
