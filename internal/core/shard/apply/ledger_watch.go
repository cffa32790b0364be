package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A replay must not undo a later write. A later put shows in the record, which names the write that
// made it, but a delete leaves nothing behind. So a takeover puts a watch on every tenant of the shard,
// since nobody knows yet which have stranded writes. While a tenant is watched, the shard keeps:
//
//   - a tombstone for each delete, even of a record that was absent;
//   - for each replay or retry, which items of the ledger it remade, since that is the one kind of
//     later write that the next stranded write to the record expects to find (rules/ledger_order.go);
//   - the idempotency record of each write that repeats an open item (rules/ledger_same_key.go).
//
// All are only ever added by enact and removed by retract, so the regions keep the same ones, and a
// snapshot carries them. A watch ends once the deposed region has rejoined and the tenant has no open
// item. Each region ends it in its own time, which changes no verdict, as no item is left to judge.

func (l *ledgerWriter) editWatch(c *Change, tenant string, edit func(*shardpb.Watch)) {
	w := c.WatchOf(tenant)
	edit(w)
	c.storeWatch(tenant, w)
	if w.Open == 0 || !c.State.Watching {
		l.reviewWatches(c)
	}
}

func (c *Change) storeWatch(tenant string, w *shardpb.Watch) {
	c.store(c.Named(schema.Watches, tenant), w)
	c.KeepWatch(tenant, w)
}

// reviewWatches has a later tick end the watches that are no longer needed.
func (l *ledgerWriter) reviewWatches(c *Change) {
	c.State.Watching, c.State.ReviewWatchesAt, c.Restated = true, new(c.ShardState.Outbox.End), true
}

// watchTenants is a takeover's part. It includes the survivor's own tenants, which a rival may have taken.
func (l *ledgerWriter) watchTenants(c *Change, tenants []keyspace.NamedRow, term uint64) {
	l.reviewWatches(c)
	for _, t := range tenants {
		l.editWatch(c, t.Name, func(w *shardpb.Watch) {
			w.Periods = append(w.Periods, &shardpb.WatchPeriod{Term: term, AfterSeq: t.Seq})
		})
	}
}

// unwatchTenants is the inverse of watchTenants.
func (l *ledgerWriter) unwatchTenants(c *Change, tenants []keyspace.NamedRow, term uint64) {
	l.reviewWatches(c)
	for _, t := range tenants {
		l.editWatch(c, t.Name, func(w *shardpb.Watch) {
			w.Periods = slices.DeleteFunc(w.Periods, func(p *shardpb.WatchPeriod) bool { return p.Term == term })
		})
	}
}

// watchItem counts a new item of the ledger. The result does not depend on the order of filing, which
// is newest first in the deposed region and oldest first in the survivor.
func (l *ledgerWriter) watchItem(c *Change, item *shardpb.Item, note func(*shardpb.Watch)) {
	l.editWatch(c, item.Write.Tenant, func(w *shardpb.Watch) {
		w.Open++
		note(w)
	})
}

func addToFork(w *shardpb.Watch, write *shardpb.Item) {
	if ledger.IsRescued(write) {
		return // it had no place in its tenant's order
	}
	e := write.Write
	if f := rules.FindFork(w, write); f != nil {
		f.Term, f.AfterSeq = min(f.Term, e.Term), min(f.AfterSeq, e.Seq-1)
	} else {
		w.Forks = append(w.Forks, &shardpb.Fork{Branch: ledger.BranchOf(write), Term: e.Term, AfterSeq: e.Seq - 1})
	}
}

// watchCreated watches a new tenant if the ledger has, or may yet get, writes to an earlier one of its name.
func (l *ledgerWriter) watchCreated(c *Change, tenant string, term ownership.Term) {
	if c.State.Watching && (c.ShardState.ForkOpen() || c.ShardState.Claimant.Valid() || c.WatchOf(tenant).Open > 0) {
		l.editWatch(c, tenant, func(w *shardpb.Watch) { w.Periods = []*shardpb.WatchPeriod{{Term: uint64(term)}} })
	}
}

// unwatchCreated is the inverse of watchCreated.
func (l *ledgerWriter) unwatchCreated(c *Change, tenant string) {
	l.editWatch(c, tenant, func(w *shardpb.Watch) { w.Periods = nil })
}

// keepTombstones records a write's deletes, if its tenant is watched.
func (l *ledgerWriter) keepTombstones(c *Change, e *shardpb.Entry) {
	if keys, period := l.countDeletes(c, e, 1); period != nil && (period.Deletes <= rules.MostTombstones || ledger.IsReplay(e)) {
		for _, key := range keys {
			c.Set(c.Tombstone(e.Tenant, key, e.Seq), nil)
		}
		c.LedgerMemo.NoteTombstone()
	}
}

// dropTombstones is the inverse of keepTombstones.
func (l *ledgerWriter) dropTombstones(c *Change, e *shardpb.Entry) {
	keys, _ := l.countDeletes(c, e, -1)
	for _, key := range keys {
		c.delete(c.Tombstone(e.Tenant, key, e.Seq))
	}
}

// countDeletes adds a write's deletes to its tenant's current period, or with a sign of -1 takes them
// off. It returns no period if the write deletes nothing or the tenant has none.
func (l *ledgerWriter) countDeletes(c *Change, e *shardpb.Entry, sign int64) (keys []string, period *shardpb.WatchPeriod) {
	if !c.State.Watching {
		return nil, nil
	}
	for _, op := range e.Ops {
		if len(op.Value) == 0 {
			keys = append(keys, op.Key)
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	w := c.WatchOf(e.Tenant)
	if len(w.Periods) == 0 {
		return keys, nil
	}
	period = w.Periods[len(w.Periods)-1]
	if !ledger.IsReplay(e) { // The ledger bounds what replays can delete, and they must not leave the items after them in doubt.
		period.Deletes += sign * int64(len(keys))
		c.storeWatch(e.Tenant, w)
	}
	return keys, period
}

// endWatches drops all that is kept for tenants with no open item. It waits until the other region has
// the entries that closed their items. Otherwise a takeover could strand a discard, the item would be
// open again, and only the other region would still know what was deleted.
func (l *ledgerWriter) endWatches(c *Change) {
	a, state := c.ShardState, c.State
	if state.ReviewWatchesAt == nil || *state.ReviewWatchesAt > a.UndoFloor || a.ForkOpen() || a.CatchingUp() {
		return
	}
	state.Watching, state.ReviewWatchesAt = false, nil
	// Nearly every tenant that was taken over has a watch, and they end together. A deletion of a range slows reads until
	// the next checkpoint, so there is one for each stretch of tenants between two open watches, and not one for each tenant.
	type stretch struct{ first, last string }
	var stretches []stretch
	stretching := false
	start, end := c.Table(schema.Watches)
	c.Scan(start, end, func(key, value []byte) bool {
		var w shardpb.Watch
		if c.Check(w.UnmarshalVTUnsafe(value)); w.Open > 0 {
			state.Watching, stretching = true, false
			return true
		}
		tenant := string(c.Rest(key))
		if !stretching {
			stretches, stretching = append(stretches, stretch{first: tenant}), true
		}
		stretches[len(stretches)-1].last = tenant
		return true
	})
	for _, s := range stretches {
		for _, table := range []schema.Table{schema.Watches, schema.Watched} {
			_, end := c.OfTenant(table, s.last)
			c.DeleteRange(c.Named(table, s.first), end)
		}
	}
}
