package shard

import (
	"bytes"
	"fmt"
	"iter"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// change is one batch of commands being applied to a shard: the keys, the tenants' rows, the idempotency records and the
// state, as the batch has left them so far. The parts of the applier read and write through it. It is made on a worker,
// so of its shard it may use only the workspace, and what is safe from any goroutine.
type change struct {
	source
	*workspace
	shard      *shared
	batch      storage.Batch
	trial      *trial // takes the batch's place, if the change is only being tried
	shardState *ownership.ShardState
	here       pb.Region
	leading    bool
	commandContext

	restated    bool        // the state changed, beyond the ends of the logs
	interrupted bool        // the records were, at some point, unfit to show
	switched    bool        // a re-seed put the other bank in use
	purged      bool        // some tenant's records were dropped
	written     int         // bytes, of records and of the items of series
	logged      uint64      // bytes, if leading
	backlog     BacklogSize // what it has added
	drafts      []*tenant
	appended    [][]byte
	results     []result
	reviews     []review
}

// commandContext is what a change knows of the command that it is applying.
type commandContext struct {
	afterFirstRelease bool
	scope             *pb.TenantScope
	stepTenants       int

	defaultMaxBytes uint64
	unixMs          int64
	calendarAgreed  bool
	mayRecount      bool
	sendersAge      uint64 // of a batch, in seconds
	late            uint64 // at most how long that was on its way, in seconds
	offered         []byte // the dictionary that a commit has brought
	awaited         bool   // this replica proposed it, so its response is worth building
	dry             bool   // the replay of a write stops short of making anything
}

// beginEntry forgets the entry before, which another replica may have applied in another batch.
func (c *change) beginEntry() {
	c.commandContext = commandContext{}
	c.beforeThirdRelease = false
	c.Level = levelOf(c.state)
	c.LostDictionaries = nil
	c.MetHidden, c.MetLostDictionary = false, false
}

type result struct {
	id uint64
	Result
}

func (s *worker) change(b storage.Batch) *change { return s.changeIn(&change{}, b) }

// changeIn begins a change in the memory of an earlier one.
func (s *worker) changeIn(c *change, b storage.Batch) *change {
	w := &s.work
	*c = change{
		source: sourceOf(keyspace.Source{
			Keys: keyspace.BankOf(s.prefix, w.state), From: b, Dictionaries: w.bankDictionaries,
			Level: levelOf(w.state), Applying: w.state,
		}),
		workspace: w, shard: s.shared, batch: b, shardState: w.state.ShardState, here: s.region, leading: s.behind.Load().leading,
		drafts: emptied(c.drafts), appended: emptied(c.appended), results: emptied(c.results),
	}
	return c
}

// letGo frees all that a finished change points to, but for the room in its lists.
func (c *change) letGo() {
	*c = change{drafts: emptied(c.drafts), appended: emptied(c.appended), results: emptied(c.results)}
}

// emptied returns a list to be used again, unless it is too long to keep.
func emptied[T any](list []T) []T {
	const longestKept = 64
	if cap(list) > longestKept {
		return nil
	}
	clear(list)
	return list[:0]
}

func (s *worker) Apply(b storage.Batch, entries iter.Seq[replica.Entry]) error {
	c := s.changeIn(&s.work.batchRoom, b)
	defer s.applier.decoder.forget()
	c.effects.reset()
	for e := range entries {
		c.beginEntry()
		end := c.shardState.Outbox.End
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
			s.applier.command(c, e.Data)
		}
		c.interrupted = c.interrupted || !c.shardState.Readable()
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
	c.finished = c
	return nil
}

func (s *Shard) Applied(b storage.Batch) {
	c := s.work.finished
	defer c.letGo()
	s.work.finished, s.logged = nil, s.logged+c.logged
	if s.adoptState(c.restated); c.restated {
		s.followClock()
	}
	s.backlog.add(s.ShardState().Outbox.End, c.backlog)
	s.backlog.follow(s.ShardState())
	for _, t := range c.drafts {
		t.ahead.Store(t.draft)
	}
	if c.purged {
		s.purges++
	}
	view := s.publishAhead(c.restated, c.interrupted)
	b.Commit()
	s.showTenants()
	for _, t := range c.drafts {
		t.behind.Store(t.draft)
		t.draft = nil
		c.tenants.unpin(t)
	}
	s.behind.Store(view)
	if c.tenants.overfull() {
		s.m.Compute(c.tenants.trim, func() {})
	}
	if c.switched {
		s.rebuildBloomFilters()
	}
	s.queueReviews(c.reviews)
	s.observer.Applied(s, c.appended)
	for _, r := range c.results {
		if done := s.pending[r.id]; done != nil {
			delete(s.pending, r.id)
			done(r.Result)
		}
	}
}

// applier hands each command to the part that judges it. A part calls only those that are listed above it. The parts
// last from one batch to the next, and are given the change to work on. Like the workspace, they belong to the worker.
type applier struct {
	decoder commandDecoder

	// The parts that store.
	logs   logStore
	undos  undoLog
	ledger ledgerWriter
	losses lossLog
	banks  banks

	// The parts that make entries take effect.
	effects effects
	outbox  outboxWriter

	// The parts that judge commands.
	committer committer
	handovers handoverWriter
	resolver  resolver
	inbox     inboxWriter
	recovery  recovery
}

// reset drops what the parts hold in memory, and connects them.
func (ap *applier) reset() {
	*ap = applier{}
	ap.undos = undoLog{logs: &ap.logs}
	ap.losses = lossLog{logs: &ap.logs}
	ap.banks = banks{logs: &ap.logs, ledger: &ap.ledger}
	ap.effects = effects{ledger: &ap.ledger}
	ap.outbox = outboxWriter{logs: &ap.logs, losses: &ap.losses, effects: &ap.effects}
	ap.committer = committer{undos: &ap.undos, ledger: &ap.ledger, outbox: &ap.outbox}
	ap.handovers = handoverWriter{ledger: &ap.ledger, outbox: &ap.outbox}
	ap.resolver = resolver{ledger: &ap.ledger, outbox: &ap.outbox, committer: &ap.committer, handovers: &ap.handovers}
	ap.inbox = inboxWriter{
		logs: &ap.logs, undos: &ap.undos, ledger: &ap.ledger, effects: &ap.effects, handovers: &ap.handovers, resolver: &ap.resolver,
	}
	ap.recovery = recovery{
		logs: &ap.logs, undos: &ap.undos, ledger: &ap.ledger, losses: &ap.losses, banks: &ap.banks, effects: &ap.effects, outbox: &ap.outbox, resolver: &ap.resolver,
	}
}

func (ap *applier) command(c *change, data []byte) {
	command, err := ap.decoder.decode(data)
	c.Check(err)
	if c.Err != nil {
		return
	}
	c.align(command.LeadersState)
	c.raiseLevel(release.Level(command.Level))
	c.unixMs, c.defaultMaxBytes = command.UnixMs, command.DefaultMaxBytes
	c.mayRecount, c.calendarAgreed = command.MayRecount, command.CalendarAgreed
	c.afterFirstRelease = command.AfterFirstRelease || command.AfterSecondRelease
	c.beforeThirdRelease = !command.AfterSecondRelease
	c.effects.Counted = c.effects.Counted || command.AfterSecondRelease
	c.scope = command.Scope
	c.LostDictionaries = command.LostDictionaries
	c.offered = command.Offered.GetStored()
	c.stepTenants = int(command.StepTenants)
	c.awaited = command.Id>>proposalBits == c.shard.proposer
	if len(c.state.TokenKey) == 0 {
		c.state.TokenKey, c.restated = bytes.Clone(command.TokenKey), true
	}
	if t := command.TimePassed; t != nil {
		c.state.ClockMs, c.state.ClockRaftTerm, c.restated = c.state.ClockMs+t.AtMostMs, t.RaftTerm, true
		c.noteState()
	}
	c.shardState.MetUnixMs = max(c.shardState.MetUnixMs, command.MetUnixMs)
	if d := command.Delivery; d != nil {
		ap.undos.deliver(c, d.Term, d.Offset)
	}
	if !c.awaited {
		ap.execute(c, command)
		return
	}
	began, fetched, written := c.shard.m.Now(), c.Fetched, c.written
	logged := c.logged
	r := ap.execute(c, command)
	r.LoggedBytes = int(c.logged - logged)
	r.Term, r.Took = ownership.Term(c.shardState.Term), c.shard.m.Now().Sub(began)
	r.ReadBytes, r.WrittenBytes = c.Fetched-fetched, c.written-written
	c.results = append(c.results, result{command.Id, r})
}

func (ap *applier) execute(c *change, command *shardpb.Command) Result {
	ap.handovers.prepareFor(c, command)
	switch body := command.Body.(type) {
	case *shardpb.Command_Commit:
		if e := c.outOfScope(body.Commit.Tenant); e != nil {
			return refused(e)
		}
		return ap.committer.commitOrCondense(c, command)
	case *shardpb.Command_WithheldCommit:
		return c.judgeWithheld(body.WithheldCommit)
	case *shardpb.Command_SetQuota:
		return ap.committer.setQuota(c, body.SetQuota)
	case *shardpb.Command_Batch:
		return ap.inbox.receive(c, body.Batch)
	case *shardpb.Command_Create:
		return ap.handovers.create(c, body.Create)
	case *shardpb.Command_Move:
		return ap.handovers.move(c, body.Move)
	case *shardpb.Command_Resolve:
		if c.holes != nil { // it judges conflicts by records that may lie in holes
			c.stopReplay(c.shardState.Outbox.End)
			return Result{}
		}
		return ap.resolver.resolve(c, body.Resolve, command.Scope)
	case *shardpb.Command_ReplayClean:
		return ap.resolver.replayStep(c, body.ReplayClean)
	case *shardpb.Command_Salvage:
		return ap.recovery.salvage(c, body.Salvage)
	case *shardpb.Command_PreserveLog:
		c.preserveLog()
	case *shardpb.Command_LostEntries:
		c.noteLostEntries(body.LostEntries)
	case *shardpb.Command_Rescue:
		return ap.resolver.rescue(c, body.Rescue)
	case *shardpb.Command_Seed:
		return ap.recovery.seed(c, body.Seed)
	case *shardpb.Command_Restore:
		ap.banks.restore(c, body.Restore)
	case *shardpb.Command_SetAside:
		ap.ledger.setAside(c, body.SetAside.Items)
	case *shardpb.Command_AbandonedSnapshot:
		ap.banks.abandonSnapshot(c, body.AbandonedSnapshot)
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
		c.shardState.ForgottenTerm, c.restated = max(c.shardState.ForgottenTerm, body.ForgottenTerm), true
	case *shardpb.Command_NoteSuccessor:
		c.shardState.ProvedBefore = c.shardState.Inbox.End + 1
		c.restated = true
	case *shardpb.Command_NoteDelivery:
	case *shardpb.Command_HandoverStep:
		ap.handovers.step(c, c.smallStep())
	case *shardpb.Command_UndoStep:
		ap.recovery.undoStep(c, body.UndoStep)
	case *shardpb.Command_EmptyStep:
		ap.resolver.emptyStep(c, body.EmptyStep)
	case *shardpb.Command_Condemn:
		return ap.resolver.orderDeletion(c, body.Condemn)
	case *shardpb.Command_PurgeStep:
		return ap.purgeStep(c, body.PurgeStep)
	case *shardpb.Command_MatchStep:
		ap.resolver.matchStep(c, body.MatchStep)
	default:
		c.Check(fmt.Errorf("a command of a newer format than this binary knows; upgrade it"))
	}
	return Result{}
}

// finish stores what was changed in memory, once for the whole batch.
func (ap *applier) finish(c *change) {
	ap.logs.storeRuns(c)
	c.storeRows()
	for _, t := range c.drafts {
		c.census.add(t.name, t.ahead.Load(), c.here, -1)
		c.census.add(t.name, t.draft, c.here, 1)
	}
	if c.restated {
		c.storeState()
	}
}

func (c *change) storeRows() {
	for _, t := range c.drafts {
		if key := append(c.scratchKey(schema.Tenants), t.name...); t.draft.Exists() {
			c.set(key, t.draft.AppendTo(c.scratch()))
		} else {
			c.delete(key)
		}
	}
}

func (c *change) storeState() { c.set(c.StateKey(), codec.Encode(c.state)) }

// scratch returns room in which to encode one value for set, which copies it.
func (c *change) scratch() []byte { return c.room[:0] }

// scratchKey begins a key of a table in room of its own, for set or delete.
func (c *change) scratchKey(t schema.Table) []byte { return c.AppendStart(c.keyRoom[:0], t) }

func (c *change) set(key, value []byte) {
	c.memo.forget()
	if c.trial != nil {
		c.trial.set(key, value)
		return
	}
	c.noteWritten(key, value)
	c.batch.Set(key, value)
}

func (c *change) delete(key []byte) {
	c.memo.forget()
	if c.trial != nil {
		c.trial.delete(key)
		return
	}
	c.noteWritten(key, nil)
	c.batch.Delete(key)
}

func (c *change) deleteRange(start, end []byte) {
	c.memo.forget()
	if c.trial != nil {
		c.trial.deleteRange(start, end)
		return
	}
	c.noteWritten(start, end)
	c.batch.DeleteRange(start, end)
}

// Unwritable returns why a shard takes no writes, or nil if it does.
func Unwritable(a *ownership.ShardState) *pb.Error {
	switch {
	case a.Writable():
		return nil
	case a.Halted:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the tenant's shard has halted in %s; an operator should read `homeport status`", a.Region.Name())
	case a.Phase == ownership.Phase_PHASE_SOUND && a.Waiting:
		return pb.Errorf(pb.Code_CODE_FENCED, "%s restarted and waits for %s to confirm it; use %[2]s, or try again", a.Region.Name(), a.Region.Other().Name())
	default:
		return pb.Errorf(pb.Code_CODE_FENCED, "%s was taken over and is rejoining; use %s", a.Region.Name(), a.Region.Other().Name())
	}
}
