package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
)

// MovesNothing reports whether an order is sure to change no tenant: it is finished, or is to be cancelled.
func (s *Shard) MovesNothing(m *shardpb.Move) bool {
	order := apply.FindOrder(s.state.Orders, m)
	return m.Cancel || m.Term != 0 && m.Term < s.ShardState().Term || order != nil && !apply.Unfinished(order)
}

// InTransit counts the tenants that were handed over past an offset of the outbox, and names a few.
// A move of an earlier term does not count, since the takeover that ended the term gave every tenant a writer.
func (s *Shard) InTransit(delivered uint64) (tenants uint64, names []string) {
	for _, order := range s.state.Orders {
		if order.Offset > delivered && order.Term == s.ShardState().Term {
			tenants, names = tenants+order.GivenUp, append(names, order.Names...)
		}
	}
	return tenants, names[:min(len(names), limits.NamedTenants)]
}

// LastMove returns the last order of this term that handed tenants over, or nil.
func (s *Shard) LastMove() (last *shardpb.OrderRecord) {
	for _, order := range s.state.Orders {
		if order.GivenUp > 0 && order.Term == s.ShardState().Term && order.Offset >= last.GetOffset() {
			last = order
		}
	}
	return last
}

// Claiming reports whether the shard has taken over, and has tenants left to claim.
func (s *Shard) Claiming() bool { return apply.Claiming(s.ShardState()) }

// HandoverStepTenants is how many tenants those go through.
const HandoverStepTenants = apply.StepTenants / apply.SmallStepsInOne

// HandoverStep returns the command for the next step, for as long as HandoversPending.
func HandoverStep() *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_HandoverStep{HandoverStep: &shardpb.Step{}}}
}

// HandoversPending reports whether the shard has steps to take.
func (s *Shard) HandoversPending() bool { return apply.HandoversPending(s.state) }

// WasReseeded reports whether this shard or its peer shard has ever taken over alone, to re-seed the other.
func (s *Shard) WasReseeded() bool {
	isRound := func(term uint64) bool { return ownership.Term(term).Round() > 0 }
	return isRound(s.ShardState().Term) || slices.ContainsFunc(s.State().Takeovers, func(t *cache.TakeoverRecord) bool { return isRound(t.Term) })
}

// PartedAt returns the last entry of each log that this shard shares with the survivor that is re-seeding it, or nil
// if the survivor has all of this shard's inbox.
func (s *Shard) PartedAt() *shardpb.LogEnds {
	if s.state.InboxCommon == s.ShardState().Inbox.End {
		return nil
	}
	return apply.Furthest(&shardpb.LogEnds{}, apply.EndsOf(s.Region, s.state.Common, s.state.InboxCommon))
}
