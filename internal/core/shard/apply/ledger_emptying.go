package apply

import (
	"bytes"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// An item leaves the ledger only with its tenant. Its documents must go sooner, or a record that a client has deleted
// would stay on the disks for ever. So a tenant's owner empties its items, a day after the shard last closed one. It
// waits for the tenant's watch to end: by then both regions have the decisions, so none can be undone, and no open item
// is left that refers to a closed one's documents.
// On disks that are short of room it waits only a minute, so that a ledger can be cleared to free them.
const closedItemsKept, closedItemsKeptIfShort = 24 * time.Hour, time.Minute

func EmptyingDue(state *shardpb.State, early bool) bool {
	kept := closedItemsKept
	if early {
		kept = closedItemsKeptIfShort
	}
	return AwaitsEmptying(state) && state.AgeMs >= state.EmptyingSinceMs+uint64(kept.Milliseconds()) &&
		state.ShardState.Writable()
}

func AwaitsEmptying(state *shardpb.State) bool {
	return state.StrandedStates&^(1<<ledger.Open) != 0 && !state.AllEmptied
}

// emptyLater begins the wait again.
func (c *Change) emptyLater() {
	state := c.State
	state.EmptyingSinceMs = state.AgeMs
	state.EmptyFrom = nil
	state.EmptyAgain = false
	state.AllEmptied = false
	c.Restated = true
}

func (rs *resolver) emptyStep(c *Change, step *shardpb.Step) {
	state := c.State
	if !EmptyingDue(state, step.ShortOfRoom) {
		return
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION}
	start, room := c.Item(state.EmptyFrom), RoomOf(step)
	_, end := c.Table(schema.Ledger)
	state.EmptyFrom, c.Restated = nil, true
	c.Scan(start, end, func(key, value []byte) bool {
		if !room.Take(len(value)) {
			state.EmptyFrom = bytes.Clone(c.Rest(key))
			return false
		}
		var item shardpb.Item
		c.Check(item.UnmarshalVTUnsafe(value))
		if c.Err != nil || item.State == ledger.Open || item.Emptied || ledger.IsCreation(&item) {
			return c.Err == nil
		}
		switch tenant := item.Write.Tenant; {
		case c.WatchOf(tenant).Open > 0: // To close those will begin the wait again.
		case c.authority(tenant).Owner != c.Here || c.Get(c.Named(schema.Watches, tenant)) != nil:
			state.EmptyAgain = true
		default:
			e.Emptied, e.EmptiedItems = append(e.Emptied, bytes.Clone(c.Rest(key))), append(e.EmptiedItems, withoutDocuments(&item))
		}
		return c.Err == nil
	})
	if len(e.Emptied) > 0 {
		rs.outbox.append(c, e)
	}
	state.AllEmptied = len(state.EmptyFrom) == 0
	if state.AllEmptied && state.EmptyAgain {
		c.emptyLater()
	}
}

// empty cannot be undone, so an entry has this effect in both regions even if it is stranded.
func (l *ledgerWriter) empty(c *Change, e *shardpb.Entry, stranded bool) {
	for i, name := range e.Emptied {
		l.emptyItem(c, name)
		if i < len(e.EmptiedItems) {
			l.restoreEmptied(c, name, e.EmptiedItems[i], stranded)
		}
	}
}

// withoutDocuments empties an item, and encodes it.
func withoutDocuments(item *shardpb.Item) []byte {
	item.Write.Ops = nil
	item.Write.Undo = nil
	item.Emptied = true
	item.Write.Asked = nil
	return codec.Encode(item)
}

func (l *ledgerWriter) emptyItem(c *Change, name []byte) {
	item := &shardpb.Item{}
	switch {
	case l.editNote(c, name, func(note *shardpb.Lacking) { note.Emptied = true }):
		c.deleteParts(name)
	case c.Load(c.Item(name), item) && item.State != ledger.Open && !item.Emptied:
		if len(item.Write.Ops) == 0 {
			c.deleteParts(name)
		}
		c.Set(c.Item(name), withoutDocuments(item))
	}
}

// deleteParts also ends the search for any that a re-seed went without.
func (c *Change) deleteParts(name []byte) {
	for _, part := range []keyspace.ItemPart{keyspace.PartOps, keyspace.PartUndo} {
		c.delete(c.ItemPart(name, part))
		if note := c.NoteOf(c.ItemPart(name, part)); c.State.MayHaveStandIns && c.Get(note) != nil {
			c.delete(note)
			c.reviewKeptDictionaries(TenantOfItem(name))
		}
	}
}
