# 990. A forced creation met a stranded deletion

**How it showed.** Bob's tenant was deleted in a cut, and a takeover stranded that. On the survivor an admin forced Ann's stranded creation into it. At the rejoin her writes were erased with his.

**Cause.** Force declares two tenants to be one. The survivor took it without knowing whether the present tenant was condemned.

**Fix.** Such a force is `unavailable` until the ledger is complete.

**Cost.** It waits through an outage.

**Test.** `TestNoCreationIsForcedIntoATenantWhoseDeletionMayBeStranded`.

**Found by** a review of the code, made by a model.
