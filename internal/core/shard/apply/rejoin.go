package apply

import (
	"cmp"
	"math"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// One step of an undo stops at either bound, so that memory and the wait of other shards are bounded too.
// A shard takes one step at a time, so small steps would leave the busiest waiting for Raft.
const (
	UndoStepEntries = 2048
	UndoStepBytes   = 1 << 20
	// Raft bounds by their bytes the commands that a replica may fall behind by, and applies at once. A step
	// carries ballast, or a replica that lagged would undo everything in one commit.
	UndoStepBallast = 64 << 10
)

func RoomOf(step *shardpb.Step) Page {
	return Page{cmp.Or(int(step.Entries), UndoStepEntries), UndoStepBytes}
}

// undoStep files and undoes some stranded entries, newest first. Its progress is in the same commit
// as its work, so any leader carries on where the last stopped.
func (rc *recovery) undoStep(c *Change, step *shardpb.Step) {
	a := c.ShardState
	if a.Phase != ownership.Phase_PHASE_UNDOING {
		return
	}
	c.Restated = true
	outbox := rc.undos.unwind(c)
	stranding, offset := a.Outbox.NextToUndo()
	room := RoomOf(step)
	prefetchedFrom := uint64(math.MaxUint64)
	for ; stranding != nil && !room.Full(); stranding, offset = a.Outbox.NextToUndo() {
		c.giveWay()
		if offset < prefetchedFrom {
			prefetchedFrom = max(stranding.First, offset-min(offset, undosPrefetched-1))
			c.prefetchUndone(prefetchedFrom, offset)
		}
		e, kept, size := outbox.take(stranding, offset)
		if c.Err != nil {
			return
		}
		rc.effects.retract(c, e)
		c.keepUndoneSettings(e)
		c.keepUndoneQuotaKey(a.Position(c.Here, offset), e)
		e.Undo = kept
		rc.ledger.file(c, stranding, a.Position(c.Here, offset), e)
		stranding.ToUndo--
		room.Take(size)
	}
	if outbox.close(); stranding == nil {
		a.Phase = ownership.Phase_PHASE_SOUND
		rc.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_REJOIN, ForkOffset: a.ForkOffset})
	}
}
