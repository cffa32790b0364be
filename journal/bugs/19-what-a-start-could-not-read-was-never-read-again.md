# 19. What one start could not read of its log was never read again

**How it showed.** Two nodes acknowledged a write. One lost its disk. The other rebooted, and its disk refused to read the end of the log during that start. The error passed, but
the write reached no ledger, and its file was deleted.

**The cause.** A start kept a damaged stretch of the log only for the groups whose proposals it could see there. Sectors that the disk refused read as zeros, and so were kept for nobody.

**The fix.** A gap in a file of which the disk has refused any sector is kept for every group (`noteUnread` in `wal/unreadable.go`). A group that has lost nothing lets go of it once it is ready.
One that reports a possible loss reads it every 30 seconds until the disk has returned it all, and hands its writes to the ledger.

**The test** is `TestAWriteThatAStartCouldNotReadIsRescuedWhenTheDiskRecovers`.

**A hole in that fix.** "Every group" meant those of which the start had read some record. If the disk refused the whole log, the write was lost as before. The gap is now also kept for a replica that
has only its store, or that is placed on the node afterwards (`logOfUnseen`). `TestAWriteIsRescuedFromALogOfWhichAStartCouldReadNothing` shows it. A shard that has never been saved is covered only once it has been placed on the node again.

**What it cost.** If the sectors never come back, the node keeps the file and logs an error, and the ledger is said to be incomplete, until an operator
[moves the file away](../../docs/runbooks/damaged-data.md#a-node-has-given-up-entries-of-its-raft-log).

**Found by** an independent review of `cd3f5b49`.
