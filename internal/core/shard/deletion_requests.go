package shard

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A request to delete names no identity, so its repeat would take the next tenant of the name. The erasure therefore
// says which request ordered it, and that is kept for ever beside the condemned tenant. A name is free only once both
// regions have the erasure, so whoever can see the next tenant can see the request.

// DeletionOf names a request to delete a tenant. It is zero if the request has no idempotency key.
func DeletionOf(r *pb.DeleteTenantRequest) uint64 {
	if r.GetIdempotencyKey() == "" {
		return 0
	}
	return nameRequest(r.Tenant, r.GetIdempotencyKey())
}

// tenantToDelete says which tenant a request is for, given the answer about the one that has the name. Of a tenant
// that the request has condemned already, it gives only the identity.
func (r *reading) tenantToDelete(name string, request uint64, present *pb.Response) *pb.Response {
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
	case present.GetTenant() != nil && r.mayHaveUnseenNamesake(name, r.wholeState()):
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s was taken over before it had %q, and may have taken this request "+
			"for another tenant of the name; try again once it is back", r.view.Region.Other().Name(), name).Response()
	default:
		return present
	}
}

// mayHaveUnseenNamesake is for the one way round that rule. Between a takeover and the rejoin, each region can give
// the name to a tenant that the other has never seen, and take requests that the other has never seen.
func (s *source) mayHaveUnseenNamesake(name string, state *shardpb.State) bool {
	createdAt, _ := binary.Uvarint(s.Get(s.Named(schema.CreatedHere, name)))
	return state.ShardState.ForkOpen() && createdAt > state.DeliveredBeforeTakeover
}

func (c *change) wholeState() *shardpb.State { return c.state }

func (r *reading) wholeState() *shardpb.State {
	state := &shardpb.State{}
	r.Load(r.StateKey(), state)
	state.ShardState = r.view.ShardState
	return state
}

func (c *change) noteCreatedHere(name string, offset uint64) {
	if !c.beforeThirdRelease {
		c.set(c.Named(schema.CreatedHere, name), binary.AppendUvarint(nil, offset))
	}
}

// describeMissing tells a deletion whose tombstone has a name, or else which region may have given the name away.
func (r *reading) describeMissing(name string, refusal *pb.Error) {
	if tombstone := r.storedRow(name); tombstone.Exists() {
		refusal.Epoch = tombstone.OriginalEpoch()
		return
	}
	_, uncreated := r.shard.tenants.Load().fetch(r.Keyspace(), keyspace.Uncreated)
	refusal.Owner = r.view.trueOwner(uncreated.Owner)
}
