package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// cannotBeSafe reports whether a cut would keep a new entry from becoming safe.
func (w *writer) cannotBeSafe(s *shard.Shard) bool {
	return w.knownCut(s.ID) && !s.ShardState().Alone(w.lease.Standing().Deposed)
}

// mayRepeatDefinition reports whether a definition is proposed in spite of a cut. Its command says so, and is refused
// unless both regions have that index already.
func (w *writer) mayRepeatDefinition(request *pb.Request, s *shard.Shard) bool {
	return request.GetPutIndex() != nil && s.Level() >= release.IndexRequests && w.cannotBeSafe(s)
}

// Below the level release.IndexRequests, a shard leaves a creation's indexes to the node that took the request. The
// rest of this file can go once release.Oldest has passed that level.

// thenDefineIndexes returns what takes the answer to a creation. If that lacks the tenant's indexes, they are defined
// after it, one request for each.
func (r *Router) thenDefineIndexes(actor string, request *pb.Request, reply func(*pb.Response)) func(*pb.Response) {
	if len(request.GetCreateTenant().GetIndexes()) == 0 {
		return reply
	}
	d := &definer{router: r, actor: actor, creation: request.CloneVT(), reply: reply}
	d.left = apply.IndexRequestOf(d.creation).Asked
	return func(response *pb.Response) {
		if created := response.GetCreateTenant(); created == nil || len(created.Tenant.Indexes) > 0 {
			reply(response)
			return
		}
		d.created = response.CloneVT() // The original lasts only until this returns.
		d.changed = response.GetCreateTenant().Created
		if d.changed {
			d.defineNext()
		} else {
			d.lookFirst()
		}
	}
}

// definer defines the indexes of one creation.
type definer struct {
	router   *Router
	actor    string
	creation *pb.Request
	reply    func(*pb.Response)

	created *pb.Response
	left    []*pb.NamedIndex
	// changed says that the request has made the tenant or an index.
	changed bool
}

func (d *definer) ask(request *pb.Request, answered func(*pb.Response)) {
	d.router.jobs.askGroup(d.router.local.shardOf(d.creation.Tenant()), d.actor, request, answered)
}

// lookFirst defines none if the indexes that the tenant has would have one refused.
func (d *definer) lookFirst() {
	get := &pb.GetTenantRequest{Tenant: d.creation.Tenant(), Latest: true}
	d.ask(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: get}}, func(response *pb.Response) {
		refusal := response.GetError().CloneVT()
		if refusal == nil {
			refusal = obstacleTo(d.left, response.GetTenant())
		}
		if refusal != nil {
			d.reply(refusal.Response())
			return
		}
		d.defineNext()
	})
}

func obstacleTo(asked []*pb.NamedIndex, tenant *pb.Tenant) *pb.Error {
	count := len(tenant.GetIndexes())
	for _, x := range asked {
		if held := tenant.Index(x.Name); held == nil {
			count++
		} else if !index.Same(held.Definition(), x.Definition) {
			return apply.ErrOtherIndex(x.Name)
		}
	}
	if count > limits.Indexes {
		return apply.ErrTooManyIndexes()
	}
	return nil
}

func (d *definer) defineNext() {
	if len(d.left) == 0 {
		d.reply(d.created)
		return
	}
	put := &pb.PutIndexRequest{Tenant: d.creation.Tenant(), Name: d.left[0].Name, Definition: d.left[0].Definition}
	d.left = d.left[1:]
	request := &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}, Expiry: d.creation.Expiry}
	d.ask(request, func(response *pb.Response) {
		if e := response.GetError().CloneVT(); e != nil {
			e.Detail = "the tenant exists, but its index " + put.Name + " was refused: " + e.Detail
			e.OutcomeUnknown = e.OutcomeUnknown || d.changed // The refusal must not say that nothing was applied.
			d.reply(e.Response())
			return
		}
		d.changed = d.changed || response.GetPutIndex().GetCreated()
		tenant := d.created.GetCreateTenant().Tenant
		tenant.Indexes = append(tenant.Indexes, response.GetPutIndex().GetIndex().CloneVT())
		d.defineNext()
	})
}
