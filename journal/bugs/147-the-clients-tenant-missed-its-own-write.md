# 147. `Client.Tenant` missed the client's own write

**How it showed.** After a `Put` through the region that is not the owner, `Tenant` showed an older `seq`, `records` and `bytes` in half of the tries. The manual says that the client's reads wait for its writes.

**Cause.** It sent no token.

**Fix.** It is a read like the others. Restore and import, which only want to know whether a tenant exists and where, make a plain request.

**Test.** `TestReadsWaitForTheClientsOwnCreationAndATenantForItsOwnWrite` in `client`.

**Cost.** It may wait, or report `ErrStranded`, as `Get` does.

**Found by** an independent tester of the clients, on real processes.
