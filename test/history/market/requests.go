package market

import (
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Next returns the next request to send to a region. It is the caller's to keep.
func (m *Market) Next(region pb.Region) *pb.Request {
	if here := m.sides[region]; len(here.queued) > 0 && m.chance(0.5) {
		request := here.queued[0]
		here.queued = here.queued[1:]
		return request
	}
	if m.Leavers && m.chance(0.5) {
		return m.nextOfALeaver()
	}
	if m.asksForSafe() && m.chance(0.02) {
		return m.nextQuota()
	}
	if m.indexed() && m.chance(0.04) {
		return m.changeIndex()
	}
	switch n := m.rand.IntN(1000); {
	case n < 480:
		return m.write(region)
	case n < 530 && len(m.past) > 0:
		return m.repeat()
	case n < 930:
		return m.read()
	case n < 955:
		name := pick(m.rand, m.tenants).name
		return &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: name}}}
	case n < 970 && m.shards > 0:
		return m.readLog(region)
	case n < 975 && len(m.tenants) < mostTenants:
		return m.open(region)
	case n < 985 && m.Reconcile:
		list := &pb.ListStrandedRequest{
			Tenant: pb.NilIfEmpty(m.tenants[m.skewed(len(m.tenants))].name), Kind: pb.KindAny, Limit: 50,
		}
		if m.Bulk && m.chance(0.7) {
			list.Tenant, list.State = nil, pb.StrandedState_STRANDED_STATE_OPEN
		}
		return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}
	}
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
}

// write goes mostly to tenants that the region's buyers believe it owns.
func (m *Market) write(region pb.Region) *pb.Request {
	epochs := m.sides[region].epochs
	t := m.tenants[m.skewed(len(m.tenants))]
	for tries := 0; tries < 2 && (epochs[t.name]%2 == 1) != (region == pb.East); tries++ {
		t = m.tenants[m.skewed(len(m.tenants))]
	}
	m.serial++
	commit := &pb.CommitRequest{Tenant: t.name, Both: m.chance(0.05)}
	commit.Safe = m.asksForSafe() && m.chance(0.1)
	count := 1
	if m.chance(0.25) {
		count = 2 + m.rand.IntN(4)
	}
	if m.Alike && m.chance(0.02) { // enough to bring a dictionary of its own
		count = keysPerTenant
	}
	for i, first := 0, m.skewed(keysPerTenant); i < count; i++ {
		commit.Ops = append(commit.Ops, m.op(t, m.keyName((first+i)%keysPerTenant)))
	}
	if m.Stock && m.chance(0.5) {
		commit.Ops = m.order(t)
	}
	if m.ordering() && m.chance(0.4) {
		commit.Ops = m.numberedOrder(t)
	}
	if m.indexed() && m.chance(0.2) {
		commit.Ops = m.tickets()
	}
	if m.expiring() && m.chance(0.3) {
		commit.Ops = m.carts(t)
	}
	if m.chance(0.85) {
		commit.IdempotencyKey = pb.NilIfEmpty(fmt.Sprintf("%s-k%d", m.prefix, m.serial))
	}
	switch n := m.rand.IntN(100); {
	case n < 15:
		commit.Epoch = epochs[t.name]
	case n < 20: // often stale, or the other region's
		commit.Epoch = 1 + m.rand.Uint64N(epochs[t.name]+1)
	}
	if commit.GetIdempotencyKey() != "" && m.chance(0.05) { // a retry that races its original
		m.queue(m.anyRegion(), commitRequest(commit))
	}
	return commitRequest(commit)
}

func (m *Market) op(t *tenant, key string) *pb.Op {
	op := &pb.Op{Key: key}
	if m.chance(0.85) {
		op.Value = m.withLot(m.document())
	}
	switch n := m.rand.IntN(100); {
	case n < 15:
		op.IfMatch = pb.NilIfEmpty(t.etags[key])
	case n < 18:
		op.IfAbsent = len(op.Value) > 0
	}
	return op
}

// document is compact JSON, so that it reads the same when embedded in a page. A few are large.
func (m *Market) document() []byte {
	if m.chance(0.01) {
		return fmt.Appendf(nil, `{"n":%d,"note":"%s"}`, m.serial, strings.Repeat("x", m.rand.IntN(8<<10)))
	}
	if m.Alike && m.serial%5 != 0 {
		return m.alikeDocument()
	}
	if m.Pad && m.serial%4 != 0 {
		sum := sha512.Sum512(fmt.Append(nil, m.serial, m.rand.Uint64()))
		return fmt.Appendf(nil, `{"n":%d,"pad":"~~%s"}`, m.serial, base64.RawStdEncoding.EncodeToString(sum[:]))
	}
	return fmt.Appendf(nil, `{"n":%d}`, m.serial)
}

// alikeDocument has a PaddingTag as a field's name, so that what damages records by their tags hits dictionaries too.
func (m *Market) alikeDocument() []byte {
	shape := m.serial / 400
	document := fmt.Appendf(nil, `{"n":%d,"~~shape%07d":[`, m.serial, shape)
	for range 1 + m.rand.IntN(24) {
		document = fmt.Appendf(document, `{"article%dcode":"%x","ordered%[1]dquantity":%[3]d},`,
			shape, m.rand.Uint64(), m.rand.IntN(1000))
	}
	return append(document[:len(document)-1], "]}"...)
}

// PaddingTag matches the start of a document's padding, which is unique and does not compress.
var PaddingTag = regexp.MustCompile(`~~[A-Za-z0-9+/]{12}`)

// repeat sends an acknowledged write again, perhaps long after, and sometimes with its key misused.
func (m *Market) repeat() *pb.Request {
	request := commitRequest(pick(m.rand, m.past))
	commit := request.GetCommit()
	if m.chance(0.5) {
		commit.Epoch = 0
	}
	commit.Safe = m.asksForSafe() && m.chance(0.3)
	if m.chance(0.05) {
		m.serial++
		commit.Ops[0].Value = m.document()
	}
	return request
}

func (m *Market) read() *pb.Request {
	t := m.tenants[m.skewed(len(m.tenants))]
	at := ticket{tenant: t.name}
	switch n := m.rand.IntN(100); {
	case n < 20:
		at.token = t.token
	case n < 40 && len(m.tokens) > 0:
		at = pick(m.rand, m.tokens)
	}
	if m.indexed() && m.chance(0.4) {
		return m.query(at)
	}
	if m.ordering() && m.chance(0.3) {
		return m.latestRead(at)
	}
	if m.ordering() && m.chance(0.15) {
		return m.snapshot(at)
	}
	if m.Stock && m.chance(0.2) {
		return get(at.tenant, m.stockKey(), at.token)
	}
	if m.Bulk && m.chance(0.4) {
		return m.wideRead(at)
	}
	if m.chance(0.6) {
		return get(at.tenant, m.keyName(m.skewed(keysPerTenant)), at.token)
	}
	list := &pb.ListRequest{Tenant: at.tenant, After: pb.NilIfEmpty(at.token)}
	if m.chance(0.2) {
		list.Prefix, list.Limit = "order-1", uint32(m.rand.IntN(3))
	}
	return &pb.Request{Body: &pb.Request_List{List: list}}
}

func (m *Market) readLog(region pb.Region) *pb.Request {
	read := &pb.ReadLogRequest{Origin: m.anyRegion(), Shard: m.rand.Uint32N(m.shards), Limit: 200}
	if offset, ok := m.sides[region].offsets[pb.LogName(read.Origin, read.Shard)]; ok {
		read.After, read.Mark = &offset, m.sides[region].marks[pb.LogName(read.Origin, read.Shard)]
	}
	return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: read}}
}

// open has both regions create one new tenant at once, each with a home of its own choosing.
func (m *Market) open(region pb.Region) *pb.Request {
	m.opened++
	name := fmt.Sprintf("%s-new-%d", m.prefix, m.opened)
	m.queue(region.Other(), creation(name, m.anyRegion()))
	return creation(name, m.anyRegion())
}

func creation(tenant string, home pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: home}}}
}

func commitRequest(commit *pb.CommitRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: commit.CloneVT()}}
}

func get(tenant, key, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: tenant, Key: key, After: pb.NilIfEmpty(after),
	}}}
}
