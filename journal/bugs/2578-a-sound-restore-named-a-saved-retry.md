# 2578. A sound restore failed for a retry that it had

**How it showed.** A stranded sale was repeated at the survivor, and a backup was taken before the rejoin. Each restore of it named the sale as made again later, and failed.

**Cause.** It went by when the item was closed, which was at the rejoin.

**Fix.** A listing over gRPC has the seq that made an item again. A restore in place passes over those up to its last saved write.

**Cost.** None.

**Test.** `TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater`.

**Found by** a model, testing on real processes.
