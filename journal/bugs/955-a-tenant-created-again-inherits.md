# 955. A tenant that a survivor creates again inherits from the deleted one

**Open.** `TestATenantThatASurvivorCreatesAgainTakesNoCredentialOfTheDeletedOne` is marked.

**How it shows.** A takeover strands a tenant's creation and its deletion. The survivor is sent the creation again, with the same idempotency key. After the rejoin the first
tenant's credentials work for the second, which also gets its quota.

**Cause.** The two have one identity. Only a condemnation tells them apart, by their first epochs ([950](950-a-stranded-deletion-destroyed-the-next-tenant.md)).

**Left to try.** Credentials and stranded settings could carry that epoch too, and be refused once it is condemned.

**Found by** an independent test of the fix of 950, made by a model.
