# 1306. A restore skipped a tenant on a guess

**How it showed.** Cluster B had deleted its tenant `shop`. A later backup of cluster A's `shop` was restored into B. The
command said that the tenant had been deleted after the backup, left it out, and exited with 0.

**Cause.** Any deletion under the name counted as the saved tenant's, unless the saved tenant was seen to be present.

**Fix.** A tenant is skipped only on proof: a region knows the token of its last saved write, and no longer has its tenant
(`whyLeftOut`). Otherwise it is left out and the command fails.

**Not chosen.** The deleted tenants' creations could be listed, but two clusters give the same creation to requests with one
idempotency key. Dates could be compared, but they are of different calendars. A token names one place in one cluster's log.

**Cost.** A restore also fails for a deleted tenant whose backup has no token, and for one that was restored into a new
cluster and deleted there. Neither is brought back.

**Test.** `TestARestoreFailsForATenantWhoseNameAnotherClusterHasDeleted`. `TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade`
had demanded the skip.

**Found by** an independent stress test, made by a model.
