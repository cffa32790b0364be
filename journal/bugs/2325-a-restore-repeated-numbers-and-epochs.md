# 2325. A restore repeated numbers and epochs

**How it showed.** Invoice number 1 was given again after a restore into a tenant that its application had made ready, and from a backup with no `numbers`. A tenant that had reached epoch 5 was rebuilt under epoch 3.

**Cause.** Numbers were skipped only where that seemed needed, and an equal creation passed for the same tenant. A new tenant began just above the saved epoch, though neither a backup nor the archive knows the later ones. An export had no numbers at all.

**Fix.** Numbers skip by the date unless the tenant is proved to be the saved one, by a dated change of epoch or by the saved write. A tenant that a restore creates skips epochs in the same way. An export has `numbers` if any was given, and an import obeys it. [The decision](../decisions/a-tenant-is-restored-whole.md) has the options.

**What is left.** Nothing raises the epoch of a tenant that exists. One that was made ready under a lower epoch than the saved one is refused unless it is named. One at the saved epoch is filled, and can later get an epoch that the lost cluster gave after the backup.

**Cost.** Restored tenants have epochs of 15 or 16 digits. The import of numbers into another tenant needs an admin's token.

**Test.** `TestARestoreGivesBackTheWholeTenant`, `TestTheToolsFindEachObstacleBeforeTheyWrite`, `backup.txtar`. Part of `TestATenantThatWasMadeReadyIsFilledOnlyAboveTheSavedEpochs` is marked.

**Found by** a model, testing on real processes.
