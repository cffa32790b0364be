# 366. A repeat in the other region deletes the next tenant

**How it showed.** A DELETE with an idempotency key was done in West, and the name was used again. The same request then reached East, and deleted the new tenant.

**Cause.** The key was kept only with the operation, in the directory of the region that accepted it.

**Fix.** The entry that condemns a tenant also names the request, and the shard keeps that for ever (`shard/deletion_requests.go`). Both regions have it before the
name is free. A repeat in the other region begins an operation that follows the first tenant's deletion. A request is accepted only once its shard has it.

A takeover can strand a tenant's creation together with its deletion, and the survivor can then give the name away without having seen the request. So until the
other region is back, a survivor answers `unavailable` to a keyed DELETE of a tenant that the other was not known to have at the takeover. That deletion could not have ended sooner anyway.
The first fix (558eb4a0) guessed this from epochs, and missed a tenant that a rival had created in the cut, before its own takeover. Seeds from 600,000,000 showed that.

**What remains.** After a false word that a region is down, that region does not know of the takeover. It can take a repeat for a tenant that it has created in the cut.

**Not changed.** A creation that is repeated after its tenant's deletion makes a new, empty tenant, for which no old credential works. To refuse it would
bar for ever an application whose keys come from the tenant's name.

**Found by** review. The tests are `TestADeletionThatIsRepeatedInTheOtherRegionSparesTheNextTenant` and those of `test/stories/deletions/repeats_test.go`.
