# 19. What one start could not read of its log was never read again

**How it showed.** Two nodes acknowledged a write. One lost its disk. The other rebooted, and its disk refused to read the end of the log during that start. The error passed, but
the write reached no ledger, and its file was deleted.

**The cause.** A start kept a damaged stretch of the log only for the groups whose proposals it could see there. Sectors that the disk refused read as zeros, and so were kept for nobody.

**The fix.** A gap in a file of which the disk has refused any sector is kept for every group (`noteUnread` in `replica/salvage.go`). A group that has lost nothing lets go of it once it is ready.
One that reports a possible loss reads it every 30 seconds until the disk has returned it all, and hands its writes to the ledger.

**The test** is `TestAWriteThatAStartCouldNotReadIsRescuedWhenTheDiskRecovers`.

**What it cost.** If the sectors never come back, the node keeps the file and logs an error, and the ledger is said to be incomplete, until an operator
[moves the file away](../../docs/runbooks/damaged-data.md#a-node-has-given-up-entries-of-its-raft-log).
