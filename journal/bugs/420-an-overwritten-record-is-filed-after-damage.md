# 420. An overwritten record is filed after damage

**Open.** `TestARuinedReplicaFilesNothingThatNoLossExplains` is marked. It runs seed 1045000199, so a change of timing may hide the bug from it.

**How it shows.** The ledger gains an item for a value that its record no longer has, and no listed loss explains it. The item says `may_be_in_force` and has the
conflict `unknown`, so only force replays it. No write is lost.

**Likely cause, not proved.** The store of east-2 was ruined several times, and its shard restarted without it on `vouch-after`. When it returned it was erased,
and what was left of its keys could not show that the group had the write. [Bug 170](170-damage-filed-items-that-no-loss-explains.md) was of this kind.

Seeds 1046000333 and 1046001408 have the same complaint on `fd083569`, also with damage and `vouch-after`. The items looked at there were whole writes, already `superseded`.
