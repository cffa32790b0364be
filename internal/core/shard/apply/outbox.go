package apply

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// The outbox is the log of the changes that began in this region. An entry goes through four steps:
//
//  1. append stores it in the same commit as the records that it changes, so no crash can leave one without the other.
//  2. ReadBatch hands it to package mirror, which sends it to the peer shard's inbox (inbox.go) until that has it.
//  3. deliver notes that the peer shard has it. From then on no takeover can strand it.
//  4. A tick trims it, once it is unneeded and has left the replay window (retention.go).

// outboxWriter turns what this region has accepted into the outbox's next entry, and has it take effect.
type outboxWriter struct {
	logs    *logStore
	losses  *lossLog
	effects *effects
}

// append adds an entry to the outbox and enacts it. It is the only way into the outbox.
func (o *outboxWriter) append(c *Change, e *shardpb.Entry) (offset uint64) {
	e.UnixMs = c.unixMs
	if e.Loss != nil {
		o.losses.noteReseedLoss(c, e.Loss)
	}
	if o.spanEnded(c) {
		e.Incarnation, e.Term, e.TokenKey = c.ShardState.Incarnation, c.ShardState.Term, c.State.TokenKey
	}
	c.nameSettings(e)
	c.orderAfterInbox(e)
	var raw []byte
	if c.leading {
		raw = codec.Encode(e)
	} else {
		raw = codec.Append(c.entryRoom[:0], e)
	}
	offset = o.logs.extend(c, c.Here, e, raw)
	c.Backlog.Held += int64(len(raw))
	o.effects.enact(c, c.Here, offset, e)
	if c.leading {
		c.Appended = append(c.Appended, raw)
	}
	return offset
}

// spanEnded reports whether the outbox's next entry begins a span.
func (o *outboxWriter) spanEnded(c *Change) bool {
	head := c.ShardState.Outbox.Head()
	return head.Incarnation != c.ShardState.Incarnation || head.Term != c.ShardState.Term
}

// deliver raises the undo floor to what the other region has: no fork offset can fall below that. The state
// is not stored for this alone, since it happens a hundred times a second.
func (ul *undoLog) deliver(c *Change, term, offset uint64) {
	if a := c.ShardState; term == a.Term && a.Readable() && offset > KnownDelivered(c.State) && offset >= a.UndoFloor {
		ul.raiseUndoFloor(c, offset)
		c.Restated = c.Restated || c.State.DeliveredBeforeAbandoning != nil
		c.State.OwedBytes, c.State.DeliveredBeforeAbandoning = 0, nil
	}
}

// KnownDelivered returns how far the replicas know that the other region has the outbox. That is the undo floor,
// unless a survivor has raised the floor to abandon entries that it never sent.
func KnownDelivered(state *shardpb.State) uint64 {
	if state.DeliveredBeforeAbandoning != nil {
		return *state.DeliveredBeforeAbandoning
	}
	return state.ShardState.UndoFloor
}

// unneeded returns the offset through which the outbox is needed neither to send nor to undo.
func (ul *undoLog) unneeded(c *Change) uint64 {
	return max(c.State.Unreferenced, max(c.ShardState.UndoFloor, FarthestReference)-FarthestReference)
}

const (
	// A part is closed once it has LeastPartBytes, and one in PartShare of the backlog. So there are a few dozen.
	LeastPartBytes, PartShare = 64 << 10, 8
	// itemBytes is about what an item of the ledger takes on a disk, with its index, beyond its entry in a log.
	// Its keys also have the tenant's name, so often.
	itemBytes, itemNames = 250, 4
)

// BacklogSize is what some entries of an outbox take, in bytes.
type BacklogSize struct {
	// Held is on the disk now: the entries, and their undos.
	Held int64
	// Growth is how much more than that the shard would hold for good, had they been undone and filed in the ledger.
	// It is negative if they added large records.
	Growth int64
}

// noteStrandable counts what a write adds to the backlog beside its entry.
func (c *Change) noteStrandable(e *shardpb.Entry, undo *waitingUndo) {
	c.Backlog.Growth += int64(itemBytes + itemNames*len(e.Tenant))
	for i, stored := range undo.before {
		c.Backlog.Held += int64(len(undo.abridge(c.Here, stored)))
		c.Backlog.Growth += int64(len(stored) - len(e.Ops[i].Value))
	}
}
