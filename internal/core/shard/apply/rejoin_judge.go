package apply

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Judgement is what a shard makes of its peer shard's state.
type Judgement struct {
	Verdict ownership.Verdict
	// Forked says that the two are of different histories, so no entry may pass between them.
	Forked bool
	// AwaitsChoice says that an operator must choose between those.
	AwaitsChoice bool
	// MerelyHasMore says that this side has all that the other knows both regions to have had, and more.
	MerelyHasMore bool
	// MerelyTookOver says that this side is the survivor, and is doubted only because it has restarted.
	MerelyTookOver bool
	// AwaitsRecovery says that the shard may have forgotten, and that its peer shard cannot make up for that.
	AwaitsRecovery bool
	// Recovers says that it goes on all the same, by an operator's word.
	Recovers bool
}

// Judge returns what a shard must do when it reconciles with its peer shard.
func Judge(state *shardpb.State, m *shardpb.Reconcile) Judgement { return judge(state, m, false) }

func judge(state *shardpb.State, m *shardpb.Reconcile, beforeThirdRelease bool) Judgement {
	a := ownership.Side{ShardState: state.ShardState, Delivered: KnownDelivered(state)}
	b := ownership.Side{ShardState: m.PeerShard, Delivered: m.PeerStanding.GetDelivered()}
	a.BeforeThirdRelease, b.BeforeThirdRelease = beforeThirdRelease, beforeThirdRelease
	fresh := m.Echo == a.Incarnation
	j := Judgement{Verdict: a.Reconcile(m.PeerShard, fresh)}
	if m.UndoLost {
		j.Verdict = a.ReconcileWithoutUndo(m.PeerShard, fresh)
	}
	switch {
	case m.PeerStanding == nil:
		// Release 0.1.0 put the command in the Raft log, and has acknowledged the writes that follow its verdict.
		if a.Phase != ownership.Phase_PHASE_UNDOING {
			j.Verdict = a.ReconcileAsFirstRelease(m.PeerShard, fresh)
		}
	case a.ForkedFrom(b) && a.Phase != ownership.Phase_PHASE_UNDOING:
		j.Verdict = a.ReconcileFork(b, fresh, m.PeerStanding.HoldsLease)
		j.Forked = true
		j.AwaitsChoice = a.AwaitsChoice(b)
		j.MerelyHasMore = a.MerelyHasMore(b)
		j.MerelyTookOver = a.MerelyTookOver(b)
	case !bothForgot(a.ShardState, m):
	case m.Word != nil:
		j.Recovers = true
	default:
		heldUp := j.Verdict != ownership.CarryOn || a.Waiting && a.Phase == ownership.Phase_PHASE_SOUND
		j.AwaitsRecovery = heldUp && mayLackEntries(m.PeerShard) // Otherwise it awaits only the other's directory.
		j.Verdict = ownership.CarryOn
	}
	if j.Verdict == ownership.TakeOver && (m.OldLeaseMayRun || m.LacksEpochBump) {
		j.Verdict = ownership.CarryOn
	}
	return j
}

// bothForgot reports whether a shard may have forgotten, and its peer shard does not remember. Neither then confirms,
// rejoins or re-seeds the other, since nothing that they have tells which epochs were used:
//
//  1. West's shard returns on disks from while its takeover was open. An epoch bump is agreed, and East's writes on.
//  2. East's returns on disks of the same age, and rejoins that takeover.
//  3. West's finds nothing missing, and gives out the epochs of step 1 again.
//
// Two that have never served have nothing to forget.
func bothForgot(a *ownership.ShardState, m *shardpb.Reconcile) bool {
	b := m.PeerShard
	neverServed := a.Hollow && !m.HasServed && b.Inbox.End == 0
	remembers := !mayLackEntries(b) && m.PeerStanding.Granted
	return a.MayHaveForgotten() && !remembers && !neverServed
}

func mayLackEntries(b *ownership.ShardState) bool { return b.MayHaveForgotten() || b.Damaged }
