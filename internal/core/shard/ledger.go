package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The ledger is the same in both regions because each files an entry from the entry alone, and
// because an item changes state only by an entry in the log of the tenant's owner.

// TenantOfStranded returns the tenant of the ledger's item with this id.
func TenantOfStranded(id string) (string, bool) {
	_, tenant, ok := ledger.ParseID(id)
	return tenant, ok
}

// CompareStranded orders the ids of a tenant's items as the ledger lists them: in the order they were written.
func CompareStranded(a, b string) int {
	first, _, _ := ledger.ParseID(a)
	second, _, _ := ledger.ParseID(b)
	return slices.Compare(first, second)
}

// ledgerWriter keeps the stranded writes, with their index by idempotency key, and watches what happens to their tenants
// so that conflicts can be judged. It decides nothing: the resolver does that.
type ledgerWriter struct {
	filed *bloomFilter // of namesakes
}

// file counts a stranded entry and, if the ledger keeps its kind, puts it there and returns its item.
func (l *ledgerWriter) file(c *change, in *ownership.Stranding, p ownership.Position, e *shardpb.Entry) *shardpb.Item {
	c.restated = true
	k := c.kindOf(e.Kind)
	k.strand(c, l, in, p.Origin, e)
	if k.item() == nil {
		return nil
	}
	k.item().name(e)
	return l.addItem(c, strandedItem(in, p, e))
}

func strandedItem(in *ownership.Stranding, p ownership.Position, e *shardpb.Entry) *shardpb.Item {
	stamp(e, p)
	in.Incomplete = in.Incomplete || e.Incomplete
	return &shardpb.Item{Write: e, Origin: p.Origin, Offset: p.Offset, StrandedBy: in.Term}
}

func (l *ledgerWriter) addItem(c *change, item *shardpb.Item) *shardpb.Item {
	name, e := ledger.NameOf(item), item.Write
	item.State = ledger.Open
	if i := slices.IndexFunc(e.Resolutions, func(r *shardpb.Resolution) bool { return r.State == ledger.Replayed }); i >= 0 {
		item.ReplayOf = e.Resolutions[i].Item
	}
	e.Resolutions = nil
	e.Dictionaries, e.RenewsDictionary = nil, false
	e.Marks = nil
	item.Edits = len(c.editedBy(e)) > 0
	l.storeNewItem(c, name, item)
	l.countOpen(c, item, 1)
	c.kindOfItem(item).index(c, l, name, item)
	c.sweepAgain(e.Tenant)
	return item
}

// countOpen counts an item as open, or with a sign of -1 as closed.
func (l *ledgerWriter) countOpen(c *change, item *shardpb.Item, sign int) {
	c.state.StrandedOpen += uint64(sign)
	if ledger.IsCreation(item) {
		c.state.CreationsOpen += uint64(sign)
	}
}

// filing gathers what the other region's stranded entries call for in this one.
type filing struct {
	decided  []*shardpb.Resolution
	rivals   []*shardpb.Handover
	bases    map[string]uint64 // the highest baseEpoch of each tenant's stranded creations
	settings []*shardpb.Entry  // oldest first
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
func (l *ledgerWriter) fileReceived(c *change, f *filing, p ownership.Position, by ownership.Term, e *shardpb.Entry) {
	item := l.file(c, c.shardState.Log(p.Origin).Strand(p.Incarnation, p.Offset, by), p, e)
	f.rivals = append(f.rivals, e.Handovers...)
	if item != nil {
		f.writes = append(f.writes, item)
		l.noteParting(c, item, f.partedAt)
		l.noteIfDecided(c, f, item)
	}
	c.kindOf(e.Kind).answerStranded(c, l, f, p, e)
}

// noteIfDecided closes an item whose write was made again, or discarded, before the item reached the tenant's owner.
func (l *ledgerWriter) noteIfDecided(c *change, f *filing, item *shardpb.Item) {
	if c.authority(item.Write.Tenant).Owner != c.here {
		return
	}
	c.MetHidden = false
	if v := c.judgeRetry(item, c); v.made && c.MetHidden {
		return // The item that is missing may show that this was another write.
	} else if v.made {
		f.decided = append(f.decided, v.superseding(ledger.NameOf(item), ""))
	} else if original := c.discardedOriginal(item); original != nil {
		f.decided = append(f.decided, &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Discarded, Actor: original.ResolvedBy})
	} else if by := cmp.Or(item.StrandedDiscardBy, c.original(item).StrandedDiscardBy); by != nil {
		f.decided = append(f.decided, &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Discarded, Actor: strings.Clone(*by)}) // a scan may have lent the item
	}
}

// matchEarlierTerms begins to match older items with their retries, once the deposed region has rejoined.
// It was the owner's task, and this takeover may have cut it short.
func (l *ledgerWriter) matchEarlierTerms(c *change) {
	a := c.shardState
	earlier := func(s *ownership.Stranding) bool { return s.Term < a.Term }
	hasOlder := c.state.OpenAtTakeover || slices.ContainsFunc(slices.Concat(a.Outbox.Strandings, a.Inbox.Strandings), earlier) // a rescued item is in no stranding
	if c.state.StrandedOpen > 0 && hasOlder {
		c.state.MatchFrom, c.restated = []byte{}, true
	}
}

// matchStep goes through a part of the ledger, which may have millions of items. An item that it has yet to reach is
// listed as open, but cannot be made twice, since a replay asks the same questions first.
func (rs *resolver) matchStep(c *change, step *shardpb.Step) {
	if c.state.MatchFrom == nil || !c.shardState.Writable() {
		return
	}
	var f filing
	start, room := c.Item(c.state.MatchFrom), roomOf(step)
	_, end := c.Table(schema.Ledger)
	c.state.MatchFrom, c.restated = nil, true
	c.Scan(start, end, func(key, value []byte) bool {
		if !room.take(len(value)) {
			c.state.MatchFrom = bytes.Clone(c.Rest(key))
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
func (rs *resolver) actOn(c *change, f *filing) {
	if !c.shardState.Writable() {
		return
	}
	if len(f.decided) > 0 {
		rs.close(c, f.decided...)
	}
	rs.fileDeletesAfter(c, f.writes)
	for _, setting := range f.settings {
		rs.restoreSettings(c, setting)
	}
	for _, decision := range f.lost {
		rs.decideAgain(c, decision)
	}
	var raises []*shardpb.Handover
	raised := map[string]bool{}
	for _, rival := range slices.Backward(f.rivals) { // the highest epoch first
		t := c.current(rival.Tenant)
		imported := t.ShortOf(f.bases[rival.Tenant])
		if t.Owner == c.here && t.Exists() && (t.Epoch < rival.Epoch || imported > 0) && !raised[rival.Tenant] {
			// It goes no higher than it must, since the other region's takeover may have to pass it unseen.
			h := t.HandOver(rival.Tenant, t.Home, c.here, ownership.NextEpoch(max(rival.Epoch, t.Epoch+imported-1), c.here))
			h.ImportedEpochs = imported
			raises = append(raises, h)
			raised[rival.Tenant] = true
		}
	}
	if len(raises) > 0 {
		rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

func (l *ledgerWriter) enactResolution(c *change, r *shardpb.Resolution, unixMs int64) {
	// The remake of a missing item is listed too, or its write would pass for the retry of a namesake.
	deferred := l.deferResolution(c, r.Item, r, unixMs)
	if item := l.restate(c, r, unixMs); (item != nil || deferred) && r.RemadeBy != 0 {
		c.set(c.Remake(tenantOfItem(r.Item), r.RemadeBy, r.Item), nil)
		c.memo.noteRemake(r.RemadeBy)
	}
}

func (l *ledgerWriter) retractResolution(c *change, r *shardpb.Resolution) {
	reopening := &shardpb.Resolution{Item: r.Item, State: ledger.Open}
	l.deferResolution(c, r.Item, reopening, 0) // The item may have been closed before it was lost.
	if l.restate(c, reopening, 0); r.RemadeBy != 0 {
		c.delete(c.Remake(tenantOfItem(r.Item), r.RemadeBy, r.Item))
	}
}

// restate sets an item's state, and returns the item if the ledger has it.
func (l *ledgerWriter) restate(c *change, r *shardpb.Resolution, unixMs int64) *shardpb.Item {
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
	c.state.StrandedStates |= 1 << state
	if r.Displaced {
		c.state.StrandedStates |= displacedBit
	}
	c.emptyLater()
	item.State, item.ResolvedBy, item.ResolvedUnixMs, item.Beneath = state, r.Actor, unixMs, r.Beneath
	item.Order, item.Displaced = r.Order, r.Displaced
	item.RemadeBy, item.Replaced = r.RemadeBy, r.Replaced
	if state == ledger.Superseded && !wasJudgedApart(item) {
		item.Replaced = c.replacedByRetry(item, r.Replaced)
	}
	c.store(c.Item(name), item)
	c.restated = true
	return item
}

// mayList reports whether the ledger may have an item in a state, so that it is worth a scan.
func (v *view) mayList(state pb.StrandedState) bool {
	switch state {
	case ledger.Replayed, ledger.Discarded, ledger.Superseded:
		return v.strandedStates&(1<<state) != 0
	case ledger.Open:
		return v.strandedOpen > 0
	}
	return true
}
