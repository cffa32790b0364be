package shard

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// writeKind changes a tenant's records: a client's commit (commit.go), or the replay of one (resolve.go).
type writeKind struct{}

func (writeKind) misfit(c *change, origin pb.Region, e *shardpb.Entry) error {
	t := c.current(e.Tenant)
	if t.Owner != origin || e.Epoch != t.Epoch || e.Seq != t.Seq+1 {
		return fmt.Errorf("it writes tenant %q at epoch %d, seq %d, but here %s owns it at epoch %d, seq %d",
			e.Tenant, e.Epoch, e.Seq, t.Owner.Name(), t.Epoch, t.Seq)
	}
	return nil
}

func (writeKind) enact(c *change, l *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	t := c.edit(e.Tenant)
	c.mustFollow(t, e)
	for _, op := range e.Ops {
		var stored []byte
		if len(op.Value) > 0 {
			t.Largest = max(t.Largest, uint64(compression.Size(op.Value)))
			stored = keyspace.Record{Origin: origin, Offset: offset, Epoch: e.Epoch, Seq: e.Seq, Compressed: op.Value}.AppendTo(c.scratch())
		}
		c.setRecord(e.Tenant, op.Key, stored)
	}
	l.keepTombstones(c, e)
	c.keepMarks(e, 1)
	t.Seq = e.Seq
	t.LastOrigin = origin
	t.LastOffset = offset
	t.Dictionary.Enact(origin, offset, e)
	t.Size.Add(keyspace.Size{Records: e.RecordsAdded, Bytes: e.BytesAdded})
	if e.IdempotencyKey != "" {
		c.keepIdempotencyRecord(e.Tenant, idempotencyRecordKey(e), keyspace.IdempotencyRecord{
			Fingerprint: e.Fingerprint, Origin: origin, Offset: offset, Epoch: e.Epoch, Seq: e.Seq, Replaced: e.Replaced,
			UnixSeconds: uint64(max(e.UnixMs, 0) / 1000), Results: string(e.Asked.GetResults()),
		})
		c.dateKey(origin, offset, e)
		l.keepRetry(c, e)
	}
}

func (writeKind) retract(c *change, l *ledgerWriter, e *shardpb.Entry) {
	for i, op := range e.Ops {
		// The write that is referred to is undone later, and sets the record then. Nobody reads meanwhile.
		if _, refers := reference(e.Undo.Before[i]); !refers {
			c.setRecord(e.Tenant, op.Key, e.Undo.Before[i])
		}
	}
	l.dropTombstones(c, e)
	c.keepMarks(e, -1)
	t := c.edit(e.Tenant)
	t.Seq = e.Seq - 1
	t.LastOrigin = e.Undo.LastOrigin
	t.LastOffset = e.Undo.LastOffset
	t.Dictionary.Retract(e)
	t.Size.Subtract(keyspace.Size{Records: e.RecordsAdded, Bytes: e.BytesAdded})
	if e.IdempotencyKey != "" {
		c.dropIdempotencyRecord(e.Tenant, idempotencyRecordKey(e))
		l.dropRetry(c, e)
	}
}

func (writeKind) strand(_ *change, _ *ledgerWriter, in *ownership.Stranding, _ pb.Region, _ *shardpb.Entry) {
	in.Writes++
}

func (writeKind) recover(a *salvage.Audit, p ownership.Position, e *shardpb.Entry, found bool) {
	a.SetAsideEntry(p, e, found)
}

func (k writeKind) item() itemKind { return k }

func (writeKind) name(*shardpb.Entry) {}

func (writeKind) index(c *change, l *ledgerWriter, name []byte, item *shardpb.Item) {
	l.watchItem(c, item, func(w *shardpb.Watch) { addToFork(w, item) })
	l.addNamesake(c, keyspace.HashKey(item.Write.Tenant, replayKey(item)), name)
	l.listPiece(c, item)
	l.keepEarlierRetry(c, item)
	c.noteFiledDeletes(name, item.Write)
	c.listEdits(item)
}

func (writeRules) judgeRetry(s *source, item *shardpb.Item, now present) verdict {
	return s.judgeRetryOfWrite(item, now)
}

// judge lets a stranded replay do nothing that its original may not, since it is no new word of its client's. Say a=1
// and then a=2 are stranded, the replay of a=1 is stranded too, and a=2 is replayed. That replay of a=1 has the later
// epoch, and is the older write.
func (writeRules) judge(s *source, item *shardpb.Item, now present) verdict {
	if s.excludedByResolves(item, now) {
		return verdict{conflict: conflictGuard}
	}
	if s.awaitsRejoinToGoByName(item, now) {
		return verdict{conflict: conflictTenant}
	}
	v := s.judgeWrite(item, now)
	if original := s.original(item); v.conflict == noConflict && original != item {
		return s.judgeWrite(original, now)
	}
	return v
}

// replay first makes sure that the tenant is the one that was written to.
func (writeKind) replay(c *change, rs *resolver, item *shardpb.Item, v verdict, r *shardpb.Resolve) *pb.Error {
	name := item.Write.Tenant
	tenant := c.current(name)
	otherTenant := c.errOtherTenant(item)
	conflict := v.refusal(r.Request)
	if (r.Request.Force || v.conflict == conflictGuard) && c.excludedByResolves(item, c) {
		conflict = pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "%s", conflictGuard.Explain(""))
	}
	switch {
	case c.MetHidden:
		return errRestsOnHidden()
	case !tenant.Exists():
		return c.errTenantUndone(item)
	case c.awaitsRejoinToGoByName(item, c):
		return c.errMayBeDeleted(name)
	case conflict != nil:
		return conflict
	case otherTenant != nil:
		return otherTenant
	default:
		return rs.replayWrite(c, item, v, r)
	}
}

// errOtherTenant refuses a write that may not be of the tenant which has its name. It returns nil for any other.
func (c *change) errOtherTenant(item *shardpb.Item) *pb.Error {
	name := item.Write.Tenant
	tenant := c.current(name)
	anothers := c.mayBeAnothersTenant(item, tenant)
	stray := c.isStray(c.original(item), c.WatchOf(name), tenant)
	switch {
	case anothers:
		return errCreatedAgain(name, "this write cannot enter it until its stranded creation, which "+
			"GET /v1/stranded?kind=creation lists, is replayed by force")
	case stray:
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "this write may be of another tenant named %q; "+
			"force that tenant's creation first if the ledger has it, "+
			"or else make sure whose the write is, put its records yourself, and discard it", name)
	default:
		return nil
	}
}

// setRecord stores a record, or deletes it if stored is empty.
func (c *change) setRecord(tenant, name string, stored []byte) {
	if key := c.AppendRecord(c.keyRoom[:0], tenant, name); len(stored) == 0 {
		c.delete(key)
	} else {
		c.set(key, stored)
		c.written += len(stored)
	}
}

func (writeKind) check(*shardpb.Entry) error                             { return nil }
func (writeKind) answer(*change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (writeKind) answerStranded(*change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (writeKind) setting() settingKind { return nil }
