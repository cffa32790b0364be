# 2570. A restore in an outage lost a repeated order

**How it showed.** An order was stranded, and its client repeated it at the survivor. A restore to a time before the repeat deleted it, while the deposed region was still away. At the rejoin its item was filed as `superseded`, so nothing had the order or named it.

**Cause.** A restore finds such writes in the ledger, which did not have this one yet. The filing took any retry for the write in force.

**Fix.** A retry that a restore may have undone supersedes nothing. The item stays open with the conflict `key`, so it takes force, since the restore may have stopped before it reached those records. This is within level 5.

**Not chosen.** Refusing a restore while the ledger is incomplete would stop every restore for the length of an outage.

**Cost.** One read for each item that has a retry.

**Test.** `TestAWriteWhoseRetryARestoreUndidBeforeTheRejoinStaysOpen`.

**Found by** a model, testing on real processes.
