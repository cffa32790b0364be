# 201. The Python example missed two things that a takeover cut off

**How it showed.** The example was started for a new tenant during a cut, and East died. It ended with `tenant_not_found`, and the basket was gone.
And if an operator had replayed a stranded line, and a second takeover stranded that replay, the example did not notice, and left the line out of the order. The ledger had the writes in both cases.

**Cause.** It created its tenant once, with no idempotency key. It took a line for saved when a read showed it, or on `idempotency_mismatch`, and kept a token from before that line's write.

**Fix.** The creation has a key, and is repeated whenever the tenant is not found. A line counts as saved only together with a token that covers it: that of the read which shows it, or that of its write.
After `idempotency_mismatch` the example repeats its earlier attempts for the line, and the one that is in force answers with its token.

**A hole in the first fix,** found by another tester. The token of a repeat replaced a later one, so a second takeover could again go unnoticed. The example now keeps both, and reads with each until they show the same.
The first form of that stopped at a `not_found`, and so left the later token unchecked, as a third tester showed.

**Tests.** Four in `examples/ordering/order_test.py`.

**Cost.** The example remembers each write that it has sent.

**Found by** an independent tester of the clients: the first on real processes, and the second in the code.

The example has since been rewritten around [adds](../decisions/the-owner-works-changes-out.md), and that code and its tests are gone.
