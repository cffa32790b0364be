# 940. A restore took another cluster's tenant for its own

**How it showed.** An application made its idempotency keys from tenants' names. In a rebuilt cluster, a restore overwrote a deleted tenant's successor, as in bug 705.

**Cause.** That fix compared creations. Those come from the name and the key, and differ only within one cluster.

**Fix.** A backup also has the token of each tenant's last write. Under a name that was ever deleted, only a tenant that knows that token counts as the backup's.

**Cost.** If that write was lost with its disks, such a tenant is skipped and listed. `--tenant` restores it.

**Test.** `TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade`.

**Found by** two independent tests of the tools, each made by a model.
