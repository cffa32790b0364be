package market

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// wideRead is of many keys, some perhaps twice, or of a range in either direction.
func (m *Market) wideRead(at ticket) *pb.Request {
	anyKey := func() string { return m.keyName(m.rand.IntN(keysPerTenant)) }
	if m.chance(0.5) {
		read := &pb.GetManyRequest{Tenant: at.tenant, After: pb.NilIfEmpty(at.token)}
		for range 1 + m.rand.IntN(keysPerTenant) {
			read.Keys = append(read.Keys, anyKey())
		}
		return &pb.Request{Body: &pb.Request_GetMany{GetMany: read}}
	}
	list := &pb.ListRequest{
		Tenant: at.tenant, After: pb.NilIfEmpty(at.token), Reverse: m.chance(0.6), Limit: uint32(m.rand.IntN(6)),
	}
	list.Start = pb.NilIfEmpty(pick(m.rand, []string{"", anyKey()}))
	list.End = pb.NilIfEmpty(pick(m.rand, []string{"", anyKey()}))
	return &pb.Request{Body: &pb.Request_List{List: list}}
}

// reconcileInBulk has a bulk replay, or a commit that resolves an item, race the decisions that are sent for the item.
func (m *Market) reconcileInBulk(item *pb.StrandedWrite) {
	switch n := m.rand.IntN(100); {
	case n < 10:
		replay := &pb.ReplayStrandedRequest{Tenant: pb.NilIfEmpty(pick(m.rand, []string{"", item.Tenant}))}
		m.queue(m.anyRegion(), &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: replay}})
	case n < 60:
		m.serial++
		m.queue(m.anyRegion(), commitRequest(&pb.CommitRequest{
			Tenant:         item.Tenant,
			Ops:            []*pb.Op{{Key: fmt.Sprint("merged-", m.serial), Value: m.document()}},
			IdempotencyKey: pb.NilIfEmpty(fmt.Sprintf("%s-k%d", m.prefix, m.serial)),
			Resolves:       []string{item.Id},
		}))
	}
}
