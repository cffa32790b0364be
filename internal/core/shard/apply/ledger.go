package apply

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// The ledger is the same in both regions because each files an entry from the entry alone, and
// because an item changes state only by an entry in the log of the tenant's owner.

// ledgerWriter keeps the stranded writes, with their index by idempotency key, and watches what happens to their tenants
// so that conflicts can be judged. It decides nothing: the resolver does that.
type ledgerWriter struct {
	filed *cache.BloomFilter // of sameKey
}

// file counts a stranded entry and, if the ledger keeps its kind, puts it there and returns its item.
func (l *ledgerWriter) file(c *Change, in *ownership.Stranding, p ownership.Position, e *shardpb.Entry) *shardpb.Item {
	c.Restated = true
	if e.Expired {
		l.noteStrandedExpiry(c, in, p, e)
		return nil
	}
	k := c.kindOf(e.Kind)
	k.strand(c, l, in, p.Origin, e)
	c.strandIndexChanges(p, e)
	if k.item() == nil {
		return nil
	}
	k.item().name(e)
	return l.addItem(c, strandedItem(in, p, e))
}

func strandedItem(in *ownership.Stranding, p ownership.Position, e *shardpb.Entry) *shardpb.Item {
	Stamp(e, p)
	in.Incomplete = in.Incomplete || e.Incomplete
	return &shardpb.Item{Write: e, Origin: p.Origin, Offset: p.Offset, StrandedBy: in.Term}
}

func (l *ledgerWriter) addItem(c *Change, item *shardpb.Item) *shardpb.Item {
	name, e := ledger.NameOf(item), item.Write
	item.State = ledger.Open
	if i := slices.IndexFunc(e.Resolutions, func(r *shardpb.Resolution) bool { return r.State == ledger.Replayed }); i >= 0 {
		item.ReplayOf = e.Resolutions[i].Item
	}
	e.Resolutions = nil
	e.Dictionaries, e.RenewsDictionary = nil, false
	e.Marks, e.Numbers = nil, nil
	e.IndexRows = nil
	item.Edits = len(c.EditedBy(e)) > 0
	l.storeNewItem(c, name, item)
	l.countOpen(c, item, 1)
	c.kindOfItem(item).index(c, l, name, item)
	c.sweepAgain(e.Tenant)
	return item
}

// countOpen counts an item as open, or with a sign of -1 as closed.
func (l *ledgerWriter) countOpen(c *Change, item *shardpb.Item, sign int) {
	c.State.StrandedOpen += uint64(sign)
	c.OpenedItems = c.OpenedItems || sign > 0
	if ledger.IsCreation(item) {
		c.State.CreationsOpen += uint64(sign)
		c.reviewIndexDecisions(item.Write.Tenant)
	}
}

// filing gathers what the other region's stranded entries call for in this one.
type filing struct {
	decided  []*shardpb.Resolution
	rivals   []*shardpb.Handover
	bases    map[string]uint64 // the highest baseEpoch of each tenant's stranded creations
	settings []*shardpb.Entry  // oldest first
	indexes  []*shardpb.Entry  // likewise
	lost     []*shardpb.Item   // decisions that a returning replica had, oldest first
	writes   []*shardpb.Item   // that it has filed
	partedAt *shardpb.LogEnds  // as in the Salvage that brings them
}

func (f *filing) noteBase(tenant string, base uint64) {
	if f.bases == nil {
		f.bases = map[string]uint64{}
	}
	f.bases[tenant] = max(f.bases[tenant], base)
}

// fileReceived files an entry that came from the other region and that a takeover stranded.
func (l *ledgerWriter) fileReceived(c *Change, f *filing, p ownership.Position, by ownership.Term, e *shardpb.Entry) {
	item := l.file(c, c.ShardState.Log(p.Origin).Strand(p.Incarnation, p.Offset, by), p, e)
	f.rivals = append(f.rivals, e.Handovers...)
	if item != nil {
		f.writes = append(f.writes, item)
		l.noteParting(c, item, f.partedAt)
		l.noteIfDecided(c, f, item)
	}
	c.kindOf(e.Kind).answerStranded(c, l, f, p, e)
}

// noteIfDecided closes an item whose write was made again, or discarded, before the item reached the tenant's owner.
func (l *ledgerWriter) noteIfDecided(c *Change, f *filing, item *shardpb.Item) {
	if c.authority(item.Write.Tenant).Owner != c.Here {
		return
	}
	c.MetHidden = false
	if v := c.JudgeRetry(item, c); v.Made && c.MetHidden {
		return // The item that is missing may show that this was another write.
	} else if v.Made {
		f.decided = append(f.decided, v.Superseding(ledger.NameOf(item), ""))
	} else if original := c.DiscardedOriginal(item); original != nil {
		f.decided = append(f.decided, &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Discarded, Actor: original.ResolvedBy})
	} else if by := cmp.Or(item.StrandedDiscardBy, c.Original(item).StrandedDiscardBy); by != nil {
		f.decided = append(f.decided, &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Discarded, Actor: strings.Clone(*by)}) // a scan may have lent the item
	}
}

// matchEarlierTerms begins to match older items with their retries, once the deposed region has rejoined.
// It was the owner's task, and this takeover may have cut it short.
func (l *ledgerWriter) matchEarlierTerms(c *Change) {
	a := c.ShardState
	earlier := func(s *ownership.Stranding) bool { return s.Term < a.Term }
	hasOlder := c.State.OpenAtTakeover || slices.ContainsFunc(slices.Concat(a.Outbox.Strandings, a.Inbox.Strandings), earlier) // a rescued item is in no stranding
	if c.State.StrandedOpen > 0 && hasOlder {
		c.State.MatchFrom, c.Restated = []byte{}, true
	}
}

// matchStep goes through a part of the ledger, which may have millions of items. An item that it has yet to reach is
// listed as open, but cannot be made twice, since a replay asks the same questions first.
func (rs *resolver) matchStep(c *Change, step *shardpb.Step) {
	if c.State.MatchFrom == nil || !c.ShardState.Writable() {
		return
	}
	var f filing
	start, room := c.Item(c.State.MatchFrom), RoomOf(step)
	_, end := c.Table(schema.Ledger)
	c.State.MatchFrom, c.Restated = nil, true
	c.Scan(start, end, func(key, value []byte) bool {
		if !room.Take(len(value)) {
			c.State.MatchFrom = bytes.Clone(c.Rest(key))
			return false
		}
		var item shardpb.Item
		if c.Check(item.UnmarshalVTUnsafe(value)); c.Err == nil && item.State == ledger.Open {
			rs.ledger.noteIfDecided(c, &f, &item)
		}
		return c.Err == nil
	})
	rs.actOn(c, &f)
}

// actOn closes the items that were already decided, restores stranded settings, and raises each tenant past
// any epoch that a stranded rival gave it, so that no epoch that a client has seen is still to come.
func (rs *resolver) actOn(c *Change, f *filing) {
	if !c.ShardState.Writable() {
		return
	}
	if len(f.decided) > 0 {
		rs.close(c, f.decided...)
	}
	rs.fileDeletesAfter(c, f.writes)
	for _, setting := range f.settings {
		rs.restoreSettings(c, setting)
	}
	(&indexWriter{outbox: rs.outbox}).restore(c, f.indexes)
	for _, decision := range f.lost {
		rs.decideAgain(c, decision)
	}
	var raises []*shardpb.Handover
	raised := map[string]bool{}
	for _, rival := range slices.Backward(f.rivals) { // the highest epoch first
		t := c.current(rival.Tenant)
		imported := t.ShortOf(f.bases[rival.Tenant])
		if t.Owner == c.Here && t.Exists() && (t.Epoch < rival.Epoch || imported > 0) && !raised[rival.Tenant] {
			// It goes no higher than it must, since the other region's takeover may have to pass it unseen.
			h := t.HandOver(rival.Tenant, t.Home, c.Here, ownership.NextEpoch(max(rival.Epoch, t.Epoch+imported-1), c.Here))
			h.ImportedEpochs = imported
			raises = append(raises, h)
			raised[rival.Tenant] = true
		}
	}
	if len(raises) > 0 {
		rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

func (l *ledgerWriter) enactResolution(c *Change, r *shardpb.Resolution, unixMs int64) {
	// The remake of a missing item is listed too, or its write would pass for the retry of another item with its key.
	deferred := l.deferResolution(c, r.Item, r, unixMs)
	if item := l.restate(c, r, unixMs); (item != nil || deferred) && r.RemadeBy != 0 {
		c.Set(c.Remake(TenantOfItem(r.Item), r.RemadeBy, r.Item), nil)
		c.LedgerMemo.NoteRemake(r.RemadeBy)
	}
}

func (l *ledgerWriter) retractResolution(c *Change, r *shardpb.Resolution) {
	reopening := &shardpb.Resolution{Item: r.Item, State: ledger.Open}
	l.deferResolution(c, r.Item, reopening, 0) // The item may have been closed before it was lost.
	if l.restate(c, reopening, 0); r.RemadeBy != 0 {
		c.delete(c.Remake(TenantOfItem(r.Item), r.RemadeBy, r.Item))
	}
}

// restate sets an item's state, and returns the item if the ledger has it.
func (l *ledgerWriter) restate(c *Change, r *shardpb.Resolution, unixMs int64) *shardpb.Item {
	name, state := r.Item, r.State
	item := &shardpb.Item{}
	if !c.Load(c.Item(name), item) {
		return nil
	}
	l.editWatch(c, item.Write.Tenant, func(w *shardpb.Watch) {
		if item.State == ledger.Open {
			l.countOpen(c, item, -1)
			w.Open--
		}
		if state == ledger.Open {
			l.countOpen(c, item, 1)
			w.Open++
		}
	})
	c.State.StrandedStates |= 1 << state
	if r.Displaced {
		c.State.StrandedStates |= DisplacedBit
	}
	c.emptyLater()
	item.State, item.ResolvedBy, item.ResolvedUnixMs, item.Beneath = state, r.Actor, unixMs, r.Beneath
	item.Order, item.Displaced = r.Order, r.Displaced
	item.RemadeBy, item.Replaced = r.RemadeBy, r.Replaced
	if state == ledger.Superseded && !rules.WasJudgedApart(item) {
		item.Replaced = c.ReplacedByRetry(item, r.Replaced)
	}
	c.store(c.Item(name), item)
	c.Restated = true
	return item
}

// A stranded write may have 4 MiB of operations and 24 MiB of records that it overwrote. Neither ever
// changes, but the item's state does, by an entry of a few bytes. If all were one value, every replica of
// both regions would read and write 28 MiB on its loop to close one item, and one batch can close thousands.
//
// So a large item is stored without those two parts. Each has a key of its own, and is read only when needed.

// LargestWholeItem keeps an ordinary item under one key, since a rejoin may file millions.
const LargestWholeItem = 4 << 10

// store sets a key to a message.
func (c *Change) store(key []byte, m codec.SizedMessage) { c.Set(key, codec.Append(c.scratch(), m)) }

// storeNewItem leaves the item as it was given.
func (l *ledgerWriter) storeNewItem(c *Change, name []byte, item *shardpb.Item) {
	w := item.Write
	ops, undo := w.Ops, w.Undo
	asked := w.Asked
	if w.SizeVT() > LargestWholeItem && !ledger.IsCreation(item) {
		c.Set(c.ItemPart(name, keyspace.PartOps), codec.Encode(&shardpb.Entry{Ops: ops, Asked: asked}))
		w.Ops, w.Asked = nil, nil
		if undo != nil {
			c.Set(c.ItemPart(name, keyspace.PartUndo), codec.Encode(undo))
			w.Undo = &shardpb.Undo{} // since none at all would say that it is unknown
		}
	}
	c.store(c.Item(name), item)
	w.Ops, w.Undo = ops, undo
	w.Asked = asked
}

// After a takeover, one log is cut off, and a tenant's first stranded write shows where they all left its order. After
// a fork, both logs are, and a seq no longer tells what a stranded write came after:
//
//	the side that is kept:    seq 1, with the key K, in East's log
//	the side that gives way:  another seq 1 in East's log; a move; seq 2, the retry under K, in West's log
//
// West's branch begins after seq 1, but never had the write with K. Only that write's place in its log says so.

// noteParting keeps where the logs parted with the branch of an item that has just been filed.
func (l *ledgerWriter) noteParting(c *Change, item *shardpb.Item, at *shardpb.LogEnds) {
	if at == nil {
		return
	}
	l.editWatch(c, item.Write.Tenant, func(w *shardpb.Watch) {
		if f := rules.FindFork(w, item); f != nil && f.PartedAt == nil {
			f.PartedAt = at
		}
	})
}
