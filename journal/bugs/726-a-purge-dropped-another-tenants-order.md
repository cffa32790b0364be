# 726. A purge dropped the order of another tenant's stranded writes

**How it showed.** After the name's next tenant was deleted, a stranded add replayed ahead of the put that it built on.

**Cause.** The purge spared the other tenant's items, but dropped the name's whole part of `Watched` and of `StrandedQuotaKeys`.

**Fix.** It leaves the lists of stranded edits while the name has an open item, and drops only its own identity's keys of quotas. The entry says so, so both regions agree about a purge that 0.2.0 made. Lists that 0.2.0 dropped are not made again.

**Cost.** Hashes of the record keys in the deleted tenant's stranded edits stay until the name's last item is closed.

**Test.** `TestAPurgeLeavesAnotherTenantsStrandedEditsInOrder`, `TestAPurgeLeavesTheKeysOfAnotherTenantsStrandedQuotas`.

**Found by** an independent test of the data, made by a model.
