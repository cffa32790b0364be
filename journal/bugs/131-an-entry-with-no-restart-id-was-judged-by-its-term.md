# 131. An entry with no restart ID was judged by its term

**How it showed.** As [bug 128](128-a-rivals-entries-passed-for-the-groups-own.md), but the returning disk has also lost every head of its Raft log, and its Restarts. Its acknowledged write was neither in force nor in the ledger.

**The cause.** Nothing said of which history the entry was, so the leader took it for its own entry of that term.

**The fix.** The term is enough only in a shard that has never listed a loss, since no other has used a term twice (`NeverLost` in `shard/rescue.go`).

**The test** is `TestTheRaftLogOfARivalReachesTheLedgerThoughItHasLostAllItsHeads`.

**The cost.** In a shard that has ever listed a loss, damage to the start of a Raft log can file writes that are in force, if the outbox has trimmed them. They have `may_be_in_force`.

**A hole in that fix.** Such a replica could still have its gaps filled by the present history, if that had used the same terms. Its entries then seemed part of that history, and were never given up. The test showed it only with other random draws.
That was a part of [bug 161](161-a-gap-was-filled-from-another-history.md).

**Found by** a developer, from reading the code of bug 128.
