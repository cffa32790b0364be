# 972. A lost stranded write outlived its tenant

**How it showed.** A deletion was `done`, but the ledger's listing stayed `unavailable`, and counted an open item.

**Cause.** Both the sweep and the erasure took an item that was set aside for missing.

**Fix.** An erasure takes such a write, and counts the name's open items again. The sweep names it if it was made under the deleted tenant's epochs, and no creation in the ledger may be its tenant's.

**Cost.** One scan of the name's remaining items. A lost creation or rescued item stays, since its name does not say whose it is.

**Test.** `TestATenantsLostStrandedWriteGoesWithIt`.

**Found by** an independent test of the core, made by a model.
