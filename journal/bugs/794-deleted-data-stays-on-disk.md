# 794. Deleted data stays on disk

**Open.**

**How it showed.** Forty records shared a word, and all were deleted. After every file had been rewritten, the disks still had it.

**Cause.** A dictionary goes only with its tenant, since nothing counts the records, entries and items that need it.
By reading, a node that returns on an old disk and no longer has a shard also keeps that shard's entries in its Raft log: only a replica, or a running deletion, asks for a purge.

**No fix was tried.** The first needs a pass that recompresses a tenant's records, and an entry that drops a dictionary once neither region can undo that. The second needs a node to purge its log once a replica has left it.

**Test.** `TestTheWordsOfDeletedRecordsLeaveTheDisks`, marked. The second has none.

**Found by** the project, which had admitted it.
