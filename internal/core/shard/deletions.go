package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant is deleted by three entries:
//
//  1. An erasure condemns it, by its identity (scope.go). Either region may append that, and nothing takes it back: it
//     has its effect even if it is stranded, and a replica that alone has it sets it aside. Whoever owns a condemned
//     tenant deletes it, so a takeover or an old disk that undoes the next two entries only delays them.
//  2. The owner's deletion turns its row into a tombstone. No client has the tenant from then on, and nothing is
//     destroyed.
//  3. The owner's purge drops the row and all that is the tenant's (purge.go). It waits until both regions have the
//     deletion, and the ledger has all that takeovers have stranded. No region can then write the tenant again, or has
//     a write of it still to send.
//
// The name is free once both regions have the purge. Were it free sooner, a takeover could strand the purge and a new
// tenant together, and the survivor would put that tenant's writes under the old one's tombstone.
//
// Some things outlive a purge for a while: entries of the logs, idempotency records, and clients' tokens. All have a
// place in a log, and the next tenant's row says where the logs ended before it.

// isCondemned takes the epoch that the tenant began at. With zero, it asks whether any of that identity is.
func (s *source) isCondemned(name string, tenant keyspace.Identity, firstEpoch uint64) bool {
	return s.HasCondemnation(name, keyspace.Condemnation{Tenant: tenant, FirstEpoch: max(firstEpoch, 1)})
}

// createsCondemned is for a creation in the ledger.
func (s *source) createsCondemned(creation *shardpb.Item) bool {
	return s.isCondemned(creation.Write.Tenant, keyspace.IdentityOf(creation.Write), originalEpoch(creation))
}

func condemnationOf(order *pb.DeletionStep) keyspace.Condemnation {
	return keyspace.Condemnation{
		Tenant:  keyspace.Identity{FirstHome: order.GetFirstHome(), Creation: order.GetCreation()},
		Request: order.GetRequest(), FirstEpoch: order.GetFirstEpoch(),
	}
}

// hasCondemned reports whether any tenant of a name is condemned.
func (s *source) hasCondemned(name string) bool { return s.Get(s.Named(schema.Condemned, name)) != nil }

// lastDeleted returns the last epoch of the last tenant that was deleted under a name. One whose creation was undone
// needed no deletion, and has left only its condemnation.
func (r *reading) lastDeleted(name string) (epoch uint64, found bool) {
	epoch = r.DeletionOf(name).GetEpoch()
	found = epoch > 0
	t, start := r.storedRow(name), r.CondemnedBy(name, 0)
	r.Scan(start, keyspace.Past(start), func(key, value []byte) bool {
		d := keyspace.ParseCondemnation(key[len(start):]).WithValue(value)
		if !t.Live() || t.Identity() != d.Tenant || !d.Reaches(t.OriginalEpoch()) {
			epoch = max(epoch, d.FirstEpoch)
			found = true
		}
		return true
	})
	return epoch, found
}

// orderDeletion condemns a tenant, whether or not it is in force here, and deletes it at once if this region owns it.
func (rs *resolver) orderDeletion(c *change, order *pb.DeletionStep) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	name, end := order.GetTenant(), c.shardState.Outbox.End
	rs.condemn(c, name, c.withLosingAttempts(name, c.withRemake(name, condemnationOf(order))))
	rs.outbox.deleteIfCondemned(c, name)
	if c.shardState.Outbox.End > end && !c.beforeThirdRelease {
		c.purgeOf(name).Awaits = c.shardState.Outbox.End
	}
	return Result{Response: &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}}, Offset: c.awaitedBy(order)}
}

// withRemake is for an order that first reaches the shard after its tenant was undone and made again. No caller was
// told that it was accepted, so it comes after that, and takes the tenant as it is now.
func (c *change) withRemake(name string, d keyspace.Condemnation) keyspace.Condemnation {
	t := c.current(name)
	remade := t.Identity() == d.Tenant && !d.Reaches(t.OriginalEpoch())
	if remade && c.shardState.LedgerComplete() && !c.isCondemned(name, d.Tenant, d.FirstEpoch) {
		c.creationsOf(name, func(creation *shardpb.Item) {
			if keyspace.IdentityOf(creation.Write) == d.Tenant && originalEpoch(creation) == d.FirstEpoch {
				d.FirstEpoch = t.OriginalEpoch()
			}
		})
	}
	return d
}

// withLosingAttempts has a first order reach each attempt at its tenant's creation that the ledger has. Rival takeovers
// can leave one there that began above the tenant. The ledger shows the two as one tenant, and later nothing could tell
// their writes apart.
func (c *change) withLosingAttempts(name string, d keyspace.Condemnation) keyspace.Condemnation {
	t := c.current(name)
	takesTenant := t.Live() && t.Identity() == d.Tenant && d.FirstEpoch >= t.OriginalEpoch()
	if !c.Allows(release.Rolling) || !takesTenant || c.isCondemned(name, d.Tenant, t.OriginalEpoch()) {
		return d
	}
	c.creationsOf(name, func(creation *shardpb.Item) {
		if keyspace.IdentityOf(creation.Write) == d.Tenant {
			d.FirstEpoch = max(d.FirstEpoch, originalEpoch(creation))
		}
	})
	return d
}

// awaitedBy returns how far the other region must have the outbox before an order is answered. That region would else
// tell the caller that the tenant exists, or not know a repeat of its request.
func (c *change) awaitedBy(order *pb.DeletionStep) uint64 {
	p, t := findPurge(c.state, order.GetTenant()), c.current(order.GetTenant())
	holdsName := t.Deleted && t.Owner == c.here // Its purge will follow the request in the outbox.
	if p == nil || order.GetLinkCut() && holdsName {
		return 0
	}
	return p.Awaits
}

func (rs *resolver) condemn(c *change, name string, d keyspace.Condemnation) {
	if !c.HasCondemnation(name, d) {
		removal := d.Removal()
		removal.Condemned = []*shardpb.Identity{{FirstHome: d.Tenant.FirstHome, Creation: d.Tenant.Creation}}
		rs.outbox.append(c, keyspace.Erasure(name, removal))
	}
}

// deleteIfCondemned reports whether it has appended a deletion.
func (o *outboxWriter) deleteIfCondemned(c *change, name string) bool {
	t := c.current(name)
	if !t.Live() || t.Owner != c.here || !c.isCondemned(name, t.Identity(), t.OriginalEpoch()) {
		return false
	}
	was := c.DeletionOf(name)
	now := &shardpb.Deletion{Origin: c.here, Offset: c.shardState.Outbox.End + 1, Epoch: t.Epoch}
	removal := &shardpb.Removal{Was: was, Now: now}
	o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_DELETION, Tenant: name, Epoch: t.Epoch, Removal: removal})
	return true
}

// beingDeleted reports whether a name is neither free nor a tenant's that will stay.
func (c *change) beingDeleted(name string) bool {
	p := findPurge(c.state, name)
	return p != nil && (p.Stage != stageSweep || p.Removes && !c.current(name).Exists())
}

func errBeingDeleted(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"a tenant named %q is being deleted, which takes both regions; try again once that is done", name)
}

// judgeWithheld refuses a commit without seeing it. Commits are judged in the Raft log, so a client that went on
// writing to a deleted tenant would else put its documents back in the files. If there is a tenant for it after all,
// the commit is routed again.
func (c *change) judgeWithheld(name string) Result {
	t := c.current(name)
	if e := cmp.Or(c.outOfScope(name), Unwritable(c.shardState)); e != nil {
		return refused(e)
	}
	if t.Deleted || !t.Exists() && c.authority(name).Owner == c.here {
		return refused(noSuchTenant(name))
	}
	return Result{Elsewhere: true}
}

// uncondemned returns the identity for a new tenant. Its request may have the idempotency key of one that was deleted,
// whose credentials must not work again.
func (c *change) uncondemned(name string, tenant keyspace.Identity) keyspace.Identity {
	for c.state.HasDeletions && c.isCondemned(name, tenant, 0) {
		tenant.Creation += 2 * (1 + c.DeletionOf(name).GetEpoch()) // It stays odd, or even.
	}
	return tenant
}

// aboveDeleted returns the epoch that a new tenant must begin above, for the sake of those that had its name.
func (c *change) aboveDeleted(name string) uint64 {
	if !c.state.HasDeletions {
		return 0
	}
	d := c.DeletionOf(name)
	return c.aboveStranded(d.GetEpoch(), &shardpb.Item{Write: &shardpb.Entry{EpochBumps: d.GetEpochBumps()}})
}

// succeedDeleted completes the row of a tenant that is being created. The other region may have condemned it meanwhile.
func (c *change) succeedDeleted(t *keyspace.Row, creation *shardpb.Handover) {
	if !c.state.HasDeletions {
		return
	}
	t.Predecessor = keyspace.LogEndsOf(c.DeletionOf(creation.Tenant).GetThrough())
	tenant := keyspace.Identity{FirstHome: creation.Home, Creation: creation.Creation}
	if c.isCondemned(creation.Tenant, tenant, cmp.Or(creation.ReplayedEpoch, creation.Epoch)) {
		c.purgeOf(creation.Tenant).Stage = stageCondemned
	}
}

// undoCondemned is for a creation that is retracted.
func (c *change) undoCondemned(name string) {
	if findPurge(c.state, name) != nil {
		c.purgeOf(name).Stage = stageSweep
	}
}

// unlessOfDeleted returns nil for such a record.
func (c *change) unlessOfDeleted(name string, r *keyspace.IdempotencyRecord) *keyspace.IdempotencyRecord {
	if r != nil && c.state.HasDeletions && r.Outlives(c.current(name)) {
		return nil
	}
	return r
}

// isDeletedToken reports whether a token is of a tenant that was purged, given the row that has its name.
func (r *reading) isDeletedToken(name, token string, t *keyspace.Row) bool {
	purged := t.Predecessor
	if !t.Exists() {
		purged = keyspace.LogEndsOf(r.DeletionOf(name).GetThrough())
	}
	if purged == (keyspace.LogEnds{}) {
		return false
	}
	p, parsed := ownership.ParseToken(name, token)
	if !parsed || !purged.Include(p.Origin, p.Offset) || !r.view.Log(p.Origin).Has(p.Incarnation, p.Offset) {
		return false
	}
	mayBeOfSpared := false
	if r.hasFiled(p) {
		r.creationsOf(name, func(creation *shardpb.Item) {
			mayBeOfSpared = mayBeOfSpared || !r.createsCondemned(creation)
		})
	}
	return !mayBeOfSpared
}

// errDeletedToken has an epoch, by which a client can tell that it is about the token.
func (s *source) errDeletedToken(name string) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND,
		"the token is of a tenant named %q that was deleted; to read a later tenant of that name, leave it out", name)
	e.Epoch = s.DeletionOf(name).GetEpoch()
	return e
}

// wasDeleted reports whether an entry that is in force is a write of a tenant that has been deleted since.
func (r *reading) wasDeleted(e *shardpb.Entry) bool {
	if !r.shard.ahead.Load().hasDeletions || e.Kind != shardpb.Kind_KIND_WRITE {
		return false
	}
	_, t := r.shard.tenants.Load().fetch(r.Keyspace(), e.Tenant)
	return !t.Live() || e.Epoch < t.FirstEpoch
}

// isErased is wasDeleted for any entry. A stranded write goes with its item of the ledger.
func (r *reading) isErased(p ownership.Position, e *shardpb.Entry, stranded bool) bool {
	if !stranded {
		return r.wasDeleted(e)
	}
	mayBe := r.view.hasDeletions && e.Kind == shardpb.Kind_KIND_WRITE && r.hasCondemned(e.Tenant)
	return mayBe && r.Get(r.Item(ledger.Name(p, e))) == nil
}

func (r *reading) listDeleted(q *pb.ListTenantsRequest) *pb.Response {
	list, room := &pb.ListTenantsResponse{}, newPage(q.Limit)
	_, end := r.Table(schema.Condemned)
	r.Scan(r.Named(schema.Condemned, q.Cursor), end, func(key, _ []byte) bool {
		if slices.Contains(r.Rest(key), 0) { // A name's own key comes before its condemnations.
			return true
		}
		name := string(r.Rest(key))
		epoch, found := r.lastDeleted(name)
		if !found || r.Err != nil {
			return r.Err == nil
		}
		if room.take(0) {
			list.Items = append(list.Items, &pb.Tenant{Name: name, Epoch: epoch, Shard: r.shard.ID})
		} else {
			list.Next = name
		}
		return list.Next == ""
	})
	return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: list}}
}
