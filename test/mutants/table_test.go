package mutants

var simulator = catcher{"test/simulation", "TestSeeds"}

// journal/findings/planted-bugs.md says which of these the tests at first missed.
var mutants = []mutant{
	// The gateway
	{
		"send a write with no expiry",
		[]edit{{"../../client/stream.go", "n.clock.at(now+allowed)", "0"}},
		catcher{"client", "TestAWriteThatWasHeldUpDiesWithItsDeadline"},
	},
	{
		"end a call before the attempts that it gave up have expired",
		[]edit{{"../../client/expiry.go", "time.Until(k.straysUntil)", "0"}},
		catcher{"client", "TestACallEndsOnlyOnceTheAttemptThatItGaveUpHasExpired"},
	},
	{
		"forward the requests of a rotated secret with the new one",
		[]edit{{"../gateway/callers.go", "c.byHash[hash] = &caller{token: token, ", "for _, old := range c.byHash {\nif old.credential.Tenant == told.GetTenant() {\nold.token = token\n}\n}\nc.byHash[hash] = &caller{token: token, "}},
		catcher{"test/gateway", "TestCallersShareConnectionsAndNothingElse"},
	},
	{
		"hold a write that a cut makes impossible",
		[]edit{{"frontdoor/router/job.go", "e.LinkCut = d.lease.Standing().LinkCut", "e.LinkCut = false"}},
		catcher{"test/gateway", "TestWritesThatACutMakesImpossibleAreNotHeld"},
	},
	{
		"take a death for a cut",
		[]edit{{"region/lease/sighting.go", "case !k.witnessUp(now):", "case true:"}},
		catcher{"test/gateway", "TestCallersWithoutRetriesGoThroughATakeover"},
	},
	{
		"go on holding a write whose caller has hung up",
		[]edit{{"../gateway/upstream.go", "Gone: gone,", ""}},
		catcher{"test/gateway", "TestCallersWithoutRetriesGoThroughATakeover"},
	},
	{
		"send a Go client from its gateway to the nodes",
		[]edit{{"../gateway/upstream.go", "routes.ViaGateway = true", "routes.ViaGateway = false"}},
		catcher{"test/gateway", "TestEveryKindOfClientIsServedOverTLS"},
	},

	// No work is free
	{
		"order strangers' turns whatever their address",
		[]edit{{"../node/api/gate/gate.go", "return t.account.Under(t.address)", "return t.account"}},
		catcher{"internal/node/api/gate", "TestOneAddressCannotPutItsNewConnectionsBeforeAnothers"},
	},
	{
		"decrypt a body without a turn",
		[]edit{{"../node/api/conn/connection.go", "if n > 0 && !c.Begin(c.bodyTurn) {", "if false {"}},
		catcher{"internal/node/api", "TestABodyIsDecryptedInATurn"},
	},
	{
		"let net/http wait for a body in a handler's turn",
		[]edit{{"../node/api/conn/http.go", "w = afterBody{w, body}", ""}},
		catcher{"internal/node/api/conn", "TestAStrangerWhoWithholdsABodyThatNoRouteReadsHasStalled"},
	},
	{
		"hand over a socket's bytes without a turn",
		[]edit{{"../node/api/conn/connection.go", "if (n > 0 || !c.wasRead) && !c.handled.Load() {", "if false {"}},
		catcher{"internal/node/api", "TestAHandshakeIsMadeInAStrangersTurn"},
	},
	{
		"hold its first silence against a stranger",
		[]edit{{"../node/api/conn/lobby.go", "if !c.heard.Load() {", "if !c.heard.Load() {\nc.stalls++"}},
		catcher{"internal/node/api/conn", "TestTheSilenceBeforeAStrangersFirstWordIsNoStall"},
	},
	{
		"count the node's own delay against a stranger",
		[]edit{{"../node/api/conn/lobby.go", "if !c.stalling() {", "if false {"}, {"../node/api/conn/lobby.go", "if !c.heard.Load() {", "if false {"}},
		catcher{"internal/node/api/conn", "TestNoStrangerIsClosedForTimeThatTheNodeTook"},
	},
	{
		"serve a pipelined request without a turn",
		[]edit{{"../node/api/conn/http.go", "if !c.Raw.Resume() {", "if false {"}},
		catcher{"internal/node/api", "TestNoRouteAvoidsTheGate"},
	},
	{
		"read from a gRPC caller who takes no answers",
		[]edit{{"../node/api/connection_grpc.go", "c.writing.Lock()\n\tdefer c.writing.Unlock()", ""}},
		catcher{"internal/node/api", "TestACallerWhoTakesNoAnswersIsNotReadFrom"},
	},
	{
		"take a request with an unknown field",
		[]edit{{"../node/api/validate/decode.go", "if o.unknown {", "if false {"}},
		catcher{"internal/node/api", "TestUnknownFieldsGoNoFurtherThanTheDoor"},
	},
	{
		"keep an answered request's timer",
		[]edit{{"frontdoor/router/job.go", "j.timeout.Cancel()", ""}},
		catcher{"test/stories/requests", "TestAnAnsweredRequestLeavesNothingBehind"},
	},

	// P1 Saved
	{
		"answer before the fsync",
		[]edit{{"raft/replica/sync.go", "if g.pipeline.wrote <= s.durable {", "if true {"}},
		catcher{"test/stories/olddisks", "TestAWriteSurvivesAPowerLossAtTheMomentOfItsAnswer"},
	},
	{
		"never sync the log",
		[]edit{{"raft/wal/sync.go", "return w.segment.file.SyncData()", "return nil"}},
		catcher{"test/stories/olddisks", "TestAWriteSurvivesAPowerLossAtTheMomentOfItsAnswer"},
	},
	{
		"leave a real log in the drive's cache",
		[]edit{{"../system/direct/direct_linux.go", "|unix.O_DSYNC", ""}},
		catcher{"test/faults", "TestAnAcknowledgedWriteIsInNoCache"},
	},
	{
		"leave a real log in the kernel's cache",
		[]edit{{"../system/direct/direct_linux.go", "|unix.O_DIRECT|unix.O_DSYNC", ""}},
		catcher{"test/faults", "TestAnAcknowledgedWriteIsInNoCache"},
	},
	{
		"go on before a real write has ended",
		[]edit{{"../system/direct/queue_linux.go", "result, err := q.await()", "result := int64(len(blocks))"}},
		catcher{"internal/system/direct", "TestWhatWasAppendedReadsBack"},
	},
	{
		"tell the loop of a real sync before it is done",
		[]edit{{"../machine/process/workers.go", "work()\n\t\tw.loop.Soon(done)", "w.loop.Soon(done)\n\t\twork()"}},
		catcher{"internal/machine/process", "TestDoneWaitsForWork"},
	},
	{
		"take a full disk for a damaged one",
		[]edit{
			{"raft/replica/checkpoint.go", "if !vfs.NoRoom(err) {", "if !vfs.NoRoom(nil) {"},
			{"raft/replica/hold.go", "errors.Is(err, engine.ErrDamaged) }", `errors.Is(err, engine.ErrDamaged) || vfs.NoRoom(err) }`},
			{"raft/replica/hold.go", `storage/engine"`, `storage/engine"; "tidewell.dev/homeport/internal/vfs"`},
		},
		catcher{"internal/core/raft/replica", "TestAFullDiskLosesNothing"},
	},
	{
		"carry on after a failed fsync",
		[]edit{{"raft/replica/sync.go", `h.must(err, "syncing the log")`, ""}},
		catcher{"internal/core/raft/replica", "TestAFailedSyncStopsTheNode"},
	},
	{
		"show a batch before the loop has committed it",
		[]edit{{"shard/applied.go", "s.state, s.keys = from.CloneVT(), keyspace.BankOf(s.Prefix, from)", "s.state, s.keys = from, keyspace.BankOf(s.Prefix, from)"}},
		catcher{"internal/core/shard", "TestNothingOfABatchShowsUntilTheLoopCommitsIt"},
	},
	{
		"apply on, however far checkpoints are behind",
		[]edit{{"raft/replica/apply.go", "if ap.awaitsMemory() {", "if false {"}},
		catcher{"internal/core/raft/replica", "TestAGroupIsHeldWhileCheckpointsAreBehind"},
	},
	{
		"apply a whole backlog in one job",
		[]edit{{"raft/replica/apply.go", "j.batch.Size() >= mostJobBytes || ", ""}},
		catcher{"internal/core/raft/replica", "TestABacklogOvershootsTheUnsavedShareByOneJobAtMost"},
	},
	{
		"read the log back on the loop",
		[]edit{{"raft/replica/readback.go", "if lo >= g.log.firstRecent() || lo <= g.log.head.BaseIndex {", "if true {"}},
		simulator,
	},
	{
		"let callers run while the loop is late",
		[]edit{{"../machine/process/precedence.go", "for p.late() {", "for false {"}},
		catcher{"internal/machine/process", "TestCallersWaitWhileTheLoopIsLate"},
	},
	{
		"serve callers' backlog before a heartbeat",
		[]edit{{"../machine/process/loop.go", "if e.forCallers {", "if false {"}},
		catcher{"internal/machine/process", "TestAHeartbeatOvertakesABacklogOfCallers"},
	},
	{
		"cut the Raft log back without a checkpoint",
		[]edit{{"raft/replica/retire.go", "if g.log.lastIn(through) > g.checkpointer.sealed.applied.Index {", "if false {"}, {"raft/replica/retire.go", "g.log.carryForward(through, g.checkpointer.saved)", ""},
			{"raft/replica/retire.go", "return g.checkpointer.needsOldEntries(through)", "return false"}},
		catcher{"internal/core/raft/replica", "TestAQuietGroupIsSavedBeforeItsLogIsCutBack"},
	},
	{
		"judge a replay by its documents alone",
		[]edit{{"shard/rules/ledger_verdict.go", "case current.Place() == found.Place() && j.foundDocument(", "case j.foundDocument("}},
		catcher{"test/stories/ledger", "TestAnyLaterWriteIsAConflict"},
	},
	{
		"salvage the writes of two takeovers as one branch",
		[]edit{{"shard/apply/reseed.go", "cmp.Or(s.StrandedBy, branch)", "cmp.Or(a.Term, s.StrandedBy, branch)"}},
		catcher{"internal/core/shard", "TestASalvageKeepsTwoBranchesApart"},
	},
	{
		"split a branch where a takeover interrupts its salvage",
		[]edit{{"shard/apply/reseed.go", "branch = previous.Term", "branch = a.Term"}},
		catcher{"internal/core/shard", "TestATakeoverAmidASalvageLeavesABranchWhole"},
	},
	{
		"replay over a client's retry of what an earlier takeover stranded",
		[]edit{{"shard/rules/ledger_order.go", "return byOperator || ", "return len(remade) > 0 || byOperator || "}},
		catcher{"test/stories/takeovers", "TestALaterBranchDoesNotReplayOverAWriteThatFollowedIt"},
	},
	{
		"replay over a write that the same branch made again later",
		[]edit{{"shard/rules/ledger_order.go", "; !earlier {", "; false && !earlier {"}},
		catcher{"test/stories/takeovers", "TestALaterBranchDoesNotReplayOverAWriteThatFollowedIt"},
	},
	{
		"order a stranded replay by its own epoch",
		[]edit{{"shard/rules/ledger_verdict.go", "v.Conflict == NoConflict && original != item", "false"}},
		catcher{"internal/core/shard", "TestRandomStoriesOfTakeoversAgreeWithTheModelOfTheLedger"},
	},
	{
		"judge only a record's last write, and not what that replaced",
		[]edit{{"shard/rules/ledger_verdict.go", " || j.replacedBy(remade) > j.fork", ""}},
		catcher{"internal/core/shard", "TestRandomStoriesOfTakeoversAgreeWithTheModelOfTheLedger"},
	},
	{
		"take an older use of a key for a retry",
		[]edit{{"shard/rules/ledger_same_key.go", "if s.IsOlderUse(r, item, now) || ", "if "}},
		catcher{"test/stories/retries", "TestAnOlderUseOfAKeySupersedesNoStrandedWrite"},
	},
	{
		"acknowledge a discard that the other region lacks",
		[]edit{{"frontdoor/router/write.go", "AwaitDelivery: body.Resolve.Discard", "AwaitDelivery: false"}},
		catcher{"test/stories/ledger", "TestAStrandedDiscardIsMadeAgain"},
	},
	{
		"let a stranded replay outlive the discard of its item",
		[]edit{{"shard/apply/ledger.go", "item.ReplayOf = e.Resolutions[i].Item", ""}},
		catcher{"test/stories/takeovers", "TestADiscardClosesEveryItemOfItsWrite"},
	},
	{
		"let a rejoin finish a salvage",
		[]edit{{"shard/ownership/reconcile.go", " && a.Inbox.End >= b.SalvagedAt", ""}},
		catcher{"internal/core/shard", "TestAnAbandonedSalvageIsNeverFinishedByARejoin"},
	},
	{
		"forget a shard's oldest losses",
		[]edit{{"shard/apply/losses.go", "return merged", "return merged[max(0, len(merged)-16):]"}},
		catcher{"test/stories/olddisks", "TestALossStaysListedHoweverManyPowerLossesFollow"},
	},
	{
		"let idempotency records expire before older items are matched",
		[]edit{{"shard/apply/retention.go", " || state.MatchFrom != nil", ""}},
		catcher{"internal/core/shard", "TestEarlierTermsAreMatchedWithTheirRetriesInBoundedSteps"},
	},
	{
		"keep a name that a scan has only lent",
		[]edit{{"shard/apply/ledger.go", "strings.Clone(*by)", `strings.TrimPrefix(*by, "")`}},
		catcher{"test/stories/ledger", "TestAStrandedDiscardThatIsFoundInTheLedgerKeepsItsActor"},
	},
	{
		"give one span to the writes before and after old disks",
		[]edit{{"shard/apply/commit.go", "Span: p.Incarnation + ", "Span: "}},
		catcher{"test/stories/olddisks", "TestAClientCanTellTheWritesBeforeOldDisksFromThoseAfter"},
	},
	{
		"ignore a misspelt Homeport-Durability",
		[]edit{{"../node/api/rest/input.go", `in.refuse(validate.Headers(in.header.Names, takesHeader))`, ""}},
		catcher{"internal/node/api", "TestEveryRouteRefusesWhatItWouldIgnore"},
	},
	{
		"leave a stranded creation out of the ledger",
		[]edit{{"shard/apply/ledger.go", "if k.item() == nil {", "if !c.HasSeq(e) {"}},
		simulator,
	},
	{
		"replay over a later write, though the ledger lists the conflict",
		[]edit{{"shard/rules/ledger_replay.go", " || r.Force {", " || v.Conflict == ConflictWritten || r.Force {"}},
		simulator,
	},
	{
		"forget the deletes that follow a takeover",
		[]edit{{"shard/apply/kind_write.go", "l.keepTombstones(c, e)", ""}},
		simulator,
	},
	{
		"serve from old disks because the region is the survivor",
		[]edit{{"region/failover/decide.go", "return f.PeerSilent && f.Vouched", "return f.peerGone() && f.Standing.OldLeaseExpired || f.PeerSilent && f.Vouched"}},
		catcher{"test/stories/requests", "TestASurvivorOnOldDisksServesNothingHoweverBrieflyItWasAway"},
	},
	{
		"re-seed the only copy of the writes that empty disks once made",
		[]edit{{"shard/ownership/reconcile.go", " || a.Inbox.Common(b.Outbox) < a.Inbox.Trimmed", ""}},
		catcher{"internal/core/shard/ownership", "TestASurvivorGivesWayToTheOnlyCopyOfTrimmedEntries"},
	},
	{
		"keep the floor of a voter that was vouched to be gone",
		[]edit{{"raft/replica/compare.go", "if vf.compared && vf.waitsInVain(", "if false && vf.waitsInVain("}},
		catcher{"internal/core/raft/replica", "TestVouchingGoesOnWithoutAVoterThatReportedAndDied"},
	},
	{
		"trust credentials through a short freeze",
		[]edit{{"region/directory/timing.go", "frozenAfter = time.Second", "frozenAfter = time.Hour"}},
		catcher{"test/stories/credentials", "TestAFreezeShorterThanTrustHidesNoRevocation"},
	},
	{
		"list only one of a re-seed's two losses",
		[]edit{{"shard/apply/reseed_staging.go", "	rc.losses.noteSurvivorsLoss(c, survivor.ShardState.Outbox)\n", ""}},
		catcher{"internal/core/shard", "TestAReseedListsWhatItsSurvivorHasForgotten"},
	},
	{
		"give up the only copy of some writes for an epoch bump",
		[]edit{{"shard/ownership/reconcile.go", "irreplaceable := ", "irreplaceable := false && "}},
		catcher{"test/stories/olddisks", "TestAnAbandonedLogDoesNotGiveWayToARecoveryThatOnlyRaisedEpochs"},
	},
	{
		"re-seed the only copy from empty disks",
		[]edit{{"shard/ownership/reconcile.go", "(onlyCopy || putBack)", "(onlyCopy && false || putBack)"}},
		catcher{"internal/core/shard/ownership", "TestASurvivorGivesWayToTheOnlyCopyOfTrimmedEntries"},
	},
	{
		"acknowledge both early",
		[]edit{{"shard/mirror/delivery.go", "return w.entry.Offset <= s.delivered", "return true"}},
		simulator,
	},
	{
		"trim ahead of the other region",
		[]edit{{"shard/apply/retention.go", "min(through, ap.undos.unneeded(c))", "max(through, oldest.OutboxEnd)"}},
		catcher{"test/stories/requests", "TestLogsAreTrimmedOnlyBehindTheOtherRegion"},
	},
	{
		"trim an entry that an undo refers to",
		[]edit{{"shard/apply/retention.go", "min(through, ap.undos.unneeded(c))", "min(max(through, oldest.OutboxEnd), a.UndoFloor)"}},
		catcher{"internal/core/shard", "TestAnUndoOutlivesTheDeliveryOfWhatItRefersTo"},
	},
	{
		"save a checkpoint without the undos that wait",
		[]edit{{"raft/replica/checkpoint.go", "\tcp.settle(func() {\n\t\tif cp.isSealed", "\tcp.whenIdle(func() {\n\t\tif cp.isSealed"}},
		simulator,
	},
	{
		"send a snapshot without the undos that wait",
		[]edit{{"raft/replica/snapshot_send.go", "sn.checkpointer.settle(func() {", "sn.whenIdle(func() {"}},
		catcher{"internal/core/raft/replica", "TestASnapshotHasWhatWasKeptInMemory"},
	},
	{
		"believe a leader that no majority follows",
		[]edit{{"raft/replica/current.go", "proof.by = min(proof.by, reachedByMost(instants))", "_ = instants"}},
		catcher{"test/stories/requests", "TestALeaderThatWakesFromAPauseDoesNotTakeItsOwnWord"},
	},
	{
		"call a replica current that has not applied what is committed",
		[]edit{{"raft/replica/current.go", "if proof.index <= pv.applied.Index {", "if true {"}},
		catcher{"test/stories/requests", "TestAReplicaThatFallsBehindSaysSoAndPassesItsReadsOn"},
	},
	{
		"read from a replica that is not current",
		[]edit{{"frontdoor/router/read_at_once.go", " && s.Current(d.now)", ""}},
		catcher{"test/stories/requests", "TestANodeThatWakesFromAPauseKnowsThatItIsBehind"},
	},
	{
		"trim the log that a follower needs",
		[]edit{{"raft/replica/retire.go", "through = min(through, max(from-1, gap))", "_ = from"}},
		catcher{"internal/core/raft/replica", "TestOneSnapshotIsEnoughUnderLoad"},
	},
	{
		"miss a leader that returns in the turn in which it was forgotten",
		[]edit{{"raft/replica/turn.go", " || pl.elector.leaderReturned()", ""}},
		catcher{"internal/core/raft/replica", "TestAReplicaThatHearsItsLeaderJustAfterForgettingItStillVotes"},
	},
	{
		"keep a torn segment for a missing follower",
		[]edit{{"raft/replica/retire.go", "max(from-1, gap)", "from-1"}},
		catcher{"internal/core/raft/replica", "TestATornSegmentIsRetiredThoughAVoterIsMissing"},
	},
	{
		"never believe that a replica has caught up since a tear",
		[]edit{{"raft/wal/replay.go", "p.caughtUp || r.watch.first == nil", "p.caughtUp || r.gaps == 0"}},
		catcher{"internal/core/raft/replica", "TestAStandingWordCoversAReplicaThatHasCaughtUpSinceATornWrite"},
	},
	{
		"pace a snapshot that writes wait for",
		[]edit{{"raft/replica/snapshot_send.go", "return math.MaxInt64\n", "_ = o\n"}},
		catcher{"internal/core/raft/replica", "TestAFollowerThatWritesWaitForIsSentItsSnapshotAtOnce"},
	},
	{
		"let the log outrun a snapshot",
		[]edit{{"raft/replica/snapshot_send.go", "min(max(sn.overdue(o), least), most)", "min(least, most)"}},
		catcher{"internal/core/raft/replica", "TestOneSnapshotIsEnoughUnderLoad"},
	},
	{
		"give up a replica for room while only one other is current",
		[]edit{{"raft/replica/snapshot_room.go", "return !sn.prover.knownCurrent(node)", "return false"}},
		catcher{"internal/core/raft/replica", "TestAReplicaIsNotGivenUpForRoomUnlessTwoOthersAreWhole"},
	},
	{
		"give up a replica for room before its replacement has been read",
		[]edit{{"raft/replica/snapshot_room.go", "case chunk.Last:", "case true:"}},
		catcher{"internal/core/raft/replica", "TestAReplicaIsNotGivenUpForRoomUnlessTwoOthersAreWhole"},
	},
	{
		"let deletes take the last of a disk",
		[]edit{{"frontdoor/router/fulldisk.go", "w.m.Now() < w.nextDelete", "false"}},
		catcher{"test/stories/budgets", "TestDeletesTakeAFullDisksRoomOnlySlowly"},
	},
	{
		"let an undo depend on when it is stored",
		[]edit{{"shard/apply/undo_log.go", "u := ul.waiting.pop()", "u := ul.waiting.pop(); u.floor = c.ShardState.UndoFloor"}},
		catcher{"internal/core/shard", "TestReplicasUndoAlikeWheneverTheyMadeCheckpoints"},
	},
	{
		"forget how large a tenant's records are",
		[]edit{{"shard/apply/kind_write.go", "t.Largest = max(t.Largest, ", "t.Largest = min(t.Largest, "}},
		catcher{"internal/core/shard", "TestTheLimitOnWhatIsOverwrittenHoldsForRecordsOnDiskInEitherRegion"},
	},
	{
		"leave a tenant's size as it is when a write is undone",
		[]edit{{"shard/apply/kind_write.go", "t.Size.Subtract(keyspace.Size{Records: e.RecordsAdded, Bytes: e.BytesAdded})", "t.Size.Subtract(keyspace.Size{})"}},
		catcher{"test/stories/budgets", "TestATakeoverUndoesSizesAndQuotasWithTheirEntries"},
	},
	{
		"merge a stranded write",
		[]edit{
			{"shard/apply/rejoin.go", "rc.effects.retract(c, e)", ""},
			{"shard/apply/inbox.go", "if b.StrandedBy != 0 {\n\t\t\tw.ledger.fileReceived(c, ", "if false {\n\t\t\tw.ledger.fileReceived(c, "},
		},
		catcher{"test/stories/takeovers", "TestStrandedWritesAreFiledUndoneAndResolved"},
	},
	{
		"forget to undo a delete",
		[]edit{{"shard/apply/kind_write.go", "; !refers {", "; !refers && len(op.Value) > 0 {"}},
		simulator,
	},
	{
		"end an undo after its first step",
		[]edit{{"shard/apply/rejoin.go", "stranding == nil {", "true {"}},
		simulator,
	},
	{
		"let a forced replay take another write's key",
		[]edit{{"shard/apply/idempotency.go", "if w.KeyTaken {", "if false {"}},
		catcher{"test/stories/takeovers", "TestAForcedReplayLeavesTheKeyToTheWriteThatTookIt"},
	},
	{
		"keep the key of an undone write",
		[]edit{{"shard/apply/kind_write.go", "c.DropIdempotencyRecord(e.Tenant, idempotencyRecordKey(e))", ""}},
		simulator,
	},
	{
		"re-seed without salvage",
		[]edit{{"shard/mirror/reseed.go", "if first > s.shard.ShardState().Log(origin).End {", "if true {"}},
		catcher{"test/stories/takeovers", "TestARegionThatStayedAwayPastTheBudgetIsSalvagedAndReseeded"},
	},
	{
		"wipe a shard before its snapshot is whole",
		[]edit{{"shard/apply/reseed_staging.go", "if s.Piece == 0 {", `if s.Piece == 0 {
			c.DeleteRange(c.Span())
			rc.banks.openBank(c)
			a.Hollow, a.Outbox, a.Inbox, a.UndoFloor = true, &ownership.Log{}, &ownership.Log{}, 0`}},
		catcher{"internal/core/shard", "TestGivingUpAReseedDeletesItsPiecesAndNothingElse"},
	},
	{
		"switch to a snapshot that lacks the salvage",
		[]edit{{"shard/apply/reseed_staging.go", "case a.SalvagedBy(s.State.ShardState):", "case true:"}},
		catcher{"internal/core/shard", "TestASnapshotThatLacksTheSalvageReplacesNothing"},
	},

	// P2 One writer
	{
		"skip the lease check for a write that has waited to be admitted",
		[]edit{{"frontdoor/router/admit.go", "c.checked = false", ""}},
		catcher{"test/stories/requests", "TestAWriteThatWaitsUntilTheLeaseHasEndedIsNotProposed"},
	},
	{
		"skip the lease check before the commit",
		[]edit{{"frontdoor/router/fence.go", "return f.LeaseCovers(s, standing) &&", "return"}},
		catcher{"test/stories/requests", "TestARegionWithoutALeaseAppliesNothing"},
	},
	{
		"skip the lease check after the commit",
		[]edit{
			{"frontdoor/router/fence.go", "(!w.lease.Holds(max(result.Term.Tolerates(w.region), j.forgottenTerm)) || ", "("},
			{"frontdoor/router/fence.go", " || !w.fence.granted(s))", ")"},
		},
		catcher{"test/stories/requests", "TestAWriteThatOutlastsTheLeaseIsNotAcknowledged"},
	},
	{
		"take over without waiting",
		[]edit{{"region/lease/keeper.go", " && now >= k.outstanding", ""}},
		catcher{"internal/core/region/lease", "TestATakeoverWaitsOutWhatEitherGrantorGave"},
	},
	{
		"leave no margin for drift",
		[]edit{{"region/lease/timing.go", "d + d/20", "d"}},
		catcher{"internal/core/region/lease", "TestTheMarginsCoverOnePercentOfDriftEachWay"},
	},
	{
		"let a short lease hide a long one",
		[]edit{{"region/lease/keeper.go", "max(k.outstanding, now.Add(k.remoteLength.WaitOut()))", "now.Add(k.remoteLength.WaitOut())"}},
		catcher{"internal/core/region/lease", "TestAShortLeaseDoesNotHideALongOne"},
	},
	{
		"let a short lease hide a long one at the witness",
		[]edit{{"region/witness/boot.go", "max(s.outstanding, now.Add(s.length.WaitOut()))", "now.Add(s.length.WaitOut())"}},
		catcher{"internal/core/region/witness", "TestItWaitsOutTheLongestLeaseThatMayBeHeld"},
	},
	{
		"wait out a lease of the survivor's own length",
		[]edit{{"region/lease/keeper.go", "now.Add(k.remoteLength.WaitOut())", "now.Add(k.config.Length.WaitOut())"}},
		catcher{"internal/core/region/lease", "TestATakeoverWaitsOutTheOtherRegionsLength"},
	},
	{
		"count a lease from its arrival",
		[]edit{{"region/lease/keeper.go", "(k.seats) {\n\t\tk.share.extend(asked,", "(k.seats) {\n\t\tk.share.extend(now,"}},
		catcher{"test/stories/requests", "TestAGrantThatArrivesLateDoesNotLastLonger"},
	},
	{
		"let the witness grant to the suspect region",
		[]edit{{"region/witness/boot.go", "granted = !other.voted && ", "granted = "}},
		catcher{"internal/core/region/witness", "TestOnlyALaterAttemptReleasesAVote"},
	},
	{
		"revive a lapsed lease between two sites",
		[]edit{{"region/lease/keeper.go", "case !k.current() || !k.share.present(now) ||", "case !k.current() ||"}},
		catcher{"internal/core/region/lease", "TestBetweenTwoSitesAFrozenRegionComesBackFenced"},
	},
	{
		"take over on a word that a running witness has missed",
		[]edit{{"region/lease/takeover.go", "k.order.word == WitnessStoppedToo && ", ""}},
		catcher{"internal/core/region/lease", "TestARegionThatWasDownGetsNoLeaseFromAWitnessThatMissedTheTakeover"},
	},
	{
		"take a recorded word for an election",
		[]edit{{"region/lease/amend.go", "case k.elected() && k.share.present(now) &&", "case k.hasVote() &&"}},
		catcher{"internal/core/region/lease", "TestAWordIsRecordedAgainstTheSurvivorsVote"},
	},
	{
		"grant to a region that has a vote, against the other's",
		[]edit{{"region/witness/boot.go", "granted = !other.voted && ", "granted = (s.voted || !other.voted) && "}},
		catcher{"internal/core/region/lease", "TestAWordIsRecordedAgainstTheSurvivorsVote"},
	},
	{
		"let the witness grant while a rival's leases linger",
		[]edit{{"region/witness/boot.go", " && now >= other.lingers", ""}},
		catcher{"internal/core/region/witness", "TestItGrantsNothingWhileTheLosingRivalsLeasesLinger"},
	},
	{
		"take a second restart for proof of the disks of the first",
		[]edit{{"shard/apply/takeover.go", " && (a.Proved || !a.Waiting)", ""}},
		catcher{"test/stories/requests", "TestAProvedRestartDoesNotEndTheWaitOfAnUnprovedOne"},
	},
	{
		"serve from proved disks without listening for a takeover",
		[]edit{{"shard/apply/takeover.go", "a.Waiting = true", "a.Waiting = !a.Proved"}},
		catcher{"test/stories/requests", "TestARegionThatRestartsOnProvedDisksListensBeforeItServes"},
	},
	{
		"trust a stale replica because it stayed up",
		[]edit{{"raft/replica/propose.go", "owed.whole || owed.lossy", "owed.whole"}},
		catcher{"test/stories/olddisks", "TestADirectoryThatGoesOnFromAStaleReplicaHonoursNoRevokedSecret"},
	},
	{
		"let a replica that stayed up use an earlier vouch",
		[]edit{successionUnheeded, {"shard/mirror/upkeep.go", "k.shard.ShardState(), now", "k.shard.ShardState(), 0*now"}},
		catcher{"test/stories/olddisks", "TestAnEarlierVouchDoesNotCoverAShardThatGoesOnFromAStaleReplica"},
	},
	{
		"let a replica that was never in touch use an earlier vouch",
		[]edit{successionUnheeded, {"shard/mirror/upkeep.go", "k.shard.VotersMetAt()", "0"}},
		catcher{"test/stories/olddisks", "TestAnEarlierVouchDoesNotCoverAStaleReplicaThatWasNeverInTouch"},
	},
	{
		"confirm a peer shard from memory",
		[]edit{
			{"shard/mirror/hello.go", "Echo: s.shard.ShardState().PeerIncarnation", "Echo: s.peerShardIncarnation"},
			{"shard/mirror/grant.go", "{ return s.grant().Held(s.m.Now()) }", "{ return true }"},
		},
		catcher{"test/stories/olddisks", "TestAReplacedLeaderDoesNotConfirmARestartedPeerShard"},
	},
	{
		"take a batch from before the peer shard's restart",
		[]edit{{"shard/apply/inbox.go", "case b.InboxKey != a.InboxKey:", "case false:"}},
		catcher{"test/stories/olddisks", "TestAShardTakesNoEntriesFromARunOfItsPeerThatItHasConfirmedTheEndOf"},
	},
	{
		"concede while a forgotten lease may run",
		[]edit{{"region/lease/amend.go", "return !k.remoteUnsure ||", "return true ||"}},
		catcher{"internal/core/region/lease", "TestEachReasonAloneKeepsARestartedDirectoryWaiting"},
	},
	{
		"take over without the entries that were forgotten",
		[]edit{{"region/failover/decide.go", "case due && a.Behind() &&", "case false &&"}},
		catcher{"test/stories/olddisks", "TestAShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad"},
	},
	{
		"count epochs from old records",
		[]edit{{"shard/apply/takeover.go", "forgotten += epochsOfOldRecords", "forgotten += 0"}},
		catcher{"test/stories/olddisks", "TestNoEpochFallsWhenAReseedOfOldDisksIsGivenUp"},
	},
	{
		"take a raise past an import for epoch bumps",
		[]edit{{"shard/keyspace/epochs.go", " - r.ImportedEpochs", ""}},
		catcher{"test/stories/takeovers", "TestARaisePastAnImportIsNotTakenForEpochBumps"},
	},
	{
		"let falsely vouched disks win",
		[]edit{{"shard/apply/takeover.go", "a.PresumedCurrent = true", "a.PresumedCurrent = false"}},
		catcher{"test/stories/olddisks", "TestFalselyVouchedDisksGiveWayToAWriteThatBothRegionsHad"},
	},
	{
		"acknowledge a write for both regions before its delivery is recorded",
		[]edit{{"frontdoor/router/delivery.go", "s.RecordDelivery(ownership.Term(d.Term), d.Offset, answer)", "answer(true)"}},
		catcher{"test/stories/olddisks", "TestFalselyVouchedDisksGiveWayToAWriteThatBothRegionsHad"},
	},
	{
		"take no notice of an order's date",
		[]edit{{"generation/terms.go", "return (to-from)*termsPerGeneration + 1", "return 0"}},
		catcher{"test/stories/takeovers", "TestTheLaterOfTwoRivalsThatHadBothBeenDownWins"},
	},
	{
		"let a date raise epochs by more than an epoch bump",
		[]edit{{"generation/terms.go", "between % termsPerGeneration", "between"}},
		catcher{"internal/core/shard", "TestTheDateInATermIsWorthNoEpochs"},
	},
	{
		"count a missed term for less than a takeover from old records",
		[]edit{{"shard/apply/takeover_margins.go", "EpochsPerTerm = epochsOfOldRecords + 1_000", "EpochsPerTerm = 1_000"}},
		catcher{"test/stories/olddisks", "TestARivalThatWasOnlyCutOffPassesATakeoverOnVouchedDisks"},
	},
	{
		"rule a loss out by the watermark of a machine that the node may have left",
		[]edit{{"raft/replica/compare.go", " || maybeFormer && !vf.successorsAreRecorded()", ""}},
		catcher{"test/stories/copies", "TestTheWaitForADeadMachineInACutEnds"},
	},
	{
		"let a voter on an empty disk speak for a former machine",
		[]edit{{"raft/replica/absent.go", "len(vf.lacking(proved, without(voters, vf.host.name))) > 0", "len(vf.unheard) > 0"}},
		catcher{"internal/core/raft/replica", "TestOnlyProofRulesOutALossOrASuccessor"},
	},
	{
		"take over twice in one term on vouched disks",
		[]edit{{"region/failover/decide.go", " && f.Standing.DisksVouchedAt > f.Opened", ""}},
		catcher{"test/stories/olddisks", "TestNoEpochIsUsedAgainThoughAShardForgetsATakeoverTwice"},
	},
	{
		"count only the terms that the records lack",
		[]edit{{"shard/apply/takeover.go", "max(forgotten, c.marginToLevel(term))", "max(forgotten, 0)"}},
		catcher{"test/stories/takeovers", "TestALaterRivalPassesATakeoverFromRecordsThatLackEarlierTakeovers"},
	},
	{
		"let an import swallow an epoch bump",
		[]edit{{"shard/apply/ledger.go", "max(rival.Epoch, t.Epoch+imported-1)", "max(rival.Epoch, t.Epoch)"}},
		catcher{"internal/core/shard", "TestAnEpochBumpCountsThoughAnImportIsPassedAfterIt"},
	},
	{
		"let a takeover's pass of an import swallow an epoch bump",
		[]edit{{"shard/apply/handover_claims.go", "rule.Margin+imported", "rule.Margin"}},
		catcher{"internal/core/shard", "TestATakeoverPassesAnImportAndAnEpochBumpTogether"},
	},
	{
		"let a repeated takeover stand in for an epoch bump",
		[]edit{{"shard/apply/takeover.go", "&& t.MayBeRepeated", "&& false"}},
		catcher{"test/stories/takeovers", "TestAShardThatLostItsTakeoverPassesItWhenTheOtherRegionReturns"},
	},
	{
		"re-seed a survivor with no epoch bump",
		[]edit{{"shard/apply/takeover.go", "a.NeedsEpochBump = m.MayHaveTakenOver", "a.NeedsEpochBump = false"}},
		catcher{"test/stories/takeovers", "TestAShardThatLostItsTakeoverPassesItWhenTheOtherRegionReturns"},
	},
	{
		"let no takeover stand in for an epoch bump",
		[]edit{{"shard/apply/takeover.go", "&& t.MayBeRepeated", ""}},
		catcher{"test/stories/olddisks", "TestATakeoverEndsAShardsWaitForAnEpochBump"},
	},
	{
		"let a takeover stand in for an epoch bump with no margin",
		[]edit{{"shard/apply/takeover.go", "mayLackMoves || a.NeedsEpochBump", "mayLackMoves"}},
		catcher{"internal/core/shard", "TestATakeoverThatStandsInForAnEpochBumpAddsAMarginForEachTerm"},
	},
	{
		"excuse a shard by an epoch bump that it had already",
		[]edit{{"region/lease/epoch_bump.go", "share.proposal.count >= generation.Next(used)", "share.proposal.count > 0"}},
		catcher{"internal/core/region/lease", "TestAShardCountsOnNoProposalThatFallsShortOfItsEpochs"},
	},
	{
		"count an epoch bump again that only the shards remember",
		[]edit{{"region/lease/epoch_bump.go", "share.failoverTerm != nil && epochBumps >", "false && epochBumps >"}, {"shard/apply/takeover.go", "EpochBumpsAtLoss, c.ShardState.Outbox.EpochBumps)", "EpochBumpsAtLoss, 0)"}},
		catcher{"test/stories/olddisks", "TestAWrongDateDoesNoHarmWhileTheShardsRemember"},
	},
	{
		"take over unconfirmed with no word for the disks",
		[]edit{{"region/lease/takeover_unconfirmed.go", "case !k.disksVouched &&", "case false &&"}, {"region/lease/amend.go", " && k.disksVouched", ""}},
		catcher{"test/stories/olddisks", "TestARegionThatLostPowerTakesOverFromADeadSurvivorOnTrueWords"},
	},
	{
		"raise no epoch while the other region has its lease",
		[]edit{{"region/lease/epoch_bump.go", "k.remoteUnsure || k.remoteEstablished", "k.remoteUnsure"}},
		catcher{"test/stories/olddisks", "TestNoEpochFallsForGoodAfterATakeoverOnAFalseWordIsLost"},
	},
	{
		"take any disks for proved",
		[]edit{{"shard/apply/takeover.go", "a.Proved = !r.Lossy && ", "a.Proved = "}},
		catcher{shardTests, "TestALossyRestartIsNotProvedNorIsTheNextWhileItWaits"},
	},
	{
		"probe only the nodes that have stalled",
		[]edit{{"region/lease/link.go", "l.tried += len(peers)", ""}},
		catcher{"test/stories/takeovers", "TestARegionThatOnlyStallsIsNotTakenOver"},
	},
	{
		"let the witness ignore nodes that still run",
		[]edit{{"region/witness/witness.go", "e.GetPing() != nil &&", "false &&"}},
		catcher{"test/stories/takeovers", "TestARegionThatOnlyStallsIsNotTakenOver"},
	},
	{
		"tell a waiting directory of a vote",
		[]edit{{"region/witness/boot.go", "s.backlog, a.OtherBacklog = ", "a.Voted = s.voted\ns.backlog, a.OtherBacklog = "}},
		catcher{"internal/core/region/witness", "TestItTellsOfNoVoteThatALateAskMayRelease"},
	},
	{
		"let the leader's own setting say that there is no witness",
		[]edit{{"region/lease/settings.go", "return k.leaseRecord.GetSettings().TwoSites()", "return k.config.Witness == \"\""}},
		catcher{"test/stories/requests", "TestALeaderThatLacksTheWitnessSettingActsAsItsRegionAgreed"},
	},
	{
		"concede while the log holds a takeover",
		[]edit{{"region/lease/uptime.go", " && k.wordProposed == 0", ""}},
		catcher{"internal/core/region/lease", "TestNothingIsConcededWhileATakeoverIsBeingCommitted"},
	},
	{
		"take a confirmed lease record for a current list of credentials",
		[]edit{{"region/directory/credential_lease.go", " && (vouched || !st.mayHaveForgotten())", " && (vouched || true)"}},
		catcher{"test/stories/credentials", "TestAConfirmedLeaseRecordRevivesNoRevokedSecret"},
	},
	{
		"let an earlier vouch cover the credentials of a later absence",
		[]edit{{"core.go", " && !standing.Absent", ""}},
		catcher{"test/stories/credentials", "TestAnEarlierVouchDoesNotCoverALaterAbsence"},
	},
	{
		"forget a takeover that waits in the peer shard's log",
		[]edit{{"shard/mirror/upkeep.go", "s.takingOver || a.NeedsEpochBump", "a.NeedsEpochBump"}},
		catcher{"test/stories/takeovers", "TestATakeoverThatAShardHasYetToCommitIsNotForgotten"},
	},
	{
		"carry an order out again once it is forgotten",
		[]edit{{"shard/apply/handover.go", "m.Term != 0 && forgotOrdersSince(", "false && forgotOrdersSince("}},
		catcher{"test/stories/moves", "TestAFinishedMoveDoesNotRunAgainOnceItsShardHasForgottenIt"},
	},
	{
		"carry an order out again after a re-seed",
		[]edit{{"shard/apply/handover.go", "m.Term != 0 && m.Term != c.ShardState.Term", "false"}},
		catcher{"test/stories/moves", "TestAMoveThatWasLostIsNotCarriedOutAfterTheReseed"},
	},
	{
		"confirm a read by the region's lease alone",
		[]edit{{"frontdoor/router/read_at_once.go", " || !d.fence.covers(terms, standing)", ""}},
		catcher{"test/stories/takeovers", "TestAShardThatHasYetToRejoinMarksItsReadsThoughItsRegionHasALease"},
	},
	{
		"forget the orders in a re-seed",
		[]edit{{"shard/apply/reseed_staging.go", "bareOrders(survivor.PeerOrders), ", "nil, "}},
		catcher{"test/stories/moves", "TestAFinishedMoveDoesNotRunAgainOnOldDisks"},
	},
	{
		"count a move that is stranded",
		[]edit{{"shard/apply/handover_orders.go", " || stranded && !order.OnlyHomes", ""}},
		catcher{"test/stories/moves", "TestAMoveThatATakeoverCaughtInTransitSaysWhatBecameOfIt"},
	},
	{
		"call a move done without asking again the shards that answered early",
		[]edit{{"region/failover/move.go", "case !j.reviewed && len(j.tenants) != 1:", "case false:"}},
		catcher{"test/stories/moves", "TestAMoveIsNotDoneIfAReseedTookTenantsBackWhileItRan"},
	},
	{
		"report a failure that the other region lacks",
		[]edit{{"shard/apply/handover_orders.go", "r.Tenants = order.EarlierTenants", "r.Tenants, r.Offset = order.EarlierTenants, 0"}},
		catcher{"test/stories/moves", "TestAMoveThatFailedDoesNotRunAgainThoughItsCancellationWasLost"},
	},
	{
		"let a vouch stand in for the witness",
		[]edit{{"region/lease/amend.go", "true, c.GetFailoverTerm().IsSurvivor(k.region)", "true, true"}},
		catcher{"internal/core/region/lease", "TestAVouchDoesNotStandInForAWitnessThatMayYetVote"},
	},
	{
		"concede to a rival while leases linger",
		[]edit{{"region/lease/uptime.go", " && !k.leaseRecord.GetLingering()", ""}},
		catcher{"internal/core/region/lease", "TestARivalThatWinsWaitsForTheLosersLeaseToRunOut"},
	},
	{
		"leave no more terms out for having been down",
		[]edit{{"region/lease/takeover.go", "cmp.Or(untilDate, skippedIfAbsent)", "cmp.Or(untilDate, 1)"}},
		catcher{"internal/core/region/lease", "TestAnAbsentRegionLeavesOutManyTermsIfTheDateLeavesOutNone"},
	},
	{
		"forget at a restart that the shards are in a later term",
		[]edit{{"region/lease/keeper.go", "k.share.learnShardsTerm(c.GetShardsTerm())", ""}, {"region/lease/keeper.go", "k.share.learnShardsTerm(ask.GetLeaseRecord().GetShardsTerm())", ""}},
		catcher{"test/stories/takeovers", "TestTheLaterRivalLeavesOutTheRightTermThoughItsShardsAreSilent"},
	},
	{
		"take a forgotten takeover for a new one of the same term",
		[]edit{{"region/lease/takeover.go", "k.incarnation + r.Term", "r.Term"}},
		catcher{"test/stories/takeovers", "TestAShardDoesNotMistakeAForgottenTakeoverForANewOneOfTheSameTerm"},
	},
	{
		"write before the shard has carried out a takeover that left out terms",
		[]edit{{"frontdoor/router/fence.go", " && !standing.Skip.Fences(t.TakeoverID)", ""}},
		catcher{"test/stories/takeovers", "TestAShardDoesNotMistakeAForgottenTakeoverForANewOneOfTheSameTerm"},
	},
	{
		"carry out a takeover that was counted from too low a term",
		[]edit{{"region/lease/skip.go", "From: r.GetTerm() - r.GetSkipped() - 1", "From: r.GetTerm()"}},
		catcher{"test/stories/takeovers", "TestAShardDoesNotCarryOutATakeoverThatWasCountedFromTooLowATerm"},
	},
	{
		"create a tenant as if no takeover had left out terms",
		[]edit{{"shard/apply/takeover_margins.go", "termsBetween(last, ownership.Term(t.Term))\n\t\tforgotten += t.ForgottenEpochs", "termsBetween(last, last)"}},
		catcher{"internal/core/shard", "TestACreationBeginsAboveTheTermsThatATakeoverLeftOut"},
	},
	{
		"take over again without a lease",
		[]edit{{"region/lease/takeover.go", " && k.share.present(now) && now < k.share.expires &&", " &&"}},
		catcher{"internal/core/region/lease", "TestASurvivorThatWasDownDoesNotTakeOverAgain"},
	},
	{
		"trust that no takeover was forgotten",
		[]edit{{"region/lease/epoch_bump.go", "k.mayBeConfirmed() && (k.remoteUnsure", "false && (k.remoteUnsure"}},
		catcher{"internal/core/region/lease", "TestEachReasonAloneKeepsARestartedDirectoryWaiting"},
	},
	{
		"use an epoch bump that the other region has not agreed",
		[]edit{{"region/lease/epoch_bump.go", " && k.remoteReservation.GetAgreed() >= k.proposedEpochBumps", ""}},
		catcher{"internal/core/region/lease", "TestEachReasonAloneKeepsARestartedDirectoryWaiting"},
	},
	{
		"take over below an epoch bump that the other region may be using",
		[]edit{{"region/lease/takeover.go", "EpochBumps:          k.takeoverEpochBumps(now),", "EpochBumps:     c.GetFailoverTerm().GetEpochBumps(),"}},
		catcher{"internal/core/region/lease", "TestAPresentRegionTakesOverWithTheEpochBumpsThatAreAgreed"},
	},
	{
		"take over with an epoch bump that the other region may not have recorded",
		[]edit{{"region/lease/epoch_bump.go", "GetReservation().GetShared()", "GetReservation().GetProposed()"}},
		catcher{"internal/core/region/lease", "TestAnAbsentRegionTakesOverWithTheEpochBumpsThatAreShared"},
	},
	{
		"leave a shared epoch bump out of the later rival's takeover",
		[]edit{{"region/lease/epoch_bump.go", "GetReservation().GetShared()", "GetReservation().GetAgreed()"}},
		catcher{"internal/core/region/lease", "TestAnAbsentRegionTakesOverWithTheEpochBumpsThatAreShared"},
	},
	{
		"put an epoch bump that is only shared in the earlier rival's takeover",
		[]edit{{"region/lease/epoch_bump.go", "GetReservation().GetAgreed()", "GetReservation().GetShared()"}},
		catcher{"internal/core/region/lease", "TestAPresentRegionTakesOverWithTheEpochBumpsThatAreAgreed"},
	},
	{
		"trust a vouch to rule out a forgotten takeover",
		[]edit{{"region/lease/keeper.go", " || k.leaseRecord.GetVouched(),", ","}, {"region/lease/keeper.go", "Established: !k.founding", "Established: !k.founding && !k.leaseRecord.GetVouched()"}},
		catcher{"internal/core/region/lease", "TestALeaseThatRestsOnAVouchRulesOutNoTakeover"},
	},
	{
		"let a vouch cancel an epoch bump",
		[]edit{{"region/lease/amend.go", "c.GetEpochBumpOwed() || k.waiting()", "false"}},
		catcher{"test/stories/olddisks", "TestEpochsAreRaisedWhenAForgottenTakeoverMeetsTwoVouches"},
	},
	{
		"concede while an epoch bump is owed",
		[]edit{{"region/lease/uptime.go", " && !k.owesEpochBump()", ""}},
		catcher{"test/stories/olddisks", "TestARegionThatOwesAnEpochBumpGrantsNothing"},
	},
	{
		"let a shard that went back alone write under its old epochs",
		[]edit{{"shard/apply/takeover.go", " || !c.ShardState.Hollow", ""}},
		catcher{"test/stories/olddisks", "TestNoTwoWritesHaveOneEpochAndSeqThoughOnlyTheirShardWentBack"},
	},
	{
		"take a shard that is empty in both regions for new",
		[]edit{{"shard/apply/takeover.go", "m.HasServed && StartsAfresh", "false && StartsAfresh"}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksInBothRegionsListsALoss"},
	},
	{
		"let an empty shard start before it has heard its directory",
		[]edit{{"shard/mirror/hello.go", " && apply.StartsAfresh", " && false && apply.StartsAfresh"}},
		catcher{"test/stories/olddisks", "TestAClusterIsFoundedOnlyWithEveryFounder"},
	},
	{
		"take an empty shard for new though its peer shard had its entries",
		[]edit{{"shard/mirror/hello.go", " || peerShard.Inbox.End > 0", ""}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksInBothRegionsListsALoss"},
	},
	{
		"take the shards of a recalled cluster map for new",
		[]edit{{"region/directory/census.go", " || len(st.clusterMap().Groups) == 0", ""}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksWithBothDirectoriesListsALoss"},
	},
	{
		"take the shards for new in a region that is founded over their replicas",
		[]edit{{"region/directory/census.go", " || st.sighting(uint32(id)).replicas > 0", " && id > 0"}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksWithBothDirectoriesListsALoss"},
	},
	{
		"afresh: take a bump from between the two losses for a new one",
		[]edit{unaskedRecovery, {"shard/mirror/upkeep.go", "max(s.lagProbes.opened, s.afreshSeen)", "s.lagProbes.opened"}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksInTurnPassesTheEpochsOfTheTimeBetween"},
	},
	{
		"afresh: ask only the shard's own directory whether it has served",
		[]edit{unaskedRecovery, {"shard/mirror/hello.go", "served || h.LostItsDisks || peerShard.StartedAfresh", "served"}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksInTurnPassesTheEpochsOfTheTimeBetween"},
	},
	{
		"afresh: take over from old records without a new bump",
		[]edit{unaskedRecovery, {"shard/apply/takeover.go", "ownership.TakeOver && !a.Hollow &&", "ownership.TakeOver && false &&"}},
		catcher{"test/stories/olddisks", "TestAShardOnOldDisksThatLosesItsPeerPassesTheEpochsOfTheTimeBetween"},
	},
	{
		"afresh: let two shards on old disks confirm each other without a new bump",
		[]edit{unaskedRecovery, {"shard/apply/takeover.go", "(peerShard.NeedsEpochBump || peerShard.Hollow)", "peerShard.Hollow"}},
		catcher{"test/stories/olddisks", "TestAShardOnOldDisksThatLosesItsPeerPassesTheEpochsOfTheTimeBetween"},
	},
	{
		"afresh: add no margin to a takeover that stands in for the bump",
		[]edit{{"shard/apply/takeover.go", "t.OldRecords || awaitsBumpForBoth(a)", "t.OldRecords"}},
		catcher{"test/stories/olddisks", "TestATakeoverInPlaceOfAnEpochBumpPassesTheMovesThatBothShardsForgot"},
	},
	{
		"afresh: take old records in a re-seed, but neither their need for a bump nor a margin",
		[]edit{{"shard/apply/takeover.go", "return awaitsBumpForBoth(peerShard)", "return false"}, {"shard/apply/takeover.go", "if survivorMayBeOld(", "if false && survivorMayBeOld("}},
		catcher{"internal/core/shard/apply", "TestAVerdictPassesOnTheDoubtsOfASurvivorOnOldDisks"},
	},
	{
		"afresh: add no margin after following a survivor on old disks",
		[]edit{{"shard/apply/takeover.go", "ownership.Reseed) && peerShard.NeedsEpochBump", "ownership.Reseed) && false"}},
		catcher{"internal/core/shard/apply", "TestAVerdictPassesOnTheDoubtsOfASurvivorOnOldDisks"},
	},
	{
		"afresh: add no margin in a survivor on old disks",
		[]edit{{"shard/apply/takeover.go", "return a.NeedsEpochBump && a.ForkOpen()", "return false"}},
		catcher{"internal/core/shard/apply", "TestAVerdictPassesOnTheDoubtsOfASurvivorOnOldDisks"},
	},
	{
		"believe an offset that a loss may have given out twice",
		[]edit{{"shard/reads/log.go", "w.AfterOffset < after {", "w.AfterOffset < after && false {"}},
		catcher{"test/stories/olddisks", "TestALogsReaderMissesNoWriteInSilenceAfterDisksAreLost"},
	},
	{
		"forget an order that was cancelled",
		[]edit{{"shard/apply/handover.go", "		return w.cancel(c, m, earlier.GetTenants())\n", "\t\treturn c.outcomeOf(&shardpb.OrderRecord{Term: c.ShardState.Term, Cancelled: true})\n"}},
		catcher{"test/stories/moves", "TestAMoveThatFailedDoesNotRunAgainOnOldDisks"},
	},
	{
		"call a move done that left a tenant behind",
		[]edit{{"region/failover/move.go", "j.tenants[shard],\n", "j.tenants[shard][min(1, len(j.tenants[shard])):],\n"}},
		simulator,
	},
	{
		"call a move failed that its shards carried out",
		[]edit{{"region/failover/move.go", "		o.Done += tenants\n", "		j.record.Refusal = \"no\"\n"}},
		simulator,
	},
	{
		"give an empty page for a mark that nobody was asked about",
		[]edit{{"frontdoor/router/read.go", "	case r.inquireFirst(j, s, response):\n", ""}},
		catcher{"test/stories/olddisks", "TestAReaderWhoseMarkIsPastTheEndIsToldThatItsEntriesWereLost"},
	},
	{
		"raise a tenant twice for one epoch bump",
		[]edit{{"shard/keyspace/epochs.go", " + r.Epoch - r.FirstEpoch - r.ImportedEpochs", ""}},
		catcher{"internal/core/shard", "TestARaiseAddsNothingToATenantThatAllowsForItsEpochBumps"},
	},
	{
		"take a restored tenant's first epoch for a raise",
		[]edit{{"shard/keyspace/epochs.go", "r.Epoch - r.FirstEpoch - r.ImportedEpochs", "r.Epoch"}},
		catcher{shardTests, "TestEpochsOfTheFirstReleaseRiseByOneStepForEachGeneration"},
	},
	{
		"leave a tenant that was on its way unraised",
		[]edit{{"shard/apply/inbox.go", "w.handovers.raiseArrivals(c, e)", ""}},
		catcher{"test/stories/olddisks", "TestATenantThatArrivesAfterTheRaiseIsRaisedToo"},
	},
	{
		"let a forgotten takeover win when its disks come back",
		[]edit{{"shard/ownership/reconcile.go", "putBack := (a.Waiting && ", "putBack := (false && "}},
		catcher{"internal/core/shard/ownership", "TestARestartedSurvivorGivesWayOnlyToAPeerShardThatWentOnWithoutItsTakeover"},
	},
	{
		"put back: give way to former disks that have trimmed",
		[]edit{{"shard/ownership/reconcile.go", "(b) && !peerPutBack", "(b)"}},
		catcher{"internal/core/shard/ownership", "TestASurvivorDoesNotGiveWayToFormerDisksThatAbandonedTheirLog"},
	},
	{
		"put back: switch banks though the leader has set nothing aside",
		[]edit{{"shard/mirror/reseed.go", "if setAside == nil {", "if setAside == nil || true {"}},
		catcher{"test/stories/olddisks", "TestAReseedWaitsUntilItsShardCanSetItsTrimmedWritesAside"},
	},
	{
		"put back: set trimmed writes aside on the leader's disk alone",
		[]edit{{"shard/apply/reseed_staging.go", "rc.setAsideTrimmed(c, s)", ""}},
		catcher{"test/stories/olddisks", "TestTheTrimmedWritesOfAReseedOutlastItsLeadersDisk"},
	},
	{
		"put back: salvage the end of a trimmed branch",
		[]edit{{"shard/apply/reseed.go", "inboxCommon; a.TrimmedPast(survivor) {", "max(inboxCommon, a.Inbox.Trimmed); true {\nc.State.Common = max(common, a.Outbox.Trimmed)\n} else {"}},
		catcher{"test/stories/olddisks", "TestAReseedShowsNoWriteOfATrimmedTenantToAnotherOfItsName"},
	},
	{
		"put back: set trimmed writes aside into room that is promised",
		[]edit{{"raft/replica/unfiled.go", "g.host.Room().Deletes < 0 {", "false {"}},
		catcher{"test/stories/olddisks", "TestTheTrimmedWritesOfAReseedTakeNoRoomThatTheDiskLacks"},
	},
	{
		"let a forgotten takeover win because its term was used again",
		[]edit{{"shard/ownership/reconcile.go", "!b.rejoined(a)", "b.Term != a.Term"}},
		catcher{"internal/core/shard/ownership", "TestARestartedSurvivorGivesWayOnlyToAPeerShardThatWentOnWithoutItsTakeover"},
	},
	{
		"let a restarted survivor give way to a shard that has rejoined it",
		[]edit{{"shard/ownership/reconcile.go", " && !b.rejoined(a)", ""}},
		catcher{"internal/core/shard/ownership", "TestARestartedSurvivorGivesWayOnlyToAPeerShardThatWentOnWithoutItsTakeover"},
	},
	{
		"take over without a lease",
		[]edit{{"region/failover/decide.go", "case due && !f.HoldsLease:", "case false:"}},
		catcher{"test/stories/takeovers", "TestASurvivorWithoutALeaseStrandsNothing"},
	},
	{
		"call a write stranded without a lease",
		[]edit{{"frontdoor/router/read.go", "answer == reads.Provisional && r.fence.Unconfirmed()", "false"}},
		catcher{"test/stories/takeovers", "TestASurvivorWithoutALeaseStrandsNothing"},
	},
	{
		"ignore the epoch that a write asks for",
		[]edit{{"shard/apply/commit.go", "if r.Epoch != 0 && r.Epoch != t.Epoch {", "if false {"}},
		catcher{"test/stories/takeovers", "TestStrandedWritesAreFiledUndoneAndResolved"},
	},
	{
		"judge the owner only before proposing",
		[]edit{{"shard/apply/commit.go", "if c.authority(r.Tenant).Owner != c.Here {", "if false {"}},
		catcher{"test/stories/requests", "TestWritesInFlightBehindAMoveGoToTheNewOwner"},
	},

	// The assertions that stay on in production. Each of these ends in its assertion's panic, as does "apply a batch twice".
	{
		"skip a number in a tenant's order",
		[]edit{{"shard/apply/commit.go", "e.Epoch, e.Seq = t.Epoch, t.Seq+1", "e.Epoch, e.Seq = t.Epoch, t.Seq+2"}},
		catcher{"internal/core/shard", "TestTheInboxTakesOnlyTheNextBatch"},
	},
	{
		"take a tenant over under the epoch that it has",
		[]edit{{"shard/apply/handover_claims.go", "ownership.NextEpoch(used, survivor)", "min(used, r.Epoch)"}},
		catcher{"internal/core/shard", "TestATakeoverClosesTheInboxToWhatWasOnItsWay"},
	},
	{
		"apply a Raft entry twice",
		[]edit{{"raft/replica/apply.go", "append(job.offered, request.Entries[i:]...)", "append(append(job.offered, request.Entries[i]), request.Entries[i:]...)"}},
		catcher{"internal/core/shard", "TestTheInboxTakesOnlyTheNextBatch"},
	},

	// P3 One order
	{
		"apply a batch twice",
		[]edit{{"shard/apply/inbox.go", "case b.First != a.Inbox.End+1 || b.Follows != a.Inbox.Head().Incarnation:", "case false:"}},
		catcher{"internal/core/shard", "TestTheInboxTakesOnlyTheNextBatch"},
	},
	{
		"take a batch of another term",
		[]edit{{"shard/apply/inbox.go", "case b.Term != a.Term:", "case false:"}},
		catcher{"internal/core/shard", "TestATakeoverClosesTheInboxToWhatWasOnItsWay"},
	},
	{
		"forget idempotency keys across the link",
		[]edit{{"shard/apply/kind_write.go", "if e.IdempotencyKey != \"\" {\n\t\tc.keepIdempotencyRecord(", "if e.IdempotencyKey != \"\" && origin == c.Here {\n\t\tc.keepIdempotencyRecord("}},
		catcher{"test/stories/requests", "TestACutRefusesRemoteWritesAndReportsLag"},
	},
	{
		"expire keys while a region is deposed",
		[]edit{{"shard/apply/retention.go", "c.holdGenerations(); ", ""}},
		catcher{"internal/core/shard", "TestAKeyThatIsKeptForTheLedgerInACutStillExpires"},
	},
	{
		"serve a token that has not arrived",
		[]edit{{"shard/ownership/shard_state.go", "return NotYet", "return Served"}},
		catcher{"test/stories/requests", "TestAWriteIsReadInTheOtherRegionWithItsToken"},
	},
	{
		"reuse an incarnation",
		[]edit{{"shard/apply/takeover.go", "c.ShardState.Incarnation = r.Nonce", "c.ShardState.Incarnation = max(c.ShardState.Incarnation, 1)"}},
		catcher{"test/stories/olddisks", "TestOldDisksNeverGiveOneTokenToTwoWrites"},
	},
	{
		"take any disk with the right name for current",
		[]edit{{"raft/replica/watermark.go", "h.logs.AtOpen.End.Position() >= durableTo", "h.logs.AtOpen.End.Position()<<8 >= durableTo"}},
		catcher{"test/stories/olddisks", "TestOldDisksNeverLoseAWriteInSilence"},
	},
	{
		"let the watermark prove a replica that has never caught up",
		[]edit{{"raft/replica/host.go", "current && stored.log.head.CaughtUp", "current"}},
		catcher{"internal/core/raft/replica", "TestAReplicaThatHasNotCaughtUpIsNotProvedByItsNode"},
	},
	{
		"arm the watermark before catching up",
		[]edit{{"raft/replica/watermark.go", "case w.armed() || slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.verifier.behind() }):", "case w.armed():"}},
		catcher{"internal/core/raft/replica", "TestOneProvedReplicaIsNotEnough"},
	},

	// P4 Cuts
	{
		"give a tenant up without a round trip",
		[]edit{{"shard/mirror/roundtrip.go", "s.roundTrip.began > since", "since > 0"}},
		catcher{"test/stories/moves", "TestAnAcceptedMoveGivesUpNoTenantOnceTheLinkIsCut"},
	},
	{
		"give up a write that has been proposed",
		[]edit{{"frontdoor/router/job.go", "return max(limits.OutcomeWait, ", "return max(0, "}},
		catcher{"test/stories/requests", "TestAFloodOnSlowMachinesIsServedOrShed"},
	},
	{
		"take a busy owner for a silent one",
		[]edit{{"shard/mirror/remotewrite.go", "return max(a.Began, a.to.reachedAt)", "return a.Began"}},
		catcher{"test/stories/requests", "TestAForwardedWriteOutlastsABusyOwner"},
	},
	{
		"send a flood as it comes",
		[]edit{{"call/turns.go", "return q.window.flying+q.size < q.window.bytes", "return true"}},
		catcher{"test/stories/budgets", "TestACredentialThatFillsANarrowLinkFailsNobodyElse"},
	},
	{
		"drop a remote write's expiry",
		[]edit{{"shard/mirror/remotewrite.go", "expiry := machine.Instant(w.Expiry)", "expiry := mr.m.Now().Add(time.Second)"}},
		catcher{"test/stories/requests", "TestARemoteWriteThatIsDeliveredLateIsNotApplied"},
	},
	{
		"order a large remote write after a pause",
		[]edit{{"shard/mirror/largewrite.go", "if ack.GetStored() && mr.m.Now() < until() {", "if a.Began = mr.m.Now(); ack.GetStored() {"}},
		catcher{"test/stories/requests", "TestALargeRemoteWriteThatWaitedInAFrozenNodeIsNotApplied"},
	},
	{
		"wait out a cut with a large remote write",
		[]edit{{"shard/mirror/remotewrite.go", "return min(a.AnswerBy, a.silentSince().Add(limits.RemoteWriteWait))", "return a.AnswerBy"}},
		catcher{"test/stories/requests", "TestALargeRemoteWriteInACutIsRefusedPromptlyAndNeverAppliedLate"},
	},
	{
		"take a slow link for a lost batch",
		[]edit{{"shard/mirror/send.go", "askAfter {\n\t\ts.askForGap()", "askAfter {\n\t\ts.rewind(s.delivered + 1)\n\t\ts.peer.data.Kick()"}},
		catcher{"test/stories/mirroring", "TestABacklogCrossesASlowLinkOnce"},
	},
	{
		"go on leading a shard that is stalled",
		[]edit{{"shard/mirror/stall.go", "return mr.unreached(id) + 1", "return mr.unreached(id)"}},
		catcher{"test/stories/mirroring", "TestAShardThatStaysStalledTriesOtherLeaders"},
	},
	{
		"judge a node by its mean sync, which callers can raise",
		[]edit{{"health/slow.go", "ours := t.quickest", "ours := t.mean"}},
		catcher{"internal/core/raft/replica", "TestALeaderWhoseCoresAreFullKeepsItsGroups"},
	},
	{
		"let a slow node go on leading",
		[]edit{{"raft/replica/handover.go", " || verdict.Slow && g.id != DirectoryGroup", " && false"}},
		catcher{"internal/core/raft/replica", "TestASlowNodeGivesUpEachLeadershipOnceAndLaterGetsItBack"},
	},
	{
		"pass on groups that make every leader slow",
		[]edit{{"raft/replica/health.go", "if el.candidateOn(from).Slow {", "if false {"}},
		catcher{"internal/core/raft/replica", "TestLeadershipComesToRestUnderLoad"},
	},
	{
		"let a node on its reserve go on leading",
		[]edit{{"raft/replica/handover.go", "DiskFull: h.pressure.Load().OnReserve", "DiskFull: false"}},
		catcher{"internal/core/raft/replica", "TestOfNodesThatAreAsFullOneThatHasItsReserveLeads"},
	},
	{
		"take no notice of unanswered probes",
		[]edit{{"shard/mirror/reach.go", "count++", "count += 0"}},
		catcher{"test/stories/mirroring", "TestALeaderWithABadLinkHandsOverOnce"},
	},
	{
		"return leadership as readily every time",
		[]edit{{"raft/replica/handover.go", "el.returns+1, h.now", "0, h.now"}},
		catcher{"internal/core/raft/replica", "TestAFaultThatKeepsComingBackMovesLeadershipLessAndLess"},
	},
	{
		"return leadership to a replica that is behind in applying",
		[]edit{{"raft/replica/handover.go", "lagging: g.applied.Index < g.elector.fitness.commit", "lagging: false"}},
		catcher{"internal/core/raft/replica", "TestLeadershipDoesNotReturnToANodeThatIsBehindInApplying"},
	},
	{
		"report no lag while the log is idle",
		[]edit{{"shard/mirror/lag.go", "age := now.Sub(t.reached.at)", "age := now.Sub(t.reached.at) * time.Duration(min(len(t.ahead), 1))"}},
		catcher{"test/stories/requests", "TestACutRefusesRemoteWritesAndReportsLag"},
	},
	{
		"report no lag when none is known",
		[]edit{{"shard/mirror/lag.go", "return pb.UnknownLag", "return 0 * pb.UnknownLag"}},
		catcher{"test/stories/mirroring", "TestARegionThatRestartsInACutDoesNotKnowItsLag"},
	},
	{
		"never learn the lag",
		[]edit{{"shard/mirror/lag.go", "if t.reached.at == 0 ||", "if true ||"}},
		simulator,
	},
	{
		"take a replaced leader's heartbeat for news",
		[]edit{{"raft/replica/rollcall.go", "reachedByMost(instants)", "slices.Max(instants)"}},
		catcher{"internal/core/raft/replica", "TestALeaderAnswersForAForkOnlyAfterARollCall"},
	},

	// P6 Faults cost time
	{
		"let a stale replica vote",
		[]edit{{"raft/replica/group.go", "if (position{m.GetLogTerm(), m.GetIndex()}).before(g.verifier.bestLog) {", "if false {"}},
		catcher{"internal/core/raft/replica", "TestAReplicaVotesOnlyForALogThatReachesItsFloor"},
	},
	{
		"compare logs with a mere majority",
		[]edit{{"raft/replica/absent.go", "enough = false", ""}},
		catcher{"internal/core/raft/replica", "TestAnOldDiskWaitsForTheOnlyOtherHolder"},
	},
	{
		"spare a voter when only one of the others is proved current",
		[]edit{{"raft/replica/absent.go", "len(vf.lacking(proved, others)) == 0", "len(vf.lacking(proved, others)) <= 1"}},
		catcher{"internal/core/raft/replica", "TestOneProvedReplicaIsNotEnough"},
	},
	{
		"go on without a voter in terms that it may have used",
		[]edit{{"raft/replica/compare.go", "term += vf.unheardTerms(others)", "term += 0"}},
		catcher{"internal/core/raft/replica", "TestAVoterThatStayedUpYieldsToThoseThatWentOnWithoutIt"},
	},
	{
		"follow a rival history that has a higher term",
		[]edit{{"raft/replica/group.go", "&& g.historian.mayBeRival(from.Name) {", "&& false {"}},
		catcher{"internal/core/raft/replica", "TestAVoterThatStayedUpYieldsToThoseThatWentOnWithoutIt"},
	},
	{
		"give way to an earlier term on reports from before a Restart",
		[]edit{{"raft/replica/lineage.go", "return hs.leftBehindFor(leader)", "return hs.desertedFor(leader)"}},
		catcher{"internal/core/raft/replica", "TestALeaderThatSleptThroughARestartErasesNobody"},
	},
	{
		"take a paused rival's word that it leads",
		[]edit{{"raft/replica/lineage.go", "!hs.mayBeRival(node) || hs.outvoted(leader)", "true"}},
		catcher{"internal/core/raft/replica", "TestARivalsWordThatItLeadsErasesNobodyUntilMostVotersFollowIt"},
	},
	{
		"overlook a contradiction in the trimmed part of a log",
		[]edit{{"raft/replica/lineage.go", "return index < hs.log.head.BaseIndex && term > hs.log.head.BaseTerm", "return false"}},
		catcher{"internal/core/raft/replica", "TestAVoterThatStayedUpYieldsToThoseThatWentOnWithoutIt"},
	},
	{
		"acknowledge a write under a later lease than it was proposed under",
		[]edit{{"frontdoor/router/fence.go", " || w.lease.Lapses() != j.lapses", ""}},
		catcher{"test/stories/requests", "TestAWriteIsNotAcknowledgedUnderALaterLease"},
	},
	{
		"let a vouch cover disks that came after it",
		[]edit{successionUnheeded, {"shard/mirror/words.go", " && standing.VouchedAt > s.lagProbes.intactSince", ""}},
		catcher{"test/stories/olddisks", "TestAVouchDoesNotCoverAShardThatLosesPowerLater"},
	},
	{
		"let voters that are all empty compare logs among themselves",
		[]edit{{"raft/replica/compare.go", " || vf.log.last().index == 0 && !slices.ContainsFunc(present, vf.historian.hasLog)", ""}},
		catcher{"internal/core/raft/replica", "TestEmptyVotersWaitForTheReplicaThatRevivesTheGroup"},
	},
	{
		"keep only the last eight restart IDs of a lineage",
		[]edit{{"raft/replica/lineage.go", "append(slices.Clip(lineage), ", "append(slices.Clip(lineage[max(0, len(lineage)-7):]), "}},
		catcher{"internal/core/raft/replica", "TestAVoterThatMissedManyRestartsDoesNotReplaceThoseThatDidNot"},
	},
	{
		"clear the watermark before the log says that the disk is old",
		[]edit{{"raft/replica/watermark.go", "sync, synced := h.logs.Seal()", "sync, synced := func() error { return nil }, func() { h.syncer.request() }"}},
		catcher{"internal/core/raft/replica", "TestAnOldDiskIsRememberedThoughItsProcessDiesAtOnce"},
	},
	{
		"let a standing word cover a disk that is known to be old",
		[]edit{{"raft/replica/watermark.go", "if old || h.logs.AtOpen.Damaged {", "if old && false {"}},
		catcher{"internal/core/raft/replica", "TestAStandingWordDoesNotCoverADiskThatTheWatermarkShowsToBeOld"},
	},
	{
		"erase a rival history and report no loss",
		[]edit{{"raft/replica/rival.go", "hs.log.head.Forked || !grantee", "false && grantee"}},
		catcher{"internal/core/raft/replica", "TestErasingARivalHistoryReportsALoss"},
	},
	{
		"forget in a crash that a rival history is yet to be reported",
		[]edit{{"raft/wal/replay.go", "d.Require(p.head.UnmarshalVT(d.Rest) == nil)", "d.Require(p.head.UnmarshalVT(d.Rest) == nil)\np.head.Forked = false"}},
		catcher{"internal/core/raft/replica", "TestARivalHistoryIsReportedThoughItsNodeCrashes"},
	},
	{
		"let any Restart stand for the report of a rival history",
		[]edit{{"raft/replica/rival.go", "hs.verifier.suspectedLoss.lossy && restartID != hs.verifier.suspectedRestartID", "hs.verifier.suspectedLoss.lossy"}},
		catcher{"internal/core/raft/replica", "TestAnotherRestartDoesNotStandInForTheReportOfARivalHistory"},
	},
	{
		"erase a contradicted history and report no loss",
		[]edit{{"raft/replica/group.go", "g.historian.noteFork(g.verifier.answer(from.Name))", ""}},
		catcher{"internal/core/raft/replica", "TestAReplicaWhoseCommittedEntryIsContradictedNotesTheFork"},
	},
	{
		"erase a rival history of an earlier recovery generation and report no loss",
		[]edit{{"raft/replica/recovery_generation.go", "hs.noteFork(r)", ""}},
		catcher{"internal/core/raft/replica", "TestALeftOutReplicaOfAnotherHistoryGivesWayAsARival"},
	},
	{
		"put two histories in one term",
		[]edit{{"raft/replica/absent.go", "least + drawn%least", "least + drawn%1"}, {"raft/replica/lead.go", "rep.verifier.ask(from) //", "rep.verifier.sendReport(from, false) //"}},
		catcher{"internal/core/raft/replica", "TestARivalHistoryThatStayedUpIsReported"},
	},
	{
		"prove a replica current by voters of another history",
		[]edit{{"raft/replica/standings.go", " && pv.historian.holdsRestartID(s.RestartId)", ""}},
		catcher{"internal/core/raft/replica", "TestAVoterOfAnotherHistoryProvesNoReplicaCurrent"},
	},
	{
		"wait for empty voters while another replica has the group",
		[]edit{{"raft/replica/compare.go", "if vf.historian.lastReplica() {", "if false {"}},
		catcher{"internal/core/raft/replica", "TestRandomLossesInAMove"},
	},
	{
		"be ready without a link to the other follower",
		[]edit{{"raft/replica/current.go", " && len(pv.brokenLinks()) == 0", ""}},
		catcher{"test/stories/requests", "TestFollowersThatCannotReachEachOtherAreNotReady"},
	},
	{
		"take a dead voter for a broken link",
		[]edit{{"raft/replica/current.go", " && !slices.Contains(s.Missing, other)", ""}},
		catcher{"test/stories/requests", "TestANodeThatDiesAndReturnsLeavesTheOthersReady"},
	},
	{
		"erase a replica as soon as it hears that a vouch left it out",
		[]edit{{"raft/replica/recovery_generation.go", "\ths.verifier.leftOutOf = recoveryGeneration", "hs.eraser.erase(\"left out\")"}},
		catcher{"internal/core/raft/replica", "TestALeftOutReplicaKeepsTheLastCopyOfAWrite"},
	},
	{
		"let a left-out replica join a recovery generation whose Restart may be committed",
		[]edit{{"raft/replica/recovery_generation.go", "return !lacks(r.PendingLineage)", "return true"}},
		catcher{"internal/core/raft/replica", "TestALeftOutReplicaGivesWayToTheLastHeirOfANewHistory"},
	},
	{
		"let a left-out replica join a recovery generation that is going on without it",
		[]edit{{"raft/replica/recovery_generation.go", "case working:", "case working && false:"}},
		catcher{"internal/core/raft/replica", "TestALeftOutReplicaStaysOutWhileTheHeirsAreAtWork"},
	},
	{
		"let a shard on unproved disks go on because its peer shard's nodes are up and it has no leader",
		[]edit{{"shard/mirror/upkeep.go", "switch failover.Decide(", "if standing.LinkUp && s.m.Now().Sub(s.began) > time.Minute {\nstanding.Vouched, standing.VouchedAt = true, s.m.Now()\ns.grant().VouchSpent = false\n}\nswitch failover.Decide("}},
		catcher{"test/stories/olddisks", "TestWestWaitsForTheMachineThatMayHaveItsLastWrites"},
	},
	{
		"let a standing word cover an emptied disk",
		[]edit{{"raft/replica/report.go", "VouchAfter > 0 && vf.log.head.CaughtUp", "VouchAfter > 0"}},
		catcher{"internal/core/raft/replica", "TestAStandingWordDoesNotCoverAnEmptiedDisk"},
	},
	{
		"let a standing word cover lost entries once the replica has missed a Restart",
		[]edit{{"raft/replica/erase.go", "er.log.head.CaughtUp && !er.holder.stateless", "!er.holder.stateless"}},
		catcher{"internal/core/raft/replica", "TestComingLateDoesNotMakeUpForHavingLostEntries"},
	},
	{
		"take a standing word for proof",
		[]edit{{"raft/replica/absent.go", "len(vf.lacking(proved, voters))", "len(vf.lacking(presumed, voters))"}},
		catcher{"internal/core/raft/replica", "TestOnlyProofRulesOutALossOrASuccessor"},
	},
	{
		"give a learner entries that are not committed",
		[]edit{{"raft/replica/group.go", "g.memberKeeper.withholdUncommitted(m)", ""}},
		catcher{"internal/core/raft/replica", "TestASmallGroupSurvivesAPowerLossWhileItGrows"},
	},
	{
		"follow a leader whose entries do not arrive",
		[]edit{{"raft/replica/peers/peer.go", "p.clogged = true", "p.clogged = false"}},
		catcher{"test/stories/moves", "TestALeaderWhoseEntriesDoNotArriveIsReplaced"},
	},
	{
		"answer the other region's read without owning the tenant",
		[]edit{{"frontdoor/router/remoteread.go", "return owner == r.region &&", "return owner.Valid() &&"}},
		catcher{"test/stories/mirroring", "TestOnlyTheOwnerAnswersAReadThatIsPassedOn"},
	},
	{
		"answer the read of a region that has taken this one over",
		[]edit{{"frontdoor/router/remoteread.go", "case term < j.AskerTerm || !r.speaksFor(", "case !r.speaksFor("}},
		catcher{"test/stories/requests", "TestNoReadIsPassedToARegionThatHasNotHeardOfItsDeposition"},
	},
	{
		"pass a read on from a replica that is not ready",
		[]edit{{"frontdoor/router/remoteread.go", "s == nil || !s.Status().Ready ||", "s == nil ||"}},
		catcher{"test/stories/requests", "TestNoReadIsPassedToARegionThatHasNotHeardOfItsDeposition"},
	},
	{
		"answer the read of a region that has not accepted the takeover",
		[]edit{{"frontdoor/router/remoteread.go", "case term > j.AskerTerm:", "case false:"}},
		catcher{"test/stories/requests", "TestAReadIsPassedToASurvivorOnceItsTakeoverIsAccepted"},
	},
	{
		"pass a first read on to any follower",
		[]edit{{"frontdoor/router/remoteread.go", "q.Latest = q.Floor == 0 || j.needsRemoteLeader", "q.Latest = j.needsRemoteLeader"}},
		catcher{"test/stories/mirroring", "TestAReadThatIsPassedOnShowsNoLessThanBefore"},
	},
	{
		"refuse reads while catching up, and look again at a fixed pause",
		[]edit{
			{"frontdoor/router/read.go", "case r.remote.passRemote(j, refusal):", "case false:"},
			{"frontdoor/router/pause.go", "max(now.Sub(j.began), retryPause)", "min(max(now.Sub(j.began), retryPause), retryPause)"},
			{"frontdoor/router/read.go", "refusal := s.Refusal(j.GetRequest()); refusal != nil", "refusal := s.Refusal(j.GetRequest()); false"},
		},
		catcher{"test/simulation", "TestRecoveryUnderLoad"},
	},
	{
		"pass every read on, though the backlog needs the link",
		[]edit{{"frontdoor/router/remoteread.go", " || !r.mirror.AdmitRemoteRead()", ""}},
		catcher{"test/stories/mirroring", "TestReadsThatArePassedOnDoNotKeepARegionFromCatchingUp"},
	},
	{
		"stay outrun after catching up",
		[]edit{{"shard/mirror/outrun.go", "k.outrun = k.outrun && k.latelyBehind(now)", ""}},
		catcher{"test/stories/mirroring", "TestReadsThatArePassedOnDoNotKeepARegionFromCatchingUp"},
	},
	{
		"let reads crowd out the backlog of a region that is not catching up",
		[]edit{{"shard/mirror/outrun.go", "return k.lag(now) >= normalLag", "return k.catchingUp() && k.lag(now) >= normalLag"}},
		catcher{"test/stories/mirroring", "TestReadsWithTokensDoNotKeepARegionBehind"},
	},
	{
		"serve after a restart, unconfirmed",
		[]edit{{"shard/apply/takeover.go", "a.Waiting = true", ""}},
		catcher{"test/stories/olddisks", "TestARegionThatRestartsDuringACutAnswersNothing"},
	},
	{
		"give a stranded write a token of no key",
		[]edit{{"shard/apply/entry.go", "uint64(p.Term), p.Key[:]", "uint64(p.Term), nil"}},
		simulator,
	},
	{
		"call a token invalid whose key was lost",
		[]edit{{"shard/ownership/token.go", "if l.hadIncarnation(claimed.Incarnation) {", "if true {"}},
		catcher{"test/stories/requests", "TestATokenWhoseKeyWasLostIsLostAndNotInvalid"},
	},
	{
		"finish an upgrade while a member is down",
		[]edit{{"region/directory/level.go", "case m.Down || m.Away:", "case false:"}},
		catcher{"internal/core/region/directory", "TestTheLevelRisesOnlyOnAnOrderAndWhenEveryMemberKnowsIt"},
	},
	{
		"finish an upgrade while a member runs the previous release",
		[]edit{{"region/directory/level.go", "case level(m.NewestLevel) < target || mixed:", "case mixed:"}},
		catcher{"internal/core/region/directory", "TestTheLevelRisesOnlyOnAnOrderAndWhenEveryMemberKnowsIt"},
	},
	{
		"take a retry in a later term for an older use of its key",
		[]edit{{"shard/rules/ledger_same_key.go", "if term > w.Term {", "if false {"}},
		catcher{shardTests, "TestAWriteOfALaterTermIsNoOlderUseOfAKey"},
	},
	{
		"take two creations with one home for one tenant",
		[]edit{{"shard/apply/tenants.go", "binary.LittleEndian.Uint64(h[:]) | 1", "binary.LittleEndian.Uint64(h[:])&0 | 1"}},
		catcher{"test/stories/requests", "TestTwoClientsWhoCreateOneNameWithOneHomeAreNotMixed"},
	},
	{
		"take over with the keys that the other region has let expire",
		[]edit{{"shard/apply/takeover.go", " KeysThrough: keysEndedByTakeover(c.State),", ""}},
		catcher{"test/stories/retries", "TestARetryIsNotAnsweredFromAnOlderUseOfItsKeyWhoseDeliveryWasNotAcknowledged"},
	},
	{
		"answer from a key that the other region may have used again",
		[]edit{{"shard/apply/commit.go", "if first.InDoubt(c.State.KeyDoubts, c.Here) {", "if false {"}},
		catcher{"internal/core/shard", "TestRandomStoriesOfSurvivorsThatWereDownAndOfRivalsAgreeWithTheModelOfTheLedger"},
	},
	{
		"count a long wait toward the age of the keys that come after it",
		[]edit{{"shard/mirror/upkeep.go", "min(now.Sub(s.ticked), max(longestTick, s.mirror.config.LongestTick))", "now.Sub(s.ticked)"}},
		catcher{"test/stories/retries", "TestALongWaitForAReseedDoesNotAgeTheKeysThatItBrings"},
	},
	{
		"take a key that was held up on its way for young",
		[]edit{{"shard/apply/idempotency_ages.go", "since -= int64(c.late)", "since -= 0"}},
		catcher{"test/stories/retries", "TestAKeyThatWasHeldUpOnItsWayIsNotTakenForYoung"},
	},
	{
		"take a key that the witness held up for young",
		[]edit{{"shard/mirror/parcel.go", "uint64(s.lagProbes.lag(s.m.Now())/time.Second)", "0"}},
		catcher{"test/stories/retries", "TestAKeyThatTheWitnessHeldUpIsNotTakenForYoung"},
	},
	{
		"answer from a key that a lost write may have used again",
		[]edit{{"shard/apply/takeover.go", "c.doubtKeysBeforeLoss()", ""}},
		catcher{"test/stories/retries", "TestTheRetryOfALostWriteIsNotAnsweredFromAnOlderUseOfItsKey"},
	},
	{
		"believe no calendar that says a key from before a possible loss is old",
		[]edit{{"shard/apply/idempotency_doubts.go", "return byCalendar || r.Within(", "return byCalendar && false || r.Within("}},
		catcher{"test/stories/retries", "TestAnOldKeyIsRefusedAfterAVouch"},
	},
	{
		"call a write of a later term lost because another entry has its offset",
		[]edit{{"shard/ownership/shard_state.go", " && p.Term <= Term(log.Head().Term)", ""}},
		catcher{"test/stories/requests", "TestAWriteOfALaterTermIsNotCalledLostBecauseItsOffsetIsTaken"},
	},
	{
		"make the repeat of a change of quota again",
		[]edit{{"shard/apply/quota_change.go", "case first == nil:", "case true:"}},
		catcher{"test/stories/budgets", "TestARepeatedChangeOfQuotaDoesNotUndoALaterOne"},
	},
	{
		"believe one machine's calendar",
		[]edit{{"shard/apply/idempotency_doubts.go", "c.calendarAgreed && ", ""}},
		catcher{"test/stories/retries", "TestOneWrongCalendarRefusesNoRepeat"},
	},
	{
		"answer from an old key before the peer shard has told of its losses",
		[]edit{{"shard/apply/idempotency_doubts.go", " || a.Inbox.EpochBumps < a.Outbox.EpochBumps", ""}},
		catcher{"test/stories/retries", "TestAnOldKeyIsRefusedBeforeThePeerShardHasToldOfItsLoss"},
	},
	{
		"answer from an old key while the peer shard is re-seeded",
		[]edit{{"shard/apply/idempotency_doubts.go", "|| reseeding ||", "|| reseeding && false ||"}},
		catcher{shardTests, "TestAShardMayLackWritesUntilItsReseededPeerHasSpoken"},
	},
	{
		"count no time for a region that was down",
		[]edit{{"shard/apply/idempotency_doubts.go", "UnknownTime = 2 * time.Hour", "UnknownTime = time.Second"}},
		catcher{"internal/core/shard", "TestRandomStoriesOfSurvivorsThatWereDownAndOfRivalsAgreeWithTheModelOfTheLedger"},
	},
	{
		"count an abandoned log as delivered",
		[]edit{{"shard/apply/retention.go", "proto.Uint64(KnownDelivered(state))", "proto.Uint64(a.Outbox.End)"}},
		catcher{"internal/core/shard", "TestALogThatIsAbandonedForAReseedIsNotTakenForDelivered"},
	},
	{
		"use a feature level before every member has recorded it",
		[]edit{{"region/directory/level.go", "max(l.inUse, lowest(members, (*member).GetRecordedLevel))", "l.required"}},
		catcher{"internal/core/region/directory", "TestALevelIsNotUsedUntilEveryMemberHasRecordedIt"},
	},
	{
		"start at the level that one region offers",
		[]edit{{"region/directory/level.go", "min(a.offered, b.offered)", "max(a.offered, b.offered)"}},
		catcher{"internal/core/region/directory", "TestANewClusterStartsAtTheLevelOfItsBinaries"},
	},
	{
		"trust credentials again without asking the other region",
		[]edit{{"region/directory/credential_lease.go", "case now < g.until && !st.mayHaveForgotten():", "case !st.mayHaveForgotten():"}},
		catcher{"test/stories/credentials", "TestARegionThatWasAwayNeverHonoursASecretRevokedMeanwhile"},
	},
	{
		"trust the credentials on old disks in a cut",
		[]edit{
			{"region/directory/credential_lease.go", " && alone && (vouched || !st.mayHaveForgotten())", " && (alone || vouched || true)"},
			{"region/directory/credential_lease.go", "case !speaks || ", "case "},
		},
		catcher{"test/stories/credentials", "TestARegionThatRestartsInACutJudgesNoSecretUntilItIsVouchedFor"},
	},
	{
		"acknowledge a revocation that a node lacks",
		[]edit{{"region/directory/credential_lease.go", "ends = max(ends, c.credentialLeaseEnd)", ""}},
		simulator,
	},
}
