# 163. Deletes just before a log's trim point were lost

**How it showed.** A shard that had trimmed its log was re-seeded under load. Some hundreds of acknowledged deletes were neither in force nor in the ledger.

**Cause.** A stored run goes only with its last entry, so it still holds some that were trimmed, and `writesIn` visited those. The list of keys left their deletes to be filed by their entries, but only entries past the trim point are filed.

**Fix.** `writesIn` begins at the offset that it is given.

**Test.** `TestTheWritesOfALogBeginWhereAskedInTheMiddleOfARun` in `internal/core/shard`.

**Cost.** None.

**Found by** an independent tester of re-seeds, on real processes.
