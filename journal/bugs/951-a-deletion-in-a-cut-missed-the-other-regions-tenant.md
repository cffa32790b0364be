# 951. A deletion in a cut missed the other region's new tenant

**How it showed.** East created a tenant in a cut. Its DELETE in West was `tenant_not_found`. If an earlier tenant's deletion was still running there, the request joined that, said `done` after the heal, and left the tenant.

**Cause.** With the link down, the look-up took its own region's word that the name was free.

**Fix.** A shard that finds a name free says which region may create it. If that is the other and cannot be asked, the request is `owner_unreachable`, before its key is kept.

**Cost.** In a cut, a DELETE of a name that really is free gets that answer too, for half the names.

**Test.** `TestOnlyTheRegionThatCreatesANameSaysInACutThatItHasNoTenantToDelete`, `TestADeletionInACutDoesNotJoinThatOfAnEarlierTenant`.

**Found by** three independent tests, of the promises, the core and the tools, made by a model.
