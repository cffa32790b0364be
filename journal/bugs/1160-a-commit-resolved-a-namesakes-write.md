# 1160. A commit resolved a write of its tenant's namesake

**How it showed.** Seed 150672001097 on `68297487`. After a false `confirm_down`, both regions created a tenant of one name. A write went to West's tenant, which was stranded, and its retry to East's. An operator's commit later resolved the item, and was in force beside the retry, against promise F16.

**Cause.** Since [bug 706](706-another-tenants-write-closed-a-stranded-one.md), no write of one tenant counts as the retry of another's. So the item stayed open, and a retry after the commit was made too. Such an item could not be replayed, nor resolved with the tenant's token, but an operator could resolve it.

**Fix.** A commit that resolves a write which may be of another tenant is `precondition_failed`, whoever sends it. Entries of the released versions apply as before.

**Cost.** The operator must first force the stranded creation, or else commit without `resolves` and discard the item.

**Not chosen.** Looking for the retry in the other tenant covers only a retry that comes first. Refusing a later one would keep a tenant from its own idempotency key.

**Test.** `TestNoCommitResolvesAWriteOfItsTenantsNamesake`. [Bug 1271](1271-an-upgrade-frees-a-resolved-write.md) is about such a commit of release 0.2.0.

**Found by** the simulation, made by a model.
