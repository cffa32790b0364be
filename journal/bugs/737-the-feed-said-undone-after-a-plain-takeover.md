# 737. The feed said `undone` after a plain takeover

**How it showed.** A consumer began in a cut, and went on in the survivor after an automatic takeover. It was told `undone`, though nothing that it had been given was.

**Cause.** A walk begins at the logs' ends. The takeover stranded one of those entries, and a place that is not in force counted as undone.

**Fix.** Until such a place is safe, it also names the entries that the consumer's items rest on (`FeedPlace.shown`). If the place is stranded, the consumer goes back to those and gets resets. It is told `undone` only if they are gone too.

**What would not do.** To begin the walk at the last safe entries. The record of a delivery can lag behind the inbox, so that pair may have a tenant's later writes without its earlier ones, which would then follow its reset.

**Cost.** Up to 22 more characters for each of a cursor's four walks.

**Test.** `TestAConsumerThatBeganInACutIsNotToldUndoneAfterATakeover`.

**Found by** an independent test of the clients, made by a model.
