# 762. A feed cursor stuck for ever

**How it showed.** One of a shard's logs filled a page, and the other had been trimmed. The cursor never moved again.

**Cause.** The place was both `backlog` and `stale`. Walks wait while any place has a backlog, and only a walk could end this one.

**Fix.** A place that awaits a walk has no backlog (`hasBacklog`). That is judged where the flag is read, so cursors that are already stuck go on too.

**Cost.** None.

**Test.** `TestAConsumerGoesOnIfOneLogFillsItsPageAndTheOtherIsTrimmed`.

**Found by** a review of the code, made by a model.
