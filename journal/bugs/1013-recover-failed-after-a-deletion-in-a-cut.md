# 1013. `recover` failed after a deletion in a cut

**How it showed.** A tenant was deleted in a cut. `recover` then timed out, though every remaining tenant took writes.

**Cause.** The other region still counted the tenant, which therefore seemed to have no owner.

**Fix.** If a shard is cut off and has no tenant in transit, each of its undelivered entries may account for one such tenant (`Writable` in `recovery/statuses.go`).

**Cost.** In such a shard, a tenant whose arrival a falsely vouched region has forgotten can pass for deleted.

**Test.** `TestRecoverTellsATenantThatWasDeletedInACutFromOneInTransit`.

**Found by** an independent test of the core, made by a model.
