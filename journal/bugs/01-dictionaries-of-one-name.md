# 01. Two tenants could alter a third's records

**How it showed.** Two tenants, one in each region, wrote documents that a few minutes' search had found. Their shard halted. After the failover that its runbook
asks for, a neighbour's amount of 1000 read as 9000, and an acknowledged 9000 was stored as 1000.

**The cause.** A shard trained its compression dictionary on its callers' documents, and named it by 32 bits of its hash. So callers could give the two regions
different dictionaries with one name. A replica also cached dictionaries by that name, and kept the cache when a re-seed replaced its store.

**The fix.** No dictionary is trained, and no new write uses one. A document of under 4 KiB is stored as it came, and a larger one is compressed by itself with zstd, as before.
Records, entries and Raft logs that need a dictionary are read as they were. For those, the cache now belongs to one opening of one bank of keys, and a re-seed or
a snapshot starts a new one (`shard/documents.go`).

The rescue of writes from a damaged Raft log also went by the name alone. An old log that held both dictionaries gave the ledger one tenant's write with the other's text. It now keeps each region's apart
(`TestARescuedWriteIsReadWithItsOwnRegionsDictionary`, in `internal/core/shard`). A rescue can still take the wrong one if an earlier version was made to train two of one name in one region, or if the log
no longer has the dictionary and a re-seed has brought the other. Nothing in a document says more than the name.

A longer name would have mended this bug alone, but not [63](63-a-shared-dictionary-showed-a-neighbours-data.md). A dictionary for each tenant would take 100 KB of memory for each of 40,000.

**The tests.** `TestNoChoiceOfDocumentsHaltsAShard` and `TestAReseedForgetsTheDictionariesOfTheBankThatItReplaces`, in `test/stories`. The tests of repair that need a dictionary
now write as earlier versions did, with dictionaries from `testdata`. A cluster of 600,000 records that `cd3f5b49` wrote was started on the new binary, and a tenant's export was the same.
Other fixes then [raised the disk format](../decisions/a-new-format-for-the-fixes.md), so such a folder is now refused, and its records move by a backup.

**What it cost.** Disk, and bytes on the link and in the kernel's cache. After a load of 600,000 of the benchmark's orders, with the logs trimmed, a node's store took 321 MiB
where it had taken 133: one run each. The figures in `docs/performance.md` were measured before this change.

**Since then** each tenant has [a dictionary of its own](../decisions/a-dictionary-for-each-tenant.md), which its node names.

**What was left cannot occur.** The two dictionaries of one name were a whole shard's, and no release trained any: the fix came before 0.1.0, which refuses the folders from before it, as every later release does.
A backup has plain documents. The code that read those dictionaries was deleted in `35770b7c`, and a rescue looks a dictionary up by its tenant and the name that a node gave it.

**Found by** an independent review of `cd3f5b49`.
