# 952. A stranded token passed for a deleted tenant's

**How it showed.** A tenant was stranded whole, and replayed after another of its name was deleted. Its token got `tenant_not_found`, so its client never learnt that the write was stranded.

**Cause.** Every token from before the name's last purge counted as the purged tenant's.

**Fix.** A stranded token stays `stranded` if the ledger has the creation of a tenant of that name which was not deleted.

**Cost.** Under such a name, a deleted tenant's stranded token says `stranded` too, which it was.

**Test.** `TestATokenStaysStrandedWhenAnotherTenantOfItsNameIsDeleted`.

**Found by** an independent test of the core, made by a model.
