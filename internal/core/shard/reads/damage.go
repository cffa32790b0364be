package reads

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// errDamaged explains a read that has met damage.
func (r *Reading) errDamaged() *pb.Error {
	if _, key, isRecord := r.RecordOf(engine.DamagedValue(r.Err)); isRecord {
		return rules.DamagedRecord(key)
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this needs data of shard %d that is damaged on disk, and no replica has supplied it yet; "+
		"try again, and if it lasts see `homeport status`", r.shard.ID)
}

// shown parses a record for a client, and fails the read if that is a stand-in.
func (r *Reading) shown(key, stored []byte) keyspace.Record {
	r.refuseStandIn(key, stored)
	return keyspace.ParseRecord(stored)
}

func (r *Reading) refuseStandIn(key, stored []byte) {
	if keyspace.IsStandIn(stored) {
		r.Check(&engine.Damage{Key: bytes.Clone(key), Cause: keyspace.ErrStandIn})
	}
}

// LostValues are some that are no longer worth waiting for, by key. Each has the length of its document, if it is a
// record and that is known.
type LostValues map[string]uint32

func (l LostValues) Has(d *engine.Damage) bool {
	_, found := l[string(d.Key)]
	return found && d.Lasting()
}

// A lost dictionary costs only the documents that need it.
//
// No replica could apply a command that reads one of those, and only applying it tells whether it does. So the leader
// names the lost dictionaries in a commit or a replay. Every replica then refuses to read a document that needs one,
// and compresses none with it, whether or not its own copy is sound.
//
// Nor must the loss hide the other tenants' items of the ledger, or what is left of the tenant's own.

// passOverLostDictionary clears the read's error if that is such a loss, and reports whether it was.
func (r *Reading) passOverLostDictionary() bool {
	d := engine.DamagedValue(r.Err)
	isDictionary := d != nil && r.Holds(d.Key) && keyspace.HasTenantDictionaries(r.TableOf(d.Key))
	lost := isDictionary && (r.shard.Group.IsLost(d) || errors.Is(d.Cause, keyspace.ErrStandIn))
	if lost {
		r.Err = nil
	}
	return lost
}

// describeReadableOps shows only a write's own documents, and calls it incomplete if some cannot be read.
func (r *Reading) describeReadableOps(described *pb.StrandedWrite, item *shardpb.Item) {
	described.Ops = nil
	described.Asked = nil
	described.CurrentDigest = ""
	described.BeforeOmitted, described.CurrentOmitted = true, true
	if item.State == ledger.Open {
		described.Conflict, described.ConflictKey = rules.ConflictUnknown, ""
	}
	for _, op := range item.Write.Ops {
		shown := &pb.StrandedOp{
			Key: op.Key, Value: r.Decompress(item.Write.Tenant, op.Value), IfMatch: op.GetIfMatch(), IfAbsent: op.IfAbsent,
		}
		unreadable := r.passOverLostDictionary()
		if unreadable || rules.IsUnknownOutcome(op) {
			described.Incomplete = true
			continue
		}
		rules.NameNullDocuments(shown)
		described.Ops = append(described.Ops, shown)
	}
}

// CanReadItemsOf reports whether each item that a batch names can be read, or has a note. It blocks, and is safe from
// any goroutine.
func (s *Replica) CanReadItemsOf(b *shardpb.Batch) bool {
	return s.Look(func(r *Reading) {
		r.JudgingListed = true
		for _, raw := range b.Entries {
			e := keyspace.LooseEntry(raw)
			for _, resolution := range e.Resolutions {
				r.Get(r.Item(resolution.Item))
			}
			for _, name := range slices.Concat(e.Emptied, e.Removal.GetItems()) {
				r.Get(r.Item(name))
			}
		}
	})
}
