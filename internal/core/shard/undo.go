package shard

import (
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// keepUndo keeps what undoes the outbox's newest entry, until the other region has that.
func (c *change) keepUndo(offset uint64, undo *shardpb.Undo) {
	c.add(&c.shard.tails.undo, offset, codec.Encode(undo))
}

// raiseUndoFloor drops what undoes the entries that the other region has: no cut can fall below them.
func (c *change) raiseUndoFloor(offset uint64) {
	if a := c.account; offset > a.UndoFloor {
		c.drop(c.undos(), a.UndoFloor, offset)
		a.UndoFloor = offset
	}
}

// undoReader reads what undoes the entries of an outbox.
type undoReader struct {
	*source
	undo cursor
}

func (s *source) undoReader() undoReader {
	return undoReader{source: s, undo: cursor{series: s.undos()}}
}

// undoOf returns what undoes the write at an offset, or nil if that is gone.
func (r *undoReader) undoOf(offset uint64) *shardpb.Undo {
	raw := r.itemAt(&r.undo, offset)
	if raw == nil {
		return nil
	}
	undo := &shardpb.Undo{}
	r.check(undo.UnmarshalVTUnsafe(raw))
	return undo
}

// unwinding goes back through the outbox, and leaves each write carrying what it overwrote, for the
// other region's ledger. It must be closed before the outbox is added to.
type unwinding struct {
	undoReader
	c      *change
	outbox cursor
}

func (c *change) unwind() *unwinding {
	c.sealRuns()
	return &unwinding{undoReader: c.undoReader(), c: c, outbox: cursor{series: c.log(c.here)}}
}

// take returns an entry with its undo, and its size with that. If it fails, so has the change.
func (u *unwinding) take(offset uint64) (e *shardpb.Entry, size int) {
	if !u.outbox.holds(offset) {
		u.close()
	}
	e, raw := &shardpb.Entry{}, u.itemAt(&u.outbox, offset)
	if u.check(e.UnmarshalVTUnsafe(raw)); e.Kind == shardpb.Kind_KIND_WRITE {
		if e.Undo = u.undoOf(offset); raw == nil || e.Undo == nil {
			u.check(fmt.Errorf("entry %d is above the undo floor, %d, and cannot be undone", offset, u.c.account.UndoFloor))
			return nil, 0
		}
		raw = codec.Encode(e)
		u.outbox.from(offset)[0] = raw
	}
	return e, len(raw)
}

// close stores the run that was being gone through. It has grown, and may now make several.
func (u *unwinding) close() {
	t := &u.c.shard.tails.outbox
	first := max(u.outbox.first, u.c.account.Outbox.Trimmed+1)
	for i, raw := range u.outbox.from(first) {
		u.c.add(t, first+uint64(i), raw)
	}
	u.c.seal(t)
	u.outbox.run = run{}
}
