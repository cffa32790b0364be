# 59. Recovery passed the memory budget

Still open, for a rejoin of many shards that each have a large stranded commit.

**No idempotency key expired while a region was deposed.** The survivor kept them all, to match stranded writes with their retries, so its disk and its Bloom filters grew for as long as the outage lasted.
A retry is promised for an hour, so the survivor now holds the generations of the hour before its takeover and the hour after, and the rest expire as usual. It also goes on counting time after it has dropped its outbox.
`TestASurvivorHoldsOnlyTheKeysOfTheHourAfterItsTakeover` shows it. The cost: a retry that comes over an hour after the takeover, and over an hour before the rejoin, leaves its item open, with the conflict `written`.

**A rejoin of large commits took a node of 256 MiB to 592.** Eight shards each had one stranded commit that deleted 24 records of 1 MB. Each went into the outbox, the link, the survivor's Raft log, its inbox and both ledgers with all that it had overwritten.
But the ledger shows no overwritten document of a write that has over 8 MiB of them, and compares them only to tell whether a record is unchanged. Such a write now keeps a hash of each in its place.
`TestAStrandedCommitCrossesTheLinkWithoutMoreDocumentsThanTheLedgerShows` shows it. It cost nothing that a caller can see.

On real processes the worst node then had 228 MiB. With the same records in commits of 8 MB, which keep their documents, it had 238. These are single runs, with eight shards on three nodes a region.

**What is open.** Nothing reserves memory for a rejoin's steps, or for the large entries that it sends, so the peak grows with the shards of a node. With one stranded commit of 7 or 8 MB in each shard, a node of 256 MiB
had 280 with 32 shards, and 513 and 805 in two runs with 64. A fix needs one bound for all of a node's shards, in the undo, the sender and the receiver, and has not been tried.
`TestARejoinOfManyShardsWithLargeCommitsStaysWithinTheBudget` shows it, and is expected to fail. It takes minutes, so it runs only with `HOMEPORT_HEAVY_TESTS=1`.
