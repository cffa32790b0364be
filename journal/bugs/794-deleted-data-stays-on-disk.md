# 794. Deleted data stays on disk

**Open in part.**

**How it showed.** Forty records shared a word, and all were deleted. After every file had been rewritten, the disks still had it.

**Cause.** A dictionary goes only with its tenant, since nothing counts the records, entries and items that need it.

**No fix was tried.** It needs a pass that recompresses a tenant's records, and an entry that drops a dictionary once neither region can undo that.

**Test.** `TestTheWordsOfDeletedRecordsLeaveTheDisks`, marked.

## Fixed: an idle Raft log

A node that returned on an old disk and no longer had a shard kept a purged tenant's writes in its Raft log. Any idle node kept deleted documents there. Only a replica, or a running deletion, asked for a purge.

Every node now purges its log an hour after it starts, and every twelve hours from then on. That costs a checkpoint of each replica. The test is `TestANodeThatAGroupHasLeftGivesUpItsOldLog`.

In an independent try on twelve real nodes, the bytes were gone about 62 minutes after each node's last start. A node that never runs for an hour never purges so. To purge sooner would destroy what a repair may still need, and to add up its runs needs a new note on disk, which was not built.

**Found by** the project, which had admitted it.
