package market

import (
	"fmt"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file has the traffic of Market.Indexed.

func (m *Market) indexed() bool { return m.Indexed && m.level >= history.SafeLevel }

// indexes are those that a tenant may have. A name always has one definition, which is how the checker knows it.
var indexes = []*pb.NamedIndex{
	{Name: "by-seat", Definition: &pb.IndexDefinition{Prefix: "ticket-", Fields: []string{"/seat"}, Unique: true}},
	{Name: "by-lot", Definition: &pb.IndexDefinition{Prefix: "order-", Fields: []string{"/lot", "/n"}}},
	{Name: "by-lot-alone", Definition: &pb.IndexDefinition{Fields: []string{"/lot"}}},
	{Name: "by-stock", Definition: &pb.IndexDefinition{Prefix: history.StockPrefix, Fields: []string{"/n"}}},
}

// lots are of every type, and some are one value spelt in two ways. The last two are no scalars.
var lots = []string{
	"null", "false", "true", "-12", "-1.5", "0", "2", "2.0", "20e-1", "10", "9007199254740993", "9007199254740992",
	`""`, `"a"`, `"\u0061"`, `"a\u0000"`, `"ab"`, `"é"`, "[1]", "{}",
}

func (m *Market) scalarLot() string { return pick(m.rand, lots[:len(lots)-2]) }

// withLot adds the field to most documents.
func (m *Market) withLot(document []byte) []byte {
	if !m.indexed() || m.chance(0.1) {
		return document
	}
	return fmt.Appendf(document[:len(document)-1], `,"lot":%s}`, pick(m.rand, lots))
}

// tickets contend for a few seats, which a unique index keeps apart.
func (m *Market) tickets() (ops []*pb.Op) {
	const tickets, seats = 5, 12
	first := m.rand.IntN(tickets)
	for i := range 1 + m.rand.IntN(2) {
		op := &pb.Op{Key: fmt.Sprint("ticket-", (first+i)%tickets)}
		if m.chance(0.8) {
			op.Value = fmt.Appendf(nil, `{"n":%d,"seat":%d}`, m.serial, m.rand.IntN(seats))
		}
		ops = append(ops, op)
	}
	return ops
}

// changeIndex mostly defines one, and mostly has an idempotency key.
func (m *Market) changeIndex() *pb.Request {
	tenant, x := m.tenants[m.skewed(len(m.tenants))].name, m.anyIndex()
	m.serial++
	key := new(fmt.Sprint("index-", m.serial))
	if m.serial%4 == 0 {
		key = nil
	}
	if x.Name != "by-lot" && m.chance(0.2) {
		drop := &pb.DeleteIndexRequest{Tenant: tenant, Name: x.Name, IdempotencyKey: key}
		return &pb.Request{Body: &pb.Request_DeleteIndex{DeleteIndex: drop}}
	}
	put := &pb.PutIndexRequest{Tenant: tenant, Name: x.Name, Definition: x.Definition, IdempotencyKey: key}
	return &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}}
}

func (m *Market) query(at ticket) *pb.Request {
	x := m.anyIndex()
	list := &pb.ListRequest{
		Tenant: at.tenant, After: pb.NilIfEmpty(at.token), Index: &x.Name,
		Reverse: m.chance(0.3), Latest: m.chance(0.1), Snapshot: m.chance(0.2),
	}
	if list.Snapshot || m.chance(0.2) {
		list.Limit = 1 + m.rand.Uint32N(4)
	}
	switch {
	case !strings.HasPrefix(x.Name, "by-lot") || m.chance(0.4):
	case m.chance(0.5):
		list.Eq = new("[" + m.scalarLot() + "]")
		if x.Name == "by-lot" && m.chance(0.5) {
			list.Start = new(fmt.Sprint(m.serial - m.rand.IntN(300)))
		}
	case m.chance(0.5):
		list.Start, list.End = new(m.scalarLot()), new(m.scalarLot())
	default:
		list.End = new(m.scalarLot())
	}
	return &pb.Request{Body: &pb.Request_List{List: list}}
}
