# 72. A cut leaves a tenant that is being moved with no writer

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), a cut began while a move was on the link. Forty tenants had no writer until the heal. Nothing was lost, no answer was wrong, and the status named them.

**Cause.** The old owner stops at the move's entry, and the new owner starts when that entry arrives. Between two sites no design avoids the gap. With a witness, which both regions still reach, one could: the witness would record either that the tenant arrived or that it was taken back.

**Fix.** None has been tried. A heal or a failover [ends the wait](../../docs/runbooks/tenants-in-transit.md).

**Test.** `TestATenantThatACutCaughtInTransitGetsAWriter`, in `internal/core`, is expected to fail.
