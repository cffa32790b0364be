# 221. The key of a stranded quota was noted differently in each region

**How it showed.** In a long cut, the same quota was set twice under one idempotency key, which had expired in between. A takeover stranded both. The survivor noted the key with the second change, and the deposed region with the first.
If the tenant's creation was stranded too, whether the key was kept depended on which region created the tenant again.

**The cause.** The last to be filed won, and the regions file in opposite orders.

**The fix.** The later change wins (`noteStrandedQuotaKey` in `shard/quota_history.go`).

A note that 0.1.0 left is mended by the search of [bug 744](744-undone-handovers-left-digests-different.md) (`shard/short_histories.go`). Neither region can tell alone that its note is wrong, so a shard that has had entries stranded fetches its peer's, and takes those that are later.

**The cost.** Each new leader of such a shard makes one exchange and one command for each 128 notes.

**The tests** are the story `a quota whose key is used again` in `shard/kind_test.go`, `TestTheNoteOfAStrandedQuotasKeyThatAnEarlierReleaseLeftIsMended`, and a planted bug.

**Found by** reading the tables to declare them, and shown by the test that every kind leaves the regions with the same tables.
