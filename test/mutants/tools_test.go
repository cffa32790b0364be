package mutants

// toolMutants each mislead a caller or an operator, though the regions hold what they should.
var toolMutants = []mutant{
	{
		"rescue: see the trimmed entries that a run still holds",
		[]edit{{"shard/keyspace/entries.go", "if in.First+uint64(i) < first {", "if false {"}},
		catcher{"internal/core/shard", "TestTheWritesOfALogBeginWhereAskedInTheMiddleOfARun"},
	},
	{
		"tools: give an item with no epoch that of its filing",
		[]edit{{"shard/rules/ledger_replay.go", "return item.WrittenEpoch", "return cmp.Or(item.WrittenEpoch, item.Write.Epoch)"}},
		catcher{"internal/core/shard", "TestAnItemWithNoEpochIsNotOrderedByThatOfItsFiling"},
	},
	{
		"tools: keep it from the other region that writes are yet to be filed",
		[]edit{{"shard/mirror/mirror.go", "mr.tellRescuing()", ""}},
		catcher{"test/stories/ledger", "TestTheLedgerIsNotCalledCompleteWhileTheOtherRegionHasWritesToFile"},
	},
	{
		"tools: call the ledger complete while filed writes cross the link",
		[]edit{{"shard/mirror/rescuing.go", "k.lag(now) <= now.Sub(k.peerRescuingUntil)", "now >= k.peerRescuingUntil"}},
		catcher{"test/stories/olddisks", "TestTheLedgerIsNotCalledCompleteWhileFiledWritesAreCrossingTheLink"},
	},
	{
		"tools: take the other region's answer for a region's own",
		[]edit{{"../operate/snapshot/snapshot.go", "response.AnsweredBy != r.region.Other()", "response != nil"}},
		catcher{"internal/operate/verify", "TestASecondLookClearsOnlyATenantThatIsAlike"},
	},
	{
		"tools: go on with a snapshot from a later moment",
		[]edit{{"shard/reads/snapshot.go", "p.Offset != shown.LastOffset", "false"}},
		catcher{"test/stories/requests", "TestASnapshotOutlivesItsHolderOnlyUntilTheTenantIsWritten"},
	},
	{
		"tools: let a tenant hold any number of moments",
		[]edit{{"shard/reads/snapshot_moments.go", "own < ownMoments", "own >= 0"}},
		catcher{"test/stories/requests", "TestATenantsOwnSnapshotsCannotStopABackup"},
	},
	{
		"tools: let a slow reader fill the disk",
		[]edit{{"shard/reads/snapshot_moments.go", "if worst == nil {", "if worst == nil || total > 0 {"}},
		catcher{"test/stories/requests", "TestASlowReaderLosesItsMomentBeforeTheDiskFills"},
	},
	{
		"placement: rebuild on a disk that has no room to spare",
		[]edit{{"region/directory/moves.go", "st.hasRoom(name, g, busy) && ", ""}},
		catcher{"test/stories/requests", "TestRebuildingFillsNoDiskAndGoesOnOnceThereIsRoom"},
	},
	{
		"placement: have a new controller undo the moves for load",
		[]edit{{"region/directory/weights.go", "st.setWeighed(st.weighedStamp())", ""}},
		catcher{"test/stories/requests", "TestAShardLeavesABusyCellOnlyIfThatLastsAndStaysUnderANewController"},
	},
	{
		"tools: restore a record outside its slice",
		[]edit{{"../operate/archive/check.go", "case l.Key < s.start:", "case false:"}},
		catcher{"internal/operate/archive", "TestTheSlicesOfALargeTenantCoverEveryKeyOnce"},
	},
	{
		"tools: force a creation among several on its namesake",
		[]edit{{"shard/apply/kind_creation.go", "v.Conflict == rules.ConflictTenant && r.Request.InOrder", "false"}},
		catcher{"internal/core/shard", "TestACreationIsForcedOnItsNamesakeOnlyAlone"},
	},
	{
		"credentials: let any survivor judge tokens, whatever its disks",
		[]edit{{"core.go", "Up, standing.Vouched\n", "Up, standing.Vouched || standing.Deposed == c.region.Other()\n"}},
		catcher{"test/stories/credentials", "TestATakeoverOnOldDisksRevivesNoSecret"},
	},
	{
		"tools: force an item over the replay of a later one",
		[]edit{{"shard/apply/ledger_replay.go", "if r.Request.InOrder {", "if false {"}},
		catcher{"internal/core/shard", "TestAReplayInOrderDoesNotUndoThatOfALaterItem"},
	},
	{
		"tools: force several items while the ledger is incomplete",
		[]edit{{"shard/apply/ledger_replay.go", "retriesKnown := c.ShardState.LedgerComplete() && ", "retriesKnown := "}},
		catcher{"internal/core/shard", "TestAReplayInOrderWaitsUntilALaterWritesRetryIsFiled"},
	},
	{
		"tools: force several items before their retries are matched",
		[]edit{{"shard/apply/ledger_replay.go", " && c.State.MatchFrom == nil", ""}},
		catcher{"internal/core/shard", "TestAReplayInOrderWaitsUntilALaterWritesRetryIsMatched"},
	},
	{
		"tools: order a stranded replay by its own epoch",
		[]edit{{"shard/rules/ledger_replay.go", "w, first := item.Write, s.Original(item)", "w, first := item.Write, item"}},
		catcher{"internal/core/shard", "TestAStrandedReplayHasThePlaceOfItsOriginalInTheOrder"},
	},
	{
		"tools: order a rescued item by the epoch of its filing",
		[]edit{{"shard/rules/ledger_replay.go", "return item.WrittenEpoch", "return item.Write.Epoch"}},
		catcher{"internal/core/shard", "TestAnItemWithNoEpochIsNotOrderedByThatOfItsFiling"},
	},
	{
		"tools: look for a later delete only among the tombstones",
		[]edit{{"shard/rules/ledger_replay.go", "records[i] == nil && !deletesKnown &&", "false &&"}},
		catcher{"internal/core/shard", "TestAReplayInOrderDoesNotUndoARetriedDelete"},
	},
	{
		"tools: believe that filed writes cross the link in two seconds",
		[]edit{
			{"shard/mirror/rescuing.go", "k.lag(now) <= now.Sub(k.peerRescuingUntil)", "now >= k.peerRescuingUntil"},
			{"frontdoor/router/fence.go", " && t.EpochBumps >= standing.RestartEpochBumps", ""},
		},
		catcher{"test/stories/ledger", "TestTheLedgerIsNotCalledCompleteWhileFiledWritesHaveYetToCross"},
	},
	{
		"tools: order a lost delete by its offset in a log that was used again",
		[]edit{{"shard/rules/ledger_replay.go", " && atA.Incarnation == atB.Incarnation", ""}},
		catcher{"internal/core/shard", "TestAnItemWithNoEpochIsNotOrderedByThatOfItsFiling"},
	},
	{
		"tools: force an old command over the piece of a later entry",
		[]edit{{"shard/rules/ledger_replay.go", "case isRaftCommand(a) || isRaftCommand(b):", "case isRaftCommand(a) && isRaftCommand(b):"}},
		catcher{"internal/core/shard", "TestAnOldCommandIsNotForcedOverThePieceOfALaterEntry"},
	},
	{
		"tools: take the last place that a command may have had for its own",
		[]edit{{"shard/rules/ledger_replay.go", "(!ledger.IsPlaced(item) || !item.Write.Incomplete)", "!ledger.IsPlaced(item)"}},
		catcher{"internal/core/shard", "TestAnItemWithNoEpochIsNotOrderedByThatOfItsFiling"},
	},
	{
		"tools: name an item that differs only at the last look",
		[]edit{{"../operate/verify/tenant.go", " && (look == 1 || suspects[id])", ""}},
		catcher{"internal/operate/verify", "TestOnlyAnItemThatDiffersAtEveryLookIsNamed"},
	},
	{
		"restore: fill room while it is still being freed",
		[]edit{{"../operate/archive/restore.go", "if len(tight) == 0 {", "if len(tight) >= 0 {"}},
		catcher{"test/commands", "TestALargeTenantIsSavedThoughItsNodesRestartAndRestoredWithinItsQuota"},
	},
	{
		"client: keep a refusal that lies in a frame",
		[]edit{{"../../client/answers.go", "response.GetError() == nil && ", ""}},
		catcher{"client", "TestOnlyWhatIsBorrowedSharesItsFrame"},
	},
	{
		"tools: forget the token of a replay",
		[]edit{{"../../client/ownership.go", "c.tokens.remember(item.Tenant, item.Made)", ""}},
		catcher{"client", "TestAReadWaitsForTheClientsOwnReplay"},
	},
	{
		"tools: let an option replace an operation's guard",
		[]edit{{"../../client/options.go", "guard(op.IfMatch, etag)", `guard(nil, etag)`}},
		catcher{"client", "TestAnOptionDoesNotReplaceAnOperationsOwnGuard"},
	},
	{
		"tools: refuse a replay at once at a gateway",
		[]edit{{"../../client/call.go", " || c.config.Gateway && request.GetResolve() != nil", ""}},
		catcher{"client", "TestAGatewayHoldsAReplayUntilItsTenantHasAnOwner"},
	},
	{
		"tools: begin a poll's wait again",
		[]edit{{"../../client/call.go", "k.poll != nil && k.attempts > 0", "false"}},
		catcher{"client", "TestARepeatedPollWaitsOnlyForWhatIsLeft"},
	},
	{
		"tools: let a gateway's second client borrow no token",
		[]edit{{"../../client/client.go", "if config.Beside != nil {", "if false {"}},
		catcher{"client", "TestAGatewaysSecondClientFindsTheNodesOnceTheFirstHasBeenServed"},
	},
}

func init() { mutants = append(mutants, toolMutants...) }
