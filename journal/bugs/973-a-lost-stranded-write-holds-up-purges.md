# 973. A lost stranded write held up its shard's purges

**How it showed.** One tenant's stranded write was damaged on every replica. Another's deletion was `done`, and never `purged`.

**Cause.** `PurgeMark` gave none while the shard sought any value, since an old bank or a replica's last copies may then hold the deleted tenant's documents. So it was after a re-seed that went without a record.

**Fix.** A replica begins a purge by deleting the last copies that no stand-in is left for. An old bank makes way for a purge as it does for the next re-seed: once every replica has answered that it has nothing that is lacking.

**Rejected.** Merely to drop the condition would say `purged` falsely.

**Cost.** A replica that has last copies scans its shard before a purge. A purge still waits if a damaged record may be a stand-in whose value only the old bank or a last copy has, since nothing is destroyed on a guess. A put or a delete of that record ends the wait.

**Test.** `TestANeighboursLostStrandedWriteHoldsUpNoPurge`, `TestAnOldBankThatHasNothingMakesWayForAPurge`, `TestARecoveredRecordGoesWithItsTenantThoughAnotherStandInStays`. Only a unit test, `TestOnlyALastCopyWithNoStandInIsNeedless`, covers the choice of last copies: no story fails without their deletion.

**Found by** reading for other forms of 971, by a model.
