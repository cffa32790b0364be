package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// An operation asks both halves of a shard what became of an order that the whole had been given (failover/split.go). Both
// remember it, and their counts must add up. The parent goes on counting the steps that can no longer be stranded.
// A step that is still on its way may be stranded in one half alone, so each half counts its own part of that.

// ownPartOfOrder gives an order's entry the counts of its own part.
func (s *source) ownPartOfOrder(whole, own *shardpb.Entry) {
	order := own.Order
	inherited := s.descent.Layout.BirthOf(s.descent.Shard) != nil && order.GetShardCount() <= s.descent.Shard
	switch {
	case order == nil:
	case inherited:
		order.Tenants, order.EarlierTenants = countTenants(own.Handovers), 0
	default:
		order.Tenants -= min(order.Tenants, countTenants(whole.Handovers)-countTenants(own.Handovers))
	}
}

// forgetOrderCounts is for a child's copy of its parent's state.
func forgetOrderCounts(state *shardpb.State) {
	for _, order := range slices.Concat(state.Orders, state.PeerOrders) {
		order.Tenants, order.EarlierTenants = 0, 0
	}
}

// recountOrders runs in each half as it takes its layout.
func (c *change) recountOrders() {
	for _, order := range c.state.Orders {
		order.Names = slices.DeleteFunc(order.Names, c.isForeign)
		if order.Offset <= c.shardState.UndoFloor || order.Cancelled {
			continue
		}
		e := &shardpb.Entry{}
		c.check(e.UnmarshalVTUnsafe(c.itemAt(&cursor{series: c.log(c.here)}, order.Offset)))
		own := c.ownPart(e)
		if own.Order.GetOrder() == order.Order {
			order.Tenants = own.Order.Tenants
			order.GivenUp = min(order.GivenUp, max(countTenants(own.Handovers), uint64(len(order.Names))))
		}
	}
}
