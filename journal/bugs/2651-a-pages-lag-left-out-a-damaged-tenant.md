# 2651. A page's lag left out a damaged tenant

**How it showed.** Seed 20151007500414. A tenant was due a reset and had a record that could not be read, so the feed passed over its writes. The page named it in `damaged`, and yet gave the lag of the other tenants.

**Cause.** A place that skips a tenant still moves along the logs, and was dated by that.

**Fix.** The lag is unknown while a page names such a tenant. The archive's pages keep the other tenants' lag, since it has a time of its own for each that is left out, and one lost record must not stop it. The checker allows that of the archive's pages alone.

**Cost.** A consumer knows no lag for the other tenants of its partition meanwhile.

**Test.** `TestALostRecordHoldsUpOnlyItsTenantAndOnlyUntilItIsReplaced`, and the seed.

**Found by** the simulator. A model traced it.
