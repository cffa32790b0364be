package apply

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An operation must say truly what it moved, whatever befalls its region. So the outcome of each order is an entry of
// the outbox: the shard carries the order out, or cancels it. The operation is told only once the other region has that
// entry, and both regions remember it.
//
//   - A takeover that strands the entry turns the order into a cancelled one, in both regions.
//   - A shard that returns on disks from before the entry is re-seeded, since its peer shard has more of the log. It
//     takes its orders from the snapshot, so a directory that is as old gets the same answer again.
//   - An order that is not among them after a takeover or a re-seed has moved nothing, and is cancelled.

const ordersRemembered = 64

// outcomeOf answers an order that the shard remembers.
func (c *Change) outcomeOf(order *shardpb.OrderRecord) Result {
	r := Result{Tenants: order.Tenants, Offset: order.Offset, Unfinished: Unfinished(order)}
	if order.Term != c.ShardState.Term {
		r.Offset = c.ShardState.Outbox.End // which fork is in force is settled once the other region has an entry of this term
	}
	if order.Cancelled {
		r.Tenants = order.EarlierTenants
		r.Response = pb.Errorf(pb.Code_CODE_INVALID, "the order was cancelled; order again").Response()
	}
	return r
}

// cancel makes sure that an order moves no more than the tenants that it has moved.
func (w *handoverWriter) cancel(c *Change, m *shardpb.Move, moved uint64) Result {
	order := &shardpb.OrderRecord{Order: m.Order, Cancelled: true, EarlierTenants: moved}
	order.Offset = w.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_MOVE, Order: bareOrder(order)})
	order.Term = c.ShardState.Term
	w.rememberOrder(c, order, nil)
	return c.outcomeOf(order)
}

// bareOrder copies an order's outcome, without what matters only in its own region and term.
func bareOrder(o *shardpb.OrderRecord) *shardpb.OrderRecord {
	return &shardpb.OrderRecord{
		Order: o.Order, Tenants: o.Tenants, Cancelled: o.Cancelled, OnlyHomes: o.OnlyHomes,
		ContinuesFrom: cloneName(o.ContinuesFrom), EarlierTenants: o.EarlierTenants,
	}
}

func bareOrders(orders []*shardpb.OrderRecord) (bare []*shardpb.OrderRecord) {
	for _, o := range orders {
		bare = append(bare, bareOrder(o))
	}
	return bare
}

// noteOrder remembers the order of an entry that has arrived, or is stranded. A change of homes alone stands even then,
// since the survivor makes it again (settings.go).
func (c *Change) noteOrder(origin pb.Region, e *shardpb.Entry, stranded bool) {
	if e.Order == nil {
		return
	}
	orders, order := &c.State.PeerOrders, bareOrder(e.Order)
	if origin == c.Here {
		orders = &c.State.Orders
	}
	order.Cancelled, c.Restated = order.Cancelled || stranded && !order.OnlyHomes, true
	if i := indexOfOrder(*orders, order.Order); i >= 0 && (*orders)[i].Cancelled {
		// A step and its cancellation may both be stranded, and the two regions meet them in opposite orders.
		order.EarlierTenants = min(order.EarlierTenants, (*orders)[i].EarlierTenants)
	}
	*orders = withOrder(*orders, order)
}

// withOrder puts an order in the place of its earlier record, or else at the end.
func withOrder(orders []*shardpb.OrderRecord, order *shardpb.OrderRecord) []*shardpb.OrderRecord {
	if i := indexOfOrder(orders, order.Order); i >= 0 {
		orders[i] = order
		return orders
	}
	return rules.LastOf(append(orders, order), ordersRemembered)
}

func (w *handoverWriter) rememberOrder(c *Change, record *shardpb.OrderRecord, handovers []*shardpb.Handover) {
	for _, h := range handovers {
		if h.Owner == c.Here || h.Tenant == keyspace.Uncreated {
			continue
		}
		record.GivenUp++
		if len(record.Names) < limits.NamedTenants {
			record.Names = append(record.Names, strings.Clone(h.Tenant))
		}
	}
	c.State.Orders, c.Restated = withOrder(c.State.Orders, record), true
}

func FindOrder(orders []*shardpb.OrderRecord, m *shardpb.Move) *shardpb.OrderRecord {
	if i := indexOfOrder(orders, m.Order); i >= 0 && !m.DryRun {
		return orders[i]
	}
	return nil
}

func indexOfOrder(orders []*shardpb.OrderRecord, id uint64) int {
	return slices.IndexFunc(orders, func(o *shardpb.OrderRecord) bool { return o.Order == id })
}

// forgotOrdersSince reports whether an order that came after the last one may have dropped out of those that are
// remembered.
func forgotOrdersSince(orders []*shardpb.OrderRecord, last uint64) bool {
	return len(orders) >= ordersRemembered && indexOfOrder(orders, last) < 0
}

// rekeyMoves gives the moves on record the inbox key that the peer shard drew as it confirmed this run, so that any
// later leader can finish them in a cut. The disks of an earlier run keep the key that has been shut out.
func (c *Change) rekeyMoves(inboxKey uint64) {
	orders := slices.Clone(c.State.Orders)
	for i, order := range orders {
		if order.GivenUp > 0 {
			orders[i] = order.CloneVT()
			orders[i].InboxKey = inboxKey
		}
	}
	c.State.Orders = orders
}
