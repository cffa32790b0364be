# 2632. A purged key stayed as a page's bound

**How it showed.** A tenant's creation, writes and deletion were all stranded by a rival takeover. When the deletion said `purged`, the manifests of all three of East's replicas still had a record's key.

**Cause.** A page of the index is bounded by the start of a key that it once had. Only a dropped range moved such a bound. An undo deletes its keys one by one, as a client does, so their bounds stayed through every compaction.

**Fix.** Whenever a page is written, its bound becomes the start of its first key (`boundFor`). A purge writes every page. That replaces the rule for dropped ranges. The format is as before.

**Cost.** One comparison for each page that is written. If the page before is damaged, a read of a deleted key between the two bounds is refused until the repair.

**Tests.** `TestAPurgeLeavesNoTraceOfKeysThatWereDeletedOneByOne`, and `TestATenantWhoseCreationAndDeletionAreBothStrandedStaysDeleted` with a rival.

**Found by** a model, by [running old stories at the newest level](../findings/stories-at-the-shipped-level.md).
