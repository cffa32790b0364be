package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The survivor may die for good before its snapshot has arrived, and then what this shard had is the only
// copy of its tenants' records. So the pieces are staged in the bank of keys that is not in use, and change
// nothing else. The command that brings the last piece switches banks.
//
// Both banks and the state that chooses between them are ordinary keys of the state machine. So every
// replica switches at the same entry of the Raft log, and a checkpoint or a Raft snapshot holds either
// the old shard with some pieces beside it, or the new shard alone.
//
// The snapshot may lack values that its sender has lost (reads/damage_stand_ins.go). No search can prove that the old bank does not have them: a
// replica may be down or stalled, or be about to repair one from its log. So the old bank is kept until the new one is whole, and searches
// and repairs go on reading it. Only releaseOldBank deletes it.
//
// The spare bank is empty unless the phase is PHASE_SEEDING, or State.OldBankKept is set. Those exclude each other.

// seed stages a piece of the survivor's snapshot. A snapshot that breaks off is followed by a new one.
func (rc *recovery) seed(c *Change, s *shardpb.Seed) Result {
	a, state := c.ShardState, c.State
	if s.Term != a.Term || a.Phase < ownership.Phase_PHASE_SALVAGING || !keyspace.WellFormed(s) ||
		s.Piece > 0 && (s.Snapshot != state.Snapshot || s.Piece != state.NextPiece) {
		return refusedBatch("it is not the next piece of the snapshot")
	}
	if s.Piece == 0 {
		state.SeedBeganMs = state.ClockMs
		rc.banks.releaseOldBank(c, true)
		rc.banks.dropStaged(c)
	}
	a.Phase, state.Snapshot, state.NextPiece, c.Restated = ownership.Phase_PHASE_SEEDING, s.Snapshot, s.Piece+1, true
	spare := c.OtherBank()
	for i, key := range s.Keys {
		c.Set(spare.Local(key), s.Values[i])
		state.MayHaveStandIns = state.MayHaveStandIns || LostBehind(key, s.Values[i]) != nil
	}
	switch {
	case s.State == nil:
	case a.LetDownBy(s.State.ShardState):
		rc.banks.dropStaged(c)
	case c.owesSurvivor(s.State.ShardState):
		rc.setAsideTrimmed(c, s)
		fallthrough
	case a.SalvagedBy(s.State.ShardState):
		rc.adopt(c, s.State.CloneVT())
	default:
		// West files East's stranded write, and is then restored from disks that are older than that.
		// Its snapshot lacks the write, and to switch would delete the only copy. So East salvages again.
		rc.banks.dropStaged(c)
		rc.beginReseed(c, s.State.ShardState)
	}
	return Result{}
}

// banks opens, switches and clears the shard's two banks of keys: the one in use, and the one in which a re-seed is staged.
type banks struct {
	logs   *logStore
	ledger *ledgerWriter
}

// abandonSnapshot frees the disk that a broken transfer took.
func (bs *banks) abandonSnapshot(c *Change, id uint64) {
	if id == c.State.Snapshot {
		bs.dropStaged(c)
	}
}

// dropStaged deletes the pieces that have come, if there are any, which leaves the shard as it was before the first.
func (bs *banks) dropStaged(c *Change) {
	if a := c.ShardState; a.Phase == ownership.Phase_PHASE_SEEDING {
		c.DeleteRange(c.OtherBank().Span())
		a.Phase, c.State.NextPiece, c.Restated = ownership.Phase_PHASE_SALVAGING, 0, true
	}
}

// releaseOldBank deletes the keys that the last re-seed replaced, if the new ones lack nothing.
//
// It also does for the first piece of another snapshot, and for a purge. The leader asks for those only once the bank is
// spent: all that is lacking has just been sought in vain, with an answer from every replica that could have it
// (mirror/standins.go).
func (bs *banks) releaseOldBank(c *Change, spent bool) {
	state := c.State
	if state.OldBankKept && (!state.MayHaveStandIns || spent) {
		c.DeleteRange(c.OtherBank().Span())
		state.OldBankKept, c.Restated = false, true
	}
}

// switchBank puts the staged keys in use, and forgets all that described the old ones.
func (bs *banks) switchBank(c *Change) {
	bs.logs.storeRuns(c)
	c.DeleteRange(c.Table(schema.Tenants)) // A shard that has lost its state takes the bank with tenants for the one in use.
	state := c.State
	state.OldBankKept, state.ItemsSetAside = true, false
	state.PartsSetAside = false
	state.SecondBank, state.NextPiece = !state.SecondBank, 0
	c.Switched, c.Drafts = true, nil
	bs.openBank(c)
	bs.releaseOldBank(c, false)

	state.Common, state.InboxCommon, c.ShardState.SalvagedAt, c.ShardState.IrreversibleAt = 0, 0, 0, 0
	state.UndosDropped, state.Unreferenced, state.NotedFloor, state.NotedEnd = 0, 0, 0, 0
}

// adopt ends a re-seed. The survivor's inbox becomes this shard's outbox, which goes on under a new
// incarnation because it may have been longer before.
func (rc *recovery) adopt(c *Change, survivor *shardpb.State) {
	rc.banks.switchBank(c)
	a, state := c.ShardState, c.State
	rc.losses.noteSurvivorsLoss(c, survivor.ShardState.Outbox)
	a.Outbox, a.Inbox, a.ForkOffset = survivor.ShardState.Inbox, survivor.ShardState.Outbox, survivor.ShardState.ForkOffset
	a.Phase, a.Halted, a.Damaged, a.Incarnation, a.UndoFloor = ownership.Phase_PHASE_SOUND, false, false, state.Snapshot, a.Outbox.End
	state.StrandedOpen, state.CreationsOpen, state.StrandedStates = survivor.StrandedOpen, survivor.CreationsOpen, survivor.StrandedStates
	rc.banks.reviewLacking(c)
	for _, origin := range []pb.Region{pb.East, pb.West} { // A snapshot that passed a lost run has brought the runs before it.
		rc.logs.drop(c, c.Log(origin), 0, a.Log(origin).Dropped())
	}
	a.Entrusted, state.DeliveredBeforeAbandoning = nil, nil
	a.Recovery = survivor.ShardState.Recovery
	rc.confirm(c)
	state.Takeovers, state.IdempotencyGeneration, state.HeldGenerations = survivor.Takeovers, survivor.IdempotencyGeneration, nil
	state.GenerationBeganMs, state.Milestones, state.Alarm = state.AgeMs, nil, ""
	state.Orders, state.PeerOrders = bareOrders(survivor.PeerOrders), bareOrders(survivor.Orders)
	c.noteClaimant()
	c.adoptExpiry(survivor)
	rc.logs.adoptPurges(c, survivor)
	c.emptyLater()
	state.ExpiresRecords = survivor.ExpiresRecords
	if _, found := c.firstTenantIn(schema.UnfinishedIndexes, ""); found {
		c.resumeIndexing("")
	}
	state.HadIndexDecisions = survivor.HadIndexDecisions
	state.EarlierIndexesAt, state.BuiltFrom, state.BuiltThrough = 0, nil, 0
	c.reviewIndexDecisions(keyspace.Uncreated)
	rc.ledger.reviewWatches(c)
	loss := state.Loss
	if state.Loss = nil; loss != nil {
		if loss.Log == pb.LogName(c.Here, c.Shard.ID) {
			loss.FromUnixMs = rc.logs.lastWritten(c, c.Here)
		}
		loss.ToUnixMs = c.takeover(a.Term).GetUnixMs()
	}
	rc.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_REJOIN, ForkOffset: a.ForkOffset, Loss: loss})
}
