package market

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file has the traffic of Market.Ordering.

func (m *Market) ordering() bool { return m.Ordering && m.level >= history.SafeLevel }

// keyName has some keys need escaping, in JSON and in a URL.
func (m *Market) keyName(i int) string {
	if m.ordering() && i%3 == 1 {
		return fmt.Sprintf(`order-%d/"é" #🍋+\`, i)
	}
	return fmt.Sprintf("order-%d", i)
}

// numberedOrder takes a few numbers, and sometimes leaves one in a record of stock.
func (m *Market) numberedOrder(t *tenant) []*pb.Op {
	ops := []*pb.Op{{Key: fmt.Sprint("voucher-", m.serial), Value: m.document()}}
	if m.chance(0.5) {
		ops = append(ops, m.stockOp(t, m.stockKey()))
	}
	for range 1 + m.skewed(3) {
		op := &pb.Op{Next: &pb.Next{Sequence: pick(m.rand, []string{"order-no", "order-no", "Rechnung №"})}}
		if key := m.stockKey(); t.etags[key] != "" && m.chance(0.4) {
			op.Key, op.Next.Path = key, pick(m.rand, []string{"/no", "/sold/no"})
		}
		ops = append(ops, op)
	}
	return ops
}

// latestRead is of any kind.
func (m *Market) latestRead(at ticket) *pb.Request {
	if m.chance(0.5) {
		request := get(at.tenant, m.keyName(m.skewed(keysPerTenant)), at.token)
		request.GetGet().Latest = true
		return request
	}
	request := m.wideRead(at)
	if list := request.GetList(); list != nil {
		list.Latest = true
	} else {
		request.GetGetMany().Latest = true
	}
	return request
}

// snapshot begins one of several pages.
func (m *Market) snapshot(at ticket) *pb.Request {
	return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{
		Tenant: at.tenant, After: pb.NilIfEmpty(at.token), Prefix: "order-", Limit: 2 + m.rand.Uint32N(4),
		Snapshot: true, Latest: m.chance(0.3), Reverse: m.chance(0.3),
	}}}
}

// turnPage asks for the next page of a snapshot, and now and then in the other region.
func (m *Market) turnPage(call *history.Call) {
	request, region := call.Request.CloneVT(), call.Region
	request.GetList().Cursor = call.Response.GetList().Next
	if m.chance(0.2) {
		region = region.Other()
	}
	m.queue(region, request)
}
