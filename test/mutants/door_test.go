package mutants

// doorMutants each let one caller harm the others.
var doorMutants = []mutant{
	{
		"door: give one tenant's summary to a caller who asked for another's",
		[]edit{{"frontdoor/router/scans.go", "other.question == question", "question != \"\""}},
		catcher{"test/stories/ledger", "TestEqualSummariesThatWaitTogetherShareOneScan"},
	},
	{
		"door: take a request that lay in its socket for new",
		[]edit{{"../node/api/conn/queueing.go", "arrival -= int64(sinceLastData(c.socket))", ""}},
		catcher{"internal/node/api", "TestAGatewayCountsTheTimeThatARequestLayInItsSocket"},
	},
	{
		"door: refuse a new connection for its wait among strangers",
		[]edit{{"../node/api/conn/table.go", "c.ExcuseWait()", ""}},
		catcher{"internal/node/api", "TestAGatewayRefusesNoNewConnectionForItsWaitAmongStrangers"},
	},
	{
		"door: close kept-alive connections as soon as a gateway is stopped",
		[]edit{{"../node/api/conn/http.go", "c.Raw.isHTTP.Store(true)", ""}},
		catcher{"internal/node/api", "TestAGatewayThatStopsServesAKeptAliveConnectionOnceMore"},
	},
	{
		"door: let streams take all of a connection's calls",
		[]edit{{"../node/api/call_grpc.go", "c.lasting == limits.LastingCalls", "false"}},
		catcher{"internal/node/api", "TestCallsThatLastLeaveRoomOnTheirConnection"},
	},
	{
		"door: charge an answer for no more than its request",
		[]edit{{"../node/api/batch.go", "case more.Bytes <= 0:", "case more.Bytes <= 0 || p.operator:"}},
		catcher{"internal/node/api", "TestAnAdminsUnreadAnswersAreCharged"},
	},
	{
		"door: hand over only once the owner has no more large writes to start",
		[]edit{{"frontdoor/router/drain.go", "r.Mirror.NoteStop()", ""}},
		catcher{"test/stories/requests", "TestAPlannedStopOfTheReceivingLeaderLeavesNoLargeWriteInDoubt"},
	},
	{
		"door: hand over while a change of credentials spreads",
		[]edit{{"frontdoor/router/drain.go", "Region() || j.changesCredentials()", "Region()"}},
		catcher{"test/stories/credentials", "TestAPlannedStopOfTheDirectorysLeaderFailsNoRotation"},
	},
	{
		"door: hand over, and refuse the next rotation",
		[]edit{{"frontdoor/router/order.go", "o.directory.TakingOffice()", "false"}},
		catcher{"test/stories/credentials", "TestAPlannedStopOfTheDirectorysLeaderFailsNoRotation"},
	},
	{
		"door: hand over while an entry is arriving",
		[]edit{{"frontdoor/router/drain.go", "d.m.Now() < arrivedBy", "false"}},
		catcher{"test/stories/requests", "TestAPlannedStopOfTheReceivingLeaderLeavesNoLargeWriteInDoubt"},
	},
	{
		"door: hand over to a node that is back, whatever is on the link",
		[]edit{{"raft/replica/succession/succession.go", "b.wait(c) + steadyWait", "b.wait(c)"}},
		catcher{"test/stories/requests", "TestALeadThatReturnsAfterAPlannedStopLeavesNoLargeWriteInDoubt"},
	},
	{
		"door: pass an order to a leader that has fallen silent",
		[]edit{{"frontdoor/router/pass.go", "!r.directory.HearsNoLeader()", "true"}},
		catcher{"test/stories/requests", "TestANodeThatOnlyClientsReachSpeaksForNobodyElse"},
	},
	{
		"door: send a first call to a node that is cut off",
		[]edit{{"../../client/hello.go", "n.isDeadEndFor(k)", "false"}},
		catcher{"client", "TestANewClientSendsNothingToANodeThatIsCutOffUnlessNoOtherAnswers"},
	},
	{
		"door: answer a revoked admin's read while its stream lasts",
		[]edit{{"../node/api/exchange.go", "caller.Role == auth.Admin || e.shared", "e.shared"}},
		catcher{"internal/node/api", "TestAnAdminWhoEndsItsOwnTokenIsToldThatAndNothingElse"},
	},
	{
		"door: keep the dictionaries of a bank that was replaced",
		[]edit{{"shard/apply/worker.go", "c.BankDictionaries = keyspace.NewDictionaries(c.Shard.Library)", "if c.BankDictionaries == nil {\n\t\tc.BankDictionaries = keyspace.NewDictionaries(c.Shard.Library)\n\t}"}},
		catcher{"test/stories/requests", "TestAReseedForgetsTheDictionariesOfTheBankThatItReplaces"},
	},
	{
		"door: judge a disk by its last measurement",
		[]edit{{"raft/replica/room.go", "int64(p.DiskFree)-owed,", "int64(p.DiskFree),"}},
		catcher{"test/stories/budgets", "TestWritesThatAreNotYetOnTheDiskCountAsUsed"},
	},
	{
		"door: judge only the leader's disk",
		[]edit{{"raft/replica/room.go", "if roomiest == nil {", "if roomiest == nil || !space.Full {"}},
		catcher{"test/stories/budgets", "TestALeaderWithRoomDoesNotFillTheDisksOfItsMajority"},
	},
	{
		"door: keep a page while the leader is asked for it",
		[]edit{{"frontdoor/router/read.go", "local.SizeVT() > mostKept", "local.SizeVT() < -mostKept"}},
		catcher{"test/stories/budgets", "TestAFollowerKeepsNoPagesWhileItAsksTheLeader"},
	},
	{
		"door: forget what a tenant has written that the other region lacks",
		[]edit{{"shard/undelivered.go", "u.bytes += int64(result.WrittenBytes)", ""}},
		catcher{"test/stories/budgets", "TestATenantWithAQuotaCannotFillTheDisksDuringACut"},
	},
	{
		"door: call a put final if it revokes nothing here",
		[]edit{{"region/directory/credential_lease.go", "provisional := !agrees(", "provisional := len(s.entries) > 1 && !agrees("}},
		catcher{"test/stories/credentials", "TestARotationOfANameThatTheRegionLacksIsProvisional"},
	},
	{
		"door: acknowledge a change of credentials at a directory that waits",
		[]edit{{"region/lease/credentials.go", "!k.waiting() && !k.mayBeReplaced(", "!k.mayBeReplaced("}},
		catcher{"test/stories/credentials", "TestAFoundingThatHearsNobodyAcknowledgesNoRotation"},
	},
	{
		"door: call a revocation final on a stranger's word",
		[]edit{{"region/directory/credential_lease.go", " || !st.remoteSpeaks()", ""}},
		catcher{"test/stories/credentials", "TestAStrangersAgreementMakesNoRevocationFinal"},
	},
	{
		"door: forget an ousted founding with its ouster's disks",
		[]edit{{"region/lease/founding.go", "c.GetSecondDirectoryMayRun() || c.GetRemoteSecondDirectoryMayRun()", "c.GetSecondDirectoryMayRun()"}},
		catcher{"test/stories/credentials", "TestAnOustedFoundingIsRememberedThoughItsOusterLosesItsDisks"},
	},
	{
		"door: forget that an ousted founding may still run",
		[]edit{{"region/directory/second_directory.go", "f, region := st.foundings(),", "f, region := Foundings{Speaks: st.foundings().Speaks},"}},
		catcher{"test/stories/credentials", "TestNoChangeOfCredentialsIsAcknowledgedWhileAnOustedFoundingMayRun"},
	},
	{
		"door: accept every large batch",
		[]edit{{"shard/mirror/receive.go", "if s.mirror.lacksMemoryFor(size) ||", "if"}},
		catcher{"test/stories/budgets", "TestANodeHoldsFewOfTheLargeBatchesThatItIsSent"},
	},
	{
		"door: compact into the room that is promised",
		[]edit{{"raft/replica/room.go", "usable - min(usable/4, folder.LeastRoomBytes) - h.owed(p)", "usable + 0*folder.LeastRoomBytes"}},
		catcher{"test/stories/budgets", "TestACompactionLeavesTheRoomThatACheckpointNeeds"},
	},
	{
		"door: never try again a checkpoint that found no room",
		[]edit{{"raft/replica/host.go", "\t\th.retrySaves()\n", ""}},
		catcher{"test/stories/budgets", "TestAFollowerWithLittleRoomOutlivesDeletesOfLargeRecords"},
	},
	{
		"door: answer a catch-up on credentials without a barrier",
		[]edit{{"region/directory/credential_lease.go", "nonce uint64) {\n\tst.Barrier(func", "nonce uint64) {\n\tfunc(done func(error)) { done(nil) }(func"}},
		catcher{"test/stories/credentials", "TestAReplacedLeaderDoesNotTellTheOtherRegionThatItHasCaughtUp"},
	},
	{
		"door: let a tenant with no quota take the last of the room",
		[]edit{{"shard/undelivered.go", "room < min(t.Size.Bytes/2, kept)", "room < -kept"}},
		catcher{"test/stories/budgets", "TestATenantWithNoQuotaLeavesRoomForItsNeighbours"},
	},
	{
		"door: let the backlogs of many tenants take the last of the room",
		[]edit{{"shard/undelivered.go", " && !s.crowdsOthersOut(u, space)", ""}},
		catcher{"test/stories/budgets", "TestAHealStopsNoWritesThoughTheCutFilledTheDisks"},
	},
	{
		"door: let the other region's backlog take the room of writes",
		[]edit{{"shard/mirror/receive.go", " && !s.awaitsRoom()", ""}},
		catcher{"test/stories/budgets", "TestAHealStopsNoWritesThoughTheCutFilledTheDisks"},
	},
	{
		"door: let a drain go on while a follower's reads queue",
		[]edit{{"raft/admission/admission.go", "conditions.SpareCores < 0 || ", ""}},
		catcher{"test/stories/mirroring", "TestADrainStandsBackWhileAFollowersReadsQueue"},
	},
	{
		"door: send a backlog as fast as it is taken",
		[]edit{{"shard/mirror/send.go", "s.awaitSendingPace(bytes); wait > 0", "s.awaitSendingPace(bytes); false"}},
		catcher{"test/stories/mirroring", "TestANodeWithClientsSendsABacklogAtAPace"},
	},
	{
		"door: let a tenant outrun the link",
		[]edit{{"raft/admission/undelivered.go", "if o.Silent ||", "if true ||"}},
		catcher{"test/stories/mirroring", "TestTheTenantsThatOutrunAHealthyLinkAreSlowed"},
	},
	{
		"door: let the log for a deposed region fill the survivor's disks",
		[]edit{{"shard/mirror/budget.go", "spaceOf(mr.streams); known {", "spaceOf(mr.streams); known && false {"}},
		catcher{"test/stories/mirroring", "TestASurvivorOutlastsAnOutageOfAnyLength"},
	},
	{
		"door: let a follower take entries that it has no room for",
		[]edit{{"raft/replica/group.go", " || g.snapshotter.declinesForRoom(m)", ""}},
		catcher{"test/stories/budgets", "TestAFollowerTakesNoMoreThanItsDiskHasRoomFor"},
	},
	{
		"door: leave a follower with no room for the log without a snapshot",
		[]edit{{"raft/replica/turn.go", " || pl.snapshotter.starvedOfRoom()", ""}},
		catcher{"test/stories/budgets", "TestAFollowerWithNoRoomForTheLogCatchesUpFromASmallerSnapshot"},
	},
	{
		"door: let every shard undo at once",
		[]edit{{"shard/applied.go", "max(s.Work.HandoverBytes, mostStepBytes(s.Work.State))", "s.Work.HandoverBytes"}},
		catcher{"test/stories/budgets", "TestTheShardsOfARejoinTakeTurnsWithTheirLargeCommits"},
	},
	{
		"door: let every shard send a large batch at once",
		[]edit{{"shard/mirror/largebatches.go", "s.flowing() && taken > 0 &&", "s.flowing() && taken < 0 &&"}},
		catcher{"test/stories/budgets", "TestTheShardsOfARejoinTakeTurnsWithTheirLargeCommits"},
	},
	{
		"door: go on with a snapshot whose room has been promised since",
		[]edit{{"raft/replica/snapshot_receive.go", "int64(len(chunk.Pairs)) > h.Room().Inbox", "false"}},
		catcher{"test/stories/budgets", "TestASnapshotOnItsWayLeavesTheRoomOfWritesThatCameSince"},
	},
	{
		"door: take a snapshot into room that is promised",
		[]edit{{"raft/replica/snapshot_room.go", " - h.owed(p)", ""}},
		catcher{"internal/core/raft/replica", "TestASnapshotIsOfferedNoRoomThatACheckpointNeeds"},
	},
	{
		"door: take a follower's room for what its last heartbeat said",
		[]edit{{"raft/replica/room.go", "left := roomiest.roomLeft()", "left := roomiest.room.Room"}},
		catcher{"test/stories/budgets", "TestALeaderCountsWhatItsFollowersHaveYetToMeasure"},
	},
	{
		"door: leave an entry to a follower that has no room for it either",
		[]edit{{"raft/replica/room.go", "p.room.Inbox >= needs ||", "p.room.Inbox >= 0 ||"}},
		catcher{"test/stories/budgets", "TestTwoFullFollowersDoNotLeaveALargeEntryToEachOther"},
	},
	{
		"door: let a follower that is needed take a new entry that cannot fit",
		[]edit{{"raft/replica/room.go", "left+int64(bytes) < 0 || ", ""}},
		catcher{"test/stories/budgets", "TestFollowersDeclineWhatTheyHaveNoRoomForThoughTheyAreNeeded"},
	},
	{
		"door: let a follower hold a large entry for every shard",
		[]edit{{"raft/replica/group.go", " || g.lacksMemoryFor(m.Entries)", ""}},
		catcher{"internal/core/raft/replica", "TestAFollowerDeclinesLargeEntriesWhileTooManyAwaitMemory"},
	},
	{
		"door: confirm a creation that this region lacks",
		[]edit{{"frontdoor/router/write.go", "case epoch != 0:", "case epoch != 0 || cached:"}},
		catcher{"test/stories/requests", "TestBeforeTheUpgradeACreationIsNotConfirmedByARegionThatLacksIt"},
	},
	{
		"door: deny a tenant on a replica's own word",
		[]edit{{"frontdoor/router/read.go", "deniesTenant(response) && j.confirmed == 0:", "deniesTenant(response) && j.hops < 0:"}},
		catcher{"test/stories/requests", "TestAReplicaThatLagsDoesNotDenyATenant"},
	},
	{
		"door: forbid a secret without a lease",
		[]edit{{"frontdoor/router/read.go", "response.Unconfirmed && deniesCaller(response)", "false"}},
		catcher{"test/stories/requests", "TestARegionThatHasYetToRejoinForbidsNoTokenOfANewerTenant"},
	},
	{
		"door: take a quota that was set since a loss for one that the lost takeover had cut off",
		[]edit{{"shard/rules/settings.go", " && *d.BumpedOffset <= seen.End", ""}},
		catcher{shardTests, "TestADecisionThatFollowsAnEpochBumpWasNotCutOffBeforeIt"},
	},
	{
		"door: change a quota behind an epoch bump that the other region lacks",
		[]edit{{"shard/apply/settings_lost.go", "a.Outbox.BumpedOffset > a.UndoFloor && !a.ForkOpen()", "a == nil"}},
		catcher{"test/stories/ledger", "TestBeforeTheUpgradeALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump"},
	},
	{
		"door: take the retry of a stranded quota for a later change",
		[]edit{{"shard/rules/quota_decisions.go", "if !isRetry {", "if !isRetry || true {"}},
		catcher{"test/stories/ledger", "TestTheRetryOfAStrandedQuotaDoesNotOutrankTheOneAfterIt"},
	},
	{
		"door: forget the key of a quota that is made again",
		[]edit{{"shard/apply/settings_lost.go", "this.QuotaRequest = e.QuotaRequest", ""}},
		catcher{"test/stories/ledger", "TestAStrandedQuotaKeepsItsKey"},
	},
	{
		"door: take a quota's key that has expired for a retry",
		[]edit{{"shard/rules/quota_decisions.go", "later.MayBeRetry && ", ""}},
		catcher{"test/stories/ledger", "TestTheRetryOfAStrandedQuotaDoesNotOutrankTheOneAfterIt"},
	},
	{
		"door: drop a stranded entry that only keeps a quota's key",
		[]edit{{"shard/apply/kind_resolution.go", "if onlyKeepsKey(e) {", "if false {"}},
		catcher{"internal/core/shard", "TestAReplacedQuotaKeepsItsKeyThroughASecondTakeover"},
	},
	{
		"quota: leave a change undone by the retry of a stranded one",
		[]edit{{"shard/apply/settings.go", "later != nil && ", "later != nil && false && "}},
		catcher{"test/stories/ledger", "TestTheRetryOfAStrandedQuotaDoesNotOutrankTheOneAfterIt"},
	},
	{
		"quota: leave a change undone by the retry of a lost one",
		[]edit{{"shard/rules/settings.go", "return s.UndoRetries(now, lost)", "return nil"}},
		catcher{"test/stories/ledger", "TestAQuotaThatTheRetryOfALostOneUndidIsPutBack"},
	},
	{
		"quota: make a lost retry again, and not the change beneath it",
		[]edit{{"shard/rules/settings.go", "cmp.Or(s.UndoRetries(lost, now), lost)", "lost"}},
		catcher{"internal/core/shard", "TestALostRetryThatReturnsAloneBringsTheQuotaBeneathIt"},
	},
	{
		"quota: forget the changes that a stranded one replaces",
		[]edit{{"shard/apply/settings_lost.go", "noteOutranked(s.Decision, s.Was)", ""}},
		catcher{"internal/core/shard", "TestARetryUndoesNoLaterQuotaHoweverTheRejoinGoes"},
	},
	{
		"door: let the lost retry of a quota undo a later change",
		[]edit{{"shard/rules/settings.go", " || OnlyRetries(lost, now)", ""}},
		catcher{"test/stories/ledger", "TestALostRetryDoesNotUndoTheQuotaThatFollowedItsFirstAttempt"},
	},
	{
		"door: forget the keys of the changes that led to a quota",
		[]edit{{"shard/rules/quota.go", "for _, change := range QuotaTrail(d) {", "for _, change := range QuotaTrail(d)[:1] {"}},
		catcher{"test/stories/ledger", "TestRetriesOfQuotasKeepThePlacesOfTheirFirstAttempts"},
	},
	{
		"door: drop a stranded move that found its home right",
		[]edit{{"shard/apply/settings.go", "!changed[s.Tenant] && s.Decision.Home.Valid()", "false"}},
		catcher{"internal/core/shard", "TestAStrandedMoveThatFoundItsHomeRightIsMadeAgain"},
	},
	{
		"door: set the home of a stranded move that handed its tenant over",
		[]edit{{"shard/apply/settings.go", "!changed[s.Tenant] && ", ""}},
		catcher{"internal/core/shard", "TestAStrandedMoveThatHandedItsTenantOverIsNotMadeAgain"},
	},
	{
		"door: let a stranded retry ignore the pieces of its write",
		[]edit{{"shard/apply/ledger_replay.go", "c.WholeWithForcedPiece(item, all); whole != nil", "c.WholeWithForcedPiece(item, all); false"}},
		catcher{"internal/core/shard", "TestAStrandedRetryDoesNotWriteAForcedPieceAgain"},
	},
	{
		"door: let a stranded retry ignore the pieces of a closed write",
		[]edit{{"shard/rules/ledger_pieces.go", "whole == nil || whole.Write.Fingerprint", "whole.GetState() != ledger.Open || whole.Write.Fingerprint"}},
		catcher{"internal/core/shard", "TestAStrandedRetryDoesNotWriteAForcedPieceAgainOnceTheWholeIsClosed"},
	},
	{
		"door: presume that every shard has heard of the earlier takeovers",
		[]edit{{"frontdoor/status/gather.go", "if unsettled && ", "if unsettled && t.Term >= r.Lease.Standing().Term && "}},
		catcher{"test/stories/takeovers", "TestALaterTermDoesNotCompleteATakeoverThatAShardHasYetToHearOf"},
	},
	{
		"door: answer a change of quota that was not audited as done",
		[]edit{{"frontdoor/status/audited.go", "audited.GetError() != nil && response.GetError() == nil", "false"}},
		catcher{"test/stories/requests", "TestAChangeOfQuotaIsNotAnsweredAsDoneUntilItIsAudited"},
	},
	{
		"door: let a retry write the record of a forced piece again",
		[]edit{{"shard/apply/commit.go", "cm.ledger.repeatsForcedPiece(c, r, fingerprint)", "false"}},
		catcher{"internal/core/shard", "TestARetryDoesNotWriteTheRecordOfAForcedPieceAgain"},
	},
	{
		"door: leave undone settings to a survivor that has died",
		[]edit{{"shard/apply/takeover.go", "rc.resolver.restoreUndoneSettings(c)", ""}},
		catcher{"internal/core/shard", "TestAStrandedHomeIsMadeAgainThoughItsRejoinIsCutShort"},
	},
	{
		"door: keep a stranded tenant's quota only in the region that undid it",
		[]edit{{"shard/apply/settings_undone.go", "case !rules.IsForTenant(setting, t):", "case false && !rules.IsForTenant(setting, t):"}},
		catcher{"internal/core/shard", "TestEitherRegionCreatesAStrandedTenantWithItsQuotaThoughItsRejoinIsCutShort"},
	},
	{
		"door: drop a replaced quota's key when a rejoin is cut short",
		[]edit{{"shard/apply/settings_undone.go", "rs.restoreUndoneQuotaKeys(c)", ""}},
		catcher{"internal/core/shard", "TestAStrandedQuotaKeepsItsKeyThoughItsRejoinIsCutShort"},
	},
	{
		"door: revive a quota's expired key when a rejoin is cut short",
		[]edit{{"shard/apply/settings_undone.go", "in.GetLast() > c.ShardState.UndoFloor", "in != nil"}},
		catcher{"internal/core/shard", "TestARejoinThatIsCutShortRevivesNoExpiredKey"},
	},
	{
		"door: create a stranded tenant again without the keys of its earlier quotas",
		[]edit{{"shard/apply/kind_quota.go", "c.noteStrandedQuotaKey(e)", ""}},
		catcher{"internal/core/shard", "TestAStrandedTenantReturnsWithTheKeysOfAllItsReplacedQuotas"},
	},
	{
		"door: write a forced piece's record again with the stranded replay of its whole",
		[]edit{{"shard/rules/ledger_pieces.go", "whole == item || !ledger.IsRescued(whole)", "true"}},
		catcher{"internal/core/shard", "TestTheStrandedReplayOfAWholeLeavesOutItsForcedPieces"},
	},
	{
		"door: make the first of two stranded quotas again over the second",
		[]edit{{"shard/apply/settings_undone.go", "now.Serial > stranded.Serial", "false"}},
		catcher{"internal/core/shard", "TestAStrandedQuotaIsMadeAgainThoughItsRejoinIsCutShort"},
	},
	{
		"door: leave a stranded write open once its rescued item is closed",
		[]edit{{"shard/apply/ledger_same_key.go", "other := c.OtherListing(item); other != nil", "other := c.OtherListing(item); other != nil && ledger.IsRescued(other)"}},
		catcher{"test/stories/ledger", "TestTheDiscardOfARescuedWriteClosesItsStrandedItem"},
	},
	{
		"door: call a write discarded though it is in force",
		[]edit{{"shard/apply/ledger_same_key.go", "v.Made && !c.MetHidden", "false"}},
		catcher{"internal/core/shard", "TestTheDiscardOfAWriteThatIsInForceSaysSo"},
	},
	{
		"door: leave the pieces of a write open once it is made again",
		[]edit{{"shard/rules/ledger_pieces.go", "if piece.State == ledger.Open &&", "if false &&"}},
		catcher{"internal/core/shard", "TestThePiecesOfAWriteAreClosedWhenItIsMadeAgain"},
	},
	{
		"door: make a stranded write though its rescued item was discarded",
		[]edit{{"shard/rules/ledger_same_key.go", "rescued.GetState() == ledger.Discarded", "false"}},
		catcher{"test/stories/ledger", "TestAWriteThatIsRescuedAndThenStrandedIsDiscardedOnce"},
	},
	{
		"door: make a stranded write again though its rescued item was made",
		[]edit{{"shard/rules/ledger_same_key.go", "rescued.GetRemadeBy() != 0", "rescued.GetRemadeBy() == anyWrite"}},
		catcher{"test/stories/ledger", "TestAWriteThatIsRescuedAndThenStrandedIsMadeOnce"},
	},
	{
		"door: answer the replay of a creation before this region has the tenant",
		[]edit{{"frontdoor/router/write.go", "o.Response.GetResolved() != nil && o.Response.GetResolved().IsCreation() && !request.GetResolve().Discard", "false"}},
		catcher{"test/stories/requests", "TestATenantWhoseCreationWasReplayedIsFound"},
	},
}

func init() { mutants = append(mutants, doorMutants...) }
