# 37. A move took the tenants of an aborted move

**How it showed.** The directory's leader died while it stored the tenants of a large move. The next move named one tenant, was resumed by a third leader, and moved 984.

**Cause.** The aborted move had no record, so its serial was given out again, and its documents of tenants were read as the new move's.

**Fix.** A new leader counts on from the highest serial in any document, of a record or of tenants (`failover/operations.go`).

**Test.** `TestAMoveTakesOnlyTheTenantsThatItNames`.

**Cost.** Operations' numbers may have gaps.

**Found by** an independent review of `cd3f5b49`.
