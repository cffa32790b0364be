# 365. A deletion was answered with an earlier one

**How it showed.** West came back on disks on which a deletion still ran. The name had since been used again. A new DELETE got the old operation, which then said `done`, and the tenant stayed.

**Cause.** An unconfirmed region cannot look a tenant up. That failure was treated as "no such tenant", for which any running deletion of the name will do.

**Fix.** Only a confirmed `tenant_not_found` joins such a deletion. `TestADeletionIsNotAnsweredWithThatOfAnEarlierTenant` failed before.

**Found by** an independent check on real processes.
