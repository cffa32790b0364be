# 2500. A new node resets tenants that have not changed

**How it showed.** In a story, a consumer that had fallen behind the logs asked a node that had just started on an empty disk. It was then sent every tenant afresh, and not only those that had changed.

**Cause.** A page noted the feature level as its request arrived. Such a node knows only level 1, and took that for an old cluster. So it cleared the cursor's note that the consumer has had all up to its place.
A node that restarts on its own disk knows the level at once.

**Fix.** The page leaves the note alone. The shard, whose level is part of its state, already decides whether to give it.

**Cost.** None.

**Test.** `TestANodeThatHasJustStartedResetsNoTenantThatIsUnchanged`.

**Found by** a model, by reading.
