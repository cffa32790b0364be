# 982. A tenant's successor got an import's records and quota

**How it showed.** A tenant was deleted during its import, and its name was used again. The new tenant got the remaining records and the quota, and the command exited 0. A restore could give it the quota too.

**Cause.** Those writes went by the name alone.

**Fix.** An import keeps to the tenant that its first line found. Every commit and quota names that tenant's epoch, and the identity is checked whenever the epoch has changed (`underEpoch`).

**Cost.** One more field of a change of quota. An import asks each tenant's owner before it writes.

**Test.** `TestAnImportGivesATenantsSuccessorNoRecordAndNoQuota` and `TestAQuotaIsSetOnlyUnderTheEpochThatItNames`.

**Found by** a review of the fixes of backups, made by a model.
