# 977. `recover` called a tenant in transit writable

**How it showed.** A cut caught a move, and the receiver wrote another tenant of that shard. `recover` said that every tenant was writable.

**Cause.** The fix of bug 1013 looked for tenants in transit in each region alone. Only the sender counts them, so the receiver's backlog passed for a deletion.

**Fix.** No backlog counts in a shard in which either region has a tenant in transit.

**Cost.** None.

**Test.** `TestRecoverTellsATenantThatWasDeletedInACutFromOneInTransit`.

**Found by** an independent test of that fix, made by a model.
