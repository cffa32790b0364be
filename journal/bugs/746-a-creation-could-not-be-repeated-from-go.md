# 746. A creation could not be repeated from Go

**How it showed.** A takeover undid a tenant's creation and its first write. The program called `CreateTenant` again,
and got another tenant, into which that write replayed only once an operator had forced the first creation.

**Cause.** A tenant is known by the idempotency key of its creation. Each call made up a new one, and the caller could
give none.

**Fix.** `CreateTenant` takes `IdempotencyKey`, and `homeport tenant create` takes `--idempotency-key`, as HTTP always
has. With no key they send `by_name`. Between two such creations with one home, a stranded write replays unforced, and
its retry supersedes it, unless a tenant's own token made it. Any other sender gave only the name, so its own retry
would have entered the second tenant in any case.

**Rejected.** A key made from the name. A repeat with no key is the same call, byte for byte, as that for a second
customer who has chosen the name. One identity would hand the first customer's secrets and ledger to the second, which
is [bug 64](64-a-name-mixed-two-tenants.md), and let the second's deletion destroy the first's writes.

**Cost.** No rule can tell those two histories apart. If the second call really was another customer's, an unforced
replay now puts what the application wrote for the first into the second's tenant. A key prevents that. If it was a
repeat, the tenant needs new secrets and its quota again, and what its own tokens wrote still waits for an admin to
force the creation, which stays open until then. A write with such a tenant's own token is three bytes longer.

**Test.** `TestOnlyItsKeyMakesACreationARepeat`, `TestOnlyWritesThatGoByNameFollowACreationThatIsRepeatedByName`,
`TestAWriteThatWentByNameGoesWithTheTenantThatItEntered`.

**Found by** an independent test of the clients, made by a model.
