package shard

import (
	"errors"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// One tenant's lost dictionary must not hide the other tenants' items of the ledger, nor what is left of its own.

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
			Key: op.Key, Value: r.Decompress(item.Write.Tenant, op.Value), IfMatch: op.IfMatch, IfAbsent: op.IfAbsent,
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
