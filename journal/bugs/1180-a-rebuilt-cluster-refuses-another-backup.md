# 1180. A rebuilt cluster refuses another backup of the same tenant

**Open.**

**How it showed.** A tenant with over 16 epochs moved between two backups. A new cluster was restored from one. A restore of the other then refused the tenant, and pointed to `--tenant`. Nothing was lost.

**Cause.** The fix of bug 1131. The key with which a restore creates a tenant has the backup's landmark, and that slides with each epoch after the 16th.

**No fix was tried.** The key needs something that lasts as long as the tenant, and that a namesake with the same creation cannot share. A refusal is better than the overwriting that 1131 ended.

**Test.** `TestATenantThatOneBackupCreatedIsKnownToAnother`, marked.

**Found by** an independent test of the tools, made by a model.
