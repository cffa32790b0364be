package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ReasonReseed is the reason of a takeover of one shard that found it had lost data.
const ReasonReseed = "reseed"

// recovery takes the shard through what follows a failure: a restart, a takeover, the rejoin or re-seed after one, and
// the replay of a reassembled replica's log.
type recovery struct {
	logs     *logStore
	undos    *undoLog
	ledger   *ledgerWriter
	losses   *lossLog
	banks    *banks
	effects  *effects
	outbox   *outboxWriter
	resolver *resolver
}

// restart begins an incarnation, since the replicas may have forgotten entries whose offsets will now be used again.
func (rc *recovery) restart(c *Change, r replica.Restart) {
	if !r.Whole && c.ShardState.UnbrokenSinceRecovery() && c.Allows(release.RecoveryOutlivesElections) {
		c.ShardState.ElectedSinceRecovery = r.Nonce
	}
	c.ShardState.Incarnation = r.Nonce
	if a := c.ShardState; r.Whole {
		intact := (!a.Waiting || a.Proved || a.PresumedIntact) && (!r.Lossy || r.Presumed)
		a.Proved = !r.Lossy && (a.Proved || !a.Waiting)
		a.PresumedIntact = intact && !a.Proved
		a.Waiting = true
		if a.Proved && r.Narrow {
			a.ProvedBefore = a.Inbox.End + 1
		}
	}
	c.Restated = true
	if r.Lossy && !r.Unlisted {
		rc.losses.noteRestartLoss(c, r)
	}
	if r.Lossy {
		c.ShardState.StartedAfresh = c.ShardState.StartedAfresh && (c.ShardState.NeedsEpochBump || c.ShardState.Inbox.End == 0)
		c.ShardState.NeedsEpochBump = c.ShardState.NeedsEpochBump || !c.ShardState.Hollow
		c.ShardState.EpochBumpsAtLoss = max(c.ShardState.EpochBumpsAtLoss, c.ShardState.Outbox.EpochBumps)
	}
}

// noteBumped lets a shard that may have forgotten writes take new ones, unless it has restarted again.
func (rc *recovery) noteBumped(c *Change, incarnation uint64) {
	if incarnation == c.ShardState.Incarnation {
		c.ShardState.NeedsEpochBump, c.Restated = false, true
	}
}

// announceRestart ends the old incarnation in the log, so that both regions can tell its lost tokens.
func (o *outboxWriter) announceRestart(c *Change) {
	if c.ShardState.Writable() && o.spanEnded(c) {
		o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART})
	}
}

// notePeerRestart must be applied before this shard confirms a restarted peer shard. That one compares its outbox with this
// inbox, to learn whether it has forgotten anything, so the inbox must by then have all that it will ever take of the earlier run:
//
//  1. East hands a tenant to West, and comes back on disks from before that.
//  2. The move is late on the link, or West is still committing it, or East hears a leader that West has replaced.
//  3. East finds nothing missing and writes the tenant. So does West, which has the move.
//
// A replaced leader cannot commit this command. Batches that are earlier in the log are applied before it, and later ones
// are refused unless they carry the new key, which no earlier run can have heard.
func (rc *recovery) notePeerRestart(c *Change, r *shardpb.PeerRestart) {
	c.ShardState.PeerIncarnation, c.ShardState.InboxKey, c.Restated = r.Incarnation, r.InboxKey, true
	c.ShardState.InboxKeyFor = r.History
}

func (rc *recovery) vouch(c *Change, v *shardpb.Vouch) {
	switch a := c.ShardState; {
	case v.Incarnation != a.Incarnation || a.Phase > ownership.Phase_PHASE_UNDOING:
	case a.Proved && !a.Forked:
		a.Waiting, a.Proved, c.Restated = false, false, true // it goes on exactly where it stopped
	default:
		if a.Hollow && v.HasServed {
			rc.losses.noteEmptyStart(c, 0)
		}
		rc.confirm(c)
		c.noteRecovery(v.Word)
		a.PresumedCurrent = true
		a.NeedsEpochBump = false // none can be agreed without the other region
	}
}

func (rc *recovery) confirm(c *Change) {
	a := c.ShardState
	a.Waiting, a.Proved, a.Hollow, a.MayHaveShown, c.Restated = false, false, false, 0, true
	a.PresumedIntact = false
	a.Forked = false
}

// StartsAfresh reports whether a verdict lets a shard that formed from nothing go on with a peer shard that has none of its entries.
// Every shard writes an entry as soon as it serves, so either the two are new, or both have lost their disks.
func StartsAfresh(a, peerShard *ownership.ShardState, verdict ownership.Verdict) bool {
	return a.Hollow && (verdict == ownership.Confirm || verdict == ownership.TakeOver || verdict == ownership.Reseed && peerShard.Inbox.End == 0)
}

// bothMayHaveForgotten reports whether a verdict lets a shard go on from records that may be old, with a peer shard that cannot make up for that:
//
//  1. East's shard returns on old disks. It leaves its epochs to West's takeover, or an epoch bump is agreed while it waits.
//  2. West's writes on, under that bump too, and loses its disks before East's has had its records.
//  3. East's takes over, or the two confirm each other. Only a bump from after this verdict is sure to pass step 2.
func bothMayHaveForgotten(a, peerShard *ownership.ShardState, verdict ownership.Verdict) bool {
	if verdict == ownership.Confirm {
		return a.NeedsEpochBump && (peerShard.NeedsEpochBump || peerShard.Hollow)
	}
	if verdict == ownership.Reseed {
		return awaitsBumpForBoth(peerShard) // whose old records it is about to get
	}
	return verdict == ownership.TakeOver && !a.Hollow && (a.Phase != ownership.Phase_PHASE_SOUND || a.MayBeOld() || a.CatchingUp())
}

// awaitsBumpForBoth reports whether the shard's epochs have yet to pass moves and writes that neither region may remember.
func awaitsBumpForBoth(a *ownership.ShardState) bool { return a.NeedsEpochBump && a.StartedAfresh }

// survivorMayBeOld reports whether a verdict lets either shard go on from the records of a survivor that may have forgotten moves:
//
//  1. Both shards return on disks from while West's takeover was open.
//  2. East's rejoins or is re-seeded, and so gives up its own need for a bump. West's then finds no such need in its peer shard.
//  3. A region dies before West's bump is agreed. The other's takeover must pass the moves that followed those disks.
//
// Two power losses look the same, so neither shard waits for anything on this account.
func survivorMayBeOld(a, peerShard *ownership.ShardState, verdict ownership.Verdict) bool {
	if verdict == ownership.Confirm {
		return a.NeedsEpochBump && a.ForkOpen()
	}
	return (verdict == ownership.Rejoin || verdict == ownership.Reseed) && peerShard.NeedsEpochBump
}

// reconcile acts on the peer shard's state. The leader proposed it because it called for something, but it is
// judged again here, against the state as it now is.
func (rc *recovery) reconcile(c *Change, m *shardpb.Reconcile) {
	a, peerShard := c.ShardState, m.PeerShard
	rc.undos.storeUndos(c) // for a rejoin or a salvage, during which there are no new ones
	judgement := judge(c.State, m, c.BeforeThirdRelease)
	verdict := judgement.Verdict
	if verdict == ownership.AwaitChoice {
		c.awaitChoice()
		return
	}
	if !judgement.Forked {
		c.learnRecovery(peerShard)
	}
	if verdict == ownership.CarryOn {
		return
	}
	goesOn := verdict == ownership.Confirm || verdict == ownership.TakeOver
	if judgement.Recovers && goesOn {
		c.noteRecovery(m.Word)
		a.Recovery.NoteWhatIsLeft(a, peerShard)
	}
	kept := judgement.Forked && a.WasKeptOver(peerShard)
	rc.carryOut(c, m, verdict)
	if judgement.Recovers || kept {
		c.awaitBumpPast(m.Word) // The other side of a fork may have written until now.
	}
}

func (rc *recovery) carryOut(c *Change, m *shardpb.Reconcile, verdict ownership.Verdict) {
	a, peerShard := c.ShardState, m.PeerShard
	rc.banks.dropStaged(c)
	if verdict != ownership.Surrender {
		a.PresumedCurrent = false // the peer shard has now been taken into account
	}
	if verdict != ownership.Surrender && !c.AfterFirstRelease {
		a.ProvedBefore = 0
		a.MetUnixMs = c.unixMs
	}
	if m.HasServed && StartsAfresh(a, peerShard, verdict) {
		rc.losses.noteEmptyStart(c, peerShard.Incarnation)
		a.NeedsEpochBump, a.StartedAfresh = true, true
	}
	if bothMayHaveForgotten(a, peerShard, verdict) {
		a.NeedsEpochBump, a.StartedAfresh = true, true
	}
	if survivorMayBeOld(a, peerShard, verdict) {
		a.MarginUntilBumps = max(m.KnownEpochBumps, a.Outbox.EpochBumps, peerShard.Outbox.EpochBumps) + 1
	}
	switch verdict {
	case ownership.CarryOn, ownership.AwaitChoice:
	case ownership.Confirm:
		forgotNothing := !a.MayHaveForgotten()
		if rc.confirm(c); m.LongBehind {
			c.doubtKeysBeforeLoss()
		}
		a.MayHaveShown, a.ForgotNothing = peerShard.Outbox.End, forgotNothing
		c.rekeyMoves(peerShard.InboxKey)
	case ownership.Rejoin:
		a.Term, a.ForkOffset, a.Phase = peerShard.Term, peerShard.ForkOffset, ownership.Phase_PHASE_UNDOING
		a.NeedsEpochBump = false // the survivor has every tenant, under a higher epoch
		a.Outbox.StrandPast(peerShard.ForkOffset, ownership.Term(peerShard.Term))
	case ownership.Reseed:
		rc.beginReseed(c, peerShard)
		// The peer shard's takeover passes only the epochs that it has heard of.
		a.NeedsEpochBump = m.MayHaveTakenOver || a.TrimmedPast(peerShard) || awaitsBumpForBoth(a)
	case ownership.Surrender:
		a.Phase, a.SurrenderedTo = ownership.Phase_PHASE_SURRENDERED, peerShard.Term
	case ownership.TakeOver:
		term := ownership.Term(max(a.Term, peerShard.Term)).NextRound(c.Here)
		margin := c.missedTerms(term) * EpochsPerTerm
		rc.takeOver(c, term, ReasonReseed, nil, rise{margin: margin, epochBumps: m.KnownEpochBumps})
	}
	c.Restated = true
}

// takeOverRegion is this shard's part of the directory's decision.
func (rc *recovery) takeOverRegion(c *Change, t *shardpb.Takeover) {
	a, term := c.ShardState, ownership.Term(t.Term)
	vouched := t.VouchedIncarnation != 0 && a.AwaitsSeed()
	if t.Term <= a.Term || !a.MayTakeOver() && !vouched {
		return
	}
	if t.CountedFrom != 0 && ownership.Term(a.Term).Number() > t.CountedFrom {
		return // its term has risen since the leader proposed this
	}
	a.TakeoverId = t.Id
	var loss *pb.LossWindow
	if vouched {
		loss = rc.abandonReseed(c, t.VouchedIncarnation)
	}
	if was := ownership.Term(a.Term); was.Round() > 0 && was.Survivor() != c.Here {
		// It was re-seeded, and may have taken over in this very term before it lost its disks. The
		// tokens of that time are known for lost only under a later one.
		term = term.NextRound(c.Here)
	}
	forgotten := c.missedTerms(term) * EpochsPerTerm
	mayLackMoves := t.OldRecords || awaitsBumpForBoth(a) || a.Outbox.EpochBumps < a.MarginUntilBumps
	a.MarginUntilBumps = 0
	if forgotten > 0 || mayLackMoves || a.NeedsEpochBump {
		forgotten = max(forgotten, c.marginToLevel(term))
	}
	if mayLackMoves {
		forgotten += epochsOfOldRecords
	}
	if t.OldRecords {
		a.PresumedCurrent = false // the operator has given up whatever only the peer shard has
	}
	c.noteRecoveryAlone(t.Word)
	rc.takeOver(c, term, t.Reason, loss, rise{forgotten, t.EpochBumps, t.Recovers && !t.MayBeRepeated})
	a.GaveUpPeer = a.GaveUpPeer || t.Word != nil
	// The new term stands in for an epoch bump, unless the shard may have written in this very term, and forgotten that.
	a.NeedsEpochBump = a.NeedsEpochBump && t.MayBeRepeated && !t.OldRecords
}

// rise is how far a takeover must raise epochs, to pass those that it cannot see.
type rise struct {
	margin uint64
	// epochBumps is the region's generation, which the shard may not have raised its epochs for yet.
	epochBumps uint64
	// unused says that nothing was written in that generation before this takeover.
	unused bool
}

// limitRise returns what a takeover adds. In place of a margin that is too large, the shard awaits an unused
// generation.
func (c *Change) limitRise(r rise) rise {
	if generation.Wide(r.epochBumps) {
		// Release 0.1.0 left those to the raise, and some replicas may have applied this command under it.
		r.epochBumps = 0
	}
	r.epochBumps = max(r.epochBumps, c.ShardState.Outbox.EpochBumps)
	if c.affordsMargin(r.margin, r.epochBumps) {
		return r
	}
	if !r.unused {
		c.awaitGeneration(generation.Next(r.epochBumps))
	}
	r.margin = 0
	return r
}

// takeOver takes every tenant of the other region, with one entry. The fork offset is wherever the inbox is
// at this moment; the new term closes the inbox until the other region has marked what lies past it.
func (rc *recovery) takeOver(c *Change, term ownership.Term, reason string, loss *pb.LossWindow, r rise) {
	a := c.ShardState
	if !a.ForkOpen() && !c.BeforeThirdRelease {
		c.State.DeliveredBeforeTakeover = KnownDelivered(c.State)
	}
	// A shard that was itself deposed cannot know what the other region did with its tenants
	// meanwhile, so it takes them over as well, and never resumes an epoch that it had lost.
	// It goes past all that the takeovers which its records lack may have used, and past as many moves as they may have forgotten.
	wasDeposed := a.CatchingUp() || a.Phase != ownership.Phase_PHASE_SOUND || r.margin > 0 || a.NeedsEpochBump
	r = c.limitRise(r)
	unguarded := c.doubtKeys(wasDeposed || a.MayBeOld() || a.PresumedCurrent)
	if !a.ForkOpen() {
		a.ForkOffset = a.Inbox.End
		a.GaveUpPeer = false
	}
	a.Term, a.Phase, a.Halted = uint64(term), ownership.Phase_PHASE_SOUND, false
	a.ForkClosedAt = 0
	c.State.Alarm, c.State.Loss = "", nil
	c.State.OpenAtTakeover = c.State.StrandedOpen > 0
	rc.confirm(c)
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_TAKEOVER, KeysThrough: keysEndedByTakeover(c.State), Reason: reason, ForkOffset: a.ForkOffset, Loss: loss, EpochBumps: a.Outbox.EpochBumps}
	e.ForgottenEpochs, e.KeysUnguarded = r.margin, unguarded
	rule := &shardpb.ClaimRule{Margin: r.margin, EpochBumps: r.epochBumps, OwnToo: wasDeposed}
	if c.AfterFirstRelease {
		rule.DeposedEpochBumps = a.Inbox.EpochBumps
	}
	c.claimAtOnce(e, &cache.TakeoverRecord{Term: uint64(term), ClaimRule: rule})
	rc.outbox.append(c, e)
	rc.resolver.restoreUndoneSettings(c)
}

// countTaken counts the tenants that a takeover took from the other region, and not those of its own
// whose epochs it only raised.
func countTaken(handovers []*shardpb.Handover) uint64 {
	return countTenants(slices.DeleteFunc(slices.Clone(handovers), func(h *shardpb.Handover) bool { return h.WasOwner == h.Owner }))
}
