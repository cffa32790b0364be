# 994. A deletion spared a second attempt at its creation

**How it showed.** A keyed creation was stranded, and then so was its retry, with a write. The first creation and the write were replayed. Once the tenant's deletion was `done`, the ledger and the log still gave the document.

**Cause.** Since the fix of [950](950-a-stranded-deletion-destroyed-the-next-tenant.md), a condemnation spares its identity under a higher first epoch. The tenant had the first attempt's, and the write the second's.

**Fix.** The sweep also condemns a creation that the tenant's own has superseded, and takes every write that was made again in the tenant.

**Cost.** None.

**Test.** `TestADeletionTakesTheItemsOfBothAttemptsAtItsTenantsCreation`.

**Found by** the audit of recorded requests, made by a model.
