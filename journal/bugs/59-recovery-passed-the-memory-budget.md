# 59. Recovery passed the memory budget

**No idempotency key expired while a region was deposed.** The survivor kept them all, to match stranded writes with their retries, so its disk and its Bloom filters grew for as long as the outage lasted.
A retry is promised for an hour, so the survivor now holds the generations of the hour before its takeover and the hour after, and the rest expire as usual. It also goes on counting time after it has dropped its outbox.
`TestASurvivorHoldsOnlyTheKeysOfTheHourAfterItsTakeover` shows it. The cost: a retry that comes over an hour after the takeover, and over an hour before the rejoin, leaves its item open, with the conflict `written`.

**A rejoin of large commits took a node of 256 MiB to 592.** Eight shards each had one stranded commit that deleted 24 records of 1 MB. Each went into the outbox, the link, the survivor's Raft log, its inbox and both ledgers with all that it had overwritten.
But the ledger shows no overwritten document of a write that has over 8 MiB of them, and compares them only to tell whether a record is unchanged. Such a write now keeps a hash of each in its place.
`TestAStrandedCommitCrossesTheLinkWithoutMoreDocumentsThanTheLedgerShows` shows it. It cost nothing that a caller can see.

On real processes the worst node then had 228 MiB. With the same records in commits of 8 MB, which keep their documents, it had 238. These are single runs, with eight shards on three nodes a region.

**The peak still grew with the shards of a node.** With one stranded commit of 7 MB in each of 64 shards, a node of 256 MiB had 513 to 805. Every bound was for one shard, and let one entry through however large. All shards rejoin at the same moment.
There are now three bounds for the whole node, each a part of the memory that takeovers have:

| What | Bound | Where |
|---|---|---|
| Applying | A shard that is undoing or matching, or whose next entry is large, reserves memory for its job, and waits for checkpoints, as a large takeover does | `replica/largejobs.go` |
| Sending | Batches of over 256 KiB that are read from the store share one window, and their streams take turns. A stream that waits says so, and is not taken for stalled | `mirror/largebatches.go` |
| Following | A follower declines a message of over 128 KiB while more than that memory is committed and waits to be applied, in all its shards together | `replica/largejobs.go` |

With the first two, the worst node of the same rejoin had 206 MiB. `TestARejoinOfManyShardsWithLargeCommitsStaysWithinTheBudget` measures that. It takes minutes and several GB of disk, so it runs only with `HOMEPORT_HEAVY_TESTS=1`.
`TestTheShardsOfARejoinTakeTurnsWithTheirLargeCommits`, in `test/stories`, always runs, and fails without either of the first two. The third has `TestAFollowerDeclinesLargeEntriesWhileTooManyAwaitMemory`, in `replica`.

**A hole in the third.** It counted only the next entry of each shard, and declined only those of over 1 MiB. A follower of 256 MiB that was let run for a fifth of the time, beside commits of 3 MB to 24 shards, held two for each and reached 374.
It now counts all that is committed, and the same run had 258, and 297 on a leader. These are single runs.

**What it cost.** A node of 256 MiB undoes one shard at a time, and that rejoin took 23 s. Large commits wait their turn too, to be applied on a small node and to cross the link, and a batch that had to wait is read twice.

**A hole in the second.** The window is the sender's, and leaves out what is sent as it is written. So a node could hold a window from each of many senders, and a large batch for each of its shards.
A receiver now declines a large batch while it has two windows that it has accepted and not applied (`lacksMemoryFor` in `mirror/largebatches.go`). `TestANodeHoldsFewOfTheLargeBatchesThatItIsSent` shows it.
A batch that is declined crosses the link again, up to 2 s later. It is still in memory for the moment in which it arrives.

**Found by** an independent review of `cd3f5b49`.
