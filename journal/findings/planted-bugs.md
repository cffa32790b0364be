# Planted bugs

2027-01-04

A test that passes says little until it has been seen to fail. So we planted bugs, one at a time.

A build tag or a switch for each would have put the bugs in the source, one flag away from a customer. Instead each is
an exact replacement of text in [a table](../../test/mutants/table_test.go), handed to the compiler as an overlay. The price
is that an edit rots when the code moves, so `make test` checks that each still applies. `make mutants` runs the named test
without the bug and with it; a build error or a test that fails anyway does not count as a catch.

| | The bug | Caught by | |
|---|---|---|---|
| P1 | answer before the fsync | core: `TestAWriteSurvivesAPowerLossAtTheMomentOfItsAnswer` | new |
| P1 | never sync the log | The same | later |
| P1 | leave a real log in the drive's cache | faults: `TestAnAcknowledgedWriteIsInNoCache` | later; [see below](#a-real-disk) |
| P1 | leave a real log in the kernel's cache | The same | later |
| P1 | go on before a real write has ended | direct: `TestWhatWasAppendedReadsBack` |  |
| P1 | tell the loop of a real sync before it is done | process: `TestDoneWaitsForWork` | later |
| P1 | take a full disk for a damaged one | replica: `TestAFullDiskLosesNothing` | later |
| P1 | carry on after a failed fsync | replica: `TestAFailedSyncStopsTheNode` |  |
| P1 | cut the Raft log back without a checkpoint | replica: `TestAQuietGroupIsSavedBeforeItsLogIsCutBack` |  |
| P1 | take over from old disks on the witness's word | core: `TestASurvivorOnDisksFromBeforeItsTakeoverWaitsForTheOtherRegion` | later |
| P1 | re-seed the only copy from empty disks | ownership: `TestASurvivorGivesWayToTheOnlyCopyOfTrimmedEntries` | later |
| P1 | acknowledge `both` early | the simulator, in its first 20 seeds |  |
| P1 | trim ahead of the other region | core: `TestLogsAreTrimmedOnlyBehindTheOtherRegion` |  |
| P1 | trim an entry that an undo refers to | shard: `TestAnUndoOutlivesTheDeliveryOfWhatItRefersTo` |  |
| P1 | save a checkpoint without the undos that wait | the simulator |  |
| P1 | send a snapshot without the undos that wait | replica: `TestASnapshotHasWhatWasKeptInMemory` | later, when the simulator's luck ran out |
| P1 | let an undo depend on when it is stored | shard: `TestReplicasUndoAlikeWheneverTheyMadeCheckpoints` | A real bug, which no test caught until a review found it |
| P1 | merge a stranded write | core: `TestStrandedWritesAreFiledUndoneAndResolved` |  |
| P1 | judge a replay by its documents alone | core: `TestAnyLaterWriteIsAConflict` | A real bug, which [the checker shared](../decisions/a-replay-undoes-nothing.md) |
| P1 | forget the deletes that follow a takeover | the simulator, in its first 20 seeds | The same |
| P1 | replay over a later write, though the ledger lists the conflict | the simulator, in its first 20 seeds |  |
| P1 | leave a stranded creation out of the ledger | the simulator, in its first 20 seeds | A real bug |
| P1 | forget to undo a delete | the simulator, in its first 20 seeds |  |
| P1 | end an undo after its first step | the simulator, in its first 20 seeds | later |
| P1 | let a forced replay take another write's key | core: `TestAForcedReplayLeavesTheKeyToTheWriteThatTookIt` | later; no story caught it |
| P1 | keep the key of an undone write | the simulator, in its first 20 seeds |  |
| P1 | re-seed without salvage | core: `TestARegionThatStayedAwayPastTheBudgetIsSalvagedAndReseeded` |  |
| P1 | wipe a shard before its snapshot is whole | the simulator, in the seeds that are kept | A real bug, which [a test expected](../decisions/a-re-seed-keeps-the-old-records.md) |
| P1 | switch to a snapshot that lacks the salvage | shard: `TestASnapshotThatLacksTheSalvageReplacesNothing` |  |
| P2 | skip the lease check before the commit | core: `TestARegionWithoutALeaseAppliesNothing` | new |
| P2 | skip the lease check after the commit | core: `TestAWriteThatOutlastsTheLeaseIsNotAcknowledged` | new |
| P2 | take over without waiting | lease: `TestATakeoverWaitsOutWhatEitherGrantorGave` |  |
| P2 | leave no margin for drift | lease: `TestTheMarginsCoverOnePercentOfDriftEachWay` | new |
| P2 | count a lease from its arrival | core: `TestAGrantThatArrivesLateDoesNotLastLonger` | new |
| P2 | let the witness grant to the accused | witness: `TestOnlyALaterAttemptReleasesAVote` |  |
| P2 | revive a lapsed lease between two sites | lease: `TestBetweenTwoSitesAFrozenRegionComesBackFenced` |  |
| P2 | take over without a lease | core: `TestASurvivorWithoutALeaseStrandsNothing` | A real bug, seed 14696 |
| P2 | call a write stranded without a lease | core: `TestASurvivorWithoutALeaseStrandsNothing` | The same |
| P2 | use a doubt that the other region has not agreed | core: `TestNoEpochFallsThoughAnEpochBumpIsForgottenWithItsTakeover` | A real bug |
| P2 | take over below a doubt that the other region may be using | core: `TestATakeoverIncludesAnEpochBumpThatItsRegionHadOnlyReserved` | new |
| P2 | trust a vouch to rule out a forgotten takeover | core: `TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAFalseVouch` | A real bug |
| P2 | raise a tenant twice for one doubt | core: `TestTheLaterOfTwoRivalsHasHigherEpochsThoughARaiseIsOnItsWay` | A real bug |
| P2 | take a restored tenant's first epoch for a raise | core: `TestATenantThatBeganAtAHighEpochIsRaisedToo` | new |
| P2 | ignore the epoch that a write asks for | core: `TestStrandedWritesAreFiledUndoneAndResolved` |  |
| P2 | judge the owner only before proposing | core: `TestWritesInFlightBehindAMoveGoToTheNewOwner` | new |
| P2 | let a short lease hide a long one | lease: `TestAShortLeaseDoesNotHideALongOne` |  |
| P2 | let a short lease hide a long one at the witness | witness: `TestItWaitsOutTheLongestLeaseThatMayBeHeld` |  |
| P2 | wait out a lease of the survivor's own length | lease: `TestATakeoverWaitsOutTheOtherRegionsLength` |  |
| P2 | take the witness's lease after having been down | lease: `TestARegionThatWasDownGetsNoLeaseFromAWitnessThatMissedTheTakeover` |  |
| P2 | let a vouch stand in for the witness | lease: `TestAVouchDoesNotStandInForAWitnessThatMayYetVote` |  |
| P2 | concede to a rival while leases linger | lease: `TestARivalThatWinsWaitsForTheLosersLeaseToRunOut` |  |
| P2 | leave no more terms out for having been down | lease: `TestOfTwoTrueRivalsTheLaterWins` |  |
| P2 | forget at a restart that the shards are in a later term | core: `TestTheLaterRivalLeavesOutTheRightTermThoughItsShardsAreSilent` |  |
| P2 | take over again without a lease | lease: `TestASurvivorThatWasDownDoesNotTakeOverAgain` |  |
| P2 | trust that no takeover was forgotten | core: `TestNoEpochFallsThoughATakeoverIsForgotten` |  |
| P2 | take over with a doubt that the other region may not have recorded | core: `TestNoEpochFallsThoughAVouchCutsAnAgreementShort` |  |
| P2 | leave a shared doubt out of the later rival's takeover | core: `TestTheLaterRivalHasHigherEpochsThoughAVouchCutsAnAgreementShort` |  |
| P2 | put a doubt that is only shared in the earlier rival's takeover | core: `TestTheLaterRivalHasHigherEpochsThoughAVouchCutsAnAgreementShort` |  |
| P2 | leave a tenant that was on its way unraised | core: `TestATenantThatArrivesAfterTheRaiseIsRaisedToo` |  |
| P2 | let a forgotten takeover win when its disks come back | core: `TestAForgottenTakeoverThatComesBackGivesWay` |  |
| P3 | apply a batch twice | shard: `TestTheInboxTakesOnlyTheNextBatch` | new |
| P3 | take a batch of another term | shard: `TestATakeoverClosesTheInboxToWhatWasOnItsWay` | new |
| P3 | forget idempotency keys across the link | core: `TestACutRefusesRemoteWritesAndReportsLag` |  |
| P3 | expire keys while a region is deposed | shard: `TestRandomStoriesOfKeysThatExpireAgreeWithTheModelOfTheLedger` | new |
| P3 | serve a token that has not arrived | core: `TestAWriteIsReadInTheOtherRegionWithItsToken` |  |
| P3 | reuse an incarnation | core: `TestOldDisksNeverGiveOneTokenToTwoWrites` | new |
| P1 | take any disk with the right name for current | core: `TestOldDisksNeverLoseAWriteInSilence` | new |
| P1 | arm the watermark before catching up | replica: `TestOneProvedReplicaIsNotEnough` | new |
| P1 | salvage the writes of two takeovers as one branch | shard: `TestASalvageKeepsTwoBranchesApart` |  |
| P1 | split a branch where a takeover interrupts its salvage | shard: `TestATakeoverAmidASalvageLeavesABranchWhole` | new |
| P1 | re-seed the only copy of the writes that empty disks once made | ownership: `TestASurvivorGivesWayToTheOnlyCopyOfTrimmedEntries` |  |
| P1 | keep the floor of a voter that was vouched to be gone | replica: `TestVouchingGoesOnWithoutAVoterThatReportedAndDied` |  |
| P1 | trust credentials through a short freeze | core: `TestAFreezeShorterThanTrustHidesNoRevocation` |  |
| P4 | give a tenant up without a round trip | core: `TestAnAcceptedMoveGivesUpNoTenantOnceTheLinkIsCut` | new |
| P4 | drop a far write's expiry | core: `TestARemoteWriteThatIsDeliveredLateIsNotApplied` |  |
| P4 | report no lag while the log is idle | core: `TestACutRefusesRemoteWritesAndReportsLag` |  |
| P4 | report no lag when none is known | core: `TestARegionThatRestartsInACutDoesNotKnowItsLag` |  |
| P4 | never learn the lag | the simulator, in its first 20 seeds | later; it had demanded only that lag is never too short |
| P4 | take a replaced leader's heartbeat for news | core: `TestALeaderThatWakesFromAPauseBringsNoNews` |  |
| P4 | order a large far write after a pause | core: `TestALargeRemoteWriteThatWaitedInAFrozenNodeIsNotApplied` | later; its first pause outlasted the stored body |
| P4 | wait out a cut with a large far write | core: `TestALargeRemoteWriteInACutIsRefusedPromptlyAndNeverAppliedLate` | new |
| P4 | go on leading a shard that is stalled | core: `TestAShardThatStaysStalledTriesOtherLeaders` | new |
| P4 | take a slow link for a lost batch | core: `TestABacklogCrossesASlowLinkOnce` |  |
| P6 | give a learner entries that are not committed | replica: `TestASmallGroupSurvivesAPowerLossWhileItGrows` | new |
| P6 | follow a leader whose entries do not arrive | core: `TestALeaderWhoseEntriesDoNotArriveIsReplaced` | new |
| P6 | let a stale replica vote | replica: `TestAReplicaVotesOnlyForALogThatReachesItsFloor` | later |
| P6 | compare logs with a mere majority | replica: `TestAnOldDiskWaitsForTheOnlyOtherHolder` |  |
| P6 | answer the other region's read without owning the tenant | core: `TestOnlyTheOwnerAnswersAReadThatIsPassedOn` | later |
| P6 | pass a first read on to any follower | core: `TestAReadThatIsPassedOnShowsNoLessThanBefore` | later |
| P6 | refuse reads while catching up, and look again at a fixed pause | the simulator, under load | later |
| P6 | serve after a restart, unconfirmed | core: `TestARegionThatRestartsDuringACutAnswersNothing` | new |
| P6 | answer the read of a region that has taken this one over | core: `TestNoReadIsPassedToARegionThatHasNotHeardOfItsDeposition` |  |
| P6 | pass a read on from a replica that is not ready | core: `TestNoReadIsPassedToARegionThatHasNotHeardOfItsDeposition` |  |
| P6 | answer the read of a region that has not accepted the takeover | core: `TestAReadIsPassedToASurvivorOnceItsTakeoverIsAccepted` |  |
| P6 | give a stranded write a token of no key | the simulator, in its first 20 seeds |  |
| P6 | call a token invalid whose key was lost | core: `TestATokenWhoseKeyWasLostIsLostAndNotInvalid` |  |
| P6 | trust credentials again without asking the other region | core: `TestARegionThatWasAwayNeverHonoursASecretRevokedMeanwhile` |  |
| P6 | believe a leader that no majority follows | core: `TestALeaderThatWakesFromAPauseDoesNotTakeItsOwnWord` | later |
| P6 | call a replica current that has not applied what is committed | core: `TestAReplicaThatFallsBehindSaysSoAndPassesItsReadsOn` |  |
| P6 | read from a replica that is not current | core: `TestANodeThatWakesFromAPauseKnowsThatItIsBehind` |  |
| P6 | trim the log that a follower needs | replica: `TestOneSnapshotIsEnoughUnderLoad` |  |
| P6 | let the log outrun a snapshot | The same |  |
| P1 | give up a replica for room while only one other is current | replica: `TestAReplicaIsNotGivenUpForRoomUnlessTwoOthersAreWhole` |  |
| P1 | give up a replica for room before its replacement has been read | The same |  |
| P6 | let deletes take the last of a disk | core: `TestDeletesTakeAFullDisksRoomOnlySlowly` | A real bug |
| P6 | trust the credentials on old disks in a cut | core: `TestARegionThatRestartsInACutJudgesNoSecretUntilItIsVouchedFor` |  |
| P6 | acknowledge a revocation that a node lacks | the simulator, in its first 20 seeds |  |
| P1, P6 | [fourteen in the store's files](../../test/mutants/store_test.go): missing syncs, ignored errors and checksums | segments: `TestFaults`, and `TestDamageToAnyByteOfAManifestIsNoticed` | The second came later, when random damage no longer caught an unchecked manifest |

## What the tests missed

We first ran each against the stories of `core` or of its own package, and then 20 simulated seeds; not against the tests
on real processes, nor more seeds. **Nine survived**, among them both lease checks. Two more were caught by accident:
answering before the fsync only by the test of a *failed* fsync, and counting a lease from its arrival by a story that no
longer noticed a few commits later. The eleven tests marked new were written for these. The reasons were of three kinds.

- **A second guard hid the first.** The mirror sends the inbox only the next batch, the router proposes only at the owner,
  and each lease check covers for the other. The inner guard is the one that safety rests on, and it matters only in a race.
  It now has a test of its own, on a shard with no mirror or with writes kept in flight on slow disks.
- **The window is short.** Without the margin for drift two leases overlap by at most 100 ms, less the time that messages
  take. That one is checked by arithmetic.
- **It takes too long or too much.** No simulated run lasts the hour after which keys expire, and few restore old disks that
  lack only what never crossed the link.

A catch by random faults is luck, and luck moves with the code. `TestRandomFaults` caught the stale vote until
`658fdb1`, after which no test of `replica` did. That one too now has a test written for it.

## A real disk

The simulator shows that the core asks for a sync and waits for it. Nothing showed that a real process then makes one: SIGKILL leaves the kernel's cache
alone, and our virtual machines' power loss keeps whatever was written with `O_DIRECT`, synced or not. A device that drops unflushed writes would need root.
So a test asks the kernel instead, after each acknowledgement: no page of a log may be dirty (`cachestat`), and whatever writes past the cache must have `O_DSYNC`.
That takes the kernel's word that such a write is flushed, and the drive's. The two mutants that it catches need a real file system with direct I/O: elsewhere
they are no bugs, and survive.

## Fuzzing

Arbitrary bytes seldom get past a protobuf decoder and a check of the sender's life. So `FuzzMangledMessages` takes the real
messages of a takeover, a rejoin and a re-seed, and sends ahead of some a copy with one field dropped or changed. Its first
seeds found that an answer with no response in it, from another node of the region, crashed the node that had asked. It is
now treated as no answer. About 1,300 more such runs, and 25 s of each other target, found nothing else. That is a short time:
the targets that start a cluster managed only 15 to 50 inputs a second.

## Rules that had been loosened

We read again every change made to a test or to the checker after it had failed. None hid a bug, but three excused more
than their reason called for, and were narrowed. The kept seeds and 250 others pass under the narrower rules.

- An ordered failover excused both regions from all of P4 in a cut. It now excuses only the region it is meant to stop, and
  only from serving.
- With any lost disks, a token might be answered `not_caught_up` for ever, even that of a write in the ledger. Now only that of
  a write lost with old disks may.
- The simulator vouched for a region's disks whenever a machine had been destroyed, which would have hidden a failure to
  replace it unasked. Now it does so only if another node there restarted.

## All of them again, after many fixes

On `645dc4d9` all 397 were planted, and 18 survived. None showed a bug in the system. Nearly all were hidden by a later rule that covers the same story,
most often the wait for an epoch bump. That is a comfort, but the first rule could have been taken out and no test would have said so.

| The bug | Why it survived | Now |
|---|---|---|
| confirm a peer shard from memory; trust a stale replica, in the simulator's story | Writes also wait for an epoch bump | Both stories demand that the shard still waits |
| let a shard write that never checked a takeover | The same | The story also lets the shards raise their epochs first |
| re-seed the only copy from empty disks, in two forms | A region that was falsely vouched for gives way anyway | A test of the verdict, with no vouch |
| create a tenant as if no takeover had left out terms | Those terms are now counted twice | Both counts are taken out |
| read from a gRPC caller who takes no answers | Its refusals fill a pool, and it is closed | The test demands that it is only made to wait |
| let a node on its reserve go on leading | Its disk was also the only full one | A test in which all are as full |
| put two histories in one term | The story ended well all the same | It compares the terms |
| let a left-out replica join a recovery generation | It never heard the heir whose disk was slow | It is handed both heirs' reports |
| take a paused rival's word; erase a contradicted history and report no loss; prove a replica current by another history | The stories ended well all the same | Tests that hand a replica one message |
| trust a stale replica; raise no epoch while the other region has its lease; use an epoch bump that is not agreed; expire keys while a region is deposed; take no notice of unanswered probes | The named test no longer depends on the rule | Another test already caught each, and is named |

## All of them a third time, after the packages were split

| On `21c2cadf` | |
|---|---|
| Planted | 820 |
| Did not compile | 0 |
| Caught | 783 |
| Survived | 37 |

A build for each would have taken well over an hour on nine busy cores. So only those that change a declaration or need
real processes had to go through the overlay. The rest were built into one scratch copy of the tree, as copies of
their functions that an environment variable selects. Each named test ran with its bug and without it, in half an hour.
Two runs of the simulator were cut off at four minutes, when seeds had already failed. They count as caught, since one
such seed of each failed again with the bug and passed without it. The kept seeds did not run to their end.

`6d9cb811` deals with the survivors. The 35 that remain were then caught through the overlay, as were four that had
been added meanwhile. The other 783 were not all planted again on that commit.

| Survivors | Why | Now |
|---|---|---|
| 4: the lease check after the commit, a confirmation from memory, a surrender for another founding, a word for a later history | The grant to a shard's history covers them | Both rules are taken out |
| 2: a lost quota replaces a later one | Generations are compared first | The same |
| 1: credentials on old disks | A directory that is not confirmed grants nothing | The same |
| 1: filed writes that have yet to cross | The shard also waits for an epoch bump | The same |
| 4 | The named test no longer depends on the rule | Another test already caught each, and is named |
| 23: nine in the lease's keeper, six in the shard and its ledger, five in the replica, and one each in the store, the router and the client | The named test ended well all the same. What covers for each was not traced | 19 small tests that ask the rule directly |
| 2, in the simulator's stories: a confirmation from memory, and conceding while the log holds a takeover | The stories no longer find them | Deleted; each has a twin with the same edit, which is caught |

Where both rules are taken out, the test still passes without the second alone, so the catch does depend on the first.
A test that asks a rule directly shows that the rule is there, and not that a cluster still needs it.

`make fuzz` on `06a6b86a`, at 10 s for each of 30 targets: 29 passed, and `FuzzAlignment` failed. An entry of term 0
just past the end of a fragment makes the log's replay panic in `place`, because `TermAt` also gives 0 for an index
that it lacks. The record needs a valid checksum, and Raft's terms begin at 1. The input is
`"\x00\x04\x00\x00\x01\x00"`. With a check of the index added there, it passed, and so did 134,000 further inputs.

CI only checks that each edit still applies. So run `make mutants` after any change of the protocol.
