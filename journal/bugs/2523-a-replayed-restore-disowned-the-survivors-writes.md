# 2523. A replayed restore disowned the survivor's writes

**How it showed.** A restore in a cut was stranded, and the survivor confirmed a sale. After `stranded replay --all`, the sale's repeat was refused as undone, and a new key sold twice.

**Cause.** The restore named seqs with no epoch, and the survivor had given those seqs to other writes.

**Fix.** The run has the tenant's epoch, and no write of a later one is in it. Ignoring a replayed run would be wrong, since the restore's replayed commits do undo the writes that both regions had. This is within level 5.

Later: [2524](2524-a-replayed-restore-misses-replayed-writes.md).

**Cost.** A few bytes for each restore.

**Test.** `TestAReplayedRestoreNamesNoWriteOfTheSurvivor`.

**Found by** a model, testing on real processes.
