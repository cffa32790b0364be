# 128. A rival's entries passed for the group's own

A region goes back to older disks, and so uses some Raft terms again. One of its newer disks then returns, with keys that cannot be read. Its Raft log has an acknowledged write that the other region never got.
The replica is erased and hands that write to its leader, which dropped it. It was neither in force nor in the ledger.

The leader took an entry for one of its own if it had a term of that number which reached as far. [Bug 60](60-damage-to-one-thing-stopped-a-shard.md) had added a check of the first restart ID, but these two histories share that.

Each write now names the last restart ID of its entry's history, and the leader remembers the restart ID under which each of its terms ended. A term counts only if the leader has the entry's restart ID,
and the term came under that one or an earlier (`inHistory` in `replica/rescue.go`). The tests are `TestTheRaftLogOfARivalReachesTheLedgerThoughItsTermsWereUsedAgain` and
`TestARivalsEntriesAreRescuedThoughTheGroupHasUsedTheirTerms`.

It changed `Applied.term_ends` on the disk and `GivenUp` on the wire. The term ends of an older folder are ignored, so a write of those terms that is given up is filed unless the shard recognises it.

An entry whose restart ID damage had taken was still judged by its term alone, which is [bug 131](131-an-entry-with-no-restart-id-was-judged-by-its-term.md).

**A Restart that was never applied.** The heads of a log named only the last Restart that its replica had applied. If damage took a later one, the entries after it got the restart ID before, and were dropped in the same way.
Heads now name a Restart from when it is appended (`noteLastRestart` in `replica/log.go`). The test is `TestARivalsEntriesAreRescuedThoughItNeverAppliedItsRestartAndHasLostIt`.
Since [bug 170](170-damage-filed-items-that-no-loss-explains.md) a write takes its restart ID from its own command, and not from the heads.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
