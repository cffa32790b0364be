package apply

import (
	"bytes"
	"fmt"
	"iter"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/release"
)

func (s *Worker) Apply(b storage.Batch, entries iter.Seq[replica.Entry]) error {
	c := s.changeIn(&s.Work.batchRoom, b)
	defer s.applier.decoder.forget()
	defer s.Work.ahead.forget()
	c.Effects.Reset()
	for e := range entries {
		c.beginEntry()
		c.raftIndex = e.Index
		end := c.ShardState.Outbox.End
		switch {
		case e.Reassembled != 0:
			s.applier.recovery.endReplay(c, e.Reassembled)
		case e.Superseded:
			c.stopReplay(end)
		case c.holes != nil && c.holes.Skipping:
		case e.Restart != nil:
			s.applier.recovery.restart(c, *e.Restart)
		case e.Branch != 0:
			s.applier.recovery.restart(c, replica.Restart{Nonce: e.Branch})
		default:
			c.lookAheadFrom(e.Data)
			s.applier.command(c, e.Data)
		}
		c.Interrupted = c.Interrupted || !c.ShardState.Readable()
		if s.applier.outbox.announceRestart(c); c.holes != nil {
			s.applier.recovery.replayed(c, end)
		}
		c.countUnaligned()
		if c.Err != nil {
			return fmt.Errorf("applying to shard %d: %w", s.ID, c.Err)
		}
	}
	s.applier.finish(c)
	if c.Err != nil {
		return fmt.Errorf("applying to shard %d: %w", s.ID, c.Err)
	}
	c.Finished = c
	return nil
}

// Applier hands each command to the part that judges it. A part calls only those that are listed above it. The parts
// last from one batch to the next, and are given the change to work on. Like the workspace, they belong to the worker.
type Applier struct {
	decoder commandDecoder

	// The parts that store.
	logs   logStore
	undos  undoLog
	ledger ledgerWriter
	losses lossLog
	Banks  banks

	// The parts that make entries take effect.
	effects effects
	outbox  outboxWriter

	// The parts that judge commands.
	committer committer
	indexes   indexWriter
	handovers handoverWriter
	Resolver  resolver
	inbox     inboxWriter
	recovery  recovery
}

// Reset drops what the parts hold in memory, and connects them.
func (ap *Applier) Reset() {
	*ap = Applier{}
	ap.undos = undoLog{logs: &ap.logs}
	ap.losses = lossLog{logs: &ap.logs}
	ap.Banks = banks{logs: &ap.logs, ledger: &ap.ledger}
	ap.effects = effects{ledger: &ap.ledger}
	ap.outbox = outboxWriter{logs: &ap.logs, losses: &ap.losses, effects: &ap.effects}
	ap.committer = committer{undos: &ap.undos, ledger: &ap.ledger, outbox: &ap.outbox}
	ap.indexes = indexWriter{outbox: &ap.outbox}
	ap.handovers = handoverWriter{ledger: &ap.ledger, outbox: &ap.outbox}
	ap.Resolver = resolver{ledger: &ap.ledger, outbox: &ap.outbox, committer: &ap.committer, handovers: &ap.handovers}
	ap.inbox = inboxWriter{
		logs: &ap.logs, undos: &ap.undos, ledger: &ap.ledger, effects: &ap.effects, handovers: &ap.handovers, resolver: &ap.Resolver,
	}
	ap.recovery = recovery{
		logs: &ap.logs, undos: &ap.undos, ledger: &ap.ledger, losses: &ap.losses, banks: &ap.Banks, effects: &ap.effects, outbox: &ap.outbox, resolver: &ap.Resolver,
	}
}

func (ap *Applier) command(c *Change, data []byte) {
	command, err := ap.decoder.decode(data)
	c.Check(err)
	if c.Err != nil {
		return
	}
	c.align(command.LeadersState)
	c.RaiseLevel(release.Level(command.Level))
	c.unixMs, c.DefaultMaxBytes = command.UnixMs, command.DefaultMaxBytes
	c.mayRecount, c.calendarAgreed = command.MayRecount, command.CalendarAgreed
	c.AfterFirstRelease = command.AfterFirstRelease || command.AfterSecondRelease
	c.BeforeThirdRelease = !command.AfterSecondRelease
	c.Effects.Counted = c.Effects.Counted || command.AfterSecondRelease
	c.Scope, c.by = command.Scope, command.By
	c.LostDictionaries = command.LostDictionaries
	c.offered = command.Offered.GetStored()
	c.stepTenants = int(command.StepTenants)
	c.awaited = command.Id>>ProposalBits == c.Shard.Proposer
	if len(c.State.TokenKey) == 0 {
		c.State.TokenKey, c.Restated = bytes.Clone(command.TokenKey), true
	}
	if t := command.TimePassed; t != nil {
		c.State.ClockMs, c.State.ClockRaftTerm, c.Restated = c.State.ClockMs+t.AtMostMs, t.RaftTerm, true
		c.noteState()
	}
	c.ShardState.MetUnixMs = max(c.ShardState.MetUnixMs, command.MetUnixMs)
	if d := command.Delivery; d != nil {
		ap.undos.deliver(c, d.Term, d.Offset)
	}
	if !c.awaited {
		ap.execute(c, command)
		return
	}
	began, fetched, written := c.Shard.M.Now(), c.Fetched, c.written
	logged := c.Logged
	r := ap.execute(c, command)
	r.LoggedBytes = int(c.Logged - logged)
	r.Term, r.Took = ownership.Term(c.ShardState.Term), c.Shard.M.Now().Sub(began)-c.longStep.gaveWay
	r.ReadBytes, r.WrittenBytes = c.Fetched-fetched, c.written-written
	c.Results = append(c.Results, result{command.Id, r})
}

func (ap *Applier) execute(c *Change, command *shardpb.Command) Result {
	ap.handovers.prepareFor(c, command)
	switch body := command.Body.(type) {
	case *shardpb.Command_Commit:
		if e := c.outOfScope(body.Commit.Tenant); e != nil {
			return Refused(e)
		}
		return ap.committer.commitOrCondense(c, command)
	case *shardpb.Command_WithheldCommit:
		return c.judgeWithheld(body.WithheldCommit)
	case *shardpb.Command_SetQuota:
		return ap.committer.setQuota(c, body.SetQuota)
	case *shardpb.Command_SetIndex:
		return ap.indexes.set(c, body.SetIndex)
	case *shardpb.Command_IndexStep:
		ap.indexes.step(c, body.IndexStep)
	case *shardpb.Command_Expire:
		ap.committer.expire(c, body.Expire, command.Lost)
	case *shardpb.Command_Batch:
		return ap.inbox.receive(c, body.Batch)
	case *shardpb.Command_Create:
		return ap.handovers.create(c, body.Create)
	case *shardpb.Command_Move:
		return ap.handovers.move(c, body.Move)
	case *shardpb.Command_Resolve:
		if c.holes != nil { // it judges conflicts by records that may lie in holes
			c.stopReplay(c.ShardState.Outbox.End)
			return Result{}
		}
		return ap.Resolver.resolve(c, body.Resolve, command.Scope)
	case *shardpb.Command_ReplayClean:
		return ap.Resolver.replayStep(c, body.ReplayClean)
	case *shardpb.Command_Salvage:
		return ap.recovery.salvage(c, body.Salvage)
	case *shardpb.Command_PreserveLog:
		c.preserveLog()
	case *shardpb.Command_LostEntries:
		c.noteLostEntries(body.LostEntries)
	case *shardpb.Command_Rescue:
		return ap.Resolver.rescue(c, body.Rescue)
	case *shardpb.Command_Seed:
		return ap.recovery.seed(c, body.Seed)
	case *shardpb.Command_Restore:
		ap.Banks.restore(c, body.Restore)
	case *shardpb.Command_SetAside:
		ap.ledger.setAside(c, body.SetAside.Items)
	case *shardpb.Command_AbandonedSnapshot:
		ap.Banks.abandonSnapshot(c, body.AbandonedSnapshot)
	case *shardpb.Command_ClearLosses:
		return ap.losses.clearLosses(c, body.ClearLosses)
	case *shardpb.Command_Losses:
		ap.losses.mergeLosses(c, body.Losses.GetRecords())
	case *shardpb.Command_Tick:
		ap.tick(c, body.Tick)
	case *shardpb.Command_TenantDictionary:
		c.adoptDictionary(body.TenantDictionary.Tenant, body.TenantDictionary.Stored)
	case *shardpb.Command_Reconcile:
		ap.recovery.reconcile(c, body.Reconcile)
	case *shardpb.Command_PeerRestart:
		ap.recovery.notePeerRestart(c, body.PeerRestart)
	case *shardpb.Command_Vouch:
		ap.recovery.vouch(c, body.Vouch)
	case *shardpb.Command_Takeover:
		ap.recovery.takeOverRegion(c, body.Takeover)
	case *shardpb.Command_EpochBumps:
		ap.handovers.raiseForEpochBumps(c, body.EpochBumps)
	case *shardpb.Command_BumpedIncarnation:
		ap.recovery.noteBumped(c, body.BumpedIncarnation)
	case *shardpb.Command_ExtendHistories:
		ap.effects.extendHistories(c, body.ExtendHistories)
	case *shardpb.Command_KeepFork:
		c.keepFork(body.KeepFork)
	case *shardpb.Command_DisksCurrentAt:
		c.noteDisksCurrent(body.DisksCurrentAt)
	case *shardpb.Command_ForgottenTerm:
		c.ShardState.ForgottenTerm, c.Restated = max(c.ShardState.ForgottenTerm, body.ForgottenTerm), true
	case *shardpb.Command_NoteSuccessor:
		c.ShardState.ProvedBefore = c.ShardState.Inbox.End + 1
		c.Restated = true
	case *shardpb.Command_NoteDelivery:
	case *shardpb.Command_HandoverStep:
		ap.handovers.step(c, c.smallStep())
	case *shardpb.Command_UndoStep:
		ap.recovery.undoStep(c, body.UndoStep)
	case *shardpb.Command_EmptyStep:
		ap.Resolver.emptyStep(c, body.EmptyStep)
	case *shardpb.Command_Condemn:
		return ap.Resolver.orderDeletion(c, body.Condemn)
	case *shardpb.Command_BlankStep:
		return ap.logs.blankStep(c, body.BlankStep)
	case *shardpb.Command_PurgeStep:
		return ap.purgeStep(c, body.PurgeStep)
	case *shardpb.Command_MatchStep:
		ap.Resolver.matchStep(c, body.MatchStep)
	default:
		c.Check(fmt.Errorf("a command of a newer format than this binary knows; upgrade it"))
	}
	return Result{}
}

// finish stores what was changed in memory, once for the whole batch.
func (ap *Applier) finish(c *Change) {
	ap.logs.storeRuns(c)
	c.storeRows()
	for _, t := range c.Drafts {
		c.Census.Add(t.Name, t.Ahead.Load(), c.Here, -1)
		c.Census.Add(t.Name, t.Draft, c.Here, 1)
	}
	if c.Restated {
		c.storeState()
	}
}
