# 176. A namesake's stranded creation cost a tenant its stranded quota and home

**How it showed.** A tenant's creation was stranded, and another request created that name again. The old creation stayed open in the ledger. A later takeover stranded the new tenant's quota and home, and neither was made again.

**The cause.** `mayRestore` refused while any creation of the name was undecided or discarded, since the setting might be that other tenant's. It was written before decisions named their tenants.

**The fix.** A setting that names the present tenant is made again, whatever else the ledger has of that name. Any other is judged as before.

**The test** is `TestANamesakesStrandedCreationDoesNotCostATenantItsStrandedQuota` in `internal/core/shard`. **The cost** is none.

**Found by** an independent tester of the core, on real processes.
