# 1102. An old backup overwrote a namesake that had moved often

**How it showed.** A tenant was created after a backup of 0.2.0, under a name that the backup had, and was moved 32 times. A restore planned to overwrite it.

**Cause.** Such a backup names no creation, so the tenant's history of epochs must show that it is old enough. That history had lost its beginning, and the doubt counted only under a name that had had a deletion.

**Fix.** It always counts (`judgePresent` in `archive/plan.go`). The restore leaves the tenant alone, names it, and fails.

**Cost.** The true tenant must be named with `--tenant` too, if it has had 32 epochs since a backup from before 0.3.0.

**Later.** The dates still let such a backup overwrite another cluster's tenant, if that had the name before the backup was taken. Comparing the records that are older than the saved `seq` was weighed, but two clusters that began with one fixture would pass. So such a backup now proves nothing (`prove` in `archive/identity.go`), and the rule of dates is gone. Every tenant that it is to overwrite must be named, unless a restore of it created that one or nobody has written it.

**Test.** `TestAnOldBackupOverwritesNoTenantUnlessThatIsNamed`. `TestWhatEarlierReleasesStoredOpensWhole` names the tenants of those two releases.

**Found by** a review of the fix of 980, made by a model.
