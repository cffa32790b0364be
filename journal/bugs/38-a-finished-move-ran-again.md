# 38. A finished move ran again on old disks

**How it showed.** East's disks were copied during a move to West. The move ended, and the tenant was moved back. East returned on the copies, and after the failback it moved the tenant to West again.

**Cause.** The old directory had the operation as running, and the re-seeded shard no longer remembered its order.

**Fix.** An operation records the directory's last restart on unproved disks. After another it gives no further order, and fails with a detail that says why (`failover/move.go`).

**Test.** `TestAFinishedMoveDoesNotRunAgainOnOldDisks`.

**Cost.** A move or a failback that a whole region's power loss interrupts must be sent again, and some of its tenants may have moved though it has failed. So must one that is running
when its directory is upgraded to this change, if that directory has ever restarted on unproved disks.
