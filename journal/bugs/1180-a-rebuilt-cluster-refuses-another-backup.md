# 1180. A rebuilt cluster refuses another backup of the same tenant

**Open for backups that are 16 or more epochs apart.**

**How it showed.** A tenant with over 16 epochs moved between two backups. A new cluster was restored from one. A restore of the other then refused the tenant, and pointed to `--tenant`. Nothing was lost.

**Cause.** The fix of bug 1131. The key with which a restore creates a tenant has the backup's landmark, and that slides with each epoch after the 16th.

**Fix.** A backup also has the tenant's last 32 changes of epoch, as `history`. A restore knows a tenant that was created under the key of any of them (`isRestoredAs`). Each has its millisecond, so a namesake shares none.

**What stands.** An earlier backup cannot have a landmark that came after it, as one does 16 epochs later. A later backup loses the earlier's after 17. All that a tenant keeps for good is its creation and its first epoch, and a namesake in another cluster can share both. A refusal is better than the overwriting that 1131 ended. Storing the creation's date for good would end it for new tenants. That changes the shards' rows and the API, and was not tried.

**Cost.** Up to a kilobyte a tenant in a backup, before compression.

**Tests.** `TestATenantThatOneBackupCreatedIsKnownToAnother`. `TestBackupsThatAreManyEpochsApartKnowEachOthersTenant` is marked.

**Found by** an independent test of the tools, made by a model.
