package market

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

const stockRecords = 3

func (m *Market) stockKey() string { return fmt.Sprint(history.StockPrefix, m.rand.IntN(stockRecords)) }

// order puts a voucher that nothing else writes, so only the stock decides whether it can be replayed.
func (m *Market) order(t *tenant) []*pb.Op {
	ops := []*pb.Op{{Key: fmt.Sprint("voucher-", m.serial), Value: m.document()}}
	for range 1 + m.skewed(4) {
		ops = append(ops, m.stockOp(t, m.stockKey()))
	}
	return ops
}

func (m *Market) stockOp(t *tenant, key string) *pb.Op {
	op := &pb.Op{Key: key}
	state := pick(m.rand, []string{"open", "open", "shut"})
	switch n := m.rand.IntN(100); {
	case n < 3 || t.etags[key] == "":
		op.Value = fmt.Appendf(nil, `{"n":12,"state":"open","sold":{"all":0},"price":1.50e+2,"batch":%s}`, m.document())
		return op
	case n < 45:
		op.Add = &pb.Add{Path: "/n", By: -1 - m.rand.Int64N(3), Min: new(int64(0))}
	case n < 60:
		op.Add = &pb.Add{Path: "/n", By: 6, Max: new(int64(30))}
	case n < 70:
		op.Add = &pb.Add{Path: "/sold/all", By: 1}
	case n < 90:
		op.Merge = true
		op.Value = []byte(pick(m.rand, []string{
			`{"n":12}`, `{"sold":{"all":0}}`, `{"sold":{"last":null}}`,
			fmt.Sprintf(`{"sold":{"last":{"by":%d}}}`, m.serial),
			fmt.Sprintf(`{"state":%q}`, state), fmt.Sprintf(`{"note%d":%d}`, m.serial%4, m.serial),
		}))
	default:
		op.Check = true
	}
	if m.chance(0.1) || op.Check && m.chance(0.4) {
		op.If = fmt.Appendf(nil, `{"/state":%q}`, state)
	}
	if m.chance(0.03) || op.Check && m.chance(0.4) {
		op.IfMatch = pb.NilIfEmpty(t.etags[key])
	}
	return op
}

// learnStock has a stock record put again, if a refusal says that a takeover has undone it.
func (t *tenant) learnStock(refusal *pb.Error) {
	for _, failed := range refusal.GetFailed() {
		t.etags[failed.Key] = failed.Etag
	}
}
