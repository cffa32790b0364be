# 195. A rejoin that was cut short dropped the key of a replaced quota

**How it showed.** East set a quota with an idempotency key in a cut. West took over, set another, and died during East's rejoin. East took over. A repeat of the first request then undid West's quota.

**The cause.** The fix of [175](175-a-rejoin-that-was-cut-short-dropped-a-quota.md) kept a stranded change's key only if it made that change again.

**The fix.** A region notes the key of each such entry that it undoes. If it takes over before the other region is known to have all those entries, it keeps the keys (`restoreUndoneQuotaKeys`).
A first try left out each entry that had arrived. That failed, since the entry in which the survivor kept the key could be stranded in its turn.

If all had arrived, the keys and settings that the survivor kept and never sent are back only when it returns. Until then a repeat is a new change, as in any region that lacks the first attempt.
That breaks no promise: the first attempt was stranded and is not in force, so its repeat is new (B15 in [the list](../../test/promises/README.md)). The survivor's own setting is stranded too, and gives way to that later decision.

We did not take the keys from the kept settings. Those are only each tenant's last, whose history stops at a change without a key. And they are kept for good, so they would revive keys that had expired.

**The tests** are `TestAStrandedQuotaKeepsItsKeyThoughItsRejoinIsCutShort` and `TestARejoinThatIsCutShortRevivesNoExpiredKey` in `internal/core/shard`.

**The cost.** A small value, in a new table, for each undone change of quota that had a key. Only a re-seed deletes it. Such a takeover has one more entry for each key that it keeps.

**A second form** showed when the tester's random stories were rerun. If the tenant's creation was stranded too, it returned with only the keys in the history of its last quota. That lacks those from before a change without a key, and those of a rival creation that was stranded too.
Now both regions note the key of each stranded change as they file it, in one more small value. Whoever creates the tenant again keeps the keys of the changes before the one that it makes (`keysReplacedBy`). The test is `TestAStrandedTenantReturnsWithTheKeysOfAllItsReplacedQuotas`.

**Found by** an independent tester of quotas, on real processes.
