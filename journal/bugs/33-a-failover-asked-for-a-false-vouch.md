# 33. A failover asked for a false vouch

Still open in part.

**How it showed.** East lost power, and West took over, wrote and died. A failover to East was refused with "vouch for the region first". That word says that West has not taken over, so it was false, and East then wrote under lower epochs than West had.

**Cause.** Only the other region or `vouch region` could end a directory's wait. The vouch also made the region count as never having been down, so its takeover left out too few terms.

**Fix.** A directory that waits now takes over directly, on `vouch disks` and then `failover --confirm-down` (`lease/unconfirmed.go`). Both can be true, and nothing is written before the takeover. Its shards then ask for `vouch disks` in their turn,
as in [bug 31](31-an-order-to-take-over-stood-in-for-a-vouch.md). `confirm_down` alone would not do, since it says nothing of the disks, which also hold the credentials. And a takeover that does follow `vouch region` now leaves out 50 terms, in case that word was mistaken. A first attempt left out 100, as an absent region does, and a later rival then no longer passed a region whose vouch had been true.

**Tests.** `TestARegionThatLostPowerTakesOverFromADeadSurvivorOnTrueWords` and `TestATakeoverThatFollowsAFalseVouchPassesTheDeadSurvivorsEpochs`, in `internal/core`.

**Cost.** Three commands in place of two. The witness does not believe a directory that waits, so it must be stopped or restarted for this order.

**A hole in that fix.** If only a shard of a survivor went back, to disks that had the takeover, no takeover was due, and again only `vouch region` ended its wait. A repeated `failover --confirm-down` now
begins another term when such a shard waits (`failover/takeover.go`), and the shard then asks for `vouch disks`. An alarm says so. `TestASurvivorsShardOnOldDisksGoesOnByTrueWords` shows it.

**A bump that only the shards remembered.** If both directories went back, and the shards did not, the directories counted the old bumps again, and those raised nothing. A shard that then lost a write used its epoch and `seq` again.
A shard's leader now passes its count on (`ShardRaisedFor` in `lease/epoch_bump.go`). `TestAnEpochBumpThatOnlyTheShardsRememberIsNotCountedAgain` shows it.
A slow shard could still get its leader after the directory had proposed an old count, and took that for its bump. It now records its count at each possible loss, and only a higher one will do (`TestAnEpochBumpThatIsCountedAgainDoesNotExcuseAShard`).

**What is still open.** Disks that are older than an epoch bump, with no witness or node that remembers it, take over below that bump. `TestNoEpochFallsThoughTheDisksThatAreLeftAreOlderThanAnEpochBump` shows it, and is expected to fail.
Nothing that is left bounds the number of bumps, so no margin would be a proof. It needs no takeover: if both regions return on such disks, they count the same bumps again.
And a region that has lost its own takeover with its disks passes it only if the next order's date is later, [which no design avoids either](32-a-reseed-was-given-up-under-old-epochs.md)
(`TestARegionPassesItsOwnForgottenTakeoverThoughTheOrdersDateIsEarlier`, also expected to fail).

**The operator is told.** A directory that has forgotten a bump has restarted, with every node that knew of it. If it takes over, it has been down, and its alarm says that epochs may be lower before any write is taken.
If it goes on with the other region, a lower epoch needs a shard on old or empty disks. That lists a possible loss, whose alarm says the same and lasts until it is cleared.
`TestATakeoverFromBeforeAnEpochBumpSaysThatEpochsMayHaveFallen` and `TestTheAlarmOfALossSaysThatEpochsMayHaveBeenUsed` show both.

**No design closes this** without opening its mirror image. Take two runs between two sites, which begin from the same disks:

1. Both regions lose power, return, and agree a bump. West dies. East goes back to the first disks, and takes over.
2. Both lose power, and only East returns, and takes over. East goes back to the first disks, West returns, and the regions agree a bump.

The takeover has the same disks and the same words in both. So has the bump, which nobody orders. Yet the takeover must be the higher in the first run, and the bump in the second. Only calendars differ, so only they could order the two.

Nor can calendars be used only where they are right. Say that a design passes the first run with right calendars: a bump at noon, and a higher takeover at one. Give the second run those readings, so that its takeover is at one
and the calendars then go back to noon. Every machine sees what it saw in the first run, picks the same epochs, and the bump is the lower. Today that run holds whatever the clocks say.
So any such fix is worse than today for some wrong calendar, and just after a power loss is when calendars are wrong. It would also put a date in every bump, each of which must outweigh all dated takeovers before it. We keep the second run.

A date from the operator does not help. It could lift the takeover above every earlier bump, but the bump of the second run must then pass that date without knowing it, or wait for an operator after every power loss.
An *epoch* from the operator would tell the runs apart, if somebody outside has kept the highest that any tenant reached. Nothing can check that word, and one that is too high is the failed attempt below. There is no such option.

An attempt had such a takeover count one more bump by itself. That passed this test, but would not pass two forgotten bumps, and it made a worse hole: the other region had never agreed to that bump, so when it returned and took over in turn,
epoch 1,032,103 was followed by 22,102.

**Found by** an independent review of `cd3f5b49`.
