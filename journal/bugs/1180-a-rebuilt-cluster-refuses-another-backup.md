# 1180. A rebuilt cluster refuses another backup of the same tenant

**How it showed.** A tenant with over 16 epochs moved between two backups. A new cluster was restored from one. A restore of the other then refused the tenant, and pointed to `--tenant`. Nothing was lost.

**Cause.** The fix of bug 1131. The key with which a restore creates a tenant has the backup's landmark, and that slides with each epoch after the 16th.

**Fix.** A backup also has the tenant's last 32 changes of epoch, as `history`. A restore knows a tenant that was created under the key of any of them (`isRestoredAs`). Each has its millisecond, so a namesake shares none.

**Later.** That left backups that were 16 or more epochs apart, since an earlier one cannot have a landmark that came after it. From level 5 a shard keeps a tenant's creation when it trims the history, and shows it as `created`. That is then every backup's landmark, and needs no new member in a backup's line.

**What stands.** A tenant that had lost its creation by then, after 48 epochs, still has a landmark that slides. So has a backup from before the upgrade was finished. Nothing stored can tell those from a namesake, and the restore refuses until it is named.
That is still a known issue, shown by `TestBackupsWithNoCreationThatAreManyEpochsApartKnowEachOthersTenant`.

**Cost.** Up to a kilobyte a tenant in a backup, before compression.

**Tests.** `TestATenantThatOneBackupCreatedIsKnownToAnother`, `TestBackupsThatAreManyEpochsApartKnowEachOthersTenant` and `TestATenantShowsItsCreationHoweverOftenItMoves`.

**Found by** an independent test of the tools, made by a model.
