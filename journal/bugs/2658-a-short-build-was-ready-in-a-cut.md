# 2658. A short build was ready in a cut

**How it showed.** A unique index was defined for ten records just as the link was cut. The request's outcome was unknown, but another client's wait saw `ready`. A takeover undid the index, and a duplicate was acknowledged.

**Cause.** A build that ends in its definition's own step skips the wait of [2402](2402-a-ready-index-took-a-duplicate.md), since the answer waits for the other region. Other readers did not.

**Fix.** A read shows `building` until the definition is safe. The replicas know that before its request is answered, so whoever defined it still sees `ready` at once.

One more entry, as a long build has, would have had small indexes answer `building` where 0.4.0 said `ready`.

**Cost.** None.

**Test.** `TestAShortBuildIsNotReadyWhileATakeoverCouldUndoIt`.

**Found by** a model, testing on real processes.
