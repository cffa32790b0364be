# 950. A stranded deletion destroyed the next tenant

**How it showed.** East created and deleted a tenant in a cut, and died. West created the name under the same idempotency key, and took 50 writes. At East's return they were destroyed, with no item and no loss listed.

**Cause.** An identity comes from the key of the creation. A region that knows of the deletion gives the next tenant another, but West did not know.

**Fix.** A condemnation has its tenant's first epoch, and spares a tenant that began later, with that tenant's items of the ledger. Those of 0.2.0 have none, and spare nothing.

The history checker had demanded the loss, since it knows a tenant by its identity. It now [goes by first epochs too](../findings/strict-checks-of-records.md#tenants-that-are-created-again).

**Rejected.** Going by the epoch of the last creation: a tenant that the survivor had replayed then outlived its deletion, so a replay keeps the original's. A new identity for every creation: a retry after a takeover could then not supersede its stranded first attempt. Giving the second tenant a new identity when the deletion arrives: that entry can be stranded in its turn.

**Cost.** The two tenants still share an identity: see [955](955-a-tenant-created-again-inherits.md).

**Test.** `TestAStrandedDeletionSparesATenantThatWasCreatedAgainUnderTheSameKey`.

**Found by** an independent test of the core, made by a model.
