# 370. A creation got a tenant whose deletion had been accepted

**How it showed.** West accepted a DELETE. A creation of the name, sent to East just afterwards, got 200 with the old tenant, which then vanished.

**Cause.** A deletion was accepted once one region's shard had it, and even if that shard had not answered.

**Fix.** It is accepted only once both regions have it, which adds a round trip. The creation is then `unavailable`, or makes a new tenant.

**In a cut** the owner accepts alone, and the other region still answered a creation with 200 until the heal. The cause was a special case: any region that had the tenant answered a creation itself.
That is deleted, and a creation goes to the owner as every write does. So a repeat in the other region costs one round trip, and a cut refuses it there with `owner_unreachable`.
The test is `TestACreationInACutDoesNotGetATenantThatItsOwnerHasCondemned`.

**Found by** an independent check on real processes. The test is `TestACreationThatFollowsAnAcceptedDeletionDoesNotGetThatTenant`.
