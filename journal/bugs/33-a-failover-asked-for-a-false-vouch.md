# 33. A failover asked for a false vouch

Fixed if the date of a recovery is right. With a wrong date or none epochs can still fall, which is a limit.

**How it showed.** East lost power, and West took over, wrote and died. A failover to East was refused with "vouch for the region first". That word says that West has not taken over, so it was false, and East then wrote under lower epochs than West had.

**Cause.** Only the other region or `vouch region` could end a directory's wait. The vouch also made the region count as never having been down, so its takeover left out too few terms.

**Fix.** A directory that waits now takes over directly, on `vouch disks` and then `failover --confirm-down` (`lease/unconfirmed.go`). Both can be true, and nothing is written before the takeover. Its shards then ask for `vouch disks` in their turn,
as in [bug 31](31-an-order-to-take-over-stood-in-for-a-vouch.md). `confirm_down` alone would not do, since it says nothing of the disks, which also hold the credentials. And a takeover that does follow `vouch region` now leaves out 50 terms, in case that word was mistaken. A first attempt left out 100, as an absent region does, and a later rival then no longer passed a region whose vouch had been true.

**Tests.** `TestARegionThatLostPowerTakesOverFromADeadSurvivorOnTrueWords` and `TestATakeoverThatFollowsAFalseVouchPassesTheDeadSurvivorsEpochs`, in `test/stories`.

**Cost.** Three commands in place of two. The witness does not believe a directory that waits, so it must be stopped or restarted for this order.

**A hole in that fix.** If only a shard of a survivor went back, to disks that had the takeover, no takeover was due, and again only `vouch region` ended its wait. A repeated `failover --confirm-down` now
begins another term when such a shard waits (`failover/takeover.go`), and the shard then asks for `vouch disks`. An alarm says so. `TestASurvivorsShardOnOldDisksGoesOnByTrueWords` shows it.

**A bump that only the shards remembered.** If both directories went back, and the shards did not, the directories counted the old bumps again, and those raised nothing. A shard that then lost a write used its epoch and `seq` again.
A shard's leader now passes its count on (`ShardRaisedFor` in `lease/epoch_bump.go`). `TestAnEpochBumpThatOnlyTheShardsRememberIsNotCountedAgain` shows it.
A slow shard could still get its leader after the directory had proposed an old count, and took that for its bump. It now records its count at each possible loss, and only a higher one will do (`TestAnEpochBumpThatIsCountedAgainDoesNotExcuseAShard`).

**Disks that were older than a bump.** If no witness or node remembered the bump, they took over below it. Nothing that is left bounds the number of bumps, so no margin would be a proof.
We had argued that no design closes this. A date could lift the takeover above every earlier bump, but if that takeover were lost in turn, the next bump would have to pass the date without knowing it, "or wait for an operator".
That wait is now the rule: two regions that may both have forgotten go on only by a recovery, which [takes the generation from its date](../decisions/generations-from-a-date.md).
`TestNoEpochFallsThoughTheDisksThatAreLeftAreOlderThanAnEpochBump` and `TestARegionPassesItsOwnForgottenTakeover` show it.

**The limit.** A recovery whose date is too early, or that has none, can still give lower epochs. Nothing that is left can show that. An alarm gives the date before any write, and until the loss is cleared
(`TestARecoveryOnAWrongDateOrNoneSaysThatEpochsMayFall`). It is worse than before in one way: the other region's return no longer lifts the epochs past a dated takeover that nobody remembers.

An attempt had such a takeover count one more bump by itself. That passed this test, but would not pass two forgotten bumps, and it made a worse hole: the other region had never agreed to that bump, so when it returned and took over in turn,
epoch 1,032,103 was followed by 22,102.

**Found by** an independent review of `cd3f5b49`.
