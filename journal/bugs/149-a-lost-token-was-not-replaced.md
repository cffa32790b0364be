# 149. Some `lost` answers had no token to go on with

**How it showed.** A token whose key had been lost with a region's disks was refused as `lost` with no `Homeport-Token`. The caller's next read could then miss its earlier writes that had survived.

**Cause.** The router made that refusal itself, after asking the leader, and did not look at the tenant.

**Fix.** `Shard.LostToken` reads the tenant and adds its token, unless the caller's secret is for another tenant of the name. The question to the other region carries that scope too.

**Test.** `TestATokenWhoseKeyWasLostIsReplacedByOneOfWhatTheTenantIsNow` in `test/stories`.

**Cost.** One more read for each such refusal.

**Found by** an independent tester of the clients.
