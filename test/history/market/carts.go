package market

import (
	"fmt"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file has the traffic of Market.Date.

// LongestCart bounds how far ahead a cart's time lies, unless it is so far that no run reaches it.
const LongestCart = 15 * time.Second

var cartIndex = &pb.NamedIndex{
	Name: "carts", Definition: &pb.IndexDefinition{Prefix: "cart-", Fields: []string{"/until"}, Expire: true},
}

func (m *Market) expiring() bool { return m.Date != nil && m.indexed() }

func (m *Market) anyIndex() *pb.NamedIndex {
	if m.expiring() && m.chance(0.4) {
		return cartIndex
	}
	return pick(m.rand, indexes)
}

// carts are few, so that a time is often put off just as it comes.
func (m *Market) carts(t *tenant) (ops []*pb.Op) {
	const carts = 8
	first := m.rand.IntN(carts)
	for i := range 1 + m.rand.IntN(2) {
		op := m.op(t, fmt.Sprint("cart-", (first+i)%carts))
		if len(op.Value) > 0 {
			op.Value = fmt.Appendf(op.Value[:len(op.Value)-1], `,"until":%s}`, m.until())
		}
		ops = append(ops, op)
	}
	return ops
}

func (m *Market) until() string {
	now := m.Date()
	switch n := m.rand.IntN(100); {
	case n < 10:
		return pick(m.rand, []string{`"1"`, "null", "true", "[1]"})
	case n < 25:
		return fmt.Sprint(now.AddDate(1, 0, 0).Unix())
	case n < 30:
		return pick(m.rand, []string{"0", "-1", "1.5e9"})
	}
	ahead := time.Duration(m.rand.Int64N(int64(2*LongestCart))) - LongestCart
	return fmt.Sprint(now.Add(ahead).Unix())
}
