package apply

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// writeKind changes a tenant's records: a client's commit (commit.go), or the replay of one (ledger_replay.go).
type writeKind struct{}

func (writeKind) misfit(c *Change, origin pb.Region, e *shardpb.Entry) error {
	t := c.current(e.Tenant)
	if t.Owner != origin || e.Epoch != t.Epoch || e.Seq != t.Seq+1 {
		return fmt.Errorf("it writes tenant %q at epoch %d, seq %d, but here %s owns it at epoch %d, seq %d",
			e.Tenant, e.Epoch, e.Seq, t.Owner.Name(), t.Epoch, t.Seq)
	}
	return nil
}

func (writeKind) enact(c *Change, l *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	t := c.Edit(e.Tenant)
	c.mustFollow(t, e)
	for _, op := range e.Ops {
		var stored []byte
		if len(op.Value) > 0 {
			t.Largest = max(t.Largest, uint64(compression.Size(op.Value)))
			stored = keyspace.Record{Origin: origin, Offset: offset, Epoch: e.Epoch, Seq: e.Seq, Compressed: op.Value}.AppendTo(c.scratch())
		}
		c.SetRecord(e.Tenant, op.Key, stored)
	}
	c.moveRows(e.Tenant, e.IndexRows.GetRemoved(), e.IndexRows.GetAdded())
	l.keepTombstones(c, e)
	c.keepMarks(e, 1)
	c.keepNumbers(origin, offset, e)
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

func (writeKind) retract(c *Change, l *ledgerWriter, e *shardpb.Entry) {
	for i, op := range e.Ops {
		// The write that is referred to is undone later, and sets the record then. Nobody reads meanwhile.
		if _, refers := rules.Reference(e.Undo.Before[i]); !refers {
			c.SetRecord(e.Tenant, op.Key, e.Undo.Before[i])
		}
	}
	c.moveRows(e.Tenant, e.IndexRows.GetAdded(), e.IndexRows.GetRemoved())
	l.dropTombstones(c, e)
	c.keepMarks(e, -1)
	c.retractNumbers(e)
	t := c.Edit(e.Tenant)
	t.Seq = e.Seq - 1
	t.LastOrigin = e.Undo.LastOrigin
	t.LastOffset = e.Undo.LastOffset
	t.Dictionary.Retract(e)
	t.Size.Subtract(keyspace.Size{Records: e.RecordsAdded, Bytes: e.BytesAdded})
	if e.IdempotencyKey != "" {
		c.DropIdempotencyRecord(e.Tenant, idempotencyRecordKey(e))
		l.dropRetry(c, e)
	}
}

func (writeKind) strand(_ *Change, _ *ledgerWriter, in *ownership.Stranding, _ pb.Region, _ *shardpb.Entry) {
	in.Writes++
}

func (writeKind) recover(a *salvage.Audit, p ownership.Position, e *shardpb.Entry, found bool) {
	if !e.Expired {
		a.SetAsideEntry(p, e, found)
	}
}

func (k writeKind) item() itemKind { return k }

func (writeKind) name(*shardpb.Entry) {}

func (writeKind) index(c *Change, l *ledgerWriter, name []byte, item *shardpb.Item) {
	l.watchItem(c, item, func(w *shardpb.Watch) { addToFork(w, item) })
	l.listUnderKey(c, c.hashKey(item.Write.Tenant, rules.ReplayKey(item)), name)
	l.listPiece(c, item)
	l.keepEarlierRetry(c, item)
	c.noteFiledDeletes(name, item.Write)
	c.listEdits(item)
}

// replay first makes sure that the tenant is the one that was written to.
func (writeKind) replay(c *Change, rs *resolver, item *shardpb.Item, v rules.Verdict, r *shardpb.Resolve) *pb.Error {
	name := item.Write.Tenant
	tenant := c.current(name)
	otherTenant := c.errOtherTenant(item)
	conflict := v.Refusal(r.Request)
	if (r.Request.Force || v.Conflict == rules.ConflictGuard) && c.ExcludedByResolves(item, c) {
		conflict = pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "%s", rules.ConflictGuard.Explain(""))
	}
	switch {
	case c.MetHidden:
		return errRestsOnHidden()
	case !tenant.Exists():
		return c.ErrTenantUndone(item)
	case c.AwaitsRejoinToGoByName(item, c):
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
func (c *Change) errOtherTenant(item *shardpb.Item) *pb.Error {
	name := item.Write.Tenant
	tenant := c.current(name)
	anothers := c.MayBeAnothersTenant(item, tenant)
	stray := c.IsStray(c.Original(item), c.WatchOf(name), tenant)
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

// SetRecord stores a record, or deletes it if stored is empty.
func (c *Change) SetRecord(tenant, name string, stored []byte) {
	if key := c.AppendRecord(c.keyRoom[:0], tenant, name); len(stored) == 0 {
		c.delete(key)
	} else {
		c.Set(key, stored)
		c.written += len(stored)
	}
}

func (writeKind) check(*shardpb.Entry) error                             { return nil }
func (writeKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (writeKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (writeKind) setting() settingKind { return nil }
