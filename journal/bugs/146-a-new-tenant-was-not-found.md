# 146. A tenant that had just been created was not found

**How it showed.** East answered 201 to a creation that it had passed on to West. The next read in East was `tenant_not_found`, which no client retries, in more than half of the tries.

**Cause.** West's answer crosses the link sooner than its log does. There were two more ways to the same answer. A replica that lagged gave it if it could not ask its leader. And a creation gave no token, so a client could not make the other region wait for it.

**Fix.** The region that passes a creation on answers once it has the tenant itself (`awaitTenant` in `router/write.go`). A read says `tenant_not_found` only after a quorum read (`deniesTenant` in `router/read.go`).
A creation gives its token, as `made` or `Homeport-Token`, and the Go client's reads wait for it.

**Test.** The first four of `test/stories/requests/new_tenant_test.go`, and `TestReadsWaitForTheClientsOwnCreationAndATenantForItsOwnWrite` in `client`.

**Cost.** Such a creation takes one more commit. If this region is several seconds behind, it is `unavailable` with its outcome unknown, and can be repeated in the other. A read of a tenant that does not exist takes a round of heartbeats, and is `unavailable` while the shard has no leader.

**Found by** an independent tester of the clients, on real processes.
