package reads

import (
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lastDeleted returns the last epoch of the last tenant that was deleted under a name. One whose creation was undone
// needed no deletion, and has left only its condemnation.
func (r *Reading) lastDeleted(name string) (epoch uint64, found bool) {
	epoch = r.DeletionOf(name).GetEpoch()
	found = epoch > 0
	t, start := r.StoredRow(name), r.CondemnedBy(name, 0)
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

// isDeletedToken reports whether a token is of a tenant that was purged, given the row that has its name.
func (r *Reading) isDeletedToken(name, token string, t *keyspace.Row) bool {
	purged := t.Predecessor
	if !t.Exists() {
		purged = keyspace.LogEndsOf(r.DeletionOf(name).GetThrough())
	}
	if purged == (keyspace.LogEnds{}) {
		return false
	}
	p, parsed := ownership.ParseToken(name, token)
	if !parsed || !purged.Include(p.Origin, p.Offset) || !r.View.Log(p.Origin).Has(p.Incarnation, p.Offset) {
		return false
	}
	mayBeOfSpared := false
	if r.hasFiled(p) {
		r.CreationsOf(name, func(creation *shardpb.Item) {
			mayBeOfSpared = mayBeOfSpared || !r.CreatesCondemned(creation)
		})
	}
	return !mayBeOfSpared
}

// wasDeleted reports whether an entry that is in force is a write of a tenant that has been deleted since.
func (r *Reading) wasDeleted(e *shardpb.Entry) bool {
	if !r.shard.Ahead.Load().HasDeletions || e.Kind != shardpb.Kind_KIND_WRITE {
		return false
	}
	_, t := r.shard.Tenants.Load().Fetch(r.Keyspace(), e.Tenant)
	return !t.Live() || e.Epoch < t.FirstEpoch
}

// isErased is wasDeleted for any entry. A stranded write goes with its item of the ledger.
func (r *Reading) isErased(p ownership.Position, e *shardpb.Entry, stranded bool) bool {
	if !stranded {
		return r.wasDeleted(e)
	}
	mayBe := r.View.HasDeletions && e.Kind == shardpb.Kind_KIND_WRITE && r.HasCondemned(e.Tenant)
	return mayBe && r.Get(r.Item(ledger.Name(p, e))) == nil
}

func (r *Reading) listDeleted(q *pb.ListTenantsRequest) *pb.Response {
	list, room := &pb.ListTenantsResponse{}, apply.NewPage(q.Limit)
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
		if room.Take(0) {
			list.Items = append(list.Items, &pb.Tenant{Name: name, Epoch: epoch, Shard: r.shard.ID})
		} else {
			list.Next = name
		}
		return list.Next == ""
	})
	return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: list}}
}

// A request to delete names no identity, so its repeat would take the next tenant of the name. The erasure therefore
// says which request ordered it, and that is kept for ever beside the condemned tenant. A name is free only once both
// regions have the erasure, so whoever can see the next tenant can see the request.

// DeletionOf names a request to delete a tenant. It is zero if the request has no idempotency key.
func DeletionOf(r *pb.DeleteTenantRequest) uint64 {
	if r.GetIdempotencyKey() == "" {
		return 0
	}
	return apply.NameRequest(r.Tenant, r.GetIdempotencyKey())
}

// tenantToDelete says which tenant a request is for, given the answer about the one that has the name. Of a tenant
// that the request has condemned already, it gives only the identity.
func (r *Reading) tenantToDelete(name string, request uint64, present *pb.Response) *pb.Response {
	var first *pb.Tenant
	start := r.CondemnedBy(name, request)
	r.Scan(start, keyspace.Past(start), func(key, value []byte) bool {
		d := keyspace.ParseCondemnation(key[len(start):]).WithValue(value)
		first = &pb.Tenant{Name: name, FirstHome: d.Tenant.FirstHome, Creation: d.Tenant.Creation, FirstEpoch: d.FirstEpoch}
		return false
	})
	switch {
	case first != nil:
		return &pb.Response{Body: &pb.Response_Tenant{Tenant: first}}
	case present.GetTenant() != nil && r.MayHaveUnseenNamesake(name, r.WholeState()):
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s was taken over before it had %q, and may have taken this request "+
			"for another tenant of the name; try again once it is back", r.View.Region.Other().Name(), name).Response()
	default:
		return present
	}
}

func (r *Reading) WholeState() *shardpb.State {
	state := &shardpb.State{}
	r.Load(r.StateKey(), state)
	state.ShardState = r.View.ShardState
	return state
}

// describeMissing tells a deletion whose tombstone has a name, or else which region may have given the name away.
func (r *Reading) describeMissing(name string, refusal *pb.Error) {
	if tombstone := r.StoredRow(name); tombstone.Exists() {
		refusal.Epoch = tombstone.OriginalEpoch()
		return
	}
	_, uncreated := r.shard.Tenants.Load().Fetch(r.Keyspace(), keyspace.Uncreated)
	refusal.Owner = r.View.TrueOwner(uncreated.Owner)
}

// deletionProgress is the shard's part of the answer to a query. Each member must then speak for itself.
func (r *Reading) deletionProgress(q *pb.DeletionQuery) *pb.Response {
	step, state, progress := q.GetStep(), &shardpb.State{}, &pb.DeletionProgress{}
	r.atOneMoment(func() {
		r.Load(r.StateKey(), state)
		name, d := step.GetTenant(), apply.CondemnationOf(step)
		p, row := apply.FindPurge(state, name), r.StoredRow(name)
		hasRow := p != nil && row.Exists() && row.Identity() == d.Tenant && d.Reaches(row.OriginalEpoch())
		progress.Condemned = r.IsCondemned(name, d.Tenant, d.FirstEpoch)
		progress.Deleted = progress.Condemned && !hasRow && !mayConcern(p, d.Tenant)
	})
	latest := state.LogsPurged
	if n := len(state.LogPurges); n > 0 {
		latest = state.LogPurges[n-1]
	}
	through := keyspace.LogEndsOf(latest.GetThrough())
	if earlier := q.GetEarlier(); earlier != nil { // Later deletions must not put this one off.
		through = keyspace.LogEnds{East: min(through.East, earlier.EastOffset), West: min(through.West, earlier.WestOffset)}
	}
	leftover := apply.LeftoverOf(state, step.GetTenant())
	dropped := keyspace.LogEndsOf(leftover.GetDropped())
	through = keyspace.LogEnds{East: max(through.East, dropped.East), West: max(through.West, dropped.West)}
	progress.EastOffset, progress.WestOffset = through.East, through.West
	switch {
	case !progress.Deleted:
		progress.Obstacle = fmt.Sprintf("shard %d has yet to delete the tenant in both regions", r.shard.ID)
	case q.GetFiles() && leftover != nil && leftover.Dropped == nil:
		progress.Obstacle = "its dictionaries are kept for a damaged stranded write of another tenant of its name; " +
			"they go once that is repaired or deleted, and the name has no tenant"
	case q.GetFiles() && !keyspace.LogEndsOf(state.LogsPurged.GetThrough()).Reach(through):
		progress.Obstacle = fmt.Sprintf("the logs of shard %d have yet to be rid of its writes", r.shard.ID)
	}
	return &pb.Response{Body: &pb.Response_DeletionProgress{DeletionProgress: progress}}
}

// mayConcern reports whether a purge, which may be nil, can have something of a tenant's left to delete.
func mayConcern(p *shardpb.Purge, tenant keyspace.Identity) bool {
	isTenant := func(of *shardpb.Identity) bool {
		return tenant == keyspace.Identity{FirstHome: of.FirstHome, Creation: of.Creation}
	}
	return p != nil && (len(p.Only) == 0 || slices.ContainsFunc(p.Only, isTenant))
}

// doomedItems is DoomedUnder for any name. It is quick if a name's items come together.
func (r *Reading) doomedItems() func(*shardpb.Item) bool {
	var name string
	doomed := func(*shardpb.Item) bool { return false }
	return func(item *shardpb.Item) bool {
		if r.View.HasDeletions && item.Write.Tenant != name {
			name = item.Write.Tenant
			doomed = r.DoomedUnder(name, r.StoredRow(name))
		}
		return doomed(item)
	}
}
