# 370. A creation got a tenant whose deletion had been accepted

**How it showed.** West accepted a DELETE. A creation of the name, sent to East just afterwards, got 200 with the old tenant, which then vanished.

**Cause.** A deletion was accepted once one region's shard had it, and even if that shard had not answered.

**Fix.** It is accepted only once both regions have it, which adds a round trip. The creation is then `unavailable`, or makes a new tenant.

**What remains.** In a cut, the owner accepts alone. The other region shows the tenant until the heal, to a creation as to a read. That 200 creates and acknowledges nothing, and the deletion is not `done` until the heal, so it breaks no promise.

**Found by** an independent check on real processes. The test is `TestACreationThatFollowsAnAcceptedDeletionDoesNotGetThatTenant`.
