# 172. The quota route refused an idempotency key

**How it showed.** A change of quota whose outcome is unknown is answered "repeat it, with the same idempotency key". Over HTTP, a change with an `Idempotency-Key` got 400. A repeat without one could undo another admin's later change.

**Cause.** The fix of [bug 134](134-a-change-of-quota-was-made-twice.md) gave the key to the message, and not to the route. A route refuses a guard that it does not take.

**Fix.** `PUT /v1/tenants/{t}/quota` takes the header, on nodes and gateways.

**Test.** `TestAChangeOfQuotaTakesAnIdempotencyKey` in `internal/node/api`.

**Cost.** None.

**Found by** a developer, while reviewing bug 134.
