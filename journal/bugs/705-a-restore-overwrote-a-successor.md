# 705. A restore overwrote a deleted tenant's successor

**How it showed.** In a rebuilt cluster, a restore put a deleted tenant's records over those of the next tenant of its name.

**Cause.** `DeletedSince` compared the epochs of two clusters.

**Fix.** A backup names each tenant's creation. A name that the cluster has ever deleted is skipped, unless the backup is of the tenant that has it now.

**Cost.** Earlier releases cannot restore new backups. A tenant whose name was deleted before the backup, and is unused now, is skipped and listed too. Older backups are judged by the dates in the tenant's history, and so by clocks.

**Test.** `TestABackupIsOfOneTenantOfItsName` covers the new rule alone.

**Found by** independent tests of the tools and from other systems' reports, made by a model.
