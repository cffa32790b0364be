# 2325. A restore repeated numbers and epochs

**How it showed.** Invoice number 1 was given again after a restore into a tenant that its application had made ready, and from a backup with no `numbers`. A tenant that had reached epoch 5 was rebuilt under epoch 3.

**Cause.** Numbers were skipped only where that seemed needed, and an equal creation passed for the same tenant. A new tenant began just above the saved epoch, though neither a backup nor the archive knows the later ones. An export had no numbers at all.

**Fix.** Numbers skip by the date unless the tenant is proved to be the saved one, by a dated change of epoch or by the saved write. A tenant that a restore creates skips epochs in the same way. An export has `numbers` if any was given, and an import obeys it. [The decision](../decisions/a-tenant-is-restored-whole.md) has the options.

**Later.** A tenant that existed kept its epoch, and could later get one that the lost cluster had given. One below the saved epoch was refused, which broke rebuilds that 0.4.0 had documented. From level 5, the write that skips the numbers also raises the epoch (`apply/handover_restores.go`), and the refusal is left only for a cluster whose upgrade is not finished. Also see [2573](2573-a-second-rebuild-took-numbers-back.md).

**Cost.** Restored tenants have epochs of 15 or 16 digits. The import of numbers into another tenant needs an admin's token.

**Test.** `TestARestoreGivesBackTheWholeTenant`, `TestTheToolsFindEachObstacleBeforeTheyWrite`, `backup.txtar`, `TestATenantThatWasMadeReadyIsFilledOnlyAboveTheSavedEpochs`, `TestARestoreRaisesTheEpochOfATenantThatExists` and `TestAStrandedRaiseOfARestoreSwallowsNoEpochBump`.

**Found by** a model, testing on real processes.

The script that first showed a backup with no `numbers` rolls from 0.3.0, which this release does not mix with. It held until that was ended, and holds when it rolls from 0.4.0.
