# 728. An old token learnt of the name's next tenant

**How it showed.** A deleted tenant's credential wrote in the region that did not own the next tenant, and `stale_epoch` told it that tenant's owner and epoch.

**Cause.** That region answers some writes by itself, and did not look at their scope.

**Fix.** It checks the scope before it answers or forwards any write.

**Cost.** One more look into the cache of tenants for each forwarded write.

**Test.** `TestTheOtherRegionTellsAnOldTokenNothingOfTheNextTenant`.

**Found by** an independent test of the clients, made by a model.
