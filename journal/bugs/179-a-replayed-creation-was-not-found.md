# 179. A tenant whose creation had been replayed was not found

**How it showed.** The replay of a stranded creation succeeded in East. The same client's next read there was `tenant_not_found`, which no client retries, in about a fifth of the tries.

**Cause.** The fixes of bugs [138](138-the-client-missed-its-own-replay.md) and [146](146-a-new-tenant-was-not-found.md) each left this case to the other. The answer had no token, and the region that passed the replay on did not wait for the tenant.

**Fix.** Such a replay is answered as a creation is: with the creation's token (`describeCreation` in `shard/handover.go`), and once the region that passed it on has the tenant.

**Test.** `TestATenantWhoseCreationWasReplayedIsFound` in `test/stories`.

**Cost.** Such a replay takes one more commit. As with a creation, a repeat after the tenant's first write has no token. At first it did not wait either, which another tester showed.

**Found by** an independent tester of the clients, on real processes.
