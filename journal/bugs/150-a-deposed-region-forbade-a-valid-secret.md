# 150. A deposed region forbade a valid secret

**How it showed.** A takeover undid a tenant, and its name was created again in West. East learned of the new tenant's secret before its shard had rejoined, and answered reads with it `forbidden`, which is final.

**Cause.** The shard compared the secret with the tenant that it still showed. Only refusals of writes were withheld without a lease.

**Fix.** A read that is `Unconfirmed` is never `forbidden` for that reason. It is passed on, or waits, or is `not_caught_up` (`deniesCaller` in `router/read.go`).

**Test.** `TestARegionThatHasYetToRejoinForbidsNoTokenOfANewerTenant` in `test/stories`.

**Cost.** In a region without a lease, the secret of an undone tenant gets 503 in place of 403. It is shown nothing either way.

**A moment with no tenant.** As it rejoins, East undoes the old tenant a moment before the new one arrives, and meanwhile answers a read of the tenant with `tenant_not_found`. That read is of the tenant as the region knows it, so no promise is broken.
Once East has shown the new tenant, it does not deny it (`TestARegionThatRejoinsDoesNotDenyANewerTenantThatItHasShown`).

**Found by** an independent tester of the clients.
