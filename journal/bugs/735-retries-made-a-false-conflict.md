# 735. Retries made a false conflict

**How it showed.** Three merges into one record were stranded, and their client retried two. The third was `written`, though nobody else had written. So were commits of several records.

**Cause.** Retries come before their items, so they are told from new writes only later. A mark kept one edit that could be asked about, and a commit only the last write that it replaced.

**Fix.** `shard/retried.go`: a mark lists the first 33 edits since a takeover, and a keyed commit that replaces writes from after it lists them in a mark of its own, during a tenant's first 10,000 writes. Past those bounds the item is still `written`, and needs force.

**Rejected.** Linking every edit to the one before, which grows for as long as the outage lasts.

**Cost.** In those 10,000 writes, such a commit reads one more key for each record, and stores one more until the watch ends.

**Test.** `TestRetriesOfEarlierWritesAreNoConflictAndHideNone`.

**Found by** an independent test of the data and the audit of recorded requests, both made by a model.
