# 955. A tenant that a survivor created again inherited from the deleted one

**How it showed.** A takeover stranded a tenant's creation and its deletion. The survivor was sent the creation again, with the same idempotency key. After the rejoin the first
tenant's credentials worked for the second, which also got its quota.

**Cause.** The two have one identity. Only a condemnation told them apart, by their first epochs ([950](950-a-stranded-deletion-destroyed-the-next-tenant.md)).

**Fix.** Credentials and decisions on settings carry that epoch too, and count for nothing once it is condemned. The survivor files a stranded quota before the erasure that
follows it, so the deposed region marks such an entry as it undoes it. Until the rejoin has ended, a secret from before the repeat is `unavailable`, and a later one sees none of the items that are being filed.

**Rejected.** Tying a secret to one epoch outright: a true retry of a creation would lose its secrets.

**Cost.** After a true retry, an older secret waits for the rejoin, and can be revoked but not rotated. Each of its requests reads three more keys. Secrets and settings that 0.2.0 made have no epoch, and go by the identity alone.

**Test.** `TestATenantThatASurvivorCreatesAgainTakesNoCredentialOfTheDeletedOne`, `TestATenantThatASurvivorCreatesAgainTakesNoQuotaOfTheDeletedOne`.

**Found by** an independent test of the fix of 950, made by a model.
