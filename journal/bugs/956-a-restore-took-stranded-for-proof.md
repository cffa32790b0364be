# 956. A restore took `stranded` for proof of a tenant

**How it showed.** The story of bug 940, with East dead: the restore put a deleted customer's records over its successor's.

**Cause.** A survivor calls any token past its copy of the other log `stranded`, even another cluster's.

**Fix.** Under a name that has had a deletion, only a token that is in force shows that the backup is of the present tenant.

**Cost.** Such a tenant whose last saved write really was stranded is skipped and listed. `--tenant` restores it.

**Test.** `TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade`.

**Found by** an independent test of the fixes of backups, made by a model.
