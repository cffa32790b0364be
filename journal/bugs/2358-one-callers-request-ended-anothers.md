# 2358. One caller's request ended another's

**How it showed.** There were four forms. One busy tenant's snapshots had another's `trimmed` after a pause of 5 s. A tenant's fifth snapshot was `overloaded`, where the manual says that it replaces the idlest. One request that was pinned to a region which did not know its token ended all that token's streams at a gateway. And a GET took an `Idempotency-Key`, against the API's page.

**Cause.** Room for a snapshot was made by dropping every one that had rested for 3 s, whoever had filled the memory. The fifth waited for the same rest. A gateway forgot a token at any node's refusal.

**Fix.** A tenant's further snapshots must leave as much free as the tenant then holds, and make room only among its own. Only a tenant's first can end another's that rests, when many tenants together have filled the memory. The fifth replaces the idlest. A gateway forgets no token for the answer to a call that was pinned to the other region. A GET with a key is `invalid`.

**Test.** `TestOneTenantsSnapshotsEndNoneOfAnothers`, `TestATenantsFifthSnapshotReplacesItsIdlest`, `TestOnlyTheCallThatIsPinnedMeetsTheOtherRegionsRefusalOfAToken`, and the guards' test of every route. `TestATenantsOwnSnapshotsCannotStopABackup` had demanded the refusal, and now demands that only the last four are held.

**Found by** a model, testing on real processes.
