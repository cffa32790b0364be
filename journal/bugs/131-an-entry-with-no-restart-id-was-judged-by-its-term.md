# 131. An entry with no restart ID was judged by its term

**How it showed.** As [bug 128](128-a-rivals-entries-passed-for-the-groups-own.md), but the returning disk has also lost every head of its Raft log, and its Restarts. Its acknowledged write was neither in force nor in the ledger.

**The cause.** Nothing said of which history the entry was, so the leader took it for its own entry of that term.

**The fix.** The term is never enough. Each command carries its restart ID, so damage cannot part the two ([bug 170](170-damage-filed-items-that-no-loss-explains.md)).

**The test** is `TestTheRaftLogOfARivalReachesTheLedgerThoughItHasLostAllItsHeads`.

**The first fix** let the term count only in a shard that had never listed a loss. In any other, damage to the start of a Raft log filed writes that were in force or had been refused.

**A hole in that fix.** Such a replica could still have its gaps filled by the present history, if that had used the same terms. Its entries then seemed part of that history, and were never given up. The test showed it only with other random draws.
That was a part of [bug 161](161-a-gap-was-filled-from-another-history.md).

**Found by** a developer, from reading the code of bug 128.
