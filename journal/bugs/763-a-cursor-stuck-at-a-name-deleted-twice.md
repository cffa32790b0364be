# 763. A cursor stuck at a name that was deleted twice

**How it showed.** A walk gave a name's `deleted`, and the name was deleted and created once more before the next page. The shard's feed stood still until its logs were trimmed.
In seed 150571230013 at `25bedfdd`, a takeover stranded the second deletion. The tenant's next write then came with no reset before it.

**Cause.** The walk noted that it had given a deletion, but not which. It passed over the second. Then it either held a moment of the newest tenant, while the logs waited at a write of the one before, or it took the name for finished.

**Fix.** A walk does nothing with a name until the logs have passed its last deletion, and lets go of any moment meanwhile (`feeding.visit`). That needs nothing new in the cursor, so one that is already stuck goes on.

**Cost.** None.

**Tests.** `TestEveryCursorThatWasGivenLeadsToTheStore` and `TestATenantGetsItsResetIfItsNamesSecondDeletionIsStranded`.

**Found by** an independent test of the data path, made by a model, and by the simulator.
