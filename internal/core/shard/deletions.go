package shard

import (
	"cmp"
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant is deleted by three entries:
//
//  1. An erasure condemns it, by its identity (scope.go). Either region may append that, and nothing takes it back: it
//     has its effect even if it is stranded, and a replica that alone has it sets it aside. Whoever owns a condemned
//     tenant deletes it, so a takeover or an old disk that undoes the next two entries only delays them.
//  2. The owner's deletion turns its row into a tombstone. No client has the tenant from then on, and nothing is destroyed.
//  3. The owner's purge drops the row and all that is the tenant's (purge.go). It waits until both regions have the
//     deletion, and the ledger has all that takeovers have stranded. No region can then write the tenant again, or has
//     a write of it still to send.
//
// The name is free once both regions have the purge. Were it free sooner, a takeover could strand the purge and a new
// tenant together, and the survivor would put that tenant's writes under the old one's tombstone.
//
// Some things outlive a purge for a while: entries of the logs, idempotency records, and clients' tokens. All have a
// place in a log, and the next tenant's row says where the logs ended before it.

// logEnds is a shardpb.LogEnds that can be compared.
type logEnds struct{ east, west uint64 }

func logEndsOf(ends *shardpb.LogEnds) logEnds { return logEnds{ends.GetEast(), ends.GetWest()} }

func (ends logEnds) include(origin pb.Region, offset uint64) bool {
	if origin == pb.East {
		return offset <= ends.east
	}
	return offset <= ends.west
}

func (ends logEnds) reach(other logEnds) bool {
	return ends.east >= other.east && ends.west >= other.west
}

// condemnedMark is the value of every key of that table.
var condemnedMark = []byte{1}

func (k keys) condemned(name string, tenant identity) []byte {
	key := append(k.named(schema.Condemned, name), 0, byte(tenant.firstHome))
	return binary.BigEndian.AppendUint64(key, tenant.creation)
}

func (s *source) isCondemned(name string, tenant identity) bool {
	return s.get(s.condemned(name, tenant)) != nil
}

// hasCondemned reports whether any tenant of a name is condemned.
func (s *source) hasCondemned(name string) bool { return s.get(s.named(schema.Condemned, name)) != nil }

// deletionOf returns that of the last tenant that was deleted under a name, or nil.
func (s *source) deletionOf(name string) *shardpb.Deletion {
	d := &shardpb.Deletion{}
	found := s.load(s.named(schema.Deletions, name), d)
	if !found {
		return nil
	}
	return d
}

// deletionsFrom visits the last deletion under each name, in order, until visit returns false.
func (s *source) deletionsFrom(first string, visit func(name string, d *shardpb.Deletion) bool) {
	_, end := s.table(schema.Deletions)
	s.scan(s.named(schema.Deletions, first), end, func(key, value []byte) bool {
		d := &shardpb.Deletion{}
		s.check(d.UnmarshalVT(value))
		return s.err == nil && visit(string(s.rest(key)), d)
	})
}

// orderDeletion condemns a tenant, whether or not it is in force here, and deletes it at once if this region owns it.
func (rs *resolver) orderDeletion(c *change, order *pb.DeletionStep) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	rs.condemn(c, order.GetTenant(), identity{order.GetFirstHome(), order.GetCreation()})
	rs.outbox.deleteIfCondemned(c, order.GetTenant())
	return Result{Response: &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}}}
}

func (rs *resolver) condemn(c *change, name string, tenant identity) {
	if !c.isCondemned(name, tenant) {
		condemned := []*shardpb.Identity{{FirstHome: tenant.firstHome, Creation: tenant.creation}}
		rs.outbox.append(c, erasure(name, &shardpb.Removal{Condemned: condemned}))
	}
}

// deleteIfCondemned reports whether it has appended a deletion.
func (o *outboxWriter) deleteIfCondemned(c *change, name string) bool {
	t := c.current(name)
	if !t.live() || t.owner != c.here || !c.isCondemned(name, t.identity()) {
		return false
	}
	was := c.deletionOf(name)
	now := &shardpb.Deletion{Origin: c.here, Offset: c.shardState.Outbox.End + 1, Epoch: t.epoch}
	removal := &shardpb.Removal{Was: was, Now: now}
	o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_DELETION, Tenant: name, Epoch: t.epoch, Removal: removal})
	return true
}

// beingDeleted reports whether a name is neither free nor a tenant's that will stay.
func (c *change) beingDeleted(name string) bool {
	p := findPurge(c.state, name)
	return p != nil && (p.Stage != stageSweep || p.Removes && !c.current(name).exists())
}

func errBeingDeleted(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"a tenant named %q is being deleted, which takes both regions; try again once that is done", name)
}

func (r *row) takesCommits(scope *pb.TenantScope) bool {
	return r.live() && (scope == nil || r.identity() == madeFor(scope, r))
}

// judgeWithheld refuses a commit without seeing it. Commits are judged in the Raft log, so a client that went on writing
// to a deleted tenant would else put its documents back in the files. If there is a tenant for it after all, the commit
// is routed again.
func (c *change) judgeWithheld(name string) Result {
	t := c.current(name)
	if e := cmp.Or(outOfScope(c.scope, name, t), Unwritable(c.shardState)); e != nil {
		return refused(e)
	}
	if t.deleted || !t.exists() && c.authority(name).owner == c.here {
		return refused(noSuchTenant(name))
	}
	return Result{Elsewhere: true}
}

// uncondemned returns the identity for a new tenant. Its request may have the idempotency key of one that was deleted,
// whose credentials must not work again.
func (c *change) uncondemned(name string, tenant identity) identity {
	for c.state.HasDeletions && c.isCondemned(name, tenant) {
		tenant.creation += 2 * (1 + c.deletionOf(name).GetEpoch()) // It stays odd, and so is never zero.
	}
	return tenant
}

// aboveDeleted returns the epoch that a new tenant must begin above, for the sake of those that had its name.
func (c *change) aboveDeleted(name string) uint64 {
	if !c.state.HasDeletions {
		return 0
	}
	d := c.deletionOf(name)
	return c.aboveStranded(d.GetEpoch(), &shardpb.Item{Write: &shardpb.Entry{EpochBumps: d.GetEpochBumps()}})
}

// succeedDeleted completes the row of a tenant that is being created. The other region may have condemned it meanwhile.
func (c *change) succeedDeleted(t *row, creation *shardpb.Handover) {
	if !c.state.HasDeletions {
		return
	}
	t.predecessor = logEndsOf(c.deletionOf(creation.Tenant).GetThrough())
	if c.isCondemned(creation.Tenant, identity{creation.Home, creation.Creation}) {
		c.purgeOf(creation.Tenant).Stage = stageCondemned
	}
}

// undoCondemned is for a creation that is retracted.
func (c *change) undoCondemned(name string) {
	if findPurge(c.state, name) != nil {
		c.purgeOf(name).Stage = stageSweep
	}
}

// outlives reports whether an idempotency record is of a tenant that was purged, given the row that has its name.
func (r *idempotencyRecord) outlives(t *row) bool {
	return !t.exists() || t.predecessor.include(r.origin, r.offset)
}

// unlessOfDeleted returns nil for such a record.
func (c *change) unlessOfDeleted(name string, r *idempotencyRecord) *idempotencyRecord {
	if r != nil && c.state.HasDeletions && r.outlives(c.current(name)) {
		return nil
	}
	return r
}

// isDeletedToken reports whether a token is of a tenant that was purged, given the row that has its name.
func (r *reading) isDeletedToken(name, token string, t *row) bool {
	purged := t.predecessor
	if !t.exists() {
		purged = logEndsOf(r.deletionOf(name).GetThrough())
	}
	if purged == (logEnds{}) {
		return false
	}
	p, parsed := ownership.ParseToken(name, token)
	return parsed && purged.include(p.Origin, p.Offset) && r.view.Log(p.Origin).Has(p.Incarnation, p.Offset)
}

// errDeletedToken has an epoch, by which a client can tell that it is about the token.
func (s *source) errDeletedToken(name string) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND,
		"the token is of a tenant named %q that was deleted; to read a later tenant of that name, leave it out", name)
	e.Epoch = s.deletionOf(name).GetEpoch()
	return e
}

// wasDeleted reports whether an entry that is in force is a write of a tenant that has been deleted since.
func (r *reading) wasDeleted(e *shardpb.Entry) bool {
	if !r.shard.ahead.Load().hasDeletions || e.Kind != shardpb.Kind_KIND_WRITE {
		return false
	}
	_, t := r.shard.tenants.Load().fetch(&r.source, e.Tenant)
	return !t.live() || e.Epoch < t.firstEpoch
}

// isErased is wasDeleted for any entry. A stranded write goes with its item of the ledger.
func (r *reading) isErased(p ownership.Position, e *shardpb.Entry, stranded bool) bool {
	if !stranded {
		return r.wasDeleted(e)
	}
	mayBe := r.view.hasDeletions && e.Kind == shardpb.Kind_KIND_WRITE && r.hasCondemned(e.Tenant)
	return mayBe && r.get(r.item(itemName(p, e))) == nil
}

func (r *reading) listDeleted(q *pb.ListTenantsRequest) *pb.Response {
	list, room := &pb.ListTenantsResponse{}, newPage(q.Limit)
	r.deletionsFrom(q.Cursor, func(name string, d *shardpb.Deletion) bool {
		if room.take(0) {
			list.Items = append(list.Items, &pb.Tenant{Name: name, Epoch: d.Epoch, Shard: r.shard.ID})
		} else {
			list.Next = name
		}
		return list.Next == ""
	})
	return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: list}}
}
