package shard

import (
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// One step of an undo stops at either bound, so that memory and the wait of other shards are bounded too.
const (
	UndoStepEntries = 256
	undoStepBytes   = 1 << 20
)

// undoStep files and undoes some stranded entries, newest first. Its progress is in the same commit
// as its work, so any leader carries on where the last stopped.
func (c *change) undoStep() {
	a := c.account
	if a.Phase != ownership.Phase_PHASE_UNDOING {
		return
	}
	c.restated = true
	for entries, size := 0, 0; entries < UndoStepEntries && size < undoStepBytes && c.err == nil; entries++ {
		stranding, offset := a.Outbox.NextToUndo()
		if stranding == nil {
			a.Phase = ownership.Phase_PHASE_SOUND
			c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_REJOIN, Cut: a.Cut})
			return
		}
		size += c.undoEntry(stranding, offset)
		stranding.ToUndo--
	}
}

func (c *change) undoEntry(in *ownership.Stranding, offset uint64) (size int) {
	e, key := &shardpb.Entry{}, c.entry(c.here, offset)
	found := c.load(key, e)
	if found && e.Kind == shardpb.Kind_KIND_WRITE {
		e.Undo = &shardpb.Undo{}
		found = c.load(c.undo(offset), e.Undo)
	}
	if !found {
		c.check(fmt.Errorf("entry %d is above the undo floor, %d, and cannot be undone", offset, c.account.UndoFloor))
		return 0
	}
	// From now on the entry carries what it overwrote, for the other region's ledger.
	raw := codec.Encode(e)
	c.set(key, raw)
	c.retract(e)
	c.file(in, c.account.Position(c.here, offset), e)
	return len(raw)
}
