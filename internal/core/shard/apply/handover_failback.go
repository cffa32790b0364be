package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A failback takes its tenants in steps, in the order of their names. Each step is a move, and the other tenants are
// written where they are meanwhile. The operation repeats its order for each step, and the shard remembers where the
// last one ended. It takes the next only once the other region has that, so a cut or a takeover catches one at most.

// pagesPerStep bounds how many tenants a step passes over, in pages of a small step each.
const pagesPerStep = 4 * SmallStepsInOne

// planFailback returns the handovers of the step that begins at a name, and where the next begins, if there is one.
func (w *handoverWriter) planFailback(c *Change, m *shardpb.Move, from string) (handovers []*shardpb.Handover, next *string) {
	var names []string
	next = &from
	for page := 0; next != nil && page < pagesPerStep && len(names)+c.smallStep() <= c.stepTenants; page++ {
		var tenants []keyspace.NamedRow
		tenants, next = c.tenantsFrom(*next, c.smallStep())
		for _, t := range tenants {
			if t.Home == m.To && t.Owner == c.Here && m.To != c.Here {
				names = append(names, t.Name)
			}
		}
	}
	if c.State.RaiseFrom != nil {
		w.raise(c, c.rowsOf(names...))
	}
	for _, t := range c.rowsOf(names...) {
		handovers = append(handovers, t.HandOver(t.Name, m.To, m.To, ownership.NextEpoch(t.Epoch, m.To)))
	}
	return handovers, next
}

// continues reports whether a repeat of an order that is remembered is to take a step, or to cancel those that are
// left.
func (c *Change) continues(order *shardpb.OrderRecord, m *shardpb.Move) bool {
	ends := m.Cancel || order.Term != c.ShardState.Term
	return Unfinished(order) && (ends || order.Offset <= KnownDelivered(c.State))
}

func Unfinished(order *shardpb.OrderRecord) bool {
	return order.ContinuesFrom != nil && !order.Cancelled
}
