// Package market makes the requests that a history is recorded of. They are chosen to give the
// checker the most to judge: few, contended records; every document unique; and retries, tokens
// and epochs carried from one region to the other and from long ago.
//
// It has no clock and does no I/O, so with one seed and the same answers it repeats itself exactly.
package market

import (
	"fmt"
	"math/rand/v2"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

const (
	keysPerTenant = 12
	// remembered bounds each memory of past requests and answers.
	remembered = 256
	// mostTenants bounds the tenants, counting those that are created along the way.
	mostTenants = 400
)

// Market is the buyers of both regions. It is not safe for concurrent use.
type Market struct {
	// Reconcile has it replay and discard stranded writes, as an operator would.
	Reconcile bool
	// Pad makes most documents too large to lie in a store's index, and gives each a PaddingTag.
	Pad bool
	// Alike makes most documents such that a tenant's dictionary compresses them. Their shape changes now and then.
	Alike bool
	// Stock makes half the writes orders, which add to, merge into and check a few records of stock.
	Stock bool
	// Bulk adds reads of many keys and of ranges, bulk replays, and commits that resolve stranded writes.
	Bulk bool
	// Leavers adds names whose tenants are deleted and created again. Their requests must reach a node with their scope.
	Leavers bool
	// KeyedDeletions gives their deletions idempotency keys, and makes half of them repeats.
	KeyedDeletions bool
	// Safe gives some writes the durability `safe`, and some repeats of writes that did not have it, and adds
	// changes of quota. That begins once a status has shown a feature level that allows it.
	Safe bool
	// Ordering adds keys that are not plain, reads with latest, snapshots and numbers, from the same moment on.
	Ordering bool
	// Indexed defines, drops and reads indexes, from the same moment on.
	Indexed bool
	// Date, if set beside Indexed, gives the true date, and adds carts that expire.
	Date func() time.Time

	rand    *rand.Rand
	prefix  string
	tenants []*tenant // the first are the busiest
	byName  map[string]*tenant
	sides   map[pb.Region]*side
	serial  int                   // makes documents and idempotency keys unique
	opened  int                   // tenants created along the way
	past    []*pb.CommitRequest   // a sample of acknowledged writes
	tokens  []ticket              // a sample of the tokens of writes and reads
	quotas  []*pb.SetQuotaRequest // the latest that were sent
	shards  uint32
	level   uint32 // the highest feature level that a status has shown
	leavers map[string]*leaver
}

type tenant struct {
	name  string
	token string // of its latest write
	etags map[string]string
}

type ticket struct{ tenant, token string }

// side is what one region's buyers believe, and have left to do.
type side struct {
	epochs  map[string]uint64
	queued  []*pb.Request
	offsets map[string]uint64 // how far each log was read
	marks   map[string]string // of the logs whose offsets alone were refused
}

// New returns a market whose tenants' names start with prefix, and the requests that create
// them. Even ones have their home in East and odd ones in West.
func New(seed uint64, prefix string, tenants int) (*Market, []*pb.Request) {
	m := &Market{
		rand: rand.New(rand.NewPCG(seed, 0)), prefix: prefix,
		byName: map[string]*tenant{}, sides: map[pb.Region]*side{},
	}
	for _, region := range []pb.Region{pb.East, pb.West} {
		m.sides[region] = &side{epochs: map[string]uint64{}, offsets: map[string]uint64{}, marks: map[string]string{}}
	}
	var creations []*pb.Request
	for i := range tenants {
		name := fmt.Sprintf("%s-%d", prefix, i)
		m.admit(name)
		creations = append(creations, creation(name, pb.East+pb.Region(i%2)))
	}
	return m, creations
}

func (m *Market) admit(name string) {
	if m.byName[name] == nil {
		m.byName[name] = &tenant{name: name, etags: map[string]string{}}
		m.tenants = append(m.tenants, m.byName[name])
	}
}

// Learn tells the market how one of its requests ended.
func (m *Market) Learn(call *history.Call) {
	if name := call.Request.Tenant(); IsLeaver(name) {
		m.learnOfALeaver(call, m.leaver(name))
		return
	}
	if call.Response.GetCommit() != nil { // One that resolves an item may be the first that is heard of its tenant.
		m.admit(call.Tenant())
	}
	here, t := m.sides[call.Region], m.byName[call.Tenant()]
	if t == nil { // The ledger can name a tenant whose creation got no answer.
		t = &tenant{name: call.Tenant(), etags: map[string]string{}}
	}
	if commit := call.Request.GetCommit(); commit != nil {
		m.learnCommit(call, commit, t)
	}
	switch body := call.Response.GetBody().(type) {
	case *pb.Response_Get:
		t.etags[call.Request.GetGet().Key] = body.Get.Etag
		sample(m.rand, &m.tokens, ticket{t.name, body.Get.Token})
	case *pb.Response_List:
		here.epochs[t.name] = body.List.Epoch
		sample(m.rand, &m.tokens, ticket{t.name, body.List.Token})
		if call.Request.GetList().Snapshot && body.List.Next != "" {
			m.turnPage(call)
		}
	case *pb.Response_GetMany:
		sample(m.rand, &m.tokens, ticket{t.name, body.GetMany.Token})
	case *pb.Response_Tenant:
		here.epochs[t.name] = body.Tenant.Epoch
	case *pb.Response_CreateTenant:
		m.admit(call.Tenant())
		here.epochs[call.Tenant()] = body.CreateTenant.Tenant.GetEpoch()
	case *pb.Response_Status:
		m.shards = body.Status.ShardCount
		m.level = max(m.level, body.Status.Versions.GetFeatureLevel())
	case *pb.Response_ReadLog:
		if request, items := call.Request.GetReadLog(), body.ReadLog.Items; len(items) > 0 {
			here.offsets[pb.LogName(request.Origin, request.Shard)] = items[len(items)-1].Offset
		}
	case *pb.Response_Error:
		if request := call.Request.GetReadLog(); request != nil && body.Error.Code == pb.Code_CODE_LOST {
			here.marks[pb.LogName(request.Origin, request.Shard)] = body.Error.Token
		}
	case *pb.Response_ListStranded:
		m.resolveOne(body.ListStranded.Items)
	}
}

func (m *Market) learnCommit(call *history.Call, commit *pb.CommitRequest, t *tenant) {
	ack := call.Response.GetCommit()
	if ack == nil {
		if refusal := call.Response.GetError(); refusal.GetCode() == pb.Code_CODE_STALE_EPOCH {
			m.sides[call.Region].epochs[t.name] = refusal.Epoch
		}
		if m.Stock || m.Ordering {
			t.learnStock(call.Response.GetError())
		}
		// Some are left unknown for ever, as when a client dies.
		if !call.NotApplied() && commit.GetIdempotencyKey() != "" && m.chance(0.7) {
			m.queue(m.anyRegion(), commitRequest(commit))
		}
		return
	}
	m.sides[call.Region].epochs[t.name], t.token = ack.Epoch, ack.Token
	for _, op := range commit.Ops {
		t.etags[op.Key] = ack.Etag
	}
	sample(m.rand, &m.tokens, ticket{t.name, ack.Token})
	if commit.GetIdempotencyKey() != "" {
		sample(m.rand, &m.past, commit)
	}
	if m.chance(0.15) { // at once, while the write is still on its way to the other copies
		m.queue(m.anyRegion(), get(t.name, commit.Ops[0].Key, ack.Token))
	}
}

// resolveOne sends one resolution to both regions at once, since a replay must be made only once.
func (m *Market) resolveOne(items []*pb.StrandedWrite) {
	if len(items) == 0 {
		return
	}
	item := pick(m.rand, items)
	if IsLeaver(item.Tenant) {
		return
	}
	if m.Bulk {
		m.reconcileInBulk(item)
	}
	for _, region := range []pb.Region{pb.East, pb.West} {
		resolve := &pb.ResolveRequest{Id: item.Id, Discard: m.chance(0.25)}
		resolve.Force = !resolve.Discard && m.chance(0.3)
		m.queue(region, &pb.Request{Body: &pb.Request_Resolve{Resolve: resolve}})
	}
}

// ForgetWrites has the buyers repeat no write that they have sent so far, since its idempotency key is about to expire.
func (m *Market) ForgetWrites() {
	m.past, m.quotas = nil, nil
	for _, s := range m.sides {
		s.queued = nil
	}
}

func (m *Market) queue(region pb.Region, request *pb.Request) {
	if s := m.sides[region]; len(s.queued) < remembered {
		s.queued = append(s.queued, request)
	}
}

func (m *Market) asksForSafe() bool { return m.Safe && m.level >= history.SafeLevel }

func (m *Market) chance(p float64) bool { return m.rand.Float64() < p }

func (m *Market) anyRegion() pb.Region { return pb.East + pb.Region(m.rand.IntN(2)) }

// skewed draws an index below n, the low ones far more often.
func (m *Market) skewed(n int) int {
	x := m.rand.Float64()
	return int(x * x * x * float64(n))
}

// sample keeps an item, sometimes, in place of a random one, so that the list holds all ages.
func sample[T any](r *rand.Rand, list *[]T, item T) {
	if len(*list) < remembered {
		*list = append(*list, item)
	} else if r.IntN(4) == 0 {
		(*list)[r.IntN(remembered)] = item
	}
}

func pick[T any](r *rand.Rand, list []T) T { return list[r.IntN(len(list))] }
