# 366. A repeat in the other region deletes the next tenant (open)

**How it shows.** A DELETE with an idempotency key is done in West, and the name is used again. The same request then reaches East, and deletes the new tenant.

**Cause.** The key is kept with the operation, in the directory of the region that accepted it.

**Remedy, not yet made.** Keep the keys with the shard's tombstone, which both regions have before the name is free.

**Found by** review. `TestADeletionThatIsRepeatedInTheOtherRegionSparesTheNextTenant` is expected to fail.
