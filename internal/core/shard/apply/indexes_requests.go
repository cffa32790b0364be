package apply

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/index"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An index is defined as a write is made. A request is judged whole, and all that it does is one entry. That entry has
// the request's idempotency key, even if it changes nothing else, so a late repeat undoes no later request. A new
// tenant's indexes are in the entry that creates it, and go to the ledger with that.

// IndexRequestOf returns what a request asks of its tenant's indexes, or nil if it asks nothing.
func IndexRequestOf(request *pb.Request) *shardpb.IndexRequest {
	r := &shardpb.IndexRequest{}
	var key string
	switch body := request.GetBody().(type) {
	case *pb.Request_PutIndex:
		r.Asked = []*pb.NamedIndex{{Name: body.PutIndex.Name, Definition: body.PutIndex.Definition}}
		key = body.PutIndex.GetIdempotencyKey()
	case *pb.Request_DeleteIndex:
		r.Asked = []*pb.NamedIndex{{Name: body.DeleteIndex.Name}}
		key = body.DeleteIndex.GetIdempotencyKey()
	case *pb.Request_CreateTenant:
		byName := func(a, b *pb.NamedIndex) int { return cmp.Compare(a.Name, b.Name) }
		r.Asked = slices.SortedFunc(slices.Values(body.CreateTenant.Indexes), byName)
		// A creation's key may name its customer for good, and come again with other indexes. That is another request.
		if key = body.CreateTenant.GetIdempotencyKey(); key != "" {
			key = keyspace.SpareKey(key, fingerprintOfIndexes(r.Asked, keyspace.Identity{}))
		}
	}
	if len(r.Asked) == 0 {
		return nil
	}
	if key != "" {
		r.Key = NameRequest(request.Tenant(), key)
	}
	return r
}

// IndexKey returns what the idempotency record of such a request is kept under, or "". No client's key is like it.
func IndexKey(key uint64) string {
	if key == 0 {
		return ""
	}
	return keyspace.SpareKey("\x00index", key)
}

// fingerprintOfIndexes takes the tenant too, since a stranded request's key is kept even if its tenant was undone.
func fingerprintOfIndexes(asked []*pb.NamedIndex, tenant keyspace.Identity) uint64 {
	text := fmt.Appendf(nil, "%d %d", tenant.FirstHome, tenant.Creation)
	for _, x := range asked {
		d := x.Definition
		text = fmt.Appendf(text, " %q %q %q %t %t", x.Name, d.GetPrefix(), d.GetFields(), d.GetUnique(), d.GetExpire())
	}
	return xxh3.Hash(text)
}

// answerRequest carries out the definition or the drop of one index.
func (w *indexWriter) answerRequest(c *Change, tenant string, r *shardpb.IndexRequest) Result {
	had := keyspace.IndexNamed(c.IndexesOf(tenant), r.Asked[0].Name) != nil
	answer := w.carryOut(c, tenant, r)
	switch {
	case answer.Response != nil:
	case r.Asked[0].Definition == nil:
		answer.Response = pb.DoneResponse()
		answer.Response.GetDone().Made = c.describeChange(tenant, r, answer.Offset)
	default:
		created := !had && keyspace.IndexNamed(c.IndexesOf(tenant), r.Asked[0].Name) != nil
		put := &pb.PutIndexResponse{Index: c.describeAsked(tenant, r)[0], Created: created}
		put.Made = c.describeChange(tenant, r, answer.Offset)
		answer.Response = &pb.Response{Body: &pb.Response_PutIndex{PutIndex: put}}
	}
	return answer
}

// describeChange returns what lets a read wait for a request about indexes, or nil. It takes the offset that the answer
// waits for, if any.
func (c *Change) describeChange(tenant string, r *shardpb.IndexRequest, awaited uint64) *pb.CommitResponse {
	t, at := c.current(tenant), c.FindIdempotencyRecord(tenant, IndexKey(r.Key))
	if awaited != 0 {
		at = &keyspace.IdempotencyRecord{Origin: c.Here, Offset: awaited, Epoch: t.Epoch, Seq: t.Seq + 1}
	}
	if at == nil || at.Seq == 0 || awaited == 0 && !c.isShared(at.Origin, at.Offset) {
		return nil
	}
	return &pb.CommitResponse{Token: c.ShardState.Position(at.Origin, at.Offset).Token(tenant), Epoch: at.Epoch, Seq: at.Seq}
}

// carryOut takes a request for a live tenant that this region owns. Its result has no response unless that is a
// refusal.
func (w *indexWriter) carryOut(c *Change, tenant string, r *shardpb.IndexRequest) Result {
	p := c.planRequest(tenant, c.current(tenant).Identity(), r)
	first := c.FindIdempotencyRecord(tenant, IndexKey(r.Key))
	switch {
	case first != nil && first.Fingerprint != p.Fingerprint:
		return Refused(pb.Errorf(pb.Code_CODE_IDEMPOTENCY_MISMATCH,
			"this idempotency key was used for another request about indexes; use a new key for each"))
	case c.awaitsSettling(tenant, first):
		refusal := pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"the tenant's indexes are being settled after a takeover; try again")
		refusal.OutcomeUnknown = first != nil
		return Refused(refusal)
	}
	repeatsInCut := r.LinkCut && !slices.ContainsFunc(r.Asked, p.isUnshared)
	if first != nil {
		if repeatsInCut || c.isShared(first.Origin, first.Offset) {
			return Result{}
		}
		return Result{Offset: c.ShardState.Outbox.End}
	}
	if refusal := p.add(r.Asked); refusal != nil {
		return Refused(refusal)
	}
	if r.LinkCut && !repeatsInCut {
		return Refused(pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE,
			"a change of an index must reach %s, which cannot be reached; try again later", c.Here.Other().Name()))
	}
	p.AtOnce = p.AtOnce || repeatsInCut
	w.appendPlan(c, p, r.Step)
	if repeatsInCut {
		return Result{}
	}
	return Result{Offset: c.ShardState.Outbox.End} // What it repeats may still be on its way.
}

// indexesOfCreation returns what a client's creation of a new tenant is to carry, or nil.
func (c *Change) indexesOfCreation(h *shardpb.Handover, r *shardpb.IndexRequest) *shardpb.IndexChanges {
	if r == nil {
		return nil
	}
	p := c.planRequest(h.Tenant, keyspace.Identity{FirstHome: h.Home, Creation: h.Creation}, r)
	first := c.IdempotencyRecordUnder(keyspace.HashKey(h.Tenant, IndexKey(r.Key)))
	if first != nil && first.Fingerprint == p.Fingerprint {
		// It repeats a creation that was stranded, so whatever was decided after that one outranks it.
		p = c.planIndexes(h.Tenant)
	}
	for _, x := range r.Asked {
		p.define(x.Name, x.Definition)
		p.decide(x)
	}
	return p.IndexChanges
}

// indexesOfReplay is the same for the replay of a stranded creation.
func (c *Change) indexesOfReplay(creation *shardpb.Entry) *shardpb.IndexChanges {
	if creation.IndexChanges == nil {
		return nil
	}
	p := c.planIndexes(creation.Tenant)
	for _, change := range creation.IndexChanges.Changes {
		p.define(change.Now.Name, change.Now.Definition)
	}
	return p.IndexChanges
}

// describeAsked shows the indexes that a request has defined. One that has gone since a repeat's first attempt is shown
// as it was when that was answered.
func (c *Change) describeAsked(tenant string, r *shardpb.IndexRequest) (described []*pb.Index) {
	for _, asked := range r.GetAsked() {
		x := keyspace.IndexNamed(c.IndexesOf(tenant), asked.Name)
		if x == nil || !index.Same(x.Definition, asked.Definition) {
			x = &shardpb.Index{Name: asked.Name, Definition: asked.Definition, BuildFrom: new("")}
		}
		described = append(described, keyspace.DescribeIndex(x).CloneVT())
	}
	return described
}

// isShared reports whether both regions are known to have an entry.
func (c *Change) isShared(origin pb.Region, offset uint64) bool {
	return origin != c.Here || offset <= KnownDelivered(c.State)
}

// indexPlan gathers the changes of one entry.
type indexPlan struct {
	*shardpb.IndexChanges
	c        *Change
	tenant   string
	identity keyspace.Identity
	// all are the tenant's indexes as the changes so far would leave them.
	all []*shardpb.Index
	// askedIn is for the indexes that it defines.
	askedIn uint64
	// alone says that a client asked for it at a survivor that the other region has yet to rejoin.
	alone bool
}

func (c *Change) planIndexes(tenant string) *indexPlan {
	return &indexPlan{IndexChanges: &shardpb.IndexChanges{}, c: c, tenant: tenant, all: c.IndexesOf(tenant)}
}

func (c *Change) planRequest(tenant string, identity keyspace.Identity, r *shardpb.IndexRequest) *indexPlan {
	p := c.planIndexes(tenant)
	p.identity = identity
	p.Key = r.Key
	p.Fingerprint = fingerprintOfIndexes(r.Asked, identity)
	p.alone = c.ShardState.ForkOpen()
	p.AtOnce = p.alone
	if !p.alone {
		p.askedIn = c.ShardState.Term
	}
	return p
}

// isUnshared reports false only if both regions are known to have the index that is asked for.
func (p *indexPlan) isUnshared(asked *pb.NamedIndex) bool {
	x := keyspace.IndexNamed(p.all, asked.Name)
	switch {
	case x == nil || asked.Definition == nil || !index.Same(x.Definition, asked.Definition):
		return true
	case x.DefinedAt == 0:
		return !p.c.isShared(p.c.Here, p.c.State.EarlierIndexesAt)
	default:
		return !p.c.isShared(x.DefinedIn, x.DefinedAt)
	}
}

// add plans all that a client asks, or says why none of it can be done.
func (p *indexPlan) add(asked []*pb.NamedIndex) *pb.Error {
	for _, x := range asked {
		switch held := keyspace.IndexNamed(p.all, x.Name); {
		case x.Definition == nil && held != nil:
			p.drop(held)
		case x.Definition == nil:
		case held == nil:
			if refusal := lacksRoomForIndex(p.all); refusal != nil {
				return refusal
			}
			p.define(x.Name, x.Definition)
		case !index.Same(held.Definition, x.Definition):
			return ErrOtherIndex(x.Name)
		}
		p.decide(x)
	}
	return nil
}

// define makes an index that is ready at once if its tenant has never been written.
func (p *indexPlan) define(name string, d *pb.IndexDefinition) *shardpb.Index {
	x := &shardpb.Index{
		Id: freeIndexID(p.all), Name: name, Definition: d, AskedIn: p.askedIn,
		DefinedIn: p.c.Here, DefinedAt: p.c.ShardState.Outbox.End + 1, DefinedAfterSeq: p.c.current(p.tenant).Seq,
	}
	if x.DefinedAfterSeq != 0 {
		x.BuildFrom = &d.Prefix
	}
	p.change(nil, x)
	return x
}

func (p *indexPlan) drop(was *shardpb.Index) {
	p.change(was, &shardpb.Index{Id: was.Id, Clearing: true})
}

func (p *indexPlan) change(was, now *shardpb.Index) {
	p.Changes = append(p.Changes, &shardpb.Indexing{Was: was, Now: now, Defines: true})
	p.all = withIndexReplaced(p.all, was, now)
}

// appendPlan also takes the first step of each change, unless the step is nil. So a small tenant's index is ready at
// once.
func (w *indexWriter) appendPlan(c *Change, p *indexPlan, step *shardpb.IndexStep) {
	if p.Key == 0 && len(p.Changes)+len(p.Decided)+len(p.Settled) == 0 {
		return
	}
	w.outbox.append(c, &shardpb.Entry{
		Kind: shardpb.Kind_KIND_INDEX, Tenant: p.tenant, Epoch: c.current(p.tenant).Epoch, IndexChanges: p.IndexChanges,
	})
	for _, change := range p.Changes {
		if step != nil && isUnfinished(change.Now) {
			w.advance(c, p.tenant, change.Now, step)
		}
	}
}

// tenantOfIndexes returns the tenant that an entry's IndexChanges are for.
func tenantOfIndexes(e *shardpb.Entry) string {
	if e.Kind == shardpb.Kind_KIND_CREATION {
		return e.Handovers[0].Tenant
	}
	return e.Tenant
}

// enactIndexChanges follows an entry's handovers, so the tenant exists.
func (c *Change) enactIndexChanges(origin pb.Region, offset uint64, e *shardpb.Entry) {
	changes := e.IndexChanges
	if changes == nil {
		return
	}
	tenant := tenantOfIndexes(e)
	for _, change := range changes.Changes {
		c.replaceIndex(tenant, change.Was, change.Now)
	}
	c.replaceIndexDecisions(tenant, changes.Settled, changes.Decided)
	t := c.current(tenant)
	c.keepIndexKey(e, keyspace.IdempotencyRecord{Origin: origin, Offset: offset, Epoch: t.Epoch, Seq: t.Seq + 1})
}

// retractIndexChanges is the inverse of enactIndexChanges.
func (c *Change) retractIndexChanges(e *shardpb.Entry) {
	changes := e.IndexChanges
	if changes == nil {
		return
	}
	tenant := tenantOfIndexes(e)
	if changes.Key != 0 {
		c.DropIdempotencyRecord(tenant, IndexKey(changes.Key))
	}
	c.replaceIndexDecisions(tenant, changes.Decided, changes.Settled)
	for _, change := range slices.Backward(changes.Changes) {
		c.replaceIndex(tenant, change.Now, change.Was)
	}
}

// strandIndexChanges keeps what a client may have been told of. Any other request was never acknowledged, and is
// undone.
func (c *Change) strandIndexChanges(p ownership.Position, e *shardpb.Entry) {
	if changes := e.IndexChanges; changes.GetAtOnce() {
		c.replaceIndexDecisions(tenantOfIndexes(e), nil, changes.Decided)
		c.keepIndexKey(e, keyspace.IdempotencyRecord{Origin: p.Origin, Offset: p.Offset})
	}
}

// keepIndexKey takes the entry's place. That has no seq if the entry is stranded.
func (c *Change) keepIndexKey(e *shardpb.Entry, record keyspace.IdempotencyRecord) {
	if changes := e.IndexChanges; changes.Key != 0 {
		record.Fingerprint = changes.Fingerprint
		c.keepIdempotencyRecord(tenantOfIndexes(e), IndexKey(changes.Key), record)
	}
}
