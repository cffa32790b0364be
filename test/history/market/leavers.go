package market

import (
	"fmt"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Leavers are names whose tenants are deleted and created again all the time. Each tenant uses the idempotency keys
// of those before it, and their credentials and tokens are still sent.

const (
	leavers      = 3
	leaverPrefix = "leaver-"
)

type leaver struct {
	name string
	// lives has the tenants that some answer has shown, the latest last.
	lives []*life
	// deletionKeys counts those that have been used.
	deletionKeys int
}

type life struct {
	// scope has the first epoch of the latest answer to its creation. A repeated write keeps the scope that it had.
	scope *pb.TenantScope
	// commits has every write that was sent, and token is the last acknowledged one's.
	commits []*pb.Request
	token   string
}

// IsLeaver reports whether a tenant may be deleted at any time.
func IsLeaver(name string) bool { return strings.HasPrefix(name, leaverPrefix) }

func (m *Market) leaver(name string) *leaver {
	if m.leavers == nil {
		m.leavers = map[string]*leaver{}
	}
	if m.leavers[name] == nil {
		m.leavers[name] = &leaver{name: name}
	}
	return m.leavers[name]
}

func (m *Market) nextOfALeaver() *pb.Request {
	l := m.leaver(fmt.Sprint(leaverPrefix, m.rand.IntN(leavers)))
	switch n := m.rand.IntN(100); {
	case n < 20 || len(l.lives) == 0:
		key := m.rand.IntN(4)
		request := creation(l.name, pb.East+pb.Region(key%2))
		request.GetCreateTenant().IdempotencyKey = pb.NilIfEmpty(fmt.Sprint("sign-up-", key))
		return request
	case n < 25:
		return m.deletionOf(l)
	case n < 31:
		list := &pb.ListStrandedRequest{Tenant: pb.NilIfEmpty(l.name), Kind: pb.KindAny, Limit: 50}
		return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}
	case n < 50:
		return m.readOf(l)
	default:
		return m.writeTo(l)
	}
}

func (m *Market) deletionOf(l *leaver) *pb.Request {
	order := &pb.DeleteTenantRequest{Tenant: l.name}
	switch {
	case !m.KeyedDeletions:
	case l.deletionKeys > 0 && m.chance(0.5):
		order.IdempotencyKey = pb.NilIfEmpty(fmt.Sprint("leaving-", m.rand.IntN(l.deletionKeys)))
	default:
		order.IdempotencyKey = pb.NilIfEmpty(fmt.Sprint("leaving-", l.deletionKeys))
		l.deletionKeys++
	}
	return &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: order}}
}

// someLife is mostly the latest.
func (m *Market) someLife(l *leaver) *life {
	if m.chance(0.85) {
		return l.lives[len(l.lives)-1]
	}
	return pick(m.rand, l.lives)
}

func (m *Market) readOf(l *leaver) *pb.Request {
	list := &pb.ListRequest{Tenant: l.name}
	request := &pb.Request{Body: &pb.Request_List{List: list}}
	switch of := pick(m.rand, l.lives[max(0, len(l.lives)-2):]); m.rand.IntN(3) {
	case 0:
		list.After = pb.NilIfEmpty(of.token)
	case 1:
		request.Scope = of.scope.CloneVT()
	}
	return request
}

func (m *Market) writeTo(l *leaver) *pb.Request {
	to := m.someLife(l)
	if len(to.commits) > 0 && m.chance(0.15) {
		return pick(m.rand, to.commits).CloneVT()
	}
	request := commitRequest(m.commitOf(l.name, to))
	request.Scope = to.scope
	to.commits = append(to.commits, request)
	return request.CloneVT()
}

func (m *Market) commitOf(name string, to *life) *pb.CommitRequest {
	n, count := len(to.commits), 1
	if m.Alike && m.chance(0.1) { // enough to bring a dictionary of its own
		count = keysPerTenant
	}
	commit := &pb.CommitRequest{Tenant: name, IdempotencyKey: pb.NilIfEmpty(fmt.Sprint("write-", n))}
	for i := range count {
		m.serial++
		document := fmt.Appendf(nil, `{"of":%q,"order":%s}`, history.Tag(to.scope), m.document())
		commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprintf("order-%d-%d", n, i), Value: document})
	}
	return commit
}

func (m *Market) learnOfALeaver(call *history.Call, l *leaver) {
	switch body := call.Response.GetBody().(type) {
	case *pb.Response_CreateTenant:
		t := body.CreateTenant.Tenant
		l.makeLatest(&pb.TenantScope{FirstHome: t.FirstHome, Creation: t.Creation, FirstEpoch: t.FirstEpoch})
	case *pb.Response_Commit:
		for _, life := range l.lives {
			if life.scope.Creation == call.Request.Scope.Creation {
				life.token = body.Commit.Token
			}
		}
	case *pb.Response_ListStranded: // To force a creation would be to say that two tenants are one.
		for _, item := range body.ListStranded.Items {
			if item.State == pb.StrandedState_STRANDED_STATE_OPEN && m.chance(0.3) {
				m.queue(m.anyRegion(), &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: item.Id}}})
			}
		}
	}
}

func (l *leaver) makeLatest(scope *pb.TenantScope) {
	latest := &life{}
	var others []*life
	for _, life := range l.lives {
		if life.scope.Creation == scope.Creation {
			latest = life
		} else {
			others = append(others, life)
		}
	}
	latest.scope = scope
	l.lives = append(others, latest)
}
