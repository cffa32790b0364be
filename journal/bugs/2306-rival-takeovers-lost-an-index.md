# 2306. Rival takeovers lost an index

**How it showed.** After rival takeovers an acknowledged unique index was gone: one that had been redefined 16 times, and any of a tenant whose creation was replayed (seeds 50007310509 and 150008000022).

**Cause.** The winner made each stranded definition again as it arrived. Dropped ones piled up until it refused, and that error was thrown away. If the tenant did not exist yet, it did nothing.

**Fix.** From level 5, what a survivor is asked alone is kept as a decision in both regions, and settled once the ledger is complete ([the decision](../decisions/index-requests.md)). One that finds no room is shown as `failed`.
That also ends what [1800](1800-a-dropped-index-came-back.md) left. The checker's allowance `wasCreatedAgainAfterRivals` is gone, and it now demands that drops hold too.

**Cost.** One more entry for each name that was asked about in an outage. A region is reinstated only after those.

**What is left.** Below level 5 ([2451](2451-indexes-before-the-upgrade-is-finished.md)) the index is still lost. A node logs an error if that was for lack of room.

**Tests.** `test/stories/indexes/rivals_test.go`, and both seeds.

**Found by** a model, testing on real processes.
