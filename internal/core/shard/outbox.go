package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ownership"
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
func (o *outboxWriter) append(c *change, e *shardpb.Entry) (offset uint64) {
	e.UnixMs = c.unixMs
	if e.Loss != nil {
		o.losses.noteReseedLoss(c, e.Loss)
	}
	if o.spanEnded(c) {
		e.Incarnation, e.Term, e.TokenKey = c.shardState.Incarnation, c.shardState.Term, c.state.TokenKey
	}
	c.nameSettings(e)
	c.orderAfterInbox(e)
	var raw []byte
	if c.leading {
		raw = codec.Encode(e)
	} else {
		raw = codec.Append(c.entryRoom[:0], e)
	}
	offset = o.logs.extend(c, c.here, e, raw)
	c.backlog.Held += int64(len(raw))
	o.effects.enact(c, c.here, offset, e)
	if c.leading {
		c.appended = append(c.appended, raw)
	}
	return offset
}

// spanEnded reports whether the outbox's next entry begins a span.
func (o *outboxWriter) spanEnded(c *change) bool {
	head := c.shardState.Outbox.Head()
	return head.Incarnation != c.shardState.Incarnation || head.Term != c.shardState.Term
}

// ReadBatch returns about size bytes of the outbox from an offset on, or nil if there are none to
// send. It blocks, and is safe from any goroutine.
func (s *readable) ReadBatch(first uint64, size int) (batch *shardpb.Batch) {
	ok := s.look(func(r *reading) {
		by, last := r.view.Outbox.StrandedBy(first)
		entries := r.entries(s.region, first, last, size, size)
		if len(entries) > 0 && r.view.readable() && s.ahead.Load().interruptions == r.view.interruptions {
			batch = newBatch(r.view.ShardState, s.ahead.Load().sending, first, entries)
			batch.StrandedBy = uint64(by)
		}
	})
	if !ok {
		return nil
	}
	return batch
}

// NewBatch labels a run of a shard's outbox for the link.
func (s *Shard) NewBatch(first uint64, entries [][]byte) *shardpb.Batch {
	return newBatch(s.ShardState(), sendersKeysOf(s.state), first, entries)
}

func newBatch(a *ownership.ShardState, keys sendersKeys, first uint64, entries [][]byte) *shardpb.Batch {
	return &shardpb.Batch{
		Origin: a.Region, Term: a.Term, First: first, Follows: a.Outbox.SpanAt(first - 1).Incarnation, Entries: entries,
		AgeSeconds: keys.ageSeconds, KeysShared: keys.shared,
	}
}

// deliver raises the undo floor to what the other region has: no fork offset can fall below that. The state
// is not stored for this alone, since it happens a hundred times a second.
func (ul *undoLog) deliver(c *change, term, offset uint64) {
	if a := c.shardState; term == a.Term && a.Readable() && offset > knownDelivered(c.state) && offset >= a.UndoFloor {
		ul.raiseUndoFloor(c, offset)
		c.restated = c.restated || c.state.DeliveredBeforeAbandoning != nil
		c.state.OwedBytes, c.state.DeliveredBeforeAbandoning = 0, nil
	}
}

// knownDelivered returns how far the replicas know that the other region has the outbox. That is the undo floor,
// unless a survivor has raised the floor to abandon entries that it never sent.
func knownDelivered(state *shardpb.State) uint64 {
	if state.DeliveredBeforeAbandoning != nil {
		return *state.DeliveredBeforeAbandoning
	}
	return state.ShardState.UndoFloor
}

// KnownDelivered returns how far the replicas know that the other region has the outbox.
func (s *Shard) KnownDelivered() uint64 { return knownDelivered(s.state) }

// unneeded returns the offset through which the outbox is needed neither to send nor to undo.
func (ul *undoLog) unneeded(c *change) uint64 {
	return max(c.state.Unreferenced, max(c.shardState.UndoFloor, farthestReference)-farthestReference)
}
