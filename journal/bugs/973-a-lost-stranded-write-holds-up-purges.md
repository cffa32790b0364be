# 973. A lost stranded write holds up its shard's purges

**Open.**

**How it showed.** One tenant's stranded write was damaged on every replica. Another's deletion was `done`, and never `purged`.

**Cause.** `PurgeMark` gives none while the shard seeks any value, since an old bank or a replica's last copies may then hold the deleted tenant's documents. So it is after a re-seed that went without a record.

**No fix was tried.** Merely to drop that condition would say `purged` falsely. Last copies are kept by checksum, and would first have to say whose they are. Deleting the lost write's tenant ends the wait.

**Test.** `TestANeighboursLostStrandedWriteHoldsUpNoPurge`, marked.

**Found by** reading for other forms of 971, by a model.
