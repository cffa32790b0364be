package apply

import (
	"cmp"
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant is deleted by three entries:
//
//  1. An erasure condemns it, by its identity (rules/scope.go). Either region may append that, and nothing takes it back: it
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

func CondemnationOf(order *pb.DeletionStep) keyspace.Condemnation {
	return keyspace.Condemnation{
		Tenant:  keyspace.Identity{FirstHome: order.GetFirstHome(), Creation: order.GetCreation()},
		Request: order.GetRequest(), FirstEpoch: order.GetFirstEpoch(),
	}
}

// orderDeletion condemns a tenant, whether or not it is in force here, and deletes it at once if this region owns it.
func (rs *resolver) orderDeletion(c *Change, order *pb.DeletionStep) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	name, end := order.GetTenant(), c.ShardState.Outbox.End
	rs.condemn(c, name, c.withLosingAttempts(name, c.withRemake(name, CondemnationOf(order))))
	rs.outbox.deleteIfCondemned(c, name)
	if c.ShardState.Outbox.End > end && !c.BeforeThirdRelease {
		c.purgeOf(name).Awaits = c.ShardState.Outbox.End
	}
	return Result{Response: &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}}, Offset: c.awaitedBy(order)}
}

// withRemake is for an order that first reaches the shard after its tenant was undone and made again. No caller was
// told that it was accepted, so it comes after that, and takes the tenant as it is now.
func (c *Change) withRemake(name string, d keyspace.Condemnation) keyspace.Condemnation {
	t := c.current(name)
	remade := t.Identity() == d.Tenant && !d.Reaches(t.OriginalEpoch())
	if remade && c.ShardState.LedgerComplete() && !c.IsCondemned(name, d.Tenant, d.FirstEpoch) {
		c.CreationsOf(name, func(creation *shardpb.Item) {
			if keyspace.IdentityOf(creation.Write) == d.Tenant && rules.OriginalEpoch(creation) == d.FirstEpoch {
				d.FirstEpoch = t.OriginalEpoch()
			}
		})
	}
	return d
}

// withLosingAttempts has a first order reach each attempt at its tenant's creation that the ledger has. Rival takeovers
// can leave one there that began above the tenant. The ledger shows the two as one tenant, and later nothing could tell
// their writes apart.
func (c *Change) withLosingAttempts(name string, d keyspace.Condemnation) keyspace.Condemnation {
	t := c.current(name)
	takesTenant := t.Live() && t.Identity() == d.Tenant && d.FirstEpoch >= t.OriginalEpoch()
	if !c.Allows(release.Rolling) || !takesTenant || c.IsCondemned(name, d.Tenant, t.OriginalEpoch()) {
		return d
	}
	c.CreationsOf(name, func(creation *shardpb.Item) {
		if keyspace.IdentityOf(creation.Write) == d.Tenant {
			d.FirstEpoch = max(d.FirstEpoch, rules.OriginalEpoch(creation))
		}
	})
	return d
}

// awaitedBy returns how far the other region must have the outbox before an order is answered. That region would else
// tell the caller that the tenant exists, or not know a repeat of its request.
func (c *Change) awaitedBy(order *pb.DeletionStep) uint64 {
	p, t := FindPurge(c.State, order.GetTenant()), c.current(order.GetTenant())
	holdsName := t.Deleted && t.Owner == c.Here // Its purge will follow the request in the outbox.
	if p == nil || order.GetLinkCut() && holdsName {
		return 0
	}
	return p.Awaits
}

func (rs *resolver) condemn(c *Change, name string, d keyspace.Condemnation) {
	if !c.HasCondemnation(name, d) {
		removal := d.Removal()
		removal.Condemned = []*shardpb.Identity{{FirstHome: d.Tenant.FirstHome, Creation: d.Tenant.Creation}}
		rs.outbox.append(c, keyspace.Erasure(name, removal))
	}
}

// deleteIfCondemned reports whether it has appended a deletion.
func (o *outboxWriter) deleteIfCondemned(c *Change, name string) bool {
	t := c.current(name)
	if !t.Live() || t.Owner != c.Here || !c.IsCondemned(name, t.Identity(), t.OriginalEpoch()) {
		return false
	}
	was := c.DeletionOf(name)
	now := &shardpb.Deletion{Origin: c.Here, Offset: c.ShardState.Outbox.End + 1, Epoch: t.Epoch}
	removal := &shardpb.Removal{Was: was, Now: now}
	o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_DELETION, Tenant: name, Epoch: t.Epoch, Removal: removal})
	return true
}

// beingDeleted reports whether a name is neither free nor a tenant's that will stay.
func (c *Change) beingDeleted(name string) bool {
	p := FindPurge(c.State, name)
	return p != nil && (p.Stage != StageSweep || p.Removes && !c.current(name).Exists())
}

func errBeingDeleted(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"a tenant named %q is being deleted, which takes both regions; try again once that is done", name)
}

// judgeWithheld refuses a commit without seeing it. Commits are judged in the Raft log, so a client that went on
// writing to a deleted tenant would else put its documents back in the files. If there is a tenant for it after all,
// the commit is routed again.
func (c *Change) judgeWithheld(name string) Result {
	t := c.current(name)
	if e := cmp.Or(c.outOfScope(name), Unwritable(c.ShardState)); e != nil {
		return Refused(e)
	}
	if t.Deleted || !t.Exists() && c.authority(name).Owner == c.Here {
		return Refused(NoSuchTenant(name))
	}
	return Result{Elsewhere: true}
}

// uncondemned returns the identity for a new tenant. Its request may have the idempotency key of one that was deleted,
// whose credentials must not work again.
func (c *Change) uncondemned(name string, tenant keyspace.Identity) keyspace.Identity {
	for c.State.HasDeletions && c.IsCondemned(name, tenant, 0) {
		tenant.Creation += 2 * (1 + c.DeletionOf(name).GetEpoch()) // It stays odd, or even.
	}
	return tenant
}

// aboveDeleted returns the epoch that a new tenant must begin above, for the sake of those that had its name.
func (c *Change) aboveDeleted(name string) uint64 {
	if !c.State.HasDeletions {
		return 0
	}
	d := c.DeletionOf(name)
	return c.aboveStranded(d.GetEpoch(), &shardpb.Item{Write: &shardpb.Entry{EpochBumps: d.GetEpochBumps()}})
}

// succeedDeleted completes the row of a tenant that is being created. The other region may have condemned it meanwhile.
func (c *Change) succeedDeleted(t *keyspace.Row, creation *shardpb.Handover) {
	if !c.State.HasDeletions {
		return
	}
	t.Predecessor = keyspace.LogEndsOf(c.DeletionOf(creation.Tenant).GetThrough())
	tenant := keyspace.Identity{FirstHome: creation.Home, Creation: creation.Creation}
	if c.IsCondemned(creation.Tenant, tenant, cmp.Or(creation.ReplayedEpoch, creation.Epoch)) {
		c.purgeOf(creation.Tenant).Stage = stageCondemned
	}
}

// undoCondemned is for a creation that is retracted.
func (c *Change) undoCondemned(name string) {
	if FindPurge(c.State, name) != nil {
		c.purgeOf(name).Stage = StageSweep
	}
}

// unlessOfDeleted returns nil for such a record.
func (c *Change) unlessOfDeleted(name string, r *keyspace.IdempotencyRecord) *keyspace.IdempotencyRecord {
	if r != nil && c.State.HasDeletions && r.Outlives(c.current(name)) {
		return nil
	}
	return r
}

func (c *Change) WholeState() *shardpb.State { return c.State }

func (c *Change) noteCreatedHere(name string, offset uint64) {
	if !c.BeforeThirdRelease {
		c.Set(c.Named(schema.CreatedHere, name), binary.AppendUvarint(nil, offset))
	}
}
