# 746. A creation could not be repeated from Go

**How it showed.** A takeover undid a tenant's creation and its first write. The program called `CreateTenant` again,
and got another tenant, into which that write replayed only once an operator had forced the first creation.

**Cause.** A tenant is known by the idempotency key of its creation. Each call made up a new one, and the caller could
give none.

**Fix.** `CreateTenant` takes `IdempotencyKey`, and `homeport tenant create` takes `--idempotency-key`, as HTTP always
has.

**Cost.** None.

**Not done.** A repeat with no key still makes another tenant. It is the same call, byte for byte, as that for a
second customer who has chosen the name. A key made from the name would hand the first customer's credentials and
stranded writes to the second, which is [bug 64](64-a-name-mixed-two-tenants.md). The script that found this bug
repeats with no key, and so still fails.

**Test.** `TestOnlyItsKeyMakesACreationARepeat`.

**Found by** an independent test of the clients, made by a model.
