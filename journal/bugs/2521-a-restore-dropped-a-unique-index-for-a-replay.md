# 2521. A restore booked a seat twice, and dropped the unique index

**How it showed.** Ann's order of seat 5 was stranded, and Bob got that seat. Later he was moved, and her order was replayed. A restore to a time in between gave both of them seat 5, deleted the index, and succeeded.

**Cause.** The fix of [2321](2321-a-restore-deleted-an-earlier-order.md) made replays on the saved records without regard to indexes. It then tried the indexes on the result, and took any failure for an index that had still been building.

**Fix.** The saved records alone decide which indexes a tenant gets. Each replay must then fit all of those, or it is named and the command fails.

**Cost.** None. The two readings of the backup have become one.

**Test.** `TestAReplayThatAUniqueIndexRefusesIsNamedAndTheIndexStays`.

**Found by** a model, testing on real processes.
