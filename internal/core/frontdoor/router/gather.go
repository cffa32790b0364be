package router

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shardsAtOnce bounds the scans that one request has running in the region.
const shardsAtOnce = 16

// gatherer answers the requests that take more than one group, by asking each and combining their answers.
type gatherer struct {
	lease lease.Holder

	local   *localReplicas
	fence   *fence
	jobs    *dispatcher
	surveys *surveys
}

// gather puts a request to every shard, and calls done with all the answers or reply with the first refusal.
func (g *gatherer) gather(actor string, request *pb.Request, reply func(*pb.Response), done func([]*pb.Response)) {
	// Neighbouring shards share machines, so they are taken in strides.
	var order []uint32
	stride := (len(g.local.shards) + shardsAtOnce - 1) / shardsAtOnce
	for first := range stride {
		for id := first; id < len(g.local.shards); id += stride {
			order = append(order, uint32(id))
		}
	}
	responses, left, failed := make([]*pb.Response, len(order)), len(order), false
	var next func()
	next = func() {
		if len(order) == 0 || failed {
			return
		}
		id := order[0]
		order = order[1:]
		g.jobs.askShard(actor, id, request, func(response *pb.Response) {
			responses[id] = response
			left--
			switch {
			case failed:
			case response.GetError() != nil:
				failed = true
				reply(response)
			case left == 0:
				done(responses)
			default:
				next()
			}
		})
	}
	for range shardsAtOnce {
		next()
	}
}

func anyUnconfirmed(responses []*pb.Response) bool {
	return slices.ContainsFunc(responses, (*pb.Response).GetUnconfirmed)
}

func (g *gatherer) digest(actor string, request *pb.Request, reply func(*pb.Response)) {
	if id := request.GetDigest().Shard; id != nil {
		g.jobs.askShard(actor, *id, request, reply)
		return
	}
	if request.GetDigest().Replicas {
		g.jobs.askGroup(directoryGroup, actor, request, reply)
		return
	}
	g.gather(actor, request, reply, func(responses []*pb.Response) {
		var digests []*pb.DigestResponse
		for _, response := range responses {
			digests = append(digests, response.GetDigest())
		}
		reply(&pb.Response{Unconfirmed: anyUnconfirmed(responses), Body: &pb.Response_Digest{Digest: shard.CombineDigests(digests)}})
	})
}

// listTakeovers adds up what each shard knows of each takeover.
func (g *gatherer) listTakeovers(actor string, request *pb.Request, reply func(*pb.Response)) {
	compare := func(a, b *pb.Takeover) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.From, b.From), cmp.Compare(a.Reason, b.Reason))
	}
	wasDeposed := g.lease.Standing().Deposed.Valid() // The rejoin may end between two shards' answers.
	g.gather(actor, request, reply, func(responses []*pb.Response) {
		var all []*pb.Takeover
		listedBy := map[*pb.Takeover]int{}
		for _, response := range responses {
			for _, t := range response.GetListTakeovers().GetItems() {
				i, found := slices.BinarySearchFunc(all, t, compare)
				if !found {
					all, listedBy[t] = slices.Insert(all, i, t), 1
					continue
				}
				sum := all[i]
				listedBy[sum]++
				sum.Complete = sum.Complete && t.Complete
				sum.Tenants += t.Tenants
				sum.StrandedWrites += t.StrandedWrites
				sum.UndoneMoves += t.UndoneMoves
				sum.UndoneQuotas += t.UndoneQuotas
				sum.UndoneCreations += t.UndoneCreations
				sum.UndoneSettingsOf = append(sum.UndoneSettingsOf, t.UndoneSettingsOf...)
				sum.LossWindows = append(sum.LossWindows, t.LossWindows...)
				sum.UnixMs = min(sum.UnixMs, t.UnixMs)
			}
		}
		unsettled := wasDeposed || g.lease.Standing().Deposed.Valid() || anyUnconfirmed(responses)
		for _, t := range all {
			// A shard that has yet to hear of a takeover lists nothing, and so cannot say that it is incomplete.
			// It may be several terms behind.
			if unsettled && listedBy[t] < len(g.local.shards) {
				t.Complete = false
			}
		}
		slices.SortStableFunc(all, func(a, b *pb.Takeover) int {
			return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.UnixMs, b.UnixMs))
		})
		reply(&pb.Response{Unconfirmed: anyUnconfirmed(responses), Body: &pb.Response_ListTakeovers{ListTakeovers: &pb.ListTakeoversResponse{Items: all}}})
	})
}

// paging fills one page of a list that runs through the shards in order. Its cursor is a shard's
// number, a dot, and that shard's own cursor.
type paging[T interface{ SizeVT() int }] struct {
	gatherer *gatherer
	actor    string
	reply    func(*pb.Response)
	ask      func(cursor string, limit uint32) *pb.Request
	unwrap   func(*pb.Response) (items []T, next string)
	wrap     func(items []T, next string) *pb.Response

	items       []T
	size        int
	unconfirmed bool
}

func (p *paging[T]) start(cursor string, limit uint32) {
	number, inner, _ := strings.Cut(cmp.Or(cursor, "0"), ".")
	if id, err := strconv.ParseUint(number, 10, 32); err != nil || int(id) >= len(p.gatherer.local.shards) {
		p.reply(shard.BadCursor().Response())
	} else {
		p.fill(uint32(id), inner, limits.Page(limit))
	}
}

// startFor is start for a list that may be of one tenant. Its cursor is then that of the tenant's shard.
func (p *paging[T]) startFor(tenant, cursor string, limit uint32) {
	if tenant == "" {
		p.start(cursor, limit)
		return
	}
	p.gatherer.jobs.askShard(p.actor, p.gatherer.local.shardOf(tenant), p.ask(cursor, limit), func(response *pb.Response) {
		if response.GetError() == nil {
			response.Body = p.wrap(p.unwrap(response)).Body
		}
		p.reply(response)
	})
}

func (p *paging[T]) fill(id uint32, cursor string, room int) {
	p.gatherer.jobs.askShard(p.actor, id, p.ask(cursor, uint32(room)), func(response *pb.Response) {
		if response.GetError() != nil {
			p.reply(response)
			return
		}
		items, next := p.unwrap(response)
		p.items, p.unconfirmed = append(p.items, items...), p.unconfirmed || response.Unconfirmed
		for _, item := range items {
			p.size += item.SizeVT()
		}
		switch {
		case next != "":
			next = fmt.Sprintf("%d.%s", id, next)
		case int(id)+1 == len(p.gatherer.local.shards):
		case len(items) < room && p.size < limits.PageBytes:
			p.fill(id+1, "", room-len(items))
			return
		default:
			next = fmt.Sprintf("%d.", id+1)
		}
		page := p.wrap(p.items, next)
		page.Unconfirmed = p.unconfirmed
		p.reply(page)
	})
}

func (g *gatherer) listTenants(actor string, q *pb.ListTenantsRequest, reply func(*pb.Response)) {
	if q.Shard != nil {
		g.jobs.askShard(actor, *q.Shard, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: q}}, reply)
		return
	}
	(&paging[*pb.Tenant]{
		gatherer: g, actor: actor, reply: reply,
		ask: func(cursor string, limit uint32) *pb.Request {
			page := q.CloneVT()
			page.Cursor, page.Limit = cursor, limit
			return &pb.Request{Body: &pb.Request_ListTenants{ListTenants: page}}
		},
		unwrap: func(response *pb.Response) ([]*pb.Tenant, string) {
			return response.GetListTenants().GetItems(), response.GetListTenants().GetNext()
		},
		wrap: func(items []*pb.Tenant, next string) *pb.Response {
			return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: &pb.ListTenantsResponse{Items: items, Next: next}}}
		},
	}).start(q.Cursor, q.Limit)
}

// listStranded answers with a page of the ledger. The replica that is read cannot know that another has rescued writes to file,
// so a page is called complete only after the replicas have been asked. It is then read again, because what a replica
// had finished filing by the time that it was asked may have come after the first reading.
func (g *gatherer) listStranded(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.readLedger(actor, request, true, func(response *pb.Response) {
		if !response.GetListStranded().GetComplete() {
			reply(response)
			return
		}
		g.askIfRescuing(request.Tenant(), func(rescuing bool) { g.readLedger(actor, request, !rescuing, reply) })
	})
}

func (g *gatherer) readLedger(actor string, request *pb.Request, mayBeComplete bool, reply func(*pb.Response)) {
	q := request.GetListStranded()
	ask := func(cursor string, limit uint32) *pb.Request {
		page := &pb.ListStrandedRequest{Tenant: q.Tenant, State: q.State, Kind: q.Kind, Cursor: cursor, Limit: limit}
		return &pb.Request{Scope: request.Scope, Body: &pb.Request_ListStranded{ListStranded: page}}
	}
	complete := mayBeComplete && g.fence.ledgerSettled()
	(&paging[*pb.StrandedWrite]{
		gatherer: g, actor: actor, reply: reply, ask: ask,
		unwrap: func(response *pb.Response) ([]*pb.StrandedWrite, string) {
			complete = complete && response.GetListStranded().GetComplete() && !response.Unconfirmed
			return response.GetListStranded().GetItems(), response.GetListStranded().GetNext()
		},
		wrap: func(items []*pb.StrandedWrite, next string) *pb.Response {
			return &pb.Response{Body: &pb.Response_ListStranded{ListStranded: &pb.ListStrandedResponse{Items: items, Next: next, Complete: complete}}}
		},
	}).startFor(q.Tenant, q.Cursor, q.Limit)
}

// setQuota goes to the tenant's owner as a write does. This region's directory then records it in the audit trail.
func (g *gatherer) setQuota(actor string, request *pb.Request, reply func(*pb.Response)) {
	if request.GetSetQuota().GetIdempotencyKey() == "" { // This node may send it more than once.
		request = request.CloneVT()
		request.GetSetQuota().IdempotencyKey = strconv.FormatUint(g.jobs.m.Random(), 36)
	}
	g.jobs.askGroup(g.local.shardOf(request.Tenant()), actor, request, func(response *pb.Response) {
		if e := response.GetError(); e != nil && !e.OutcomeUnknown {
			reply(response)
			return
		}
		response = response.CloneVT() // The original lasts only until this function returns.
		g.jobs.askGroup(directoryGroup, actor, withoutExpiry(request), func(audited *pb.Response) {
			if audited.GetError() != nil && response.GetError() == nil {
				response = pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the quota was set, but this region's directory could not record that in the audit trail; "+
					"send it again with the same idempotency key").Response()
			}
			reply(response)
		})
	})
}

// putCredential ties a tenant's secret to the tenant that has the name now (shard/scope.go). If none has, nothing
// tells whose tenant will get the name, so the secret is refused.
func (g *gatherer) putCredential(actor string, request *pb.Request, reply func(*pb.Response)) {
	request = request.CloneVT()
	credential := request.GetPutCredential().GetCredential()
	if credential.GetTenant() == "" {
		g.jobs.askGroup(directoryGroup, actor, request, reply)
		return
	}
	lookUp := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: credential.Tenant}}}
	g.jobs.askGroup(g.local.shardOf(credential.Tenant), actor, lookUp, func(response *pb.Response) {
		if response.GetError() != nil {
			reply(response)
			return
		}
		credential.TenantFirstHome, credential.TenantCreation = response.GetTenant().GetFirstHome(), response.GetTenant().GetCreation()
		credential.TenantFirstEpoch = response.GetTenant().GetFirstEpoch()
		if response.Unconfirmed || g.fence.unconfirmed() {
			// The tenant that it shows may have been undone, and the name may be somebody else's by now. Even what looks like a
			// rotation may then be that client's first request, since credentials are often named after their tenants.
			reply(pb.Errorf(pb.Code_CODE_FENCED, "this region may have been taken over, so it cannot tell whose tenant %q is; "+
				"ask the other region, or try again later. A secret can still be revoked here", credential.Tenant).Response())
			return
		}
		g.jobs.askGroup(directoryGroup, actor, request, reply)
	})
}

// hurries reports whether a request ends the wait of replicas that linger. A failover does not, since it may be a dry run or be refused.
// One that is carried out ends that wait by making the region the survivor.
func hurries(request *pb.Request) bool { return request.GetVouch().GetFor() == "region" }

// hurry tells every node that the region is to go on alone. The directory, which must record that, may be among the groups that linger.
func (g *gatherer) hurry(actor string) {
	g.surveys.askAll(&routerpb.Question{Actor: actor, Body: &routerpb.Question_Hurry{Hurry: true}}, true, func([]*routerpb.Answer) {})
}
