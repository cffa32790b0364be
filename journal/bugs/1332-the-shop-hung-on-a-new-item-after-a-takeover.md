# 1332. The example shop hung on a new item after a takeover

**How it showed.** With East dead and West serving, `stock lemons 5` took a minute and ended in an error.

**Cause.** The shop makes a new item's record with a write that must not be stranded, and `both` was the only way to ask for that. A survivor refuses `both` until the other region is back.

**Fix.** The shop asks for `safe` ([the decision](../decisions/safe-writes.md)).

**Test.** `TestThePythonExampleKeepsItsStockThroughAFailover` delivers a new item while East is dead.

**Found by** a review, made by a model.
