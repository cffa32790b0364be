package shard

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A lost dictionary costs only the documents that need it.
//
// No replica could apply a command that reads one of those, and only applying it tells whether it does. So the leader
// names the lost dictionaries in a commit or a replay. Every replica then refuses to read a document that needs one,
// and compresses none with it, whether or not its own copy is sound.
//
// Nor must the loss hide the other tenants' items of the ledger, or what is left of the tenant's own.

// lostDictionaries returns those of which both copies are lost: a tenant's, or all if the name is empty. It runs on
// the loop.
func (s *Shard) lostDictionaries(tenant string) (ids []uint64) {
	if !s.group.HasLostValues() {
		return nil
	}
	first, _ := s.keys.Table(schema.TenantDictionaries)
	if tenant != anyTenant {
		first, _ = s.keys.OfTenant(schema.TenantDictionaries, tenant)
	}
	for _, d := range s.group.LostValues() {
		if !bytes.HasPrefix(d.Key, first) {
			continue
		}
		spare, _ := s.group.LostValue(s.keys.Named(schema.SpareDictionaries, string(s.keys.Rest(d.Key))))
		if spare != nil {
			ids = append(ids, uint64(keyspace.DictionaryAt(s.keys.Portable(d.Key)).Id))
		}
	}
	return ids
}

// LacksMoreThanDictionaries reports whether any other value is lost. It runs on the loop.
func (s *Shard) LacksMoreThanDictionaries() bool {
	return slices.ContainsFunc(s.group.LostValues(), func(d *engine.Damage) bool {
		return !s.keys.Holds(d.Key) || !keyspace.HasTenantDictionaries(s.keys.TableOf(d.Key))
	})
}

// passOverLostDictionary clears the read's error if that is such a loss, and reports whether it was.
func (r *reading) passOverLostDictionary() bool {
	d := engine.DamagedValue(r.Err)
	isDictionary := d != nil && r.Holds(d.Key) && keyspace.HasTenantDictionaries(r.TableOf(d.Key))
	lost := isDictionary && (r.shard.group.IsLost(d) || errors.Is(d.Cause, keyspace.ErrStandIn))
	if lost {
		r.Err = nil
	}
	return lost
}

// describeReadableOps shows only a write's own documents, and calls it incomplete if some cannot be read.
func (r *reading) describeReadableOps(described *pb.StrandedWrite, item *shardpb.Item) {
	described.Ops = nil
	described.Asked = nil
	described.CurrentDigest = ""
	described.BeforeOmitted, described.CurrentOmitted = true, true
	if item.State == ledger.Open {
		described.Conflict, described.ConflictKey = conflictUnknown, ""
	}
	for _, op := range item.Write.Ops {
		shown := &pb.StrandedOp{
			Key: op.Key, Value: r.Decompress(item.Write.Tenant, op.Value), IfMatch: op.GetIfMatch(), IfAbsent: op.IfAbsent,
		}
		unreadable := r.passOverLostDictionary()
		if unreadable || isUnknownOutcome(op) {
			described.Incomplete = true
			continue
		}
		nameNullDocuments(shown)
		described.Ops = append(described.Ops, shown)
	}
}
